//! The calls that fetch a restored wallet's backups from relays.

use std::collections::BTreeMap;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::RelayId;
use tallyfern_wire::backup::{BACKUP_PORTION_BYTES, BackupStart, MAX_BACKUP_BYTES};

use crate::context::Context;
use crate::effects::Effects;
use crate::io::{LinkId, Output};
use crate::retries::Pauses;
use crate::timing::{BACKUP_PATIENCE, BACKUP_RETRIES};

const AT_ONCE: usize = 8;
/// A backup is allowed 2 kbit/s, as it shares the link with three towers.
const MS_PER_BYTE: u64 = 4;
/// More than a frame with one part of a backup.
const MAX_ANNOUNCED_BYTES: u32 = 12_000;
/// With no pause. A backup begins again if its start has changed between two portions.
const MAX_PORTIONS: usize = 2 * MAX_BACKUP_BYTES.div_ceil(BACKUP_PORTION_BYTES);

#[derive(Default)]
pub(crate) struct BackupFetch {
    calls: BTreeMap<LinkId, Call>,
    /// For each relay that has failed in this coverage: when to try again, and the last pause.
    pauses: Pauses<RelayId>,
    answered_ms: Option<u64>,
}

impl BackupFetch {
    /// When the latest backup came, or what stands for it.
    pub fn answered_ms(&self) -> Option<u64> {
        self.answered_ms
    }

    pub fn begin_waiting(&mut self, now_ms: u64) {
        self.answered_ms.get_or_insert(now_ms);
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.calls.contains_key(&link)
    }

    pub fn is_calling(&self, relay: RelayId) -> bool {
        self.calls.values().any(|call| call.relay == relay)
    }

    pub fn end_calls(&mut self, effects: &mut Effects) {
        for link in std::mem::take(self).calls.into_keys() {
            effects.output(Output::Close { link });
        }
    }

    /// When each call has taken too long.
    pub fn deadlines(&self) -> Vec<(LinkId, u64)> {
        let calls = self.calls.iter();
        let until_ms = |it: &Call| {
            it.since_ms
                + self.pauses.patience_ms(it.relay, BACKUP_PATIENCE)
                + MS_PER_BYTE * (it.heard_bytes + u64::from(it.announced_bytes))
        };
        calls.map(|(&link, it)| (link, until_ms(it))).collect()
    }

    /// A sync no longer waits for `relay`, though its call goes on.
    pub fn stop_waiting_for(&mut self, relay: RelayId) {
        self.pauses.doubt(relay);
    }

    pub fn has_heard_any(&self) -> bool {
        let mut calls = self.calls.values();
        calls.any(|call| call.heard_bytes > 0 || call.announced_bytes > 0)
    }

    pub fn on_dial(&mut self, link: LinkId, call: Call) {
        self.calls.insert(link, call);
    }

    /// Ends the link, and gives its call to go on with, if that has brought a whole portion.
    pub fn end_portion(&mut self, link: LinkId) -> Option<Call> {
        let Call { backup, portions, .. } = self.call_on(link);
        (backup.len() >= BACKUP_PORTION_BYTES && *portions < MAX_PORTIONS).then_some(())?;
        let mut call = self.calls.remove(&link)?;
        call.start = std::mem::take(&mut call.backup);
        call.portions += 1;
        Some(call)
    }

    pub fn on_part(&mut self, link: LinkId, part: Vec<u8>) -> Result<(), Violation> {
        let call = self.call_on(link);
        (call.heard_bytes, call.announced_bytes) = (call.heard_bytes + part.len() as u64, 0);
        if call.backup.is_empty() {
            call.kept_bytes = 0;
        }
        call.backup.extend(part);
        require(call.backup.len() <= MAX_BACKUP_BYTES, "a backup is too long")
    }

    pub fn on_resumed(&mut self, link: LinkId) -> Result<(), Violation> {
        let call = self.call_on(link);
        require(call.backup.is_empty(), "a backup is resumed in its middle")?;
        call.backup.append(&mut call.start);
        Ok(())
    }

    pub fn has_failed(&self, relay: RelayId) -> bool {
        self.pauses.of(relay).is_some()
    }

    pub fn has_room(&self) -> bool {
        self.calls.len() < AT_ONCE
    }

    pub fn not_before_ms(&self, relay: RelayId, context: &Context) -> u64 {
        self.pauses.not_before_ms(relay, context)
    }

    pub fn relay_of(&self, link: LinkId) -> RelayId {
        self.calls[&link].relay
    }

    pub fn since_ms(&self, link: LinkId) -> u64 {
        self.calls[&link].since_ms
    }

    /// The start of a backup, each time that it has grown by an eighth. So the writes add up to a few
    /// times its length.
    pub fn start_to_keep(&mut self, link: LinkId) -> Option<Vec<u8>> {
        let call = self.calls.get_mut(&link)?;
        (call.backup.len() > call.kept_bytes + call.kept_bytes / 8).then(|| {
            call.kept_bytes = call.backup.len();
            call.backup.clone()
        })
    }

    /// Ends the call, and puts the next one to its relay off.
    pub fn fail(&mut self, link: LinkId, now_ms: u64) -> Option<RelayId> {
        let relay = self.calls.remove(&link)?.relay;
        self.pauses.on_failure(relay, BACKUP_RETRIES, now_ms);
        Some(relay)
    }

    fn call_on(&mut self, link: LinkId) -> &mut Call {
        self.calls.get_mut(&link).expect("the link is a call's")
    }

    pub fn on_announced(&mut self, link: LinkId, bytes: u32) {
        self.call_on(link).announced_bytes = bytes.min(MAX_ANNOUNCED_BYTES);
    }

    pub fn take_backup(&mut self, link: LinkId) -> (RelayId, Vec<u8>) {
        let call = self.call_on(link);
        (call.relay, std::mem::take(&mut call.backup))
    }

    pub fn on_answered(&mut self, link: LinkId, now_ms: u64) {
        self.answered_ms = Some(now_ms);
        self.calls.remove(&link);
    }
}

/// It takes one link for each portion.
pub(crate) struct Call {
    relay: RelayId,
    since_ms: u64,
    /// What the hello said that the phone has, until the relay goes on from it.
    start: Vec<u8>,
    backup: Vec<u8>,
    /// Of parts, in this call.
    heard_bytes: u64,
    /// Of the frame that is on its way.
    announced_bytes: u32,
    /// How much of the backup's start the wallet has stored.
    kept_bytes: usize,
    /// Those that have come whole.
    portions: usize,
}

impl Call {
    pub fn new(relay: RelayId, start: Vec<u8>, since_ms: u64) -> Self {
        let (kept_bytes, (backup, heard_bytes, announced_bytes, portions)) =
            (start.len(), Default::default());
        Self { relay, since_ms, start, backup, heard_bytes, announced_bytes, kept_bytes, portions }
    }

    pub fn relay(&self) -> RelayId {
        self.relay
    }

    pub fn backup_start(&self) -> Option<BackupStart> {
        (!self.start.is_empty()).then(|| BackupStart::of(&self.start))
    }
}
