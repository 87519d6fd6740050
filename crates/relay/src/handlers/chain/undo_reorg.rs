//! R22: what a reorg takes from the relay, and what becomes of a channel that never comes back.

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::{Height, Tag};

use crate::borrows::UndoReorgHandler;
use crate::effects::Due;
use crate::parts::channels::Phase;

impl UndoReorgHandler<'_> {
    /// For each transaction of a block, before the channels hear of it.
    pub fn note_transaction(&mut self, tx: &Transaction, is_watched: bool) {
        let matters = is_watched || self.utxos.is_concerned(tx) || self.recent.meets_absent(tx);
        if matters && self.recent.confirm(tx, self.chain.height(), self.utxos) {
            self.on_return(tx, tx.compute_txid());
        }
    }

    /// After each block. A rival that is not final may still give way to what it has displaced.
    pub fn give_up_beaten(&mut self) {
        for (txid, height) in self.recent.beaten(self.chain.height()) {
            self.give_up(txid, height);
        }
    }

    fn on_return(&mut self, tx: &Transaction, txid: Txid) {
        for outpoint in outputs_of(tx) {
            let is_pledged = |tag| self.channels.funding(&tag).is_some_and(|it| !it.abandoned);
            if self.channels.watchers(outpoint).any(is_pledged) {
                self.utxos.reserve(outpoint);
            }
        }
        if let Some(tag) = self.channels.at(funding_of(txid)) {
            self.revive_holds(tag);
            self.closes.resolve_again(tag, &self.channels);
            self.channels.phone_of(&tag).and_then(|phone| self.sessions.touch_phone(&phone));
        }
    }

    /// Holds that ended with a void channel come back with it. Their records must outlast the
    /// payer's visit, as the relay takes a hold only with the preimage that its record has.
    fn revive_holds(&mut self, tag: Tag) {
        let record = self.channels.get(&tag).filter(|it| matches!(it.phase, Phase::Closing(_)));
        let states = || record.into_iter().flat_map(|it| it.channel.live_states());
        let ended = self
            .payments
            .in_channel(tag, &self.channels)
            .filter(|it| !it.has_hold)
            .map(|it| it.face.hash);
        let standing = ended.filter(|hash| states().any(|live| live.state.lock(hash).is_some()));
        standing.collect::<Vec<_>>().iter().for_each(|hash| self.payments.revive_hold(hash));
    }

    /// Once a block: offers all that was undone again, just as it was, since later transactions
    /// and channels rest on its txid.
    pub fn tend_undone(&mut self) {
        if self.chain.fee_rate() <= USUAL_FEE_RATE {
            let height = self.chain.height();
            self.recent.count_miss().into_iter().for_each(|txid| self.give_up(txid, height));
        }
        if !self.context.is_sentry {
            self.make_amends().pay_amends();
            let needless = self.make_amends().needless_amends();
            let wanted = self.recent.undone().filter(|tx| !needless.contains(&tx.compute_txid()));
            self.effects.broadcast(wanted.map(|tx| vec![tx.clone()]));
        }
    }

    pub fn forget_buried(&mut self) {
        let is_needed = |txid| self.channels.watchers(funding_of(txid)).next().is_some();
        self.recent.bury(self.chain.height(), is_needed);
    }

    /// The transaction cannot come back, and nor can any that spends it.
    fn give_up(&mut self, txid: Txid, height: Height) {
        let void = self.recent.give_up(txid, height, self.utxos);
        // The latest first, so that holds go back through each void splice in turn.
        for tx in void.iter().rev() {
            let txid = tx.compute_txid();
            self.amends.on_void(txid);
            let spenders = outputs_of(tx).flat_map(|outpoint| self.channels.watchers(outpoint));
            let attempts = spenders.filter(|tag| self.channels.funding(tag).is_some());
            for tag in attempts.collect::<Vec<_>>() {
                self.follow_funding().abandon(tag);
                self.effects.watch((height, Due::Funding(tag)));
            }
            let used = self
                .channels
                .at(funding_of(txid))
                .filter(|tag| self.channels.funding(tag).is_none());
            used.into_iter().for_each(|tag| self.end_void_channel(tag, tx));
        }
    }

    fn end_void_channel(&mut self, tag: Tag, funding: &Transaction) {
        self.close_channel().close_void(tag);
        self.make_amends().owe_amends(tag);
        // Both sides have revoked the spliced channel, and only a commitment can free its money.
        // The phone may then take all of it, so the loss falls on the relay.
        let spliced = funding.input.iter().filter_map(|it| self.channels.at(it.previous_output));
        for old in spliced.collect::<Vec<_>>() {
            let winner = self.splice_in_a_block(old);
            self.return_holds(tag, winner.unwrap_or(old));
            if winner.is_none() && !self.channels.is_published(&old) {
                self.close_channel().force_close(old, "a reorg has undone its splice for good");
            }
        }
    }

    /// The rival of a void splice may be another, which had lost before.
    fn splice_in_a_block(&self, old: Tag) -> Option<Tag> {
        let funding = self.channels.get(&old)?.channel.terms().funding;
        let spends = self.recent.spenders_of(funding).map(Transaction::compute_txid);
        spends
            .filter(|it| !self.recent.is_absent(it))
            .find_map(|it| self.channels.at(funding_of(it)))
    }

    /// The holds that a void splice carried over stand in the old channel again.
    fn return_holds(&mut self, void: Tag, old: Tag) {
        let state = self.channels.get(&old).expect("it is watched").channel.state();
        let held = self
            .payments
            .in_channel(void, &self.channels)
            .filter(|it| it.has_hold)
            .map(|it| it.face.hash);
        for hash in held.filter(|hash| state.lock(hash).is_some()).collect::<Vec<_>>() {
            self.payments.move_to_channel(&hash, old);
        }
        self.closes.resolve_again(old, &self.channels);
    }

    /// Whether the channel's splice could still be undone, or has been.
    pub fn has_recent_splice(&self, tag: &Tag) -> bool {
        let replaced =
            self.channels.get(tag).filter(|it| matches!(it.phase, Phase::Replaced { .. }));
        // Only a sentry leaves the channel of a void splice unclosed, unless another splice has won.
        let counts = |tx: &Transaction| {
            self.context.is_sentry || self.recent.void_since(&tx.compute_txid()).is_none()
        };
        replaced.is_some_and(|it| self.recent.spenders_of(it.channel.terms().funding).any(counts))
    }
}

fn funding_of(txid: Txid) -> OutPoint {
    OutPoint::new(txid, 0)
}

fn outputs_of(tx: &Transaction) -> impl Iterator<Item = OutPoint> {
    let txid = tx.compute_txid();
    (0..tx.output.len() as u32).map(move |vout| OutPoint { txid, vout })
}
