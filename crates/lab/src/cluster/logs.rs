//! Reading what nodes have told their operator.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;

/// A log that cannot be read has no lines.
pub(super) fn lines_from(log: &Path, offset: u64) -> impl Iterator<Item = String> + use<> {
    let file = File::open(log).and_then(|mut it| it.seek(SeekFrom::Start(offset)).map(|_| it));
    let lines =
        file.into_iter().flat_map(|it| BufReader::new(it).split(b'\n').map_while(Result::ok));
    lines.map(|line| String::from_utf8_lossy(&line).into_owned())
}
