//! Making questions and envelopes, and sending them through the relay or directly.

use tallyfern_channel::records::{gated_claim_record, mark_claim_record, penalty_record_bytes};
use tallyfern_wire::envelope::{Challenge, Envelope, GatedReveal, PairKey, Subject};
use tallyfern_wire::phone::{Question, ToRelay, Upload};
use tallyfern_wire::stamp::Parcel;
use tallyfern_wire::tower::{RequestId, ToTower};
use tallyfern_wire::{GroupId, Preimage, TowerId, codec};

use crate::borrows::ConsultTowersHandler;
use crate::io::Output;
use crate::parts::link::connection::transfer_ms;
use crate::parts::towers::SentReveal;
use crate::parts::towers::keys::Keys;
use crate::parts::towers::requests::{Errand, Sent, Wait};
use crate::parts::towers::route::{DIRECT_ROUND_TRIPS, Route};
use crate::records::home::Home;
use crate::timing::{CLAIM_WAIT_MS, OWED_PATIENCE_MS, RELAYED_TRANSFER_MS};

impl ConsultTowersHandler<'_> {
    /// It is for both groups of a pair, so that a dead first group costs no round trip.
    pub(super) fn new_question(&mut self, route: Route, wait: Wait) -> Question {
        let (challenge, order) =
            (Challenge(self.effects.draw_bytes()), self.heights().group_order());
        let (subject, errand, at_ms) =
            (Subject::of_challenge(&challenge), Errand::default(), self.context.now_ms());
        let twin = self.towers.routing.twin_of(route).filter(|_| order.len() > 1);
        let mut add = |route: Route, wait| {
            let group = route.group(&order);
            let expected = |it: &Home| it.cover.expected_at(group, &self.directory, &it.ticket.tag);
            let penalties = self.channels.home.as_ref().map_or(0, expected);
            let sent = Sent { route, group, subject, errand, at_ms, penalties };
            (self.towers.add_request(sent, wait), group)
        };
        let (request, group) = add(route, wait);
        let twin_wait = if route.is_direct() { wait } else { Wait::InReserve };
        let reserve = twin.map(|twin| add(twin, twin_wait));
        Question { request, group, challenge, reserve }
    }

    pub(super) fn ask(&mut self, route: Route) {
        let wait = self.wait_for(route, Errand::default(), 0);
        let question @ Question { request, group, challenge, reserve } =
            self.new_question(route, wait);
        if !route.is_direct() {
            return self.link.say(&ToRelay::Ask(question));
        }
        let (tag, uploader) =
            (self.channels.home().ticket.tag, self.channels.home().ticket.uploader);
        let ask = |request, _| ToTower::Ask { request, tag, uploader, challenge };
        for (number, group) in [(request, group)].into_iter().chain(reserve) {
            self.send_direct(group, number, ask);
        }
    }

    /// R4: the claim record travels with every penalty record that is owed. `wait` is given their size.
    pub(super) fn upload(
        &mut self,
        errand: Errand,
        route: Route,
        wait: impl FnOnce(&mut Self, u64) -> Wait,
    ) {
        let preimages = errand.claim.map(|_| self.claims().claimed_preimages());
        let (group, margins) = (route.group(&self.heights().group_order()), self.directory.margins);
        let (keys, has_witnesses) = (self.pair_keys(group), self.directory.has_witnesses(group));
        let (own_keys, home) = self.keys();
        let (ticket, stamp_key) = (home.ticket, own_keys.stamp(home));
        // For the last complete state, whatever update the relay has begun since.
        let live = home.channel.live_states().next().expect("a channel has a complete state");
        let claim = preimages.as_ref().map(|preimages| {
            let gate = (stamp_key.public(), home.covered_hash, &keys[..]);
            let mut record = gated_claim_record((&home.channel, live), preimages, margins, gate)
                .expect("the record is owed only with all its preimages");
            if has_witnesses {
                mark_claim_record(&mut record, gate);
            }
            record
        });
        let parcel = Parcel::stamp(stamp_key, &ticket, home.covered_hash, home.owed.clone(), claim);
        let (envelope, subject) = Envelope::seal(self.effects.draw(), &parcel, &keys);
        let wait = wait(self, envelope.body.len() as u64);
        let Home { cover, owed, .. } = self.channels.home();
        let penalties = cover.expected_at(group, &self.directory, &ticket.tag) + owed.len() as u64;
        let sent = Sent { route, group, subject, errand, at_ms: self.context.now_ms(), penalties };
        let request = self.towers.add_request(sent, wait);
        if route.is_direct() {
            return self.send_direct(group, request, |request, place| ToTower::Upload {
                request,
                ticket: Box::new(ticket),
                key: envelope.keys[place],
                body: envelope.body.clone(),
                is_earned: false,
            });
        }
        let shares: Vec<_> = keys.iter().map(|key| key.share(&subject)).collect();
        let seal = if has_witnesses { GatedReveal::seal_for_three } else { GatedReveal::seal };
        let reveal = preimages.map(|preimages| {
            let (key, payments) =
                (self.effects.draw(), preimages.iter().map(Preimage::hash).collect());
            self.towers.note_sent_reveal(SentReveal { request, group, key, payments });
            seal(key, &preimages, &shares)
        });
        self.link.say(&ToRelay::Upload(Box::new(Upload { request, group, envelope, reveal })));
    }

    /// Penalty records that wait for a dial of the towers take the relay too. On a slow link they are
    /// overdue before a wake has reached it. Nothing waits for that copy (R19).
    pub(super) fn copy_penalties_to_relay(&mut self) {
        let is_named = self.link.session().is_some_and(|session| session.is_named());
        if !is_named || self.channels.home.as_ref().is_none_or(Home::is_closed) {
            return;
        }
        let (errand, directory) = (self.claims().errand(), self.directory.clone());
        let towers = &mut *self.towers;
        let dialling = (towers.requests.awaited_only_directly(errand))
            .filter(|sent| !towers.direct.has_heard(sent.group, &directory));
        if let Some(sent) = dialling.filter(|_| errand.is_upload() && errand.claim.is_none()) {
            self.upload(errand, sent.route.through_relay(), |_, _| Wait::GivenUp);
        }
    }

    /// Dials the group's towers that have no link.
    pub(super) fn call_group(&mut self, group: GroupId) {
        let until_ms = self.context.now_ms() + self.speed().patience_ms(DIRECT_ROUND_TRIPS);
        self.effects.is_due(self.context, until_ms);
        self.towers.direct.on_call(group, until_ms);
        for tower in self.directory.clone().group(group) {
            if self.towers.direct.link_to(tower.id).is_none() {
                let (keys, home) = self.keys();
                let (own_key, link) = (keys.uploader(home), self.effects.new_link());
                self.effects.dial_tower(link, tower, own_key, &self.directory);
                self.towers.direct.on_dial(tower.id, link);
            }
        }
    }

    pub fn pair_key(&mut self, tower: TowerId) -> Option<PairKey> {
        let (home, tower) = (self.channels.home.as_ref()?, self.directory.tower(tower)?);
        self.towers.keys.pair(home, tower)
    }

    fn pair_keys(&mut self, group: GroupId) -> Vec<PairKey> {
        let directory = self.directory.clone();
        directory.group(group).filter_map(|tower| self.pair_key(tower.id)).collect()
    }

    fn keys(&mut self) -> (&mut Keys, &Home) {
        (&mut self.towers.keys, self.channels.home())
    }

    pub fn wait_for(&mut self, route: Route, errand: Errand, bytes: u64) -> Wait {
        // A direct upload sends a copy to each tower.
        let (round_trips, copies) = if route.is_direct() {
            let group = route.group(&self.heights().group_order());
            (DIRECT_ROUND_TRIPS, self.directory.group(group).count() as u64)
        } else {
            (2, 1)
        };
        // The link's patience is as long as the relay's stalls have made it, and records cannot wait.
        let longest_ms = match errand {
            Errand { claim: Some(_), .. } => CLAIM_WAIT_MS.max(2 * self.directory.block_ms),
            Errand { penalties: Some(_), .. } => {
                // One plain record's transfer counts towards it.
                round_trips / 2 * OWED_PATIENCE_MS
                    - self.speed().transfer_ms(penalty_record_bytes(0) as u64)
            }
            _ => u64::MAX,
        };
        let mut patience_ms = self.speed().patience_ms(round_trips);
        let mut upload_ms = self.speed().upload_ms(copies * bytes);
        if !route.is_direct() {
            // R19: a relay that says it is busy, or announces a long frame, gets its longer wait once,
            // and not again for each group.
            let (now_ms, since_ms) = (self.context.now_ms(), self.towers.routing.owed_since_ms());
            let owed_ms = since_ms.map_or(0, |ms| now_ms.saturating_sub(ms));
            patience_ms =
                patience_ms.max(self.speed().relayed_patience_ms().saturating_sub(owed_ms));
            if owed_ms > 0 && !self.speed().has_been_slow() {
                upload_ms = transfer_ms(bytes, false);
            }
        }
        let patience_ms = patience_ms.min(longest_ms);
        let mut wait_ms = patience_ms + upload_ms;
        if !route.is_direct() {
            // The relay chooses how large a batch is, and how narrow the link seems.
            let longest_ms = patience_ms.saturating_add(RELAYED_TRANSFER_MS);
            wait_ms = wait_ms.min(longest_ms).min(self.claims().relays_share_ms(errand));
        }
        self.effects.is_due(self.context, self.context.now_ms() + wait_ms);
        Wait::Until(self.context.now_ms() + wait_ms)
    }

    /// How long records may be owed before the next upload goes directly. On a narrow link, one that
    /// is still awaited may only be behind the phone's other messages, and direct copies would fill it.
    pub(super) fn owed_patience_ms(&mut self) -> u64 {
        let may_be_queued = self.link.slow_round_trip_ms().is_some()
            && self.towers.requests.awaits_relayed_upload();
        OWED_PATIENCE_MS + if may_be_queued { RELAYED_TRANSFER_MS } else { 0 }
    }

    fn send_direct(
        &mut self,
        group: GroupId,
        number: u32,
        message: impl Fn(RequestId, usize) -> ToTower,
    ) {
        self.call_group(group);
        for (place, tower) in self.directory.clone().group(group).enumerate() {
            let bytes = codec::encode(&message(RequestId { session: 0, number }, place));
            let link = self.towers.direct.link_to(tower.id).expect("it has just been dialled");
            self.link.share_link(bytes.len() as u64, self.context);
            self.effects.output(Output::Send { link, bytes });
        }
    }
}
