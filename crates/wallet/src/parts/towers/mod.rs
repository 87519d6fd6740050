//! The phone's side of its towers: the height, and the requests that are under way.

pub(crate) mod asking;
pub(crate) mod closed_claims;
pub(crate) mod direct;
pub(crate) mod heights;
pub(crate) mod keys;
mod recounts;
pub(crate) mod repeats;
pub(crate) mod requests;
pub(crate) mod route;
pub(crate) mod silences;

use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{GroupId, Height, PaymentHash, StateNumber};

use crate::context::Context;
use crate::effects::Effects;
use crate::io::Output;
use crate::parts::towers::asking::Asking;
use crate::parts::towers::direct::Direct;
use crate::parts::towers::heights::KnownHeight;
use crate::parts::towers::keys::Keys;
use crate::parts::towers::recounts::Recounts;
use crate::parts::towers::repeats::Repeats;
use crate::parts::towers::requests::{Errand, Requests, Sent, Wait};
use crate::parts::towers::route::{Route, Routing};
use crate::records::status::Refusal;

/// For one channel and one spell of coverage.
#[derive(Default)]
pub(crate) struct Towers {
    pub routing: Routing,
    pub asking: Asking,
    pub repeats: Repeats,
    pub requests: Requests,
    pub height: KnownHeight,
    pub keys: Keys,
    pub direct: Direct,
    pub recounts: Recounts,
    /// The last state whose claim record a group has called late.
    late_claim: Option<StateNumber>,
    /// What the relay has just said that it cannot carry.
    turned_down: Option<(GroupId, Errand)>,
    /// Why a group last ruled a quorum out, until one has done what it refused.
    refusal: Option<Refusal>,
    /// That of this turn, until its dockets have followed it.
    sent_reveal: Option<SentReveal>,
}

pub(crate) struct SentReveal {
    pub request: u32,
    pub group: GroupId,
    pub key: Secret,
    pub payments: Vec<PaymentHash>,
}

impl Towers {
    pub fn note_sent_reveal(&mut self, reveal: SentReveal) {
        self.sent_reveal = Some(reveal);
    }

    pub fn take_sent_reveal(&mut self) -> Option<SentReveal> {
        self.sent_reveal.take()
    }

    pub fn has_tower_links(&self) -> bool {
        self.direct.has_links()
    }

    /// Towers give a closed channel no height.
    pub fn note_awake_at(&mut self, tip: Height) {
        self.height.note_awake_at(tip);
    }

    pub fn forget_height(&mut self) {
        self.height.forget();
    }

    /// The relay's welcome waits a moment for the towers, so without a quorum one is unlikely to come.
    /// But where the next way is to dial them all, a late one has until `late_ms`.
    pub fn give_up_first_question(&mut self, late_ms: u64, context: &Context) {
        for (number, _) in self.requests.waits().into_iter().filter(|it| it.1 == Wait::UntilWelcome)
        {
            match self.requests.sent(number).is_some_and(|it| it.route.next().is_direct()) {
                true => self.requests.wait_until(number, late_ms),
                false => self.give_up(number, context),
            }
        }
    }

    /// The directory has opened or retired a group.
    pub fn on_regrouping(&mut self) {
        self.routing.start_over();
        self.asking = Asking::default();
    }

    /// Gives its number.
    pub fn add_request(&mut self, sent: Sent, wait: Wait) -> u32 {
        if wait != Wait::InReserve {
            self.recounts.note_asked(sent.group, sent.penalties, sent.at_ms);
        }
        self.requests.add(sent, wait)
    }

    pub fn awaits_recount(&self) -> bool {
        self.recounts.awaited().is_some()
    }

    /// Keys and answers belong to one channel.
    pub fn forget_towers(&mut self, context: &Context, effects: &mut Effects) {
        let mut fresh = Towers { requests: self.requests.emptied(), ..Towers::default() };
        fresh.height.hear_otherwise(context.now_ms());
        self.height.woke_by().inspect(|&height| fresh.height.note_awake_at(height));
        let links = std::mem::replace(self, fresh).direct.into_links();
        links.for_each(|link| effects.output(Output::Close { link }));
    }

    pub fn give_up(&mut self, number: u32, context: &Context) {
        let (now_ms, towers) = (context.now_ms(), self);
        towers.repeats.on_failure(number, now_ms);
        for sent in towers.requests.give_up(number) {
            towers.routing.on_failure(sent.route, sent.errand.is_upload(), now_ms);
        }
    }

    /// It saves the phone a wait that the relay could have made it sit through, and does no more.
    pub fn on_group_unreached(&mut self, number: u32, context: &Context) {
        self.recounts.give_up(number);
        let requests = &mut self.requests;
        if let Some(sent) = requests.sent(number).filter(|sent| !sent.route.is_direct()) {
            self.turned_down = Some((sent.group, sent.errand));
            if !sent.errand.is_upload() && sent.route.next().is_direct() {
                self.asking.hasten_first_call();
            }
            requests.call_reserve(number);
            self.give_up(number, context);
        }
    }

    /// With one group, the next route through the relay would lead to the same towers.
    pub fn skip_turned_down(&mut self, order: &[GroupId], errand: Errand) {
        if self.turned_down.take() == Some((self.routing.route().group(order), errand)) {
            self.routing.go_direct();
        }
    }

    /// A group that has answered through the relay would give a dial the same answer.
    pub fn skip_answered(&mut self, order: &[GroupId], now_ms: u64) {
        while let route = self.routing.route()
            && route.is_direct()
            && self.asking.take_behind(route.group(order))
        {
            self.routing.on_failure(route, false, now_ms);
        }
    }

    /// So many of the group say that they lack the chain, that it has no quorum.
    pub fn on_group_behind(&mut self, sent: Sent) {
        if !sent.errand.is_upload() {
            self.height.hear_of_no_chain(sent.at_ms);
            if !sent.route.is_direct() {
                self.asking.note_behind(sent.group);
            }
        }
    }

    pub fn refusal(&self) -> Option<Refusal> {
        self.refusal
    }

    pub fn note_refusal(&mut self, refusal: Refusal) {
        self.refusal = Some(refusal);
    }

    /// Towers that refuse records still tell the height.
    pub fn on_quorum(&mut self, route: Route, is_upload: bool) {
        self.routing.on_quorum(route, is_upload);
        self.asking = Asking::default();
        if is_upload {
            self.repeats = Repeats::default();
        }
        self.refusal.take_if(|it| is_upload || *it == Refusal::Behind);
    }

    pub fn late_claim(&self) -> Option<StateNumber> {
        self.late_claim
    }

    pub fn note_late_claim(&mut self, state: Option<StateNumber>) {
        self.late_claim = self.late_claim.max(state);
    }
}
