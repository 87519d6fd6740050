//! The questions and uploads that towers may still answer, and the answers so far.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::envelope::{Attestation, Finding, Subject};
use tallyfern_wire::{GroupId, StateNumber, TowerId};

use crate::invariants::{Broken, holds};
use crate::parts::towers::heights::Heights;
use crate::parts::towers::route::Route;
use crate::timing::TOWER_SKEW_MS;

pub(super) const MAX_REQUESTS: usize = 8;

/// What a request carries. A question carries nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Errand {
    /// The first and last state of its penalty records.
    pub penalties: Option<(StateNumber, StateNumber)>,
    pub claim: Option<StateNumber>,
}

impl Errand {
    pub fn is_upload(self) -> bool {
        self != Self::default()
    }

    fn covers(self, wanted: Self) -> bool {
        let last = |errand: Self| errand.penalties.map(|(_, last)| last);
        (wanted.penalties.is_none() || last(self) == last(wanted))
            && (wanted.claim.is_none() || self.claim == wanted.claim)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub route: Route,
    pub group: GroupId,
    pub subject: Subject,
    pub errand: Errand,
    pub at_ms: u64,
    /// How many penalty records the group must have once it answers.
    pub penalties: u64,
}

impl Sent {
    pub fn quorum(&self, directory: &Directory) -> usize {
        match self.errand.claim {
            Some(_) => directory.claim_quorum(self.group),
            None => directory.quorum(self.group),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wait {
    Until(u64),
    /// For the hello's question, as the link's own patience covers the dial.
    UntilWelcome,
    /// The relay passes it on only if it cannot reach the first group.
    InReserve,
    /// A late quorum still counts.
    GivenUp,
}

struct Request {
    sent: Sent,
    wait: Wait,
    answers: BTreeMap<TowerId, Attestation>,
    /// Those whose direct link ended before they answered.
    cut_off: BTreeSet<TowerId>,
}

pub(crate) enum Progress {
    Open,
    Hopeless,
    Quorum {
        towers: Vec<TowerId>,
        heights: Option<Heights>,
        /// None of them has all that it must.
        is_short: bool,
    },
}

#[derive(Default)]
pub(crate) struct Requests {
    open: BTreeMap<u32, Request>,
    last_number: u32,
}

impl Request {
    fn good(&self) -> impl Iterator<Item = (TowerId, &Attestation)> {
        let all = self.answers.iter().map(|(&tower, answer)| (tower, answer));
        all.filter(|(_, answer)| answer.finding == Finding::Good)
    }

    fn is_awaited(&self) -> bool {
        matches!(self.wait, Wait::Until(_) | Wait::UntilWelcome)
    }

    /// Whether a request that has no quorum can get none from the answers still to come.
    fn is_hopeless(&self, directory: &Directory) -> bool {
        let size = directory.group(self.sent.group).count();
        let awaited = size.saturating_sub(self.answers.len() + self.cut_off.len());
        awaited == 0 || self.good().count() + awaited < self.sent.quorum(directory)
    }

    /// From a quorum that agrees, as one wild height would make the phone refuse every claim.
    fn heights(&self, directory: &Directory) -> Option<Heights> {
        let quorum = directory.quorum(self.sent.group);
        let skew_blocks = 1 + TOWER_SKEW_MS.div_ceil(directory.block_ms.max(1));
        let mut heights: Vec<_> = self.good().map(|(_, answer)| answer.height).collect();
        heights.sort_unstable();
        let mut quorums =
            heights.windows(quorum).map(|it| Heights { low: it[0], high: it[quorum - 1] });
        quorums.find(|it| u64::from(it.high - it.low) <= skew_blocks)
    }
}

impl Requests {
    /// With no request, but the same count: a session may go on, and its relay goes by the numbers.
    pub fn emptied(&self) -> Self {
        Self { open: BTreeMap::new(), last_number: self.last_number }
    }

    pub fn new_number(&mut self) -> u32 {
        self.last_number += 1;
        self.last_number
    }

    pub fn last_number(&self) -> u32 {
        self.last_number
    }

    pub fn add(&mut self, sent: Sent, wait: Wait) -> u32 {
        if self.open.len() == MAX_REQUESTS {
            self.open.pop_first();
        }
        let (number, (answers, cut_off)) = (self.new_number(), Default::default());
        self.open.insert(number, Request { sent, wait, answers, cut_off });
        number
    }

    pub fn sent(&self, number: u32) -> Option<Sent> {
        self.open.get(&number).map(|request| request.sent)
    }

    /// With its twin.
    pub fn forget(&mut self, number: u32) {
        if self.twin(number).is_some() {
            self.open.remove(&(number + 1));
        }
        self.open.remove(&number);
    }

    /// What earlier sessions asked will not be answered.
    pub fn start_session(&mut self) {
        self.open.retain(|_, request| request.sent.route.is_direct());
    }

    pub fn waits(&self) -> Vec<(u32, Wait)> {
        self.open.iter().map(|(&number, request)| (number, request.wait)).collect()
    }

    pub fn wait_until(&mut self, number: u32, at_ms: u64) {
        self.open.entry(number).and_modify(|it| it.wait = Wait::Until(at_ms));
    }

    pub fn awaits(&self, errand: Errand) -> bool {
        self.open.values().any(|it| it.is_awaited() && it.sent.errand.covers(errand))
    }

    /// When the oldest that is still awaited was sent.
    pub fn awaited_upload_ms(&self) -> Option<u64> {
        let uploads = self.open.values().filter(|it| it.is_awaited() && it.sent.errand.is_upload());
        uploads.map(|it| it.sent.at_ms).min()
    }

    pub fn may_be_uploading(&self, directory: &Directory) -> bool {
        let mut uploads =
            self.open.values().filter(|it| it.is_awaited() && it.sent.errand.is_upload());
        uploads.any(|it| it.answers.len() < directory.quorum(it.sent.group))
    }

    pub fn awaits_relayed_upload(&self) -> bool {
        let mut awaited = self.open.values().filter(|it| it.is_awaited());
        awaited.any(|it| it.sent.errand.is_upload() && !it.sent.route.is_direct())
    }

    /// Whether this state's claim record is on its way, but not through this session's relay.
    pub fn has_only_direct(&self, state: StateNumber) -> bool {
        let mut claims = self.open.values().filter(|it| it.sent.errand.claim == Some(state));
        claims.clone().next().is_some() && claims.all(|it| it.sent.route.is_direct())
    }

    /// The direct request for `errand`, unless this session's relay has had one too.
    pub fn awaited_only_directly(&self, errand: Errand) -> Option<Sent> {
        let mut all = self.open.values().filter(|it| it.sent.errand == errand);
        let is_only_direct = all.clone().all(|it| it.sent.route.is_direct());
        all.find(|it| is_only_direct && it.is_awaited()).map(|it| it.sent)
    }

    /// The relay has turned from this request to the one that it had in reserve.
    pub fn call_reserve(&mut self, number: u32) {
        let wait = self.open.get(&number).filter(|it| it.is_awaited()).map(|it| it.wait);
        if let Some((wait, twin)) = wait.zip(self.twin(number))
            && twin.wait == Wait::InReserve
        {
            twin.wait = wait;
        }
    }

    /// Gives what has now failed, in order: it, and its twin if that had failed first.
    pub fn give_up(&mut self, number: u32) -> Vec<Sent> {
        let Some(request) = self.open.get_mut(&number).filter(|it| it.is_awaited()) else {
            return Vec::new();
        };
        request.wait = Wait::GivenUp;
        let sent = request.sent;
        let twin = self.twin(number).filter(|twin| twin.wait == Wait::GivenUp);
        [sent].into_iter().chain(twin.map(|twin| twin.sent)).collect()
    }

    /// Gives the requests that can no longer get a quorum.
    pub fn cut_off(&mut self, tower: &TowerEntry, directory: &Directory) -> Vec<u32> {
        let mut hopeless = Vec::new();
        for (&number, request) in &mut self.open {
            let is_asked = request.sent.route.is_direct() && request.sent.group == tower.group;
            if is_asked && !request.answers.contains_key(&tower.id) {
                request.cut_off.insert(tower.id);
                hopeless.extend(request.is_hopeless(directory).then_some(number));
            }
        }
        hopeless
    }

    /// For an open request, and an answer that is genuine. Also gives the findings so far.
    pub fn count(
        &mut self,
        number: u32,
        (tower, answer): (TowerId, Attestation),
        directory: &Directory,
    ) -> (Progress, Vec<Finding>) {
        let request = self.open.get_mut(&number).expect("the caller has found it");
        request.answers.insert(tower, answer);
        let findings = request.answers.values().map(|answer| answer.finding).collect();
        let (towers, heights) = (request.good().map(|it| it.0), request.heights(directory));
        let (towers, sent) = (Vec::from_iter(towers), request.sent);
        let has_quorum = towers.len() >= sent.quorum(directory);
        if has_quorum && (heights.is_some() || sent.errand.is_upload()) {
            let is_short = request.good().all(|(_, it)| it.penalties < sent.penalties);
            self.forget(number);
            // A late quorum for the same penalty records would take the route back to its own.
            let is_done = sent.errand.is_upload() && sent.errand.claim.is_none();
            self.open.retain(|_, it| {
                !(is_done && (it.sent.errand, it.sent.group) == (sent.errand, sent.group))
            });
            return (Progress::Quorum { towers, heights, is_short }, findings);
        }
        // A relay passes on no answer after a quorum's.
        let is_over = request.is_hopeless(directory) || (has_quorum && !sent.route.is_direct());
        (if is_over { Progress::Hopeless } else { Progress::Open }, findings)
    }

    pub fn check(&self, directory: &Directory) -> Result<(), Broken> {
        holds(self.open.len() <= MAX_REQUESTS, "a phone has few requests open")?;
        self.open.iter().try_for_each(|(&number, request)| {
            let Sent { group, route, errand, .. } = request.sent;
            let is_member = |id| directory.tower(id).is_some_and(|tower| tower.group == group);
            let mut towers = request.answers.keys().chain(&request.cut_off);
            holds(number <= self.last_number, "no request's number is given twice")?;
            holds(towers.all(|&id| is_member(id)), "only the group that was asked is counted")?;
            let is_reserved = matches!(request.wait, Wait::InReserve | Wait::UntilWelcome);
            holds(
                !is_reserved || !(route.is_direct() || errand.is_upload()),
                "records, and all that goes directly, have a time limit",
            )
        })
    }

    /// The same question to the second group of the pair.
    fn twin(&mut self, number: u32) -> Option<&mut Request> {
        let subject = self.open.get(&number)?.sent.subject;
        self.open.get_mut(&(number + 1)).filter(|twin| twin.sent.subject == subject)
    }
}
