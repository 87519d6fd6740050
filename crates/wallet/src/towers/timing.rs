//! The round trip by which a reveal is judged (R19).
//!
//! A relay can answer a dial or a ping early. A quorum's answer to a fresh challenge it can only delay.

use tallyfern_channel::ClaimBatch;
use tallyfern_channel::rescue::{Lag, Rescue};
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::envelope::Subject;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{GroupId, Height, StateNumber};

use super::owing::deadline;
use super::requests::Wait;
use crate::Wallet;
use crate::wallet::Coverage;

/// A slower answer replaces one of this age, as the link may have changed.
const LIFETIME_MS: u64 = 60_000;
/// The block that has begun, and a slow link's longer wait for the settlement.
const AHEAD_BLOCKS: Height = 4;
/// Two, and as long again for a backlog's bytes.
const TRIPS_FROM_RELEASE: u64 = 4;
/// So few, and their draft, hold no answer up.
const FEW_RELEASES: usize = 4;
/// For the question to leave in a packet of its own. A full one takes 1.2 s at 8 kbit/s.
const HEAD_START_MS: u64 = 30;
/// An answer that takes so much longer than the relay's dial has not been slowed by the phone's link.
const FAR_TOWERS_MS: u64 = 300;

#[derive(Default)]
pub(crate) struct Timing {
    quickest: Option<Sample>,
    /// The last that was asked only to be timed.
    question: Option<Timed>,
    /// The last state whose reveal has had a question of its own.
    retried: Option<StateNumber>,
    /// The group that has been dialled only to be timed, and when.
    call: Option<(GroupId, u64)>,
}

struct Sample {
    took_ms: u64,
    lasts_until_ms: u64,
}

#[derive(Clone, Copy)]
struct Timed {
    number: u32,
    subject: Subject,
    awaited_until_ms: u64,
}

impl Timing {
    pub(super) fn has_asked(&self, subject: Subject) -> bool {
        self.question.is_some_and(|it| it.subject == subject)
    }

    pub(super) fn take(&mut self, asked_ms: u64, now_ms: u64) {
        let took_ms = now_ms.saturating_sub(asked_ms);
        let stands = |it: &Sample| it.took_ms < took_ms && now_ms < it.lasts_until_ms;
        if !self.quickest.as_ref().is_some_and(stands) {
            self.quickest = Some(Sample { took_ms, lasts_until_ms: now_ms + LIFETIME_MS });
        }
    }

    /// The new connection may go over a slower network, and its relay may hold the answers back.
    pub fn on_connection(&mut self, dial_took_ms: u64) {
        let slower =
            |it: Sample| Sample { took_ms: it.took_ms.max(dial_took_ms), lasts_until_ms: 0 };
        *self = Self { quickest: self.quickest.take().map(slower), ..Self::default() };
    }
}

impl Wallet {
    /// The link is no slower than this, whatever the relay does.
    pub(crate) fn proven_round_trip_ms(&self) -> u64 {
        let quickest = self.coverage.as_ref().and_then(|it| it.timing.quickest.as_ref());
        quickest.map_or(u64::MAX, |it| it.took_ms)
    }

    /// What this link would take from a claim that the phone makes alone.
    pub(crate) fn proven_lag(&self) -> Lag {
        Lag::of_link(self.proven_round_trip_ms(), self.setup.directory.block_ms)
    }

    /// As soon as `claims` are proposed, so the answer comes with the relay's revocation. The hello's
    /// question has taken a whole dial.
    pub(crate) fn time_link_ahead(&mut self, claims: &[ClaimLock]) {
        let batch = claims.iter().map(|it| it.hashes.len()).sum();
        if self.is_tight(claims, batch, 1) && !self.is_timing_link() {
            self.time_link();
        }
    }

