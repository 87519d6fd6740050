//! Taking a channel through its close, and passing each lock's fate on to its payment.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_channel::closing::{Closing, Fate, HoldChoice, Resolution, Standing};
use tallyfern_channel::tx::{ChainView, FeeCoin};
use tallyfern_wire::chain::{Spend, is_commitment};
use tallyfern_wire::channel::{Coin, Lock};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::deadlines::{
    BURIED_BLOCKS, DEFAULT_EXPIRY_BLOCKS, FINALITY_BLOCKS, MAX_EXPIRY_BLOCKS, is_final,
};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Height, PaymentHash, PhoneId, Tag};

use crate::Relay;
use crate::blocks::Due;
use crate::channels::{Party, Phase};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Close {
    /// The relay has resolved to publish its own commitment.
    publish: bool,
    /// The commitment, its children and theirs, in the chain's order.
    spends: Vec<Spend>,
    fee_coin: Option<OutPoint>,
    friendly: Option<Friendly>,
    /// For a splice that was closed before it was final, until the close is.
    replaces: Option<Tag>,
    /// The payouts that the purse has been given.
    collected: BTreeSet<OutPoint>,
}

#[derive(Serialize, Deserialize)]
struct Friendly {
    guest_payout: VerifyKey,
    /// Only the guest has both signatures.
    tx: Option<Transaction>,
    /// If it has not confirmed by then, the relay publishes its commitment.
    patient_until: Height,
}

/// A peer finishes a friendly close at once. A phone may sleep first.
const FRIENDLY_BLOCKS: (Height, Height) = (DEFAULT_EXPIRY_BLOCKS / 24, DEFAULT_EXPIRY_BLOCKS);
/// How long an ended channel is kept for a phone that may be lost and still needs it.
const BACKUP_BLOCKS: Height = 2 * MAX_EXPIRY_BLOCKS;
/// Leaves most of each block to others.
const RETIREMENT_CLOSES_PER_BLOCK: usize = 200;

/// A fate that is final, or `Open` once the commitment is.
#[derive(Clone, Copy)]
pub(crate) enum Settled {
    /// The lock stands on chain.
    Open,
    Succeeded(tallyfern_wire::Preimage),
    TimedOut,
    /// An unrevoked commitment without the lock was published.
    Absent,
    /// A revoked commitment was published, so the lock is no more.
    Breached,
}

impl Relay {
    fn close(&self, tag: &Tag) -> Option<&Close> {
        match &self.channels.get(tag)?.phase {
            Phase::Closing(close) => Some(close),
            _ => None,
        }
    }

    /// Stops all updates, if that has not happened yet.
    fn edit_close(&mut self, tag: Tag) -> &mut Close {
        if self.close(&tag).is_none() {
            self.begin_close(tag, Close::default());
        }
        self.chain.unsettled.insert(tag);
        self.chain.unresolved.insert(tag);
        let Phase::Closing(close) = &mut self.edit_channel(&tag).phase else { unreachable!() };
        close
    }

    fn begin_close(&mut self, tag: Tag, mut close: Close) {
        close.replaces = self.funding(&tag).and_then(|funding| funding.replaces);
        self.unindex_funding(tag);
        self.retire_channel(tag);
        self.edit_channel(&tag).phase = Phase::Closing(Box::new(close));
        self.index_channel(tag);
        match self.edit_channel(&tag).party {
            Party::Phone { id, .. } => {
                let news = self.closing_news(&tag);
                if let Some(session) = self.touch(&id).filter(|session| session.tag == Some(tag)) {
                    session.tell(&news);
                }
            }
            Party::Relay(relay) => {
                tracing::info!(%relay, %tag, "a trunk is closing");
                self.send_sync(relay);
            }
        }
    }

    pub(crate) fn closing_news(&self, tag: &Tag) -> ToPhone {
        self.farewell(tag)
            .map_or(ToPhone::Closing, |(payout, signature)| ToPhone::Farewell(payout, signature))
    }

    pub(crate) fn close_as_friends(
        &mut self,
        tag: Tag,
        guest_payout: VerifyKey,
        tx: Option<Transaction>,
    ) {
        let is_trunk = matches!(self.edit_channel(&tag).party, Party::Relay(_));
        let patient_until =
            self.height() + if is_trunk { FRIENDLY_BLOCKS.0 } else { FRIENDLY_BLOCKS.1 };
        let friendly = Some(Friendly { guest_payout, tx, patient_until });
        self.begin_close(tag, Close { friendly, ..Close::default() });
    }

