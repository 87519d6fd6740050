//! Orders that came with no id, kept until their user has been told of their success.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;

use rusqlite::{Connection, OptionalExtension};

use super::{Store, at, find_surely};
use crate::phone::keystore::LockedMark;
use crate::phone::{Error, Intent, Problem};

/// `event` is the number of the event that tells of the order's end.
pub const SCHEMA: &str = "
    CREATE TABLE unreported (
        place INTEGER PRIMARY KEY,
        intent BLOB NOT NULL UNIQUE,
        order_id INTEGER NOT NULL UNIQUE,
        event INTEGER
    ) STRICT;";
/// Far more than can be unfinished at once. Beyond it the oldest are forgotten.
const MAX_UNREPORTED: u32 = 100_000;
/// In the place of an id: the report is not made yet. A power cut can leave zeros, so it is not 0.
const BEGUN: u64 = u64::MAX;

/// Says that an order's success has been reported, in one write that a process can make its last.
/// A commit takes milliseconds, and one that was killed in them would have its order made again.
/// The write goes to the locks' files, and the next writer takes it in. It holds the locks till then.
pub struct Report {
    /// The file's, which outlasts its mark, and the mark's, which outlasts the file's name.
    /// Only the last one's write counts, unless that lock is lost.
    locks: Vec<File>,
    id: u64,
}

impl Report {
    /// Exit at once after it, without dropping even this.
    pub fn make(&self) -> io::Result<()> {
        for (at, (lock, id)) in self.writes().enumerate() {
            lock.write_all_at(&id.to_le_bytes(), 0)?;
            // A power cut loses the mark's writes, and the file's lock then stands for them.
            if (1..self.locks.len()).contains(&at) {
                lock.sync_data()?;
            }
        }
        Ok(())
    }

    fn writes(&self) -> impl Iterator<Item = (&File, u64)> {
        // Growing a file can wait for the disk after the bytes are in it.
        let begun = self.locks.last().map(|lock| (lock, BEGUN));
        begun.into_iter().chain(self.locks.iter().map(|lock| (lock, self.id)))
    }
}

pub(super) fn note_event(to: &Connection, id: u64) -> Result<(), Problem> {
    let update =
        "UPDATE unreported SET event = (SELECT max(number) FROM events) WHERE order_id = ?";
    Ok(to.execute(update, [id.cast_signed()]).map(drop)?)
}

impl Store {
    /// Keyed, as the file does not show whom it pays.
    fn digest(&self, intent: &Intent) -> [u8; 32] {
        self.seed.derive("order intent", &[&intent.encode()]).0
    }

    pub(in crate::phone) fn unreported(&self, intent: &Intent) -> Result<Option<u64>, Error> {
        let find = |filter: &str| {
            let query = format!("SELECT order_id FROM unreported {filter}");
            let row = self.connection.query_row(&query, [self.digest(intent)], |row| row.get(0));
            Ok(row.optional()?)
        };
        at(&self.path, || find_surely("WHERE intent = ?", find))
    }

    /// Later orders have higher ones.
    pub(in crate::phone) fn place_of(&self, id: u64) -> Result<Option<i64>, Error> {
        let query = "SELECT place FROM unreported WHERE order_id = ?";
        at(&self.path, || {
            Ok(self.connection.query_row(query, [id], |row| row.get(0)).optional()?)
        })
    }

    pub(in crate::phone) fn keep_unreported(&self, intent: &Intent, id: u64) -> Result<(), Error> {
        at(&self.path, || {
            let keeping = self.begin()?;
            self.put_unreported(intent, id)?;
            Ok(keeping.commit()?)
        })
    }

    pub(super) fn put_unreported(&self, intent: &Intent, id: u64) -> Result<(), Problem> {
        let insert = "INSERT OR REPLACE INTO unreported (intent, order_id) VALUES (?, ?)";
        self.connection.execute(insert, (self.digest(intent), id))?;
        let trim = "DELETE FROM unreported WHERE place <= last_insert_rowid() - ?";
        Ok(self.connection.execute(trim, [MAX_UNREPORTED]).map(drop)?)
    }

    /// From now on the same order with no id is a new one.
    pub fn mark_reported(&self, id: u64) -> Result<(), Error> {
        let delete = "DELETE FROM unreported WHERE order_id = ?";
        at(&self.path, || Ok(self.connection.execute(delete, [id.cast_signed()]).map(drop)?))
    }

    /// An app that has acknowledged the event of an order's end has been told.
    pub(in crate::phone) fn mark_acknowledged(&self) -> Result<(), Error> {
        let delete = "DELETE FROM unreported
            WHERE event IS NOT NULL AND NOT EXISTS (SELECT 1 FROM events WHERE number <= event)";
        at(&self.path, || Ok(self.connection.execute(delete, []).map(drop)?))
    }