    /// Before a backlog's bytes fill a narrow link, as an answer that waits behind them proves little.
    pub(crate) fn time_link_before(&mut self, releases: &[ToRelay]) {
        let (Some(session), Some(reckoned)) = (self.session(), self.reckoned_height()) else {
            return;
        };
        let faces = releases.iter().filter_map(|it| match it {
            ToRelay::Release(release) => session.inbox.face(&release.hash),
            _ => None,
        });
        let mut batch = ClaimBatch::new(reckoned.heights.high, &self.setup.directory);
        faces.min_by_key(|face| face.expiry).into_iter().for_each(|face| batch.add(face));
        if !self.is_tight(&batch.into_locks(), releases.len(), TRIPS_FROM_RELEASE) {
            return;
        }
        self.time_dial_of_towers();
        if releases.len() > FEW_RELEASES && !self.is_timing_link() {
            self.time_link();
            let until_ms = self.now_ms + HEAD_START_MS;
            self.talk().pause(until_ms);
        }
    }

    /// Whether the lag could stand in the way of a reveal that is `round_trips` off.
    fn is_tight(&self, claims: &[ClaimLock], batch: usize, round_trips: u64) -> bool {
        let Some(reckoned) = self.reckoned_height() else { return false };
        let (directory, lag) = (&self.setup.directory, self.proven_lag());
        let ahead_ms = self.proven_round_trip_ms().saturating_mul(round_trips);
        let blocks = Height::try_from(ahead_ms / directory.block_ms.max(1)).unwrap_or(Height::MAX);
        let height = reckoned.heights.high.saturating_add(blocks).saturating_add(AHEAD_BLOCKS);
        let rescue = Rescue { height, penalty_window: directory.penalty_window, lag };
        lag != Lag::default() && !claims.iter().all(|it| rescue.is_possible(it, batch))
    }

    /// A relay's way to its towers is no part of a rescue. If that way seems long, the phone dials them.
    fn time_dial_of_towers(&mut self) {
        let Some((dial_took_ms, _)) = self.dial_and_round_trip_ms() else { return };
        let group = self.towers().routing.route().group(&self.group_order());
        let is_far = self.proven_round_trip_ms() >= dial_took_ms + FAR_TOWERS_MS;
        if is_far && !self.towers().direct.has_called(group) {
            self.covered().timing.call = Some((group, self.now_ms));
            self.call_group(group);
        }
    }

    /// A tower's handshake answers a fresh key, so a quorum of them proves a round trip too.
    pub(super) fn on_tower_heard(&mut self) {
        let (directory, now_ms) = (self.setup.directory.clone(), self.now_ms);
        let Coverage { timing, towers, .. } = self.covered();
        let call = timing.call.take_if(|(group, _)| towers.direct.has_heard(*group, &directory));
        call.inspect(|&(_, dialled_ms)| timing.take(dialled_ms, now_ms));
    }

    /// For a reveal that only the proven lag stands in the way of. Tells whether it should wait.
    pub(crate) fn awaits_timing(&mut self, height: Height) -> bool {
        // The relay closes over a claim that is still open at the deadline.
        if height.saturating_add(SETTLE_BLOCKS) >= deadline(self.home(), self.margins()) {
            return false;
        }
        let state = Some(self.home().channel.state().number);
        // A lost packet makes one answer slow.
        if !self.is_timing_link() && self.covered().timing.retried != state {
            self.covered().timing.retried = state;
            self.time_link();
        }
        self.is_due(self.now_ms + self.setup.directory.block_ms / 2);
        self.is_timing_link()
    }

    fn is_timing_link(&mut self) -> bool {
        self.covered().timing.question.is_some_and(|Timed { number, awaited_until_ms, .. }| {
            self.towers().requests.sent(number).is_some() && self.now_ms < awaited_until_ms
        })
    }

    /// A relay can have it asked at will, so it neither fails a route nor crowds an upload out.
    fn time_link(&mut self) {
        if self.trading_session().is_none() {
            return;
        }
        if let Some(Timed { number, .. }) = self.covered().timing.question {
            self.towers().requests.forget(number);
        }
        let route = self.towers().routing.route().through_relay();
        let question = self.new_question(route, Wait::GivenUp);
        let (number, subject) = (question.request, Subject::of_challenge(&question.challenge));
        let awaited_until_ms = self.now_ms + self.patience_ms(2);
        self.covered().timing.question = Some(Timed { number, subject, awaited_until_ms });
        self.say(&ToRelay::Ask(question));
    }
}