    /// For a restored wallet. The relay gets the same from either transaction.
    pub(crate) fn redirect_farewell(&mut self, tag: Tag, payout: VerifyKey) {
        self.edit_close(tag).friendly.iter_mut().for_each(|it| it.guest_payout = payout);
    }

    pub(crate) fn agreed_payout(&self, tag: &Tag) -> Option<VerifyKey> {
        let close = self.close(tag).filter(|close| !close.publish && close.collected.is_empty())?;
        Some(close.friendly.as_ref()?.guest_payout)
    }

    pub(crate) fn close_if_retired(&mut self) {
        if self.own_status() == RelayStatus::Retired {
            let left = self.accounts.values().filter_map(|account| account.channel);
            for tag in left.take(RETIREMENT_CLOSES_PER_BLOCK).collect::<Vec<_>>() {
                self.force_close(tag, "the relay is retired");
            }
        }
    }

    pub(crate) fn force_close(&mut self, tag: Tag, cause: &str) {
        if !self.is_sentry
            && self.close(&tag).is_none_or(|close| !close.publish)
            && !self.is_spent_by_splice(tag)
        {
            tracing::warn!(%tag, cause, "closing a channel");
            self.edit_close(tag).publish = true;
        }
    }

    /// The phone has resolved to publish. If it never does, a restored one asks the relay to.
    pub(crate) fn await_close(&mut self, tag: Tag) {
        if self.open_channel(&tag).is_some() {
            self.edit_close(tag);
        }
    }

    /// A close that began now would wait for a spend that has already been.
    fn is_spent_by_splice(&self, old: Tag) -> bool {
        let Some(Party::Phone { id, .. }) = self.channels.get(&old).map(|it| it.party) else {
            return false;
        };
        let Some(account) = self.accounts.get(&id) else { return false };
        let mut attempts = account.attempts.iter().filter_map(|tag| self.funding(tag));
        let mut closes = account.closing.iter().filter_map(|tag| self.close(tag));
        attempts.any(|it| it.replaces == Some(old) && it.is_in_a_block())
            || closes.any(|it| it.replaces == Some(old))
    }

    pub(crate) fn was_spliced_in_closing(&self, tag: &Tag) -> bool {
        let ending =
            self.close(tag).filter(|it| it.friendly.is_none()).and_then(|it| it.spends.first());
        ending.is_some_and(|spend| !is_commitment(&spend.tx))
    }

    pub(crate) fn is_published(&self, tag: &Tag) -> bool {
        self.close(tag).is_some_and(|close| !close.spends.is_empty())
    }

    pub(crate) fn index_close(&mut self, tag: Tag) {
        if self.close(&tag).is_some() {
            self.chain.unsettled.insert(tag);
            self.chain.unresolved.insert(tag);
            self.set_followed(tag, true);
        }
    }

    /// Every lock is spent from the commitment or from one of its children.
    fn set_followed(&mut self, tag: Tag, followed: bool) {
        let spends = self.close(&tag).map_or(&[][..], |close| &close.spends);
        let Some(commitment) = spends.first().map(|spend| spend.tx.compute_txid()) else { return };
        let children =
            spends.iter().map(|spend| &spend.tx).filter(|tx| spends_from(tx, commitment));
        let txids: Vec<_> = children.map(Transaction::compute_txid).chain([commitment]).collect();
        for txid in txids {
            match followed {
                true => self.chain.followed.insert((txid, tag)),
                false => self.chain.followed.remove(&(txid, tag)),
            };
        }
    }

    pub(crate) fn on_channel_spend(&mut self, tag: Tag, tx: &Transaction) {
        let funding = self.channels.get(&tag).expect("it is watched").channel.terms().funding;
        let is_ending = tx.input.iter().any(|input| input.previous_output == funding);
        let is_splice = is_ending && !is_commitment(tx) && self.close(&tag).is_none();
        // A channel that opened or closed on a branch that was undone sees its spend again.
        if is_splice || is_ending == self.is_published(&tag) {
            return;
        }
        let height = self.height();
        let spends = &mut self.edit_close(tag).spends;
        spends.push(Spend { height, tx: tx.clone() });
        if is_ending || spends_from(tx, spends[0].tx.compute_txid()) {
            self.chain.followed.insert((tx.compute_txid(), tag));
        }
    }

    pub(crate) fn rewind_close(&mut self, tag: Tag) {
        let height = self.height();
        if self.close(&tag).is_some() {
            self.retain_spends(tag, |spend| spend.height <= height);
            self.chain.unresolved.insert(tag);
        }
    }

