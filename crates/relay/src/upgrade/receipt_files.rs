//! Support's receipts from before 0.7.0, which name no amount. Each replica wrote what it had committed
//! as the leader to files of its own. They are read where they lie, as support asks every replica.
//! `deploy` gives each replica copies of its mates' files.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use tallyfern_admin::{Ended, Ending};
use tallyfern_wire::{Reference, codec};

const VERSION: u8 = 1;
/// The reference, the version, the ending and its height, and zeros.
const RECEIPT_BYTES: usize = 16;
const READ_BYTES: usize = 1 << 16;

/// Each has at most 256 MiB.
pub(crate) struct ReceiptFiles(Vec<PathBuf>);

impl ReceiptFiles {
    pub fn new(data_dir: &Path) -> Self {
        let with_copies =
            |name| ["", ".0", ".1", ".2"].map(|end| data_dir.join(format!("{name}{end}")));
        Self(["receipts", "receipts.old"].map(with_copies).concat())
    }

    /// The latest, as a payment that was never saved can be offered again.
    pub fn find(&self, reference: Reference) -> io::Result<Option<Ended<()>>> {
        let found = self.0.iter().filter_map(|path| last_in(path, reference).transpose());
        let rank = |it: &Ended<()>| (it.ending != Ending::NeverSaved, it.height);
        Ok(found.collect::<io::Result<Vec<_>>>()?.into_iter().max_by_key(rank))
    }
}

fn last_in(path: &Path, reference: Reference) -> io::Result<Option<Ended<()>>> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => BufReader::with_capacity(READ_BYTES, file?),
    };
    let (mut receipt, mut found) = ([0; RECEIPT_BYTES], None);
    loop {
        match file.read_exact(&mut receipt) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(found),
            read => read?,
        }
        if let Some([VERSION, rest @ ..]) = receipt.strip_prefix(&reference.0) {
            found = codec::decode_padded(rest).ok().or(found);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_receipt_of_both_files_counts_and_a_torn_one_does_not() {
        let folder = tempfile::tempdir().unwrap();
        let receipt = |of, ending, height| [[of; 8], [1, ending, height, 0, 0, 0, 0, 0]].concat();
        let older = [receipt(1, 3, 10), receipt(2, 1, 11)];
        let newer = [receipt(1, 3, 12), receipt(1, 0, 13), receipt(3, 0, 14)[..11].to_vec()];
        std::fs::write(folder.path().join("receipts.old"), older.concat()).unwrap();
        std::fs::write(folder.path().join("receipts"), newer.concat()).unwrap();
        let files = ReceiptFiles::new(folder.path());
        let find = |of| files.find(Reference([of; 8])).unwrap().map(|it| (it.ending, it.height));
        let expected = [Some((Ending::Delivered, 13)), Some((Ending::Refunded, 11)), None];
        assert_eq!([1, 2, 3].map(find), expected);
    }
}
