//! Getting the height from towers, and the phone's records onto them.

mod answers;
mod owing;
mod places;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyfern_channel::records::stamp_signer;
use tallyfern_wire::crypto::{DhKey, SignKey};
use tallyfern_wire::envelope::{Attestation, Challenge, Envelope, GatedReveal, PairKey, Subject};
use tallyfern_wire::phone::{Question, ToRelay, Upload};
use tallyfern_wire::stamp::Parcel;
use tallyfern_wire::tower::{RequestId, ToTower};
use tallyfern_wire::{GroupId, Height, StateNumber, TowerId, codec};

use self::owing::{OWED_PATIENCE_MS, Refusals, claim_record};
use self::places::Places;
pub(crate) use self::places::Placing;
use crate::account::Home;
use crate::{LinkId, OutgoingStage, Output, Wallet};

/// Between answers the phone counts blocks by its clock. Towers enforce the deadline themselves.
const HEIGHT_LIFETIME_MS: u64 = 60_000;
/// A phone with no use for the height asks only to hear of a close.
const IDLE_QUESTION_MS: u64 = 600_000;
const MAX_REQUESTS: usize = 8;
/// When every route has failed this often, the phone pauses between tries.
const QUICK_FAILURES: u32 = 8;
const PAUSE_MS: u64 = 2000;
/// Full pauses would use up the blocks after which the wallet closes over a claim.
const CLAIM_PAUSE_MS: u64 = 250;
/// A phone that has had no word from its towers for this long after it was due reads the chain.
const UNHEARD_MS: u64 = 20_000;
/// A claim tries its next route after this, or two blocks. A late quorum still counts.
const CLAIM_WAIT_MS: u64 = 2000;

#[derive(Default)]
pub(crate) struct Towers {
    route: Route,
    /// Counted from the home group. Set by `Full`, which a relay can bring about in any group, and
    /// so could otherwise send the phone to the towers of its choice (R14).
    furthest_group: Option<u32>,
    failures: u32,
    not_before_ms: u64,
    owed_since_ms: Option<u64>,
    uploader: Option<Arc<DhKey>>,
    stamp_key: Option<SignKey>,
    pair_keys: BTreeMap<TowerId, PairKey>,
    links: BTreeMap<TowerId, LinkId>,
    requests: BTreeMap<u32, Request>,
    next_request: u32,
    height: Option<(Heights, u64)>,
    refusals: Refusals,
    places: Places,
    /// When towers last gave a height, or the phone turned to the chain for want of one.
    heard_ms: Option<u64>,
}

impl Towers {
    /// While records are owed, only their uploads choose the route and the pauses. A relay can have
    /// as many questions asked, answered or failed as it likes, by hanging up.
    fn is_steered_by(&self, errand: Errand) -> bool {
        errand != Errand::default() || self.owed_since_ms.is_none()
    }
}

/// The lowest and highest of a quorum's answers. Each use takes the one that is safe for it.
#[derive(Clone, Copy)]
pub(crate) struct Heights {
    pub low: Height,
    pub high: Height,
}

/// Counts through the ways to a quorum: two groups through the relay, the same two directly,
/// then the next two.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Route(u32);

impl Route {
    fn is_direct(self) -> bool {
        self.0 % 4 >= 2
    }

    fn offset(self) -> u32 {
        self.0 / 4 * 2 + self.0 % 2
    }

    fn group(self, home: GroupId, groups: u16) -> GroupId {
        GroupId(((u32::from(home.0) + self.offset()) % u32::from(groups)) as u16)
    }

    fn next(self, furthest_group: Option<u32>) -> Self {
        let is_allowed = |route: &Self| furthest_group.is_none_or(|it| route.offset() <= it);
        [1, 2].map(|step| Self(self.0 + step)).into_iter().find(is_allowed).unwrap_or_default()
    }
}

struct Request {
    route: Route,
    group: GroupId,
    subject: Subject,
    errand: Errand,
    sent_ms: u64,
    /// `None` once the phone has stopped waiting. A late quorum still counts.
    give_up_at_ms: Option<u64>,
    answers: BTreeMap<TowerId, Attestation>,
    /// Those whose direct link ended before they answered.
    cut_off: BTreeSet<TowerId>,
}

