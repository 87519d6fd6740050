//! A keystore in a folder: one file for each mark.
//!
//! A file has two pages, which are overwritten in turn. So a write is one sync of data, and a torn
//! one leaves the mark before it.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyfern_wire::birth::Birth;
use tallyfern_wire::codec::{self, DecodeError};
use tallyfern_wire::crypto::sha256;

use super::{Keystore, naming};
use crate::Mark;

const MARK_VERSION: u8 = 2;
const PAGE_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 8;

pub struct FolderKeystore(PathBuf);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Record {
    /// It lies in page `count % 2`.
    count: u64,
    mark: Mark,
    /// Of its file. People do back up their whole home folder, and a mark that comes back from there
    /// is in another file.
    birth: Birth,
}

impl Record {
    /// Its length, itself and a checksum.
    fn page(self) -> Vec<u8> {
        let body = codec::encode_versioned(MARK_VERSION, &self);
        let mut page = [&[body.len() as u8], &body[..], &sha256(&body)[..CHECKSUM_BYTES]].concat();
        page.resize(PAGE_BYTES, 0);
        page
    }

    /// `None` for a page that is torn or unused.
    fn of_page(page: &[u8]) -> Option<io::Result<Self>> {
        let (&length, rest) = page.split_first()?;
        let (body, checksum) = rest.split_at_checked(length.into())?;
        let decode = || Self::decode(body).map_err(io::Error::other);
        checksum.starts_with(&sha256(body)[..CHECKSUM_BYTES]).then(decode)
    }

    fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        if !body.starts_with(&[1]) {
            return codec::decode_versioned(MARK_VERSION, body);
        }
        let (count, mark, born_ns) = codec::decode_versioned(1, body)?;
        Ok(Self { count, mark, birth: Birth::at(born_ns) })
    }

    fn latest(file: impl Read) -> io::Result<Self> {
        let mut pages = Vec::with_capacity(2 * PAGE_BYTES);
        file.take(2 * PAGE_BYTES as u64).read_to_end(&mut pages)?;
        let records: io::Result<Vec<_>> =
            pages.chunks(PAGE_BYTES).filter_map(Self::of_page).collect();
        let damaged = "it is damaged. If you delete it, its wallet is read-only until a restore";
        records?.into_iter().max_by_key(|it| it.count).ok_or_else(|| io::Error::other(damaged))
    }
}

impl FolderKeystore {
    /// The folder is made when it is first needed.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    /// The mark in a file's bytes.
    pub fn decode(file: &[u8]) -> io::Result<Mark> {
        Ok(Record::latest(file)?.mark)
    }

    fn read_file(&self, path: &Path) -> io::Result<Option<Mark>> {
        let Some(file) = open(path, false)? else { return Ok(None) };
        let record = Record::latest(&file)?;
        // A killed process can leave a write that reads back but was never synced.
        match file.sync_data().and_then(|()| File::open(&self.0)?.sync_all()) {
            // No writer gets this far, as it cannot open the mark's lock.
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {}
            synced => synced?,
        }
        Ok(record.birth.may_be(Birth::of(&file)?).then_some(record.mark))
    }

    fn write_file(&self, path: &Path, mark: Mark) -> io::Result<()> {
        let Some(file) = open(path, true)? else { return self.make_file(path, mark) };
        let count = Record::latest(&file)?.count.wrapping_add(1);
        let page = Record { count, mark, birth: Birth::of(&file)? }.page();
        file.write_all_at(&page, count % 2 * PAGE_BYTES as u64)?;
        file.sync_data()
    }

    /// It appears whole, and at its full length.
    fn make_file(&self, path: &Path, mark: Mark) -> io::Result<()> {
        let path = tallyfern_wire::files::behind_links(path)?;
        let draft = path.with_extension("new");
        let file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        let first = Record { count: 0, mark, birth: Birth::of(&file)? }.page();
        file.write_all_at(&[first, vec![0; PAGE_BYTES]].concat(), 0)?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        tallyfern_wire::files::sync_path(&path.with_file_name(""))
    }
}

fn open(path: &Path, to_write: bool) -> io::Result<Option<File>> {
    match File::options().read(true).write(to_write).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}

impl Keystore for FolderKeystore {
    fn read(&self, name: &str) -> io::Result<Option<Mark>> {
        let path = self.0.join(name);
        self.read_file(&path).map_err(naming(&path))
    }

    fn write(&self, name: &str, mark: Mark) -> io::Result<()> {
        let path = self.0.join(name);
        self.write_file(&path, mark).map_err(naming(&path))
    }

    fn lock_folder(&self) -> io::Result<PathBuf> {
        Ok(self.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    #[test]
    fn a_write_that_is_torn_anywhere_leaves_the_mark_before_it() {
        let dir = TempDir::new().unwrap();
        let (keystore, path) = (FolderKeystore::new(dir.path()), dir.path().join("m"));
        assert_eq!(keystore.read("m").unwrap(), None);
        keystore.write("m", Mark([0; 16])).unwrap();
        for turn in 1..4 {
            let (last, next) = (Mark([turn - 1; 16]), Mark([turn; 16]));
            let before = fs::read(&path).unwrap();
            keystore.write("m", next).unwrap();
            let after = fs::read(&path).unwrap();
            for cut in (0..before.len()).filter(|&at| before[at] != after[at]) {
                let torn = [&after[..cut], &before[cut..]].concat();
                assert_eq!(FolderKeystore::decode(&torn).unwrap(), last);
            }
            assert_eq!(keystore.read("m").unwrap(), Some(next));
        }
        fs::write(&path, [7; 2 * PAGE_BYTES]).unwrap();
        assert!(keystore.read("m").unwrap_err().to_string().contains("damaged"));
    }
}