    fn retain_spends(&mut self, tag: Tag, keep: impl Fn(&Spend) -> bool) {
        if self.close(&tag).is_some_and(|close| !close.spends.iter().all(&keep)) {
            self.set_followed(tag, false);
            self.edit_close(tag).spends.retain(keep);
            self.set_followed(tag, true);
        }
    }

    /// For news that a closing channel's locks depend on.
    pub(crate) fn resolve_again(&mut self, tag: Tag) {
        if self.close(&tag).is_some() {
            self.chain.unresolved.insert(tag);
        }
    }

    /// Whether `old` was spent by a splice that the phone closed before the relay saw it final.
    pub(crate) fn has_closed_splice(&self, phone: PhoneId, old: Tag) -> bool {
        let closing = self.accounts.get(&phone).into_iter().flat_map(|account| &account.closing);
        closing.filter_map(|tag| self.close(tag)).any(|close| close.replaces == Some(old))
    }

    /// The holds must follow the splice, or their preimages would be kept for the old channel.
    fn finish_closed_splice(&mut self, tag: Tag) {
        let is_over = |close: &&Close| {
            close.spends.first().is_some_and(|spend| is_final(spend.height, self.height()))
        };
        if let Some(old) = self.close(&tag).filter(is_over).and_then(|close| close.replaces) {
            self.edit_close(tag).replaces = None;
            self.on_spliced(old, tag);
            if self.channels.get(&old).is_some() {
                self.retire_channel(old);
            }
        }
    }

    pub(crate) fn resolve(&mut self, tag: Tag) {
        self.finish_closed_splice(tag);
        let Some(mut resolution) = self.plan(tag) else { return };
        if let Some(coin) =
            resolution.coin_wanted.and_then(|amount| self.purse.take_for_fees(amount))
        {
            self.edit_close(tag).fee_coin.replace(coin).inspect(|&old| self.purse.release(old));
            resolution = self.plan(tag).expect("it is still closing");
        }
        let watch: BTreeSet<_> = resolution.watch.iter().collect();
        self.retain_spends(tag, |spend| {
            spend.tx.input.iter().any(|i| watch.contains(&i.previous_output))
        });
        self.chain.unresolved.remove(&tag);
        self.pass_fates_on(tag, &resolution);
        self.gauge_close(tag, &resolution);

        let tip = self.height();
        let last_spend = resolution.last_spend.unwrap_or(tip);
        if is_final(last_spend, tip) {
            self.collect(tag, &resolution.coins);
        }
        let news_until = (is_buried(&resolution, tip) && self.has_news_in(tag))
            .then_some(last_spend + BACKUP_BLOCKS);
        if is_buried(&resolution, tip) && news_until.is_none_or(|height| height <= tip) {
            return self.bury(tag);
        }
        let friendly = self
            .close(&tag)
            .and_then(|close| close.friendly.as_ref().filter(|_| close.spends.is_empty()));
        let patient_until = friendly.map(|friendly| friendly.patient_until);
        resolution.packages.extend(friendly.and_then(|friendly| Some(vec![friendly.tx.clone()?])));
        if patient_until.is_some_and(|height| height <= tip) {
            self.force_close(tag, "a friendly close has not confirmed");
        }
        let looks = [
            resolution.wake_at,
            patient_until,
            news_until,
            (!resolution.packages.is_empty()).then_some(tip + 1),
            resolution.last_spend.map(|height| height + FINALITY_BLOCKS),
            resolution.done.then_some(last_spend + kept_blocks(&resolution)),
        ];
        let next = looks.into_iter().flatten().filter(|&height| height > tip).min();
        self.chain.due.extend(next.map(|height| (height, Due::Close(tag))));
        let published = resolution.ending.and_then(|ending| ending.commitment);
        let own_side = self.channels.get(&tag).map(|record| record.channel.side());
        let punishes =
            published.is_some_and(|it| it.standing == Standing::Revoked && Some(it.by) != own_side);
        if punishes || !self.is_sentry {
            self.chain.packages.extend(resolution.packages);
        }
    }

