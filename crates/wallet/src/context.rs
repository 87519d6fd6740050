//! What every step may read: the time, and whether the phone has coverage.

#[derive(Default)]
pub(crate) struct Context {
    now_ms: u64,
    online_since_ms: Option<u64>,
}

impl Context {
    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    pub fn is_online(&self) -> bool {
        self.online_since_ms.is_some()
    }

    /// A phone that is offline could be online from now at the soonest.
    pub fn online_since_ms(&self) -> u64 {
        self.online_since_ms.unwrap_or(self.now_ms)
    }

    pub fn set_time(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
    }

    pub fn set_online(&mut self, is_online: bool) {
        self.online_since_ms = is_online.then_some(self.now_ms);
    }
}
