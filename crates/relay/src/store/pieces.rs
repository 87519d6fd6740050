//! The rows of a record that is stored in pieces. See [`tallyfern_wire::pieces`].

use std::borrow::Cow;

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::pieces::{self, PieceName, Pieces, Rewrite};

use super::{LoadError, Prefix};

fn piece_key(record_key: &[u8], name: &PieceName) -> Vec<u8> {
    [&[Prefix::Pieces as u8], record_key, name].concat()
}

/// The record whose row has this key and value. `read` gives the other rows.
pub fn whole_record<'a, Value: AsRef<[u8]>>(
    (key, value): (&[u8], &'a [u8]),
    read: impl Fn(&[u8]) -> Result<Option<Value>, LoadError>,
) -> Result<Cow<'a, [u8]>, LoadError> {
    pieces::join(value, |name| read(&piece_key(key, name)))
}

pub(super) fn whole_in<'a>(
    state: &StateView,
    row: (&[u8], &'a [u8]),
) -> Result<Cow<'a, [u8]>, LoadError> {
    whole_record(row, |key| Ok(state.get(key)?))
}

/// The record's own row comes last.
pub(super) fn write_in_pieces(
    batch: &mut Batch,
    (key, record): (&[u8], Option<&[u8]>),
    pieces: &mut Pieces,
) {
    let Rewrite { stored, added, removed } = pieces.rewrite(record.unwrap_or_default());
    removed.iter().for_each(|name| batch.delete(piece_key(key, name)));
    added.iter().for_each(|(name, piece)| batch.push((&piece_key(key, name), Some(piece))));
    batch.push((key, record.map(|_| &*stored)));
}
