//! Whether this session has told the relay of a move.

/// How many of the forwarding records that a session has sent its relay has yet to store.
#[derive(Default)]
pub(crate) struct Announcement(Option<usize>);

impl Announcement {
    pub fn is_made(&self) -> bool {
        self.0.is_some()
    }

    /// Tells whether all are stored now.
    pub fn on_stored(&mut self) -> bool {
        self.0 = self.0.map(|count| count.saturating_sub(1));
        self.0 == Some(0)
    }

    pub fn start_again(&mut self) {
        self.0 = None;
    }

    pub fn make(&mut self, records: usize) {
        self.0 = Some(records);
    }
}
