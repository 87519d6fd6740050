//! Whether a phone is surely there, and able to claim.

use tallyfern_wire::GroupId;
use tallyfern_wire::phone::ToPhone;

use crate::timing::{BUSY_AHEAD_MS, PHONE_ANSWER_MS, SESSION_BUSY_MS, WARY_MS};

pub(crate) struct Presence {
    heard_ms: u64,
    /// 0 until the phone has answered the greeting.
    round_trip_ms: u64,
    /// A payee cannot claim without its towers.
    has_towers: bool,
    /// The last that it has used, and so the one that its next claim goes to.
    tower_group: Option<GroupId>,
    wary_until_ms: u64,
    /// The phone has been told that the relay may be silent until then.
    patient_until_ms: u64,
}

impl Presence {
    pub fn new(heard_ms: u64) -> Self {
        Self {
            heard_ms,
            round_trip_ms: 0,
            has_towers: false,
            tower_group: None,
            wary_until_ms: 0,
            patient_until_ms: 0,
        }
    }

    pub fn on_heard(&mut self, now_ms: u64) {
        self.heard_ms = now_ms;
    }

    pub fn heard_ms(&self) -> u64 {
        self.heard_ms
    }

    /// What a busy relay must tell the phone now, if anything.
    pub fn ask_for_patience(&mut self, now_ms: u64) -> Option<ToPhone> {
        (self.patient_until_ms <= now_ms + BUSY_AHEAD_MS).then(|| {
            self.patient_until_ms = now_ms + u64::from(SESSION_BUSY_MS);
            ToPhone::Busy(SESSION_BUSY_MS)
        })
    }

    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms
    }

    pub fn set_round_trip(&mut self, ms: u64) {
        self.round_trip_ms = ms;
    }

    /// A phone sends none without a height. If a later question fails here, it may get its answer
    /// directly, and would never say so.
    pub fn on_release(&mut self) {
        self.has_towers = true;
    }

    pub fn tower_group(&self) -> Option<GroupId> {
        self.tower_group
    }

    pub fn set_tower_group(&mut self, group: Option<GroupId>) {
        self.tower_group = group;
    }

    pub fn on_towers_answered(&mut self) {
        self.has_towers = true;
    }

    /// For a while, only released letters are claimed, and by proposals that bind.
    pub fn turn_wary(&mut self, now_ms: u64) {
        self.wary_until_ms = now_ms + WARY_MS;
    }

    pub fn is_wary(&self, now_ms: u64) -> bool {
        now_ms < self.wary_until_ms
    }

    pub fn is_there(&self, now_ms: u64) -> bool {
        now_ms <= self.heard_ms + self.round_trip_ms + PHONE_ANSWER_MS
    }

    pub fn allows_claims(&self) -> bool {
        self.has_towers
    }

    /// Whether the phone will have a height by the time that it sees an update.
    pub fn has_towers(&self) -> bool {
        self.has_towers
    }
}
