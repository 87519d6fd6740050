//! Entering transactions, closes and finished payments in the books.

use bitcoin::{OutPoint, Transaction};
use tallyfern_admin::{Ending, Flows, Money};
use tallyfern_channel::closing::{Fate, Resolution, Standing};
use tallyfern_channel::tx::splice_chain_fee;
use tallyfern_wire::Tag;
use tallyfern_wire::channel::{ClaimLock, Lock, SPLICE_FEE, Side};
use tallyfern_wire::deadlines::is_final;

use crate::borrows::KeepBooksHandler;
use crate::io::Receipt;
use crate::parts::channels::Shares;
use crate::parts::recent::Movement;

impl KeepBooksHandler<'_> {
    /// For the transactions that have just confirmed, or been undone. The same rule books both.
    pub fn book_movements(&mut self, movements: Vec<Movement>) {
        for movement in movements {
            let sign = if movement.is_undone { -1 } else { 1 };
            let funded = self.channels.at(OutPoint::new(movement.txid, 0));
            let (flows, taken_out) = match funded {
                Some(tag) => self.of_funding(tag, &movement),
                None => self.of_other(&movement),
            };
            self.books.enter(flows.times(sign));
            taken_out.into_iter().for_each(|(tag, amount)| self.books.take_out(tag, sign * amount));
        }
    }

    /// Also gives what it takes out of each channel.
    fn of_funding(&self, tag: Tag, movement: &Movement) -> (Flows, Vec<(Tag, Money)>) {
        let new = self.channels.seen(&tag);
        let (share, brought) = (new.first_share(), movement.spent - movement.made());
        let Some(old_tag) = self.channel_spent_by(&movement.tx) else {
            return (
                Flows { chain_fees: brought - share, ..Flows::default() },
                vec![(tag, -share)],
            );
        };
        let old = self.channels.seen(&old_tag);
        let is_free = new.is_free_deposit || old.capacity() - old.share() == new.capacity() - share;
        let guest_fee = if is_free { 0 } else { SPLICE_FEE };
        let kinds = (old.channel.terms().kind, new.channel.terms().kind);
        let chain_fees = splice_chain_fee(kinds, guest_fee, movement.tx.input.len()).into();
        let flows = Flows { chain_fees, splice_fees: guest_fee.into(), ..Flows::default() };
        (flows, vec![(tag, -share), (old_tag, share - brought - flows.net())])
    }

    fn of_other(&self, movement: &Movement) -> (Flows, Vec<(Tag, Money)>) {
        let Movement { tx, txid, spent, .. } = movement;
        let (mut flows, mut taken_out, mut change) = (Flows::default(), Vec::new(), 0);
        let ended = self.channel_spent_by(tx);
        // Only a splice spends both, and this one is in no record, as the disks are old.
        if ended.is_some() && movement.coins_spent > 0 {
            return (Flows { lost_coins: spent - movement.made(), ..flows }, taken_out);
        }
        let closes = || {
            let parents = tx.input.iter().map(|input| input.previous_output.txid);
            parents.flat_map(|parent| self.closes.followers(parent)).chain(ended)
        };
        let (_, own_script) = self.utxos.key_and_script();
        let is_to_relay = |it: OutPoint| tx.output[it.vout as usize].script_pubkey == *own_script;
        for &(outpoint, amount) in &movement.coins_made {
            let has_paid =
                |tag: &Tag| self.channels.close(tag).is_some_and(|it| it.has_collected(&outpoint));
            match closes().find(has_paid).or(ended) {
                Some(tag) => taken_out.push((tag, amount)),
                // The funding of a channel that old disks lack was booked as lost.
                None if movement.coins_spent == 0 && !is_to_relay(outpoint) => {
                    flows.lost_coins -= amount
                }
                None => change += amount,
            }
        }
        if movement.coins_spent == 0 {
            flows.paid_in = change;
        } else if movement.coins_spent == tx.input.len() {
            flows.chain_fees = spent - paid_out(tx);
            let sent = paid_out(tx) - movement.made();
            let amended = self.amends.iter().find(|(_, it)| it.txid == Some(*txid));
            match amended.map(|(&tag, _)| tag) {
                Some(tag) if self.channels.get(&tag).is_some() => taken_out.push((tag, -sent)),
                Some(_) => flows.lost_in_closes = sent,
                None if self.withdrawals.is_ordered(tx, self.settings) => flows.withdrawn = sent,
                None => flows.lost_coins = sent,
            }
        } else if closes().next().is_some() || paid_out(tx) == change {
            flows.chain_fees = spent - change;
        } else {
            flows.lost_coins = spent - change;
        }
        (flows, taken_out)
    }

    fn channel_spent_by(&self, tx: &Transaction) -> Option<Tag> {
        tx.input.iter().find_map(|input| self.channels.at(input.previous_output))
    }

    /// For a close whose commitment is final, before its payments hear of their locks' fates.
    pub fn book_fates(&mut self, tag: Tag, resolution: &Resolution) {
        let published = resolution.ending.and_then(|ending| ending.commitment);
        let Some(published) = published.filter(|it| it.standing == Standing::Live) else { return };
        let (channels, mut gain) = (self.channels, 0);
        let channel = &channels.seen(&tag).channel;
        let mut state = channel.state();
        let later =
            channel.live_states().skip(1).map(|live| &live.state).zip(channel.live_changes());
        for (next, changes) in later.filter(|(next, _)| next.number <= published.state) {
            if self.books.note_update(tag, next.number) {
                gain += self.clear_payments().clear_update(tag, state, changes);
            }
            state = next;
        }
        let has_succeeded = |fate: Option<&Fate>| matches!(fate, Some(&Fate::Succeeded { height, .. }) if is_final(height, self.chain.height()));
        // A lock that is too small to take is won all the same, and is among the close's fees.
        let is_left = |lock: &Lock| {
            let own = self.payments.get(&lock.hash).filter(|_| channels.phone_of(&tag).is_some());
            let is_paid = own.is_some_and(|it| it.preimage().is_some())
                || self.mail.behind(tag, &lock.hash).is_some_and(|it| it.preimage.is_some());
            resolution.done
                && is_paid
                && lock.offered_by != channel.side()
                && resolution.locks.get(&lock.hash) == Some(&Fate::Open)
        };
        let locks = state.locks.iter();
        let locks = Vec::from_iter(
            locks.filter(|it| has_succeeded(resolution.locks.get(&it.hash)) || is_left(it)),
        );
        // Nor does a close wait for a payee to take a claim lock that it has opened.
        let is_payees = |(hash, claim): &(_, &ClaimLock)| {
            let letter = |&hash| self.mail.get((channels.phone_of(&tag)?, hash));
            let is_revealed = |hash| letter(hash).is_some_and(|it| it.preimage.is_some());
            let fate = resolution.claims.get(hash);
            has_succeeded(fate)
                || (fate == Some(&Fate::Open) && claim.hashes.iter().all(is_revealed))
        };
        let claims = state.claims.iter().filter_map(|claim| Some((*claim.hashes.first()?, claim)));
        let claims = Vec::from_iter(claims.filter(is_payees));
        for lock in locks {
            if self.books.note_cleared(tag, (lock.hash, lock.offered_by)) {
                gain += self.clear_payments().clear_lock(tag, lock);
            }
        }
        for (hash, claim) in claims {
            if self.books.note_cleared(tag, (hash, Side::Host)) {
                gain += self.clear_payments().clear_claim(tag, claim);
            }
        }
        self.books.take_out(tag, -gain);
    }

    /// For a close whose spends are final, and whose payouts have been collected.
    pub fn book_close(&mut self, tag: Tag, resolution: &Resolution) {
        let (record, Some(ending)) = (self.channels.seen(&tag), resolution.ending) else { return };
        let is_friendly = ending.commitment.is_none()
            && record.channel.side() == Side::Host
            && self.channels.has_agreed_to_part(&tag)
            && self.channels.at(OutPoint::new(ending.txid, 0)).is_none();
        let farewell = self.channels.close(&tag).and_then(|close| close.spends().first());
        let fees = match farewell.filter(|_| is_friendly) {
            Some(spend) => record.capacity() - paid_out(&spend.tx),
            None => resolution.chain_fees.into(),
        };
        self.books.set_close_fees(tag, fees);
        // A void channel is written off when it is forgotten, as amends for it may follow.
        if resolution.done && self.channels.void_since(&tag, self.recent).is_none() {
            self.books.write_off(tag, record.share());
        }
    }

    /// At the end of each turn, with the payments that it has decided and the channels that came and went.
    pub fn post_turn(&mut self, decided: &[Receipt], (signed, deleted): (Shares, Shares)) {
        let delivered = decided.iter().filter(|it| it.ended.ending == Ending::Delivered);
        let payment_fees = delivered.map(|it| Money::from(it.ended.fee)).sum();
        let mut flows = Flows { payment_fees, ..Flows::default() };
        let mut leftovers = self.payments.take_leftovers();
        for (hash, amount) in self.mail.take_leftovers() {
            leftovers.add(hash, amount);
        }
        // A payment between two of this relay's phones has both records, which end in either order.
        for (hash, amount) in leftovers {
            if self.payments.get(&hash).is_some() {
                self.payments.clear(hash, amount);
            } else if self.mail.get((self.settings.id, hash)).is_some() {
                self.mail.clear((self.settings.id, hash), amount);
            } else {
                flows.recovered_on_payments += Money::from(amount.max(0));
                flows.lost_on_payments -= Money::from(amount.min(0));
            }
        }
        signed.into_iter().for_each(|(tag, share)| self.books.take_out(tag, share));
        deleted.into_iter().for_each(|(tag, share)| self.books.on_channel_deleted(tag, share));
        self.books.enter(flows);
        self.books.post();
    }
}

fn paid_out(tx: &Transaction) -> Money {
    tx.output.iter().map(|output| Money::from(output.value.to_sat())).sum()
}
