//! Backups: true ones, and any that the phone's signatures can be made to fit.

use std::collections::BTreeSet;

use tallyfern_channel::{Channel, State};
use tallyfern_wire::backup::{Backup, ChannelBackup, SentBackup};
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Repayment, Side, Sides, Step};
use tallyfern_wire::phone::Offer;
use tallyfern_wire::{Amount, PaymentHash, PhoneId, Preimage, Tag};

use super::Host;
use super::line::Line;
use super::moves::Move;
use super::twists::fair_lock;
use crate::Env;
use crate::cheats::mirror_with;

fn as_saved(Offer { face, fee, label, .. }: &Offer) -> SentBackup {
    SentBackup { face: *face, fee: *fee, label: label.clone(), is_saved: true }
}

/// The last update that settled holds, as one that returned them and reached the same state.
fn retell(line: &Line) -> Option<Vec<u8>> {
    let settles = |it: &&Channel| it.pending_changes().is_some_and(|it| !it.settled.is_empty());
    let told = line.kept.iter().rfind(settles)?;
    let is_before = |it: &&Channel| it.state() == told.state() && it.live_states().count() == 1;
    let (mut stage, mut changes) =
        (line.kept.iter().find(is_before)?.clone(), told.pending_changes()?.clone());
    for hash in std::mem::take(&mut changes.settled).iter().map(Preimage::hash) {
        changes.returned.push(hash);
        changes.repaid.push(Repayment {
            hash,
            amount: stage.state().lock(&hash)?.amount,
            by: Side::Guest,
        });
    }
    // It signs the proposal only against the phone's splits.
    let theirs = line
        .kept
        .iter()
        .flat_map(Channel::live_states)
        .filter(|it| it.state == *told.newest_state());
    let (state, splits) =
        (told.newest_state().number, theirs.filter_map(|it| it.their_splits).last());
    stage.propose(changes, None).ok()?;
    stage
        .receive(
            Step {
                state,
                changes: None,
                splits,
                successes: Vec::new(),
                commitment: None,
                revocation: None,
            },
            |_| Ok(()),
        )
        .ok()?;
    Some(stage.mirror())
}

/// A next state with this claim lock alone. Nobody has signed it.
fn with_lock(state: &State, lock: ClaimLock) -> Option<State> {
    let free = state.balances.host + state.claims.iter().map(|it| it.amount).sum::<Amount>();
    let balances = Sides { host: free.checked_sub(lock.amount)?, ..state.balances };
    Some(State { number: state.number + 1, balances, claims: vec![lock], ..state.clone() })
}

impl Host {
    pub(super) fn backup(&mut self, env: &Env, phone: PhoneId) -> Backup {
        let mut own: Vec<_> = self.lines.values().filter(|it| it.phone == phone).collect();
        own.sort_by_key(|line| line.index);
        let last_index = own.last().map(|line| line.index);
        own.retain(|line| {
            line.is_unspent(&env.chain.ledger)
                || line.published(&env.chain.ledger).is_some()
                || env.chain.ledger.in_mempool(line.channel.terms().funding.txid)
        });
        let mut channels: Vec<_> = own.iter().map(|line| self.true_backup(env, line)).collect();
        for backup in &channels {
            self.line(backup.ticket.tag).backed_up = Some(backup.mirror.clone());
        }
        if self.dice.plays(env, Move::ForgeBackup) {
            self.misled.insert(phone);
            // So that it has a word to say of whatever it lists.
            self.post.finished.retain(|it| it.0 != phone);
            let copies = |backup: ChannelBackup| {
                let count = self.dice.of([0, 1, 1, 1, 1, 1, 2, 2]);
                (0..count).map(|_| self.forge(env, backup.clone())).collect::<Vec<_>>()
            };
            channels = channels.into_iter().flat_map(copies).collect();
        }
        for channel in &mut channels {
            channel.claimed.retain(|letter| !self.could_lapse_falsely(letter.face.hash));
            channel.claimed.retain(|letter| !self.could_swap_amounts(phone, letter.face.hash));
        }
        Backup { last_index, channels, forwardings: Vec::new() }
    }

    /// A restored payee cannot tell that a payment whose lock times out was paid under another.
    fn could_lapse_falsely(&self, hash: PaymentHash) -> bool {
        let locks = |line: &Line| {
            let states = line.states().filter(|it| it.claimed_hashes().any(|&it| it == hash));
            BTreeSet::from_iter(states.map(|it| it.number)).len()
        };
        self.post.is_paid_order(hash) && self.lines.values().map(locks).sum::<usize>() > 1
    }

    /// Nor can it tell how a lock's sum was shared, if two of its payments have been written twice.
    fn could_swap_amounts(&self, phone: PhoneId, hash: PaymentHash) -> bool {
        let is_rewritten = |hash: &&PaymentHash| {
            let letters = self.post.letters_to(phone).filter(|it| it.face.hash == **hash);
            BTreeSet::from_iter(letters.map(|it| it.face.amount)).len() > 1
        };
        let locks = self.lines.values().flat_map(Line::states).flat_map(|state| &state.claims);
        let mut shared = locks.filter(|lock| lock.hashes.contains(&hash));
        is_rewritten(&&hash) && shared.any(|it| it.hashes.iter().filter(is_rewritten).count() > 1)
    }

