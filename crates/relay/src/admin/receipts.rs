//! How payments ended, for support to find once their records are gone.
//!
//! Each replica appends what it committed as the leader to a file of its own. A receipt has no amount
//! and no party. Nothing depends on one, so it is neither replicated nor synced.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use tallyfern_admin::Ended;
use tallyfern_wire::{Reference, codec};

use crate::io::Receipt;

const VERSION: u8 = 1;
/// The reference, the version, the ending and its height, and zeros.
const RECEIPT_BYTES: usize = 16;
/// The full file replaces the one before it.
const FILE_RECEIPTS: u64 = 1 << 24;
const READ_BYTES: usize = 1 << 16;

#[derive(Clone)]
pub(super) struct ReceiptFiles {
    newer: PathBuf,
    older: PathBuf,
    file_bytes: u64,
}

impl ReceiptFiles {
    pub fn new(data_dir: &Path) -> Self {
        let (newer, older) = (data_dir.join("receipts"), data_dir.join("receipts.old"));
        Self { newer, older, file_bytes: FILE_RECEIPTS * RECEIPT_BYTES as u64 }
    }

    pub fn append(&self, receipts: &[Receipt]) -> io::Result<()> {
        let mut file = File::options().create(true).append(true).open(&self.newer)?;
        let mut length = file.metadata()?.len();
        // A crash or a full disk may have left part of a receipt.
        length -= length % RECEIPT_BYTES as u64;
        file.set_len(length)?;
        let mut bytes = Vec::new();
        for Receipt { reference, ended } in receipts {
            let end = bytes.len() + RECEIPT_BYTES;
            bytes.extend(reference.0.into_iter().chain(codec::encode_versioned(VERSION, ended)));
            bytes.resize(end, 0);
        }
        file.write_all(&bytes)?;
        if length + bytes.len() as u64 >= self.file_bytes {
            fs::rename(&self.newer, &self.older)?;
        }
        Ok(())
    }

    /// The latest, as a payment that was never saved can be offered again.
    pub fn find(&self, reference: Reference) -> io::Result<Option<Ended>> {
        let newer = last_in(&self.newer, reference)?;
        newer.map_or_else(|| last_in(&self.older, reference), |ended| Ok(Some(ended)))
    }
}

fn last_in(path: &Path, reference: Reference) -> io::Result<Option<Ended>> {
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
            found = postcard::from_bytes(rest).ok().or(found);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_admin::Ending;

    use tallyfern_wire::deadlines::MAX_HEIGHT;

    use super::*;

    #[test]
    fn receipts_outlast_a_torn_write_and_one_change_of_file() {
        let folder = tempfile::tempdir().unwrap();
        let receipts = ReceiptFiles { file_bytes: 64, ..ReceiptFiles::new(folder.path()) };
        let receipt = |n: u8| Receipt {
            reference: Reference([n; 8]),
            ended: Ended { ending: Ending::RefundedInDoubt, height: MAX_HEIGHT - u32::from(n) },
        };
        fs::write(&receipts.newer, [7; 5]).unwrap();
        (0..10).for_each(|n| receipts.append(&[receipt(n)]).unwrap());
        for n in 0..12 {
            let expected = (4..10).contains(&n).then_some(receipt(n).ended);
            assert_eq!(receipts.find(receipt(n).reference).unwrap(), expected);
        }
    }
}
