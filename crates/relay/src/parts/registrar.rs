//! The registrar's link, what it is yet to be told, and the requests for channels that wait for its answers.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::channel::Open;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::pass::{Barrier, MAX_PASS_ENTRIES, Report};
use tallyfern_wire::{ConnectionId, Height, PhoneId};

use crate::effects::{Effects, Timer};

/// Of claims, and of requests. The registrar answers that many in well under a second.
const MAX_WAITING: usize = 8 * MAX_PASS_ENTRIES;
/// In each block, so many wallets that have left are looked at for a change.
const LEAVERS_A_BLOCK: usize = 256;
/// For the registrar, and for the wallet's last relay.
const PATIENCE_MS: u64 = 2000;

pub(crate) struct ChannelRequest {
    pub connection: ConnectionId,
    pub request: Open,
    /// Its uploader, and its index.
    pub keys: (DhPublic, u32),
    /// If the registrar has turned it down.
    pub barrier: Option<Barrier>,
}

/// The question that is open.
pub(crate) struct Asked {
    pub claims: Vec<(PhoneId, Height)>,
    pub reports: Vec<Report>,
    /// If it has a page of the census: the last member of that.
    pub census: Option<Option<PhoneId>>,
}

#[derive(Default)]
pub(crate) struct RegistrarLink {
    /// Each with its key. A handshake can be a replay, so one counts only from its first frame.
    callers: BTreeMap<ConnectionId, DhPublic>,
    current: Option<ConnectionId>,
    asked: Option<Asked>,
    claims: BTreeMap<PhoneId, Height>,
    /// What this link has been told of the census.
    census_done_under: Option<u32>,
    /// Wallets that have left, and that are to be looked at now.
    due: BTreeSet<PhoneId>,
    /// The rest of those in this round, and the last block that took some.
    round: (Vec<PhoneId>, Height),
    /// The last that the registrar has answered of each.
    reported: BTreeMap<PhoneId, Report>,
    requests: BTreeMap<PhoneId, (u64, ChannelRequest)>,
    deadlines: BTreeSet<(u64, PhoneId)>,
}

impl RegistrarLink {
    pub fn on_accepted(&mut self, connection: ConnectionId, key: DhPublic) {
        self.callers.insert(connection, key);
    }

    pub fn key_of(&self, connection: ConnectionId) -> Option<DhPublic> {
        self.callers.get(&connection).copied()
    }

    pub fn current(&self) -> Option<ConnectionId> {
        self.current
    }

    pub fn adopt(&mut self, connection: ConnectionId) {
        self.current = Some(connection);
    }

    pub fn on_closed(&mut self, connection: ConnectionId) {
        self.callers.remove(&connection);
        if self.current.take_if(|it| *it == connection).is_some() {
            self.census_done_under = None;
            let claims = self.asked.take().into_iter().flat_map(|it| it.claims);
            claims.for_each(|(phone, height)| self.claim(phone, height));
        }
    }

    pub fn claim(&mut self, phone: PhoneId, height: Height) {
        if self.claims.len() < MAX_WAITING || self.claims.contains_key(&phone) {
            let latest = self.claims.entry(phone).or_default();
            *latest = height.max(*latest);
        }
    }

    /// `None` unless the relay may ask now.
    pub fn free_link(&self) -> Option<(ConnectionId, DhPublic)> {
        let connection = self.current.filter(|_| self.asked.is_none())?;
        Some((connection, self.key_of(connection)?))
    }

    pub fn take_claims(&mut self) -> Vec<(PhoneId, Height)> {
        std::iter::from_fn(|| self.claims.pop_first()).take(MAX_PASS_ENTRIES).collect()
    }

    /// The registrar has sent its entry. It may be waiting for a report, if that is `news`.
    pub fn on_entry(&mut self, phone: PhoneId, is_home: bool, is_news: bool) {
        if is_home || is_news {
            self.reported.remove(&phone);
        }
        if !is_home {
            self.due.insert(phone);
        }
    }

    /// The wallets that have left and are to be looked at now. `all` begins a round.
    pub fn take_leavers(
        &mut self,
        height: Height,
        all: impl FnOnce() -> Vec<PhoneId>,
    ) -> Vec<PhoneId> {
        let (round, last) = &mut self.round;
        if std::mem::replace(last, height) != height {
            if round.is_empty() {
                *round = all();
            }
            self.due.extend(round.drain(round.len().saturating_sub(LEAVERS_A_BLOCK)..));
        }
        std::iter::from_fn(|| self.due.pop_first()).take(MAX_PASS_ENTRIES).collect()
    }

    pub fn knows(&self, report: &Report) -> bool {
        self.reported.get(&report.wallet) == Some(report)
    }

    pub fn forget_leaver(&mut self, phone: &PhoneId) {
        self.reported.remove(phone);
    }

    pub fn knows_of_census(&self, done_under: Option<u32>) -> bool {
        self.census_done_under == done_under
    }

    pub fn on_asked(&mut self, asked: Asked, census_done_under: Option<u32>) {
        (self.asked, self.census_done_under) = (Some(asked), census_done_under);
    }

    /// Gives what [`Asked::census`] was.
    pub fn on_answered(&mut self) -> Option<Option<Option<PhoneId>>> {
        let Asked { reports, census, .. } = self.asked.take()?;
        self.reported.extend(reports.into_iter().map(|it| (it.wallet, it)));
        Some(census)
    }

    /// Gives the request back if no answer can be waited for.
    pub fn hold(
        &mut self,
        phone: PhoneId,
        request: ChannelRequest,
        (now_ms, height): (u64, Height),
    ) -> Option<ChannelRequest> {
        self.release(&phone);
        if self.current.is_none() || self.requests.len() >= MAX_WAITING {
            return Some(request);
        }
        self.claim(phone, height);
        self.requests.insert(phone, (now_ms + PATIENCE_MS, request));
        self.deadlines.insert((now_ms + PATIENCE_MS, phone));
        None
    }

    pub fn holds_request_of(&self, phone: &PhoneId) -> bool {
        self.requests.contains_key(phone)
    }

    /// Its request waits no longer.
    pub fn on_decided(&mut self, phone: PhoneId, barrier: Option<Barrier>) {
        if let Some(request) = self.release(&phone) {
            self.requests.insert(phone, (0, ChannelRequest { barrier, ..request }));
            self.deadlines.insert((0, phone));
        }
    }

    pub fn next_due(&mut self, effects: &mut Effects) -> Option<ChannelRequest> {
        let &(at_ms, phone) = self.deadlines.first()?;
        effects.is_due(at_ms, Timer::Registrar).then(|| self.release(&phone))?
    }

    pub fn release(&mut self, phone: &PhoneId) -> Option<ChannelRequest> {
        let (at_ms, request) = self.requests.remove(phone)?;
        self.deadlines.remove(&(at_ms, *phone));
        Some(request)
    }
}
