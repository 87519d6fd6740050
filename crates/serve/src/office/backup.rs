//! Copying an office, while a daemon may be writing it.

use std::fmt::Display;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::Store;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::files::{behind_links, sync_path};
use tempfile::NamedTempFile;

use super::stamp::Header;
use super::{Office, Record, unusable};
use crate::Refusal;

/// The ends of names that SQLite or an office would take for its own file.
const TAKEN_ENDS: [&str; 4] = ["-wal", "-shm", "-journal", "-stamp"];
const ANOTHER_OFFICE: &str = "this command did not make it from the present office, so it may be the \
    only copy of a lost one. Put it back, or move it away";
const LATER_OFFICE: &str = "it has a backup that this office does not descend from, so that may have \
    what this one lacks. Another machine may have made it since a handover or a restore. Stop \
    the backups of the machine that is no longer in use, and if that is the other, move the file away";

/// Drawn at an office's first backup. An office that is made anew under the same words has another.
#[derive(PartialEq, Serialize, Deserialize)]
struct Lineage([u8; 32]);

impl Record for Lineage {
    const KIND: &'static str = "lineage";
}

/// Drawn for each backup. An office keeps each one under itself, and the latest also under
/// [`LATEST`]. So it knows the backups that it has made, and those of the office that it is a copy of.
/// A count could not tell two copies apart that have each gone on.
#[derive(Serialize, Deserialize)]
struct Edition([u8; 16]);

const LATEST: &str = "latest";

impl Record for Edition {
    const KIND: &'static str = "backup";
}

/// `copy` appears whole and on the disk, and replaces only a backup that this office descends from.
pub fn back_up(store: &Store, copy: &Path) -> Result<(), Refusal> {
    if !Office::exists(store) {
        let wallet = store.path().display();
        return Err(Refusal::invalid(format!("the wallet {wallet} has no office to back up")));
    }
    let unwritten = |cause: &dyn Display| {
        Refusal::invalid(format!("nothing was written to {}: {cause}", copy.display()))
    };
    let copy = &behind_links(copy).map_err(|it| unwritten(&it))?;
    let folder = copy.with_file_name("");
    let earlier = || earlier_backup(copy, &store.words().seed()).map_err(|it| unwritten(&it));
    let check = |office: &Office, earlier: Option<Office>| match earlier {
        Some(earlier) => office.check_descends_from(&earlier)?.map_err(|it| unwritten(&it)),
        None => Ok(()),
    };
    let (first, office) = (earlier()?, Office::open(store)?);
    check(&office, first)?;
    office.begin_edition(store.wallet().is_ok_and(|it| it.read_only().is_some()))?;
    let draft = NamedTempFile::new_in(&folder).map_err(|it| unwritten(&it.kind()))?;
    office.check_pages()?;
    let name = draft.path().to_str().ok_or_else(|| unwritten(&"its folder's name is not UTF-8"))?;
    office.connection.execute("VACUUM INTO ?", [name]).map_err(|it| unwritten(&it))?;
    draft.as_file().sync_all().map_err(|it| unwritten(&it))?;
    // Another machine's nightly job may have run meanwhile.
    check(&office, earlier()?)?;
    draft.persist(copy).map_err(|it| unwritten(&it.error))?;
    sync_path(&folder).map_err(|it| Refusal::invalid(format!("{}: {it}", folder.display())))
}

/// Call it before the office is opened: `copy` may be that file, and closing it drops SQLite's locks.
fn earlier_backup(copy: &Path, seed: &Secret) -> io::Result<Option<Office>> {
    let name = copy.as_os_str().as_encoded_bytes();
    let is_backup = || Header::of(copy).map(|it| it.is_some_and(|it| !it.has_had_log()));
    let cause = match fs::metadata(copy) {
        _ if TAKEN_ENDS.iter().any(|end| name.ends_with(end.as_bytes())) => {
            "an office's own files have such names"
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(error),
        Ok(found) if found.is_dir() => "it is a folder, so name a file in it",
        Ok(found) if found.is_file() && found.len() == 0 => return Ok(None),
        Ok(found) => {
            if found.is_file()
                && is_backup()?
                && let Ok(backup) = Office::read_only(copy, seed)
            {
                return Ok(Some(backup));
            }
            "it is no earlier backup of this wallet's office, so name another file"
        }
    };
    Err(io::Error::other(cause))
}

impl Office {
    fn check_descends_from(&self, backup: &Self) -> Result<Result<(), &'static str>, Refusal> {
        let own = self.get::<Lineage>("")?;
        if !backup.get("").is_ok_and(|it| it.is_some() && it == own) {
            return Ok(Err(ANOTHER_OFFICE));
        }
        let is_known = match backup.get(LATEST) {
            Ok(Some(Edition(edition))) => self.get::<Edition>(edition)?.is_some(),
            // 0.9.0 has made it, and told no backups apart.
            Ok(None) => true,
            Err(_) => false,
        };
        Ok(is_known.then_some(()).ok_or(LATER_OFFICE))
    }

    /// A read-only wallet's office has nothing new to record. An edition of its own would only keep
    /// the live office out of that file.
    fn begin_edition(&self, is_read_only: bool) -> Result<(), Refusal> {
        self.transact(|| {
            if self.get::<Lineage>("")?.is_none() {
                self.put("", &Lineage(Secret::random().0))?;
            }
            if is_read_only {
                return Ok(());
            }
            let edition = Edition(*Secret::random().0.first_chunk().expect("a secret is longer"));
            self.put(edition.0, &edition)?;
            self.put(LATEST, &edition)
        })
    }

    /// A damaged office must not replace its last sound backup.
    fn check_pages(&self) -> Result<(), Refusal> {
        let verdict: String =
            self.connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
        if verdict == "ok" { Ok(()) } else { Err(unusable(format!("it is damaged: {verdict}"))) }
    }
}
