//! R2 for claim locks: a phone can open one only while its relay has a lock upstream.
//!
//! This goes by the signatures that have left a relay, in whichever message and for whichever
//! draft, and not by what the relay takes the lock for.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{Channel, State, records};
use tallyfern_wire::chain::OutputStatus::{Spent, Unspent};
use tallyfern_wire::channel::{ClaimLock, Lock, Step};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, PaymentHash, StateNumber, Tag, codec};

use crate::{Env, Party};

/// What relays have signed for phones.
#[derive(Default)]
pub(super) struct Signed {
    in_steps: BTreeSet<[u8; 64]>,
    /// Backups and late successes, end to end.
    elsewhere: BTreeMap<usize, Vec<u8>>,
    /// For each binding state that has been judged: those that would open its locks, or `None` once
    /// one has left.
    keys: BTreeMap<(Tag, StateNumber), Option<Vec<Signature>>>,
}

impl Signed {
    fn note_step(&mut self, step: &Step) {
        let stages = step.commitment.iter().flat_map(|it| &it.second_stages);
        self.in_steps.extend(step.successes.iter().chain(stages).map(|it| it.0));
    }

    /// Tells whether the state's locks have become open since the last call.
    fn has_opened(&mut self, channel: &Channel, state: &State) -> bool {
        let entry = self.keys.entry((channel.terms().tag(), state.number));
        let keys = entry.or_insert_with(|| Some(keys_of(channel, state)));
        let has_left = |key: &Signature| {
            self.in_steps.contains(&key.0)
                || self.elsewhere.values().any(|all| all.windows(64).any(|it| it == key.0))
        };
        let needs_none = !channel.terms().kind.has_joint_successes();
        keys.take_if(|keys| needs_none || keys.iter().any(has_left)).is_some()
    }
}

/// The host's signature on each of the phone's spends of the state's claim locks.
fn keys_of(channel: &Channel, state: &State) -> Vec<Signature> {
    let pair = Commitment::pair(channel.terms(), state);
    let successes = Commitment::success_digests(&pair, channel.terms(), state);
    let digests = successes.into_iter().chain(pair.guest.second_stage_digests());
    digests.map(|it| channel.keys().signer().sign(it)).collect()
}

impl Env {
    /// `tag` is the channel of the session in which the message leaves.
    pub(super) fn check_backing(
        &mut self,
        (me, relay): (Party, u16),
        (phone, tag): (usize, Option<Tag>),
        message: &ToPhone,
    ) {
        let (signed, store) = (&mut self.wiretap.signed, &self.relay_stores[usize::from(relay)]);
        let bytes = match message {
            ToPhone::Draft(step) => {
                let has_claims = step.changes.iter().any(|it| !it.claims.is_empty());
                let is_blank = has_claims && step.successes.is_empty();
                self.wiretap.rarities.extend(is_blank.then_some("blank drafts"));
                return signed.note_step(step);
            }
            ToPhone::Step(step) => {
                signed.note_step(step);
                let stored = tag.and_then(|tag| store.channel(tag));
                let is_blank = (stored.iter().flat_map(|it| it.channel.live_states()))
                    .any(|it| it.is_blank && it.state.number == step.state);
                let is_signed = is_blank && step.commitment.is_some();
                self.wiretap.rarities.extend(is_signed.then_some("states signed blank"));
                return stored.into_iter().for_each(|it| self.check_locks(me, relay, &it.channel));
            }
            ToPhone::BackupPart(part) => part.clone(),
            ToPhone::Successes(..) => codec::encode(message),
            _ => return,
        };
        signed.elsewhere.entry(phone).or_default().extend(bytes);
        let id = self.shape.seed_of(Party::Phone(phone)).link_key().public();
        for stored in Vec::from_iter(store.kept_channels().filter(|it| it.is_with(id))) {
            self.check_locks(me, relay, &stored.channel);
        }
    }

    /// For a relay's side of a channel, whenever the other side may have gained a state or a signature.
    pub(super) fn check_locks(&mut self, me: Party, relay: u16, channel: &Channel) {
        for state in channel.binding_states().filter(|it| !it.claims.is_empty()) {
            if self.wiretap.signed.has_opened(channel, state) && self.may_stand(channel, state) {
                let upstream = self.locks_upstream(relay, state);
                let is_backed = state.claims.iter().all(|it| self.is_backed(it, &upstream));
                self.require(me, is_backed, "R2", "a claim lock opens with no lock upstream");
            }
        }
    }

    fn published_state<'a>(&self, channel: &'a Channel) -> Option<&'a State> {
        let Spent(close) = self.chain.ledger.output(channel.terms().funding) else { return None };
        channel.binding_states().find(|it| Some(it.number) == records::state_number(&close.tx))
    }

    /// A backup also has channels whose locks are long gone.
    fn may_stand(&self, channel: &Channel, state: &State) -> bool {
        let Spent(close) = self.chain.ledger.output(channel.terms().funding) else { return true };
        let stands = |vout| {
            let lock = OutPoint::new(close.txid(), vout);
            matches!(self.chain.ledger.output(lock), Unspent { .. })
        };
        records::state_number(&close.tx) == Some(state.number) && claim_outputs(state).all(stands)
    }

    /// The irrevocable trunk locks and released holds that the relay has for the state's claims.
    fn locks_upstream(&self, relay: u16, state: &State) -> BTreeMap<PaymentHash, Vec<Lock>> {
        let mut found = BTreeMap::from_iter(state.claimed_hashes().map(|&it| (it, Vec::new())));
        for stored in self.relay_stores[usize::from(relay)].channels() {
            let channel = &stored.channel;
            let published = self.published_state(channel);
            let update = channel.pending_changes().filter(|_| published.is_none());
            let leaving = update.map_or(&[][..], |it| &it.returned);
            let is_upstream = |it: &&Lock| {
                it.offered_by != channel.side()
                    && !leaving.contains(&it.hash)
                    && (stored.peer().is_some() || self.history.releases.contains_key(&it.hash))
            };
            for lock in published.unwrap_or(channel.state()).locks.iter().filter(is_upstream) {
                found.entry(lock.hash).and_modify(|all| all.push(*lock));
            }
        }
        found
    }

    fn is_backed(&self, claim: &ClaimLock, upstream: &BTreeMap<PaymentHash, Vec<Lock>>) -> bool {
        let outlasts = |it: &&Lock| claim.timeout <= self.shape.margins.claim_timeout(it.expiry);
        let worth = |hash| upstream[hash].iter().filter(outlasts).map(|it| it.amount).max();
        claim.hashes.iter().map(worth).sum::<Option<Amount>>() >= Some(claim.amount)
    }
}

/// Where a commitment has the state's claim locks. Each is followed by its hint.
fn claim_outputs(state: &State) -> impl Iterator<Item = u32> {
    (3..).step_by(2).take(state.claims.len())
}