/// What a request carries. A question carries nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Errand {
    /// The first and last state of its penalty records.
    penalties: Option<(StateNumber, StateNumber)>,
    claim: Option<StateNumber>,
}

impl Wallet {
    fn towers(&mut self) -> &mut Towers {
        &mut self.covered().towers
    }

    pub(crate) fn height(&self) -> Option<Heights> {
        let (Heights { low, high }, at_ms) = self.coverage.as_ref()?.towers.height?;
        let age_ms = self.now_ms.saturating_sub(at_ms);
        let blocks = (age_ms / self.setup.directory.block_ms.max(1)) as Height;
        (age_ms < 2 * HEIGHT_LIFETIME_MS)
            .then(|| Heights { low: low.saturating_add(blocks), high: high.saturating_add(blocks) })
    }

    /// Whether a payment is moving, or the phone has yet to hear from its towers.
    pub(crate) fn wants_height(&self) -> bool {
        self.coverage.as_ref().is_none_or(|coverage| coverage.towers.height.is_none())
            || self.session().is_some_and(|session| !session.is_quiet())
            || self.channel().is_some_and(|channel| !channel.state().claims.is_empty())
            || self.outgoing.iter().any(|sent| sent.stage == OutgoingStage::Queued)
    }

    pub(crate) fn forget_height(&mut self) {
        self.towers().height = None;
    }

    /// The question that rides on the hello. What earlier sessions asked will not be answered.
    pub(crate) fn first_question(&mut self) -> Option<Question> {
        self.account
            .usable_home()
            .filter(|_| !self.is_visiting() && self.account.next.is_none())?;
        let towers = self.towers();
        towers.requests.retain(|_, request| request.route.is_direct());
        towers.places.start_session();
        let kept = towers.route;
        if kept.is_direct() {
            towers.route = Route::default();
        }
        let question = self.new_question();
        if !self.towers().is_steered_by(Errand::default()) {
            self.towers().route = kept;
        }
        // The link's own patience covers the dial.
        self.towers().requests.get_mut(&question.request)?.give_up_at_ms = Some(u64::MAX);
        Some(question)
    }

    /// The relay's welcome waits a moment for the towers, so without a quorum one is not coming.
    pub(crate) fn give_up_first_question(&mut self) {
        let mut requests = self.towers().requests.iter();
        if let Some((&number, _)) = requests.find(|(_, sent)| sent.give_up_at_ms == Some(u64::MAX))
        {
            self.give_up(number);
        }
    }

    pub(crate) fn consult_towers(&mut self) {
        self.mind_places();
        let waits =
            self.towers().requests.iter().filter_map(|(&n, sent)| Some((n, sent.give_up_at_ms?)));
        for (number, at_ms) in waits.filter(|&(_, at_ms)| at_ms != u64::MAX).collect::<Vec<_>>() {
            if self.is_due(at_ms) {
                self.give_up(number);
            }
        }
        // A spend of the funding ends nothing until it is final, and the channel is then set aside.
        if self.account.home.as_ref().is_none_or(Home::is_closed) {
            return;
        }
        let (errand, now_ms) = (self.errand(), self.now_ms);
        let is_question = errand == Errand::default();
        if is_question && (self.account.next.is_some() || !self.home().is_exposed()) {
            return;
        }
        self.read_chain_if_unheard();
        let lifetime_ms = if self.wants_height() { HEIGHT_LIFETIME_MS } else { IDLE_QUESTION_MS };
        let towers = self.towers();
        towers.owed_since_ms = (!is_question).then(|| towers.owed_since_ms.unwrap_or(now_ms));
        let mut waiting = towers.requests.values().filter(|sent| sent.give_up_at_ms.is_some());
        let covers = |sent: &Request| {
            (errand.penalties.is_none()
                || sent.errand.penalties.map(|p| p.1) == errand.penalties.map(|p| p.1))
                && (errand.claim.is_none() || sent.errand.claim == errand.claim)
        };
        if waiting.any(covers) {
            return;
        }
        let stale_at_ms = towers.height.map_or(0, |(_, at_ms)| at_ms + lifetime_ms);
        let spared_ms = errand.claim.map_or(0, |_| PAUSE_MS - CLAIM_PAUSE_MS);
        let due_ms = towers.not_before_ms.saturating_sub(spared_ms).max(if is_question {
            stale_at_ms
        } else {
            0
        });
        let owed_since_ms = towers.owed_since_ms;
        let patience_ms = self.relays_share_ms(errand).min(OWED_PATIENCE_MS);
        let is_overdue = owed_since_ms.is_some_and(|ms| self.is_due(ms + patience_ms));
        let has_relay = self.session().is_some_and(|session| session.named) && !is_overdue;
        // With the relay out of reach, owed records still go to the towers directly.
        let can_go =
            has_relay || is_overdue || (!is_question && self.covered().link.failures() > 2);
        if !can_go || (has_relay && self.expects_place()) || !self.is_due(due_ms) {
            return;
        }
        if is_overdue {
            self.towers().owed_since_ms = Some(now_ms);
        }
        while !has_relay && !self.towers().route.is_direct() {
            self.towers().route.0 += 1;
        }
        if is_question { self.ask() } else { self.upload(errand) }
    }

