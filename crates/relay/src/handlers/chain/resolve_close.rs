//! Claiming what a close has put on chain, and passing each lock's fate on to its payment.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use tallyfern_channel::closing::{Fate, Resolution, Standing};
use tallyfern_wire::channel::Coin;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, CONFIRM_BLOCKS, FINALITY_BLOCKS, is_final};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{Height, PaymentHash, Preimage, Tag};

use crate::borrows::ResolveCloseHandler;
use crate::effects::Due;
use crate::parts::channels::{ChannelRecord, Close, Party};
use crate::parts::closes::Settled;
use crate::parts::mail::Mail;
use crate::parts::payments::Payment;
use crate::timing::{AWAIT_COMMITMENT_BLOCKS, BACKUP_BLOCKS};

impl ResolveCloseHandler<'_> {
    /// R3: a success that was in the mempool delivers once the lock's timeout is overdue. Its maker can
    /// take it out again in each block, and with it the timeout, until the payer has been refunded.
    pub fn on_shown(&mut self, lock: OutPoint, preimage: Preimage) {
        let tag = self.closes.followers(lock.txid).next();
        let Some(tag) = tag.filter(|_| !self.rollback.is_old()) else { return };
        let timeout = self.payments.get(&preimage.hash()).and_then(|payment| {
            self.channels.get(&tag)?.channel.terms().kind.trunk_timeout(payment.face.expiry)
        });
        if timeout.is_some_and(|timeout| self.chain.height() >= timeout + CONFIRM_BLOCKS) {
            self.decide_payment().deliver_over(tag, preimage);
        }
        if self.closes.bids_mut().on_shown(tag, lock) {
            self.closes.resolve_again(tag, &self.channels);
        }
    }

    /// The holds must follow the splice, or their preimages would be kept for the old channel.
    fn finish_closed_splice(&mut self, tag: Tag) {
        let is_over = |close: &&Close| {
            close.spends().first().is_some_and(|spend| is_final(spend.height, self.chain.height()))
        };
        if let Some(old) = self.channels.close(&tag).filter(is_over).and_then(Close::replaces) {
            self.close_channel().edit_close(tag).set_replaces(None);
            self.follow_funding().on_spliced(old, tag);
            if let Some(record) = self.channels.get(&old) {
                self.loans.recount(record.party, &self.channels, self.recent);
            }
        }
    }

    pub fn resolve(&mut self, tag: Tag) {
        self.finish_closed_splice(tag);
        self.watch_unpublished(tag);
        let Some(mut resolution) = self.bid_for_close().backed_plan(tag) else { return };
        let watch: BTreeSet<_> = resolution.watch.iter().collect();
        self.close_channel().retain_spends(tag, |spend| {
            spend.tx.input.iter().any(|i| watch.contains(&i.previous_output))
        });
        self.closes.on_resolved(tag, &self.channels);
        let is_old = self.rollback.is_old();
        if !is_old {
            self.pass_fates_on(tag, &resolution);
        }
        self.gauges.gauge_close(tag, &resolution, &self.channels);
        if resolution.done {
            self.close_channel().on_all_taken(tag);
        }

        let tip = self.chain.height();
        let last_spend = resolution.last_spend.unwrap_or(tip);
        if is_final(last_spend, tip) {
            self.collect(tag, &resolution.coins);
            self.keep_books().book_close(tag, &resolution);
            // A void channel has cost no fee, and must not use up the place of the one that it replaced.
            if self.channels.void_since(&tag, self.recent).is_none() {
                let is_own = self.channels.close(&tag).is_some_and(Close::is_own);
                self.count_losses().count_close(tag, &resolution, is_own);
            }
        }
        self.loans.recount(self.channels.seen(&tag).party, &self.channels, self.recent);
        // Its payer needs the outcome whenever it comes for that money.
        let has_hold =
            resolution.guest_has_more && resolution.locks.values().any(|it| *it == Fate::Open);
        let news_until = (is_buried(&resolution, tip) && !is_old && self.has_news_in(tag))
            .then_some(if has_hold { tip } else { last_spend } + BACKUP_BLOCKS);
        if is_buried(&resolution, tip) && news_until.is_none_or(|height| height <= tip) {
            return self.bury(tag);
        }
        let mutual = self.channels.close(&tag).and_then(Close::pending_mutual);
        let patient_until = mutual.map(|(until, _)| until);
        resolution.packages.extend(mutual.and_then(|(_, tx)| Some(vec![tx?.clone()])));
        if patient_until.is_some_and(|height| height <= tip) {
            self.close_channel().force_close(tag, "a friendly close has not confirmed");
        }
        let looks = [
            resolution.wake_at,
            patient_until,
            news_until,
            self.channels.last_call(tag),
            self.may_return_until(tag),
            (!resolution.packages.is_empty() || !resolution.waivers.is_empty()).then_some(tip + 1),
            resolution.last_spend.map(|height| height + FINALITY_BLOCKS),
            resolution.done.then_some(last_spend + kept_blocks(&resolution)),
        ];
        let next = looks.into_iter().flatten().filter(|&height| height > tip).min();
        if let Some(height) = next {
            self.effects.watch((height, Due::Close(tag)));
        }
        let published = resolution.ending.and_then(|ending| ending.commitment);
        let own_side = self.channels.get(&tag).map(|record| record.channel.side());
        let punishes =
            published.is_some_and(|it| it.standing == Standing::Revoked && Some(it.by) != own_side);
        let answers = resolution.ending.is_none() && self.channels.is_last_call(tag, self.chain);
        let takes_trunk_locks = published.is_some() && self.channels.phone_of(&tag).is_none();
        if punishes || answers || takes_trunk_locks || !self.context.is_sentry {
            self.effects.broadcast(resolution.packages);
        }
    }

    /// The other side may never publish, and a reorg may have undone a commitment for which a
    /// deadline was let pass.
    fn watch_unpublished(&mut self, tag: Tag) {
        let Some(close) =
            self.channels.close(&tag).filter(|it| !it.will_publish() && it.spends().is_empty())
        else {
            return self.closes.stop_awaiting(tag);
        };
        let (is_mutual, tip) = (close.is_mutual(), self.chain.height());
        self.watch_claims().watch_claim_deadline(tag);
        if !is_mutual {
            let until = self.closes.await_other_side(tag, tip + AWAIT_COMMITMENT_BLOCKS);
            if until <= tip {
                self.close_channel()
                    .force_close(tag, "the other side began a close, and has not published");
            } else {
                self.effects.watch((until, Due::Close(tag)));
            }
        }
    }

    fn pass_fates_on(&mut self, tag: Tag, resolution: &Resolution) {
        let tip = self.chain.height();
        let Some(ending) = resolution.ending.filter(|ending| is_final(ending.height, tip)) else {
            return;
        };
        self.keep_books().book_fates(tag, resolution);
        let is_live = ending.commitment.is_none_or(|it| it.standing == Standing::Live)
            && self.channels.void_since(&tag, self.recent).is_none();
        let settled =
            |fates: &BTreeMap<PaymentHash, Fate>, hash: &PaymentHash| match fates.get(hash) {
                _ if !is_live => Settled::Breached,
                Some(&Fate::Succeeded { preimage, height }) if is_final(height, tip) => {
                    Settled::Succeeded(preimage)
                }
                Some(&Fate::TimedOut { height }) if is_final(height, tip) => Settled::TimedOut,
                Some(&Fate::Returned { height }) if is_final(height, tip) => Settled::Returned,
                None | Some(Fate::Absent) => Settled::Absent,
                // The other side has left its own money lying, and is not waited for.
                Some(_) if resolution.done => Settled::TimedOut,
                Some(_) => Settled::Open,
            };
        match self.channels.get(&tag).expect("it is closing").party {
            Party::Phone { .. } => {
                // R12: if a splice has beaten the commitment, the holds are not gone, but in that.
                if let Some(new) = self.channels.at(OutPoint::new(ending.txid, 0))
                    && new != tag
                {
                    self.follow_funding().on_spliced(tag, new);
                    self.closes.resolve_again(new, &self.channels);
                }
                for (hash, fate) in &resolution.locks {
                    let stands = is_live && *fate == Fate::Open && !is_buried(resolution, tip);
                    // The record has the preimage, which the relay needs if the funding comes back.
                    let is_delivered =
                        self.payments.get(hash).is_some_and(|it| it.preimage().is_some());
                    let stands = stands || (is_delivered && self.may_return_until(tag) > Some(tip));
                    let was_unshown = self.payments.get(hash).is_some_and(Payment::is_unshown);
                    self.decide_payment().on_hold_fate(
                        tag,
                        *hash,
                        if stands { Settled::Open } else { settled(&resolution.locks, hash) },
                    );
                    if was_unshown && !self.payments.get(hash).is_some_and(Payment::is_unshown) {
                        self.note_cut(tag);
                    }
                }
                for (hash, fate) in &resolution.claims {
                    // The mail keeps the preimage, and so the relay's hands off the payee's lock.
                    if !is_live || *fate != Fate::Open || is_buried(resolution, tip) {
                        self.take_reveal().on_claim_fate(
                            tag,
                            *hash,
                            settled(&resolution.claims, hash),
                        );
                    }
                }
            }
            Party::Relay(relay) => {
                let offered = self.peers.trunks(relay)[&tag].offered();
                let hashes: BTreeSet<_> = offered.chain(resolution.locks.keys().copied()).collect();
                for hash in hashes {
                    self.update_trunk().on_trunk_lock_fate(
                        (relay, tag),
                        hash,
                        settled(&resolution.locks, &hash),
                    );
                }
                for &(hash, signature) in &resolution.waivers {
                    self.peers.tell(relay, ToPeer::Waiver(tag, hash, signature));
                }
            }
        }
    }

    /// For a void channel.
    fn may_return_until(&self, tag: Tag) -> Option<Height> {
        self.channels.void_since(&tag, self.recent).map(|height| height + BURIED_BLOCKS)
    }

    fn collect(&mut self, tag: Tag, payouts: &[Coin]) {
        for coin in payouts {
            if self.channels.close(&tag).is_some_and(|close| !close.has_collected(&coin.outpoint)) {
                self.close_channel().edit_close(tag).collect(coin.outpoint);
                let secret = self.channels.seen(&tag).channel.keys().signing_secret();
                if self.utxos.worth_of(&coin.outpoint).is_none() {
                    self.books.take_out(tag, coin.amount.into());
                }
                self.utxos.add(coin.outpoint, coin.amount, Some(secret));
            }
        }
    }

    /// A restore must not take a backup that lacks a payment for proof that none was made.
    fn note_cut(&mut self, tag: Tag) {
        if let Some(phone) = self.channels.phone_of(&tag)
            && let Some(&Party::Phone { index, .. }) = self.channels.get(&tag).map(|it| &it.party)
        {
            self.members.on_payment_dropped(&phone, index);
        }
    }

    fn bury(&mut self, tag: Tag) {
        if self.payments.in_channel(tag, &self.channels).any(Payment::is_unshown) {
            self.note_cut(tag);
        }
        self.decide_payment().drop_news_in(tag);
        self.closes.set_followed(tag, false, &self.channels);

        self.closes.on_resolved(tag, &self.channels);
        let &ChannelRecord { party, signed_at, .. } =
            self.channels.get(&tag).expect("it is closing");
        // A phone that closed a splice's new channel may never have named it.
        if let Party::Phone { id, .. } = party {
            self.enter_phase().leave_replaced(id, signed_at);
        }
        self.forget_channel().delete_channel(tag);
        self.closes.waivers_mut().forget_trunk(tag);
        self.gauges.forget_breach(tag);
    }

    /// Whether a restored phone would need this ended channel to hear of its payments.
    fn has_news_in(&self, tag: Tag) -> bool {
        let mut mail =
            self.channels.phone_of(&tag).into_iter().flat_map(|phone| self.mail.of(phone));
        self.payments.in_channel(tag, &self.channels).any(Payment::is_unshown)
            || mail.any(Mail::is_pending)
    }
}

fn is_buried(resolution: &Resolution, tip: tallyfern_wire::Height) -> bool {
    resolution.done
        && resolution.last_spend.is_some_and(|height| tip >= height + kept_blocks(resolution))
}

/// A lost phone needs the channel's backup for as long as any of its money is under a script.
fn kept_blocks(resolution: &Resolution) -> Height {
    if resolution.guest_has_more { BACKUP_BLOCKS } else { BURIED_BLOCKS }
}