    fn plan(&self, tag: Tag) -> Option<Resolution> {
        let (close, channel) = (self.close(&tag)?, &self.channels.get(&tag)?.channel);
        let inputs = |spend| Spend::inputs(spend).map(move |outpoint| (outpoint, spend));
        let spends: BTreeMap<_, _> = close.spends.iter().flat_map(inputs).collect();
        let fee_coin = close.fee_coin.and_then(|outpoint| self.purse.spendable(outpoint));
        let fee_coin = fee_coin.as_ref().map(|(outpoint, amount, key)| FeeCoin {
            coin: Coin { outpoint: *outpoint, amount: *amount, key: key.public() },
            key,
        });
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live: &channel.live_states().cloned().collect::<Vec<_>>(),
            publish: close.publish,
            their_secret: &|state| channel.their_secret(state),
            preimage: &|hash| self.known_preimage(tag, hash),
            hold: &|hold| self.hold_choice(hold),
        };
        let (tip, fee_rate) = (self.height(), self.chain.fee_rate);
        Some(closing.resolve(ChainView { spends: &spends, tip, fee_rate, fee_coin }))
    }

    fn known_preimage(&self, tag: Tag, hash: &PaymentHash) -> Option<tallyfern_wire::Preimage> {
        let own_hold = self.payments.get(hash).filter(|payment| payment.channel == tag);
        own_hold.and_then(|payment| payment.preimage()).or_else(|| self.mail.get(hash)?.preimage)
    }

    /// R3: a relay never takes a hold that it refunded.
    fn hold_choice(&self, hold: &Lock) -> HoldChoice {
        match self.payments.get(&hold.hash) {
            Some(payment) if payment.outcome().is_none() => HoldChoice::Wait,
            Some(payment) if payment.preimage().is_some() => HoldChoice::Take,
            _ => HoldChoice::Leave,
        }
    }

    fn pass_fates_on(&mut self, tag: Tag, resolution: &Resolution) {
        let tip = self.height();
        let Some(ending) = resolution.ending.filter(|ending| is_final(ending.height, tip)) else {
            return;
        };
        let is_live = ending.commitment.is_none_or(|it| it.standing == Standing::Live);
        let settled =
            |fates: &BTreeMap<PaymentHash, Fate>, hash: &PaymentHash| match fates.get(hash) {
                _ if !is_live => Settled::Breached,
                Some(&Fate::Succeeded { preimage, height }) if is_final(height, tip) => {
                    Settled::Succeeded(preimage)
                }
                Some(&Fate::TimedOut { height }) if is_final(height, tip) => Settled::TimedOut,
                None | Some(Fate::Absent) => Settled::Absent,
                // The other side has left its own money lying, and is not waited for.
                Some(_) if resolution.done => Settled::TimedOut,
                Some(_) => Settled::Open,
            };
        match self.channels.get(&tag).expect("it is closing").party {
            Party::Phone { .. } => {
                for (hash, fate) in &resolution.locks {
                    let stands = is_live && *fate == Fate::Open && !is_buried(resolution, tip);
                    self.on_hold_fate(
                        tag,
                        *hash,
                        if stands { Settled::Open } else { settled(&resolution.locks, hash) },
                    );
                }
                for (hash, fate) in &resolution.claims {
                    // The mail keeps the preimage, and so the relay's hands off the payee's lock.
                    if !is_live || *fate != Fate::Open || is_buried(resolution, tip) {
                        self.on_claim_fate(tag, *hash, settled(&resolution.claims, hash));
                    }
                }
            }
            Party::Relay(relay) => {
                let offered = self.peer(relay).trunks[&tag].offered.keys().copied();
                let hashes: BTreeSet<_> = offered.chain(resolution.locks.keys().copied()).collect();
                for hash in hashes {
                    self.on_trunk_lock_fate((relay, tag), hash, settled(&resolution.locks, &hash));
                }
            }
        }
    }

    fn collect(&mut self, tag: Tag, payouts: &[Coin]) {
        for coin in payouts {
            if self.close(&tag).is_some_and(|close| !close.collected.contains(&coin.outpoint)) {
                self.edit_close(tag).collected.insert(coin.outpoint);
                let secret = self.edit_channel(&tag).channel.keys().signing_secret();
                self.purse.add(coin.outpoint, coin.amount, Some(secret));
            }
        }
    }

    fn bury(&mut self, tag: Tag) {
        self.drop_news_in(tag);
        self.edit_close(tag).fee_coin.inspect(|&coin| self.purse.release(coin));
        self.set_followed(tag, false);
        self.chain.unsettled.remove(&tag);
        self.chain.unresolved.remove(&tag);
        let record = self.channels.get(&tag).expect("it is closing");
        // A phone that closed a splice's new channel may never have named it.
        if let Party::Phone { id, .. } = record.party {
            self.leave_replaced(id, record.signed_at);
        }
        self.delete_channel(tag);
        self.gauges.forget_breach(tag);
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

fn spends_from(tx: &Transaction, parent: bitcoin::Txid) -> bool {
    tx.input.iter().any(|input| input.previous_output.txid == parent)
}
