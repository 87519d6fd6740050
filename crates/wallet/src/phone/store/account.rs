//! The account's rows among the parts. With many holds it is stored in pieces, which follow it.

use std::collections::BTreeMap;

use bitcoin::hex::DisplayHex;
use tallyfern_wire::pieces::{self, PieceName, Pieces, Rewrite};

use super::Store;
use super::sealing::Place;
use super::tally::Writing;
use crate::phone::Problem;

const PART: &str = "account";
/// One query, so that a reader beside the writer gets rows of one moment.
const ALL_ROWS: &str = "SELECT name, body FROM parts WHERE name >= 'account' AND name < 'account!'";

impl Store {
    pub(super) fn stored_account(&self) -> Result<Vec<u8>, Problem> {
        let (mut stored, mut by_name) = (None, BTreeMap::new());
        let mut query = self.connection.prepare_cached(ALL_ROWS)?;
        for row in query.query_map([], |row| <(String, Vec<u8>)>::try_from(row))? {
            let (part, sealed) = row?;
            let body = self.cipher.open(Place::Part(&part), &sealed)?;
            match part == PART {
                true => stored = Some(body),
                false => drop(by_name.insert(pieces::name_of(&body), body)),
            }
        }
        let stored = stored.ok_or(rusqlite::Error::QueryReturnedNoRows)?;
        Ok(pieces::join(&stored, |name| Ok::<_, Problem>(by_name.get(name)))?.into())
    }

    /// For a file that has an account already.
    pub(super) fn put_account(&self, writing: &Writing, account: &[u8]) -> Result<(), Problem> {
        let Rewrite { stored, added, removed } = Pieces::of(&self.part(PART)?).rewrite(account);
        let mut delete = writing.connection().prepare_cached("DELETE FROM parts WHERE name = ?")?;
        for name in &removed {
            delete.execute([self.part_of(name)])?;
        }
        added.iter().try_for_each(|(name, piece)| writing.put_part(&self.part_of(name), piece))?;
        writing.put_part(PART, &stored)
    }

    /// Parts' names are not encrypted, and a plain hash would confirm a guess.
    fn part_of(&self, piece: &PieceName) -> String {
        format!("{PART} {}", self.seed.derive("account piece", &[piece]).0[..16].as_hex())
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::sha256;

    use crate::Turn;
    use crate::phone::tests::Rig;

    #[test]
    fn a_small_change_to_a_large_account_writes_little_and_no_piece_is_left_behind() {
        let mut rig = Rig::new();
        let mut write = |holds: u32| {
            let mut list = Vec::from_iter((0..holds).map(|it| sha256(&it.to_le_bytes())));
            list.sort_unstable();
            let account = [&[1], list.as_flattened()].concat();
            super::super::file::empty_log(&rig.phone.store.connection).unwrap();
            rig.phone.store_as_it_is(&Turn { account: Some(account.clone()), ..Turn::default() });
            let store = &rig.phone.store;
            assert_eq!(store.stored_account().unwrap(), account);
            let log = format!("{}-wal", store.path().display());
            let mut rows = store.connection.prepare(super::ALL_ROWS).unwrap();
            (std::fs::metadata(log).unwrap().len(), rows.query_map([], |_| Ok(())).unwrap().count())
        };
        let (whole, _) = write(16_000);
        let (one_more, _) = write(16_001);
        assert!(one_more < whole / 8, "{one_more} of {whole} bytes");
        assert_eq!(write(10).1, 1);
    }
}