    pub(in crate::phone) fn report(
        &self,
        id: u64,
        mark: Option<&LockedMark>,
    ) -> Result<Report, Error> {
        let locks = self.held_locks(mark).map(File::try_clone);
        at(&self.path, || Ok(Report { locks: locks.collect::<Result<_, _>>()?, id }))
    }

    pub(in crate::phone) fn take_reports(&self, mark: Option<&LockedMark>) -> Result<(), Error> {
        let read = |mut lock: &File| {
            let mut id = [0; 8];
            lock.rewind().and_then(|()| lock.read_exact(&mut id)).ok()?;
            Some(u64::from_le_bytes(id))
        };
        let ids: Vec<_> = self.held_locks(mark).filter_map(read).collect();
        // After a power cut, the mark's lock may have an earlier id.
        let is_made = ids.last() != Some(&BEGUN);
        if is_made {
            ids.iter().try_for_each(|&id| self.mark_reported(id))?;
        }
        // In this order, so that no crash leaves an unfinished report's id alone.
        let clear = |lock: &File| {
            lock.set_len(0).and_then(|()| if is_made { Ok(()) } else { lock.sync_data() })
        };
        at(&self.path, || Ok(self.held_locks(mark).try_for_each(clear)?))
    }

    fn held_locks<'a>(&'a self, mark: Option<&'a LockedMark>) -> impl Iterator<Item = &'a File> {
        let own = self.lock.as_ref().expect("a phone's store has the lock");
        [own].into_iter().chain(mark.map(LockedMark::lock))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::phone::Phone;
    use crate::phone::tests::{KEY, Rig, keystore};

    /// Whether the order is new after a process has made only so many of its report's writes.
    fn is_new_after(writes: usize, meanwhile: impl FnOnce(&Rig)) -> bool {
        let (mut rig, intent) = (Rig::new(), Intent::faucet(1));
        let id = rig.phone.id_for(&intent).unwrap();
        let report = rig.phone.report(id).unwrap();
        for (lock, id) in report.writes().take(writes) {
            lock.write_all_at(&id.to_le_bytes(), 0).unwrap();
        }
        meanwhile(&rig);
        drop((report, rig.phone));
        let (path, keystore) = (rig.dir.path().join("w"), keystore(rig.dir.path()));
        let mut phone = Phone::open(&path, &KEY, keystore).unwrap();
        if phone.wallet().read_only().is_some() {
            phone.take_over().unwrap();
        }
        phone.store().unreported(&intent).unwrap().is_none()
    }

    #[test]
    fn only_the_last_write_of_a_report_makes_the_order_new() {
        let all = Rig::new().phone.report(1).unwrap().writes().count();
        let new: Vec<_> = (0..=all).filter(|&writes| is_new_after(writes, |_| ())).collect();
        assert_eq!(new, [all]);
    }

    fn marks_lock(rig: &Rig) -> std::path::PathBuf {
        let files = std::fs::read_dir(rig.dir.path()).unwrap().map(|it| it.unwrap().path());
        files.filter(|it| it.extension().is_some_and(|it| it == "lock")).last().unwrap()
    }

    /// A power cut leaves the mark's lock as it last was on the disk, or with its size and no data.
    #[test]
    fn a_report_outlasts_the_loss_of_its_unsynced_writes() {
        for earlier in [&[][..], &7_u64.to_le_bytes(), &[0; 8]] {
            let cut = |rig: &Rig| std::fs::write(marks_lock(rig), earlier).unwrap();
            assert!(is_new_after(usize::MAX, cut), "{earlier:?}");
        }
    }

    /// The disk then has what a kill before the last write leaves.
    #[test]
    #[should_panic(expected = "a new order is taken for a repeat")]
    fn a_report_outlasts_the_loss_of_its_last_write_alone() {
        let cut = |rig: &Rig| std::fs::write(marks_lock(rig), BEGUN.to_le_bytes()).unwrap();
        assert!(is_new_after(usize::MAX, cut), "a new order is taken for a repeat");
    }

    /// The file alone is just what a kill before the report leaves.
    #[test]
    #[should_panic(expected = "a new order is taken for a repeat")]
    fn a_report_outlasts_a_backup_of_the_file_alone() {
        let lose_all_else = |rig: &Rig| {
            let lock = marks_lock(rig);
            let files = [lock.with_extension(""), lock, rig.dir.path().join("w-lock")];
            files.iter().try_for_each(std::fs::remove_file).unwrap();
        };
        assert!(is_new_after(usize::MAX, lose_all_else), "a new order is taken for a repeat");
    }

    #[test]
    fn a_report_outlasts_the_mark() {
        let lose_mark = |rig: &Rig| {
            let lock = marks_lock(rig);
            [lock.with_extension(""), lock].iter().try_for_each(std::fs::remove_file).unwrap();
        };
        assert!(is_new_after(usize::MAX, lose_mark));
    }
}
