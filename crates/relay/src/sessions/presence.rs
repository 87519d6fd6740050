//! Whether a phone is surely there and able to claim, so that its letters need not wait for its
//! releases.

/// What a phone may take over an answer, besides the round trip.
const ANSWER_MS: u64 = 250;
/// After a refusal. Otherwise a stream of letters that do not open could spoil every draft.
const WARY_MS: u64 = 10_000;

pub(crate) struct Presence {
    heard_ms: u64,
    /// 0 until the phone has answered the greeting.
    round_trip_ms: u64,
    towers: Towers,
    has_released: bool,
    wary_until_ms: u64,
    /// Locks that were taken in advance have yet to be given back.
    has_turned_wary: bool,
}

/// A payee cannot claim without its towers.
#[derive(Clone, Copy, PartialEq)]
enum Towers {
    Unreached,
    Asked,
    Answered,
}

impl Presence {
    pub fn new(heard_ms: u64) -> Self {
        let (towers, has_released) = (Towers::Unreached, false);
        Self {
            heard_ms,
            round_trip_ms: 0,
            towers,
            has_released,
            wary_until_ms: 0,
            has_turned_wary: false,
        }
    }

    pub fn on_heard(&mut self, now_ms: u64) {
        self.heard_ms = now_ms;
    }

    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms
    }

    pub fn set_round_trip(&mut self, ms: u64) {
        self.round_trip_ms = ms;
    }

    pub fn on_towers_asked(&mut self) {
        self.towers = Towers::Asked;
    }

    /// A phone sends none without a height. If a later question fails here, it may get its answer
    /// directly, and would never say so.
    pub fn on_release(&mut self) {
        (self.towers, self.has_released) = (Towers::Answered, true);
    }

    pub fn on_towers_answered(&mut self) {
        self.towers = Towers::Answered;
    }

    /// For a while, only released letters are claimed, and by proposals that bind.
    pub fn turn_wary(&mut self, now_ms: u64) {
        (self.wary_until_ms, self.has_turned_wary) = (now_ms + WARY_MS, true);
    }

    pub fn take_turned_wary(&mut self) -> bool {
        std::mem::take(&mut self.has_turned_wary)
    }

    pub fn is_wary(&self, now_ms: u64) -> bool {
        now_ms < self.wary_until_ms
    }

    /// A phone falls asleep without a word, and its locks would then stand until it wakes.
    pub fn allows_advances(&self, now_ms: u64) -> bool {
        self.towers != Towers::Unreached && !self.is_wary(now_ms) && self.is_there(now_ms)
    }

    pub fn is_there(&self, now_ms: u64) -> bool {
        now_ms <= self.heard_ms + self.round_trip_ms + ANSWER_MS
    }

    pub fn allows_claims(&self) -> bool {
        self.has_towers() || self.has_released
    }

    /// Whether the phone will have a height by the time that it sees an update.
    pub fn has_towers(&self) -> bool {
        self.towers == Towers::Answered
    }
}