    /// A relay that talks, but passes no question on, must not hide that it has published.
    fn read_chain_if_unheard(&mut self) {
        let since_ms = self.covered().since_ms;
        let due_ms = self.towers().heard_ms.map_or(since_ms, |ms| ms + IDLE_QUESTION_MS);
        if self.is_due(due_ms + UNHEARD_MS) {
            self.towers().heard_ms = Some(self.now_ms);
            self.suspect_close();
        }
    }

    fn new_question(&mut self) -> Question {
        let challenge = Challenge(self.draw_bytes());
        let (request, group) =
            self.register(Subject::of_challenge(&challenge), Errand::default(), 0);
        Question { request, group, challenge }
    }

    fn ask(&mut self) {
        let question @ Question { request, group, challenge } = self.new_question();
        if !self.towers().route.is_direct() {
            return self.say(&ToRelay::Ask(question));
        }
        let ticket = self.home().ticket;
        let (tag, uploader) = (ticket.tag, ticket.uploader);
        self.send_direct(group, request, |request, _| ToTower::Ask {
            request,
            tag,
            uploader,
            challenge,
        });
    }

    /// R4: the claim record travels with every penalty record that is owed.
    fn upload(&mut self, errand: Errand) {
        let (key, before) = (self.stamp_key(), self.home().covered_hash);
        let (ticket, owed) = (self.home().ticket, self.home().owed.clone());
        let preimages = errand.claim.map(|_| self.claimed_preimages());
        let claim = preimages.as_ref().map(|preimages| claim_record(self.home(), preimages));
        let parcel = Parcel::stamp(&key, &ticket, before, owed, claim);
        let group = self.route_group();
        let members: Vec<_> = self.setup.directory.group(group).map(|tower| tower.id).collect();
        let keys: Vec<_> = members.into_iter().filter_map(|tower| self.pair_key(tower)).collect();
        let (envelope, subject) = Envelope::seal(self.draw(), &parcel, &keys);
        let (request, _) = self.register(subject, errand, envelope.body.len() as u64);
        if self.towers().route.is_direct() {
            return self.send_direct(group, request, |request, place| ToTower::Upload {
                request,
                ticket: Box::new(ticket),
                key: envelope.keys[place],
                body: envelope.body.clone(),
            });
        }
        let shares: Vec<_> = keys.iter().map(|key| key.share(&subject)).collect();
        let reveal = preimages.map(|preimages| GatedReveal::seal(self.draw(), &preimages, &shares));
        self.say(&ToRelay::Upload(Box::new(Upload { request, group, envelope, reveal })));
    }

    fn home(&self) -> &Home {
        self.account.home.as_ref().expect("towers are consulted for a channel")
    }

    fn route_group(&mut self) -> GroupId {
        let directory = &self.setup.directory;
        let (home, groups) =
            (directory.home_group(&self.home().ticket.tag), directory.group_count());
        self.towers().route.group(home, groups)
    }

