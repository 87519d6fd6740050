//! The parts that outlast a restart.

use std::ops::Deref;

/// A record that all can read, and only its part can change. It remembers that it must be written.
pub(crate) struct Stored<Record> {
    record: Record,
    is_changed: bool,
}

impl<Record> Stored<Record> {
    pub fn new(record: Record) -> Self {
        Self { record, is_changed: false }
    }

    pub fn edit(&mut self) -> &mut Record {
        self.is_changed = true;
        &mut self.record
    }

    /// For a hint that is worth no write of its own. It goes with the next.
    pub fn edit_in_passing(&mut self) -> &mut Record {
        &mut self.record
    }

    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    pub fn on_written(&mut self) {
        self.is_changed = false;
    }
}

impl<Record> Deref for Stored<Record> {
    type Target = Record;

    fn deref(&self) -> &Record {
        &self.record
    }
}