    /// A true backup turns false if another state is published after it.
    pub(super) fn has_misled(&self, env: &Env, phone: PhoneId) -> bool {
        let is_outdated = |line: &Line| {
            let published = line.published(&env.chain.ledger).map(Channel::mirror);
            line.backed_up.as_ref().zip(published).is_some_and(|(given, now)| *given != now)
        };
        self.misled.contains(&phone)
            || self.lines.values().any(|it| it.phone == phone && is_outdated(it))
    }

    fn true_backup(&self, env: &Env, line: &Line) -> ChannelBackup {
        let (stage, post) =
            (line.published(&env.chain.ledger).unwrap_or(&line.channel), &self.post);
        let is_open = |hash: PaymentHash| !post.finished.contains(&(line.phone, hash));
        let live = || stage.live_states().map(|live| &live.state);
        let is_held = |offer: &&Offer| {
            let has = |state: &State| state.locks.contains(&super::post::hold(offer));
            live().any(has) || (is_open(offer.face.hash) && line.states().any(has))
        };
        let sent: Vec<_> = post.offers_of(line.phone).filter(is_held).map(as_saved).collect();
        let is_claimed = |hash: PaymentHash| {
            let has = |state: &State| state.claimed_hashes().any(|&it| it == hash);
            let is_revealed = post.preimages.contains_key(&hash);
            live().any(has) || (is_open(hash) && is_revealed && line.states().any(has))
        };
        let claimed = post.letters_to(line.phone).filter(|it| is_claimed(it.face.hash));
        let (claimed, receipts) =
            (claimed.cloned().collect(), line.receipts.iter().rev().copied().collect());
        let (index, ticket, mirror) = (line.index, line.ticket, stage.mirror());
        ChannelBackup { index, ticket, mirror, sent, claimed, receipts }
    }

    fn forge(&mut self, env: &Env, mut backup: ChannelBackup) -> ChannelBackup {
        let (tag, phone) = (backup.ticket.tag, self.lines[&backup.ticket.tag].phone);
        if !self.dice.one_in(4) {
            let retold = self.dice.one_in(3).then(|| retell(&self.lines[&tag])).flatten();
            backup.mirror = retold.unwrap_or_else(|| self.forge_mirror(env, tag));
        }
        if !self.dice.one_in(4) {
            let offers = self.post.offers_of(phone).filter(|_| !self.dice.one_in(5));
            backup.sent = offers.map(as_saved).collect();
        }
        if !self.dice.one_in(4) {
            let letters = self.post.letters_to(phone).filter(|_| !self.dice.one_in(5));
            backup.claimed = letters.cloned().collect();
        }
        if self.dice.one_in(2) {
            backup.claimed.reverse();
        }
        if self.dice.one_in(4) {
            backup.receipts.retain(|_| self.dice.one_in(2));
        }
        backup
    }

    /// Any signed state, with any proposal, and any other state beside it.
    fn forge_mirror(&mut self, env: &Env, tag: Tag) -> Vec<u8> {
        let line = &self.lines[&tag];
        let signed = |stage: &Channel| stage.publishable().state.number;
        // The newest stage makes such a commitment look revoked.
        let is_behind =
            line.published(&env.chain.ledger).is_some_and(|it| signed(it) < signed(&line.channel));
        let few = if is_behind { [1, 1, 1, 6] } else { [1, 4, 6, usize::MAX] };
        let last_few = line.kept.iter().rev().take(self.dice.of(few));
        let mut stage = self.dice.any(last_few).expect("the first is kept").clone();
        let state = stage.publishable().state.clone();
        let mut changes = Changes::default();
        for hold in &state.locks {
            match (self.dice.between(0..=2), self.post.preimages.get(&hold.hash)) {
                (0, _) => changes.returned.push(hold.hash),
                (1, Some(&preimage)) => changes.settled.push(preimage),
                _ => {}
            }
        }
        let end = self.dice.of([ClaimEnd::Settled, ClaimEnd::Cancelled]);
        changes.claim_end = (!state.claims.is_empty()).then_some(end);
        if self.dice.one_in(2) {
            let letter = self.dice.recent(self.post.letters_to(line.phone));
            changes.claims.extend(letter.map(|it| fair_lock(env, it.face)));
        }
        if self.dice.one_in(2) {
            stage.propose(changes, None).ok();
        }
        let other =
            stage.live_states().map(|it| it.state.clone()).find(|it| it.number != state.number);
        let renumbered = other.clone().map(|it| State { number: it.number + 7, ..it });
        let any = self.dice.any(line.states()).cloned();
        let letter = self.dice.recent(self.post.letters_to(line.phone));
        let made_up = letter.and_then(|it| with_lock(&state, fair_lock(env, it.face)));
        let others = [other.clone(), other, renumbered, any, made_up.clone(), made_up, None, None];
        mirror_with(&stage, self.dice.of(others))
    }
}