    fn register(&mut self, subject: Subject, errand: Errand, bytes: u64) -> (u32, GroupId) {
        let (group, route) = (self.route_group(), self.towers().route);
        // A direct upload sends a copy to each tower, and may have to dial first.
        let (round_trips, copies) = if route.is_direct() { (4, 3) } else { (2, 1) };
        // The link's patience is as long as the relay's stalls have made it, and records cannot wait.
        let longest_ms = match errand {
            Errand { claim: Some(_), .. } => CLAIM_WAIT_MS.max(2 * self.setup.directory.block_ms),
            Errand { penalties: Some(_), .. } => round_trips / 2 * OWED_PATIENCE_MS,
            _ => u64::MAX,
        };
        let patience_ms = self.patience_ms(round_trips).min(longest_ms);
        let mut wait_ms = patience_ms + self.transfer_ms(copies * bytes);
        if !route.is_direct() {
            // The relay chooses how large a batch is.
            wait_ms = wait_ms.min(self.relays_share_ms(errand));
        }
        let (sent_ms, answers, cut_off) = (self.now_ms, BTreeMap::new(), BTreeSet::new());
        let give_up_at_ms = Some(sent_ms + wait_ms);
        self.is_due(self.now_ms + wait_ms);
        let towers = self.towers();
        if towers.requests.len() == MAX_REQUESTS {
            towers.requests.pop_first();
        }
        let number = self.new_request_number();
        self.towers().requests.insert(
            number,
            Request { route, group, subject, errand, sent_ms, give_up_at_ms, answers, cut_off },
        );
        (number, group)
    }

    pub(crate) fn new_request_number(&mut self) -> u32 {
        self.towers().next_request += 1;
        self.towers().next_request
    }

    /// Keys and answers belong to one channel.
    pub(crate) fn forget_towers(&mut self) {
        // The session may go on, and the relay tells requests apart by number.
        let (next_request, heard_ms) = (self.towers().next_request, Some(self.now_ms));
        let fresh = Towers { next_request, heard_ms, ..Towers::default() };
        let links = std::mem::replace(self.towers(), fresh).links;
        links.into_values().for_each(|link| self.output(Output::Close { link }));
    }

    fn give_up(&mut self, number: u32) {
        let now_ms = self.now_ms;
        let towers = self.towers();
        let Some(request) = towers.requests.get_mut(&number) else { return };
        if request.give_up_at_ms.take().is_none() || request.route != towers.route {
            return;
        }
        let errand = request.errand;
        towers.route = towers.route.next(towers.furthest_group);
        if towers.is_steered_by(errand) {
            towers.failures += 1;
            if towers.failures >= QUICK_FAILURES {
                towers.not_before_ms = now_ms + PAUSE_MS;
            }
        }
    }

    fn uploader(&mut self) -> Arc<DhKey> {
        let secret = self.home().channel.keys().uploader_secret();
        self.towers().uploader.get_or_insert_with(|| DhKey::new(secret).into()).clone()
    }

    fn stamp_key(&mut self) -> SignKey {
        let known = self.towers().stamp_key.take();
        let channel = &self.home().channel;
        let key = known.unwrap_or_else(|| stamp_signer(channel.terms(), channel.keys().signer()));
        self.towers().stamp_key.insert(key).clone()
    }

    pub(crate) fn pair_key(&mut self, tower: TowerId) -> Option<PairKey> {
        self.account.home.as_ref()?;
        if let Some(key) = self.towers().pair_keys.get(&tower) {
            return Some(*key);
        }
        let tower_key = self.setup.directory.tower(tower)?.link_key;
        let key = PairKey::new(&self.uploader(), &tower_key, &self.home().ticket.tag)?;
        self.towers().pair_keys.insert(tower, key);
        Some(key)
    }

    pub(crate) fn send_direct(
        &mut self,
        group: GroupId,
        number: u32,
        message: impl Fn(RequestId, usize) -> ToTower,
    ) {
        for (place, tower) in self.setup.directory.clone().group(group).enumerate() {
            if !self.towers().links.contains_key(&tower.id) {
                let (link, own_key) = (self.new_link(), self.uploader());
                let (addresses, peer_key) = (vec![tower.address.clone()], tower.link_key);
                self.output(Output::Dial { link, addresses, own_key, peer_key, hello: Vec::new() });
                self.towers().links.insert(tower.id, link);
            }
            let bytes = codec::encode(&message(RequestId { session: 0, number }, place));
            let link = self.towers().links[&tower.id];
            self.output(Output::Send { link, bytes });
        }
    }
}
