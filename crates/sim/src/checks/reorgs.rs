//! What deep reorgs have done to channels, as R22 names it.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::Channel;
use tallyfern_wallet::Event;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{OutputStatus, is_commitment};

use crate::{Env, Noted, Party, World};

impl Env {
    /// Whether the channel waits for a splice now, and only `close` can end that: the relay has given
    /// up a coin of each such splice, and has no other coin in it.
    pub(crate) fn is_only_end_of_splice(&self, relay: u16, close: &Transaction) -> bool {
        let (history, store) = (&self.history, &self.relay_stores[usize::from(relay)]);
        let inputs =
            |tx: &Transaction| Vec::from_iter(tx.input.iter().map(|it| it.previous_output));
        let is_spent = |&input: &OutPoint| {
            let status = self.chain.ledger.output(input);
            matches!(status, OutputStatus::Spent(spend) if spend.height <= store.height())
        };
        let is_void = |coin: &OutPoint| {
            history.undone.contains_key(&coin.txid)
                && self.chain.ledger.height_of(coin.txid).is_none_or(|it| it > store.height())
                && store.has_given_up(coin.txid)
        };
        let all = history.broadcasts.values().take_while(|_| history.chain_is_harsh);
        let pending = all.filter(|tx| !is_commitment(tx)).map(inputs).filter(|inputs| {
            inputs[0] == close.input[0].previous_output && !inputs.iter().any(is_spent)
        });
        let mut pending = pending.peekable();
        pending.peek().is_some()
            && pending.all(|inputs| {
                inputs[1..].iter().any(is_void) && !store.coins().any(|it| inputs.contains(&it))
            })
    }
}

impl World {
    /// With the height at which each first confirmed.
    fn undone_spends(&self, funding: OutPoint) -> impl Iterator<Item = (&Transaction, Height)> {
        let history = &self.env.history;
        let undone = history.undone.iter().map(|(txid, &at)| (&history.broadcasts[txid], at));
        undone
            .filter(move |(tx, _)| history.chain_is_harsh && tx.input[0].previous_output == funding)
    }

    fn was_unfunded(&self, channel: &Channel) -> bool {
        let history = &self.env.history;
        history.chain_is_harsh && history.undone.contains_key(&channel.terms().funding.txid)
    }

    /// Whether its funding was undone, and is still out.
    pub(super) fn is_unfunded(&self, channel: &Channel) -> bool {
        self.was_unfunded(channel) && self.funded_at(channel).is_none()
    }

    /// Whether it takes no payment, as its funding is out or its splice rests on a coin that is.
    pub(super) fn is_held_up(&self, channel: &Channel) -> bool {
        let is_out = |coin: OutPoint| self.ledger().height_of(coin.txid).is_none();
        self.is_unfunded(channel) || self.undone_splice_coins(channel).any(is_out)
    }

    /// Whether its funding was undone, and its relay gave it up.
    pub(super) fn is_void(&self, channel: &Channel) -> bool {
        self.was_unfunded(channel)
            && (self.funded_at(channel).is_none() || self.was_given_up(channel, None))
    }

    /// Whether a commitment of it had confirmed by `height`, on a branch that was undone.
    pub(super) fn had_undone_close(&self, channel: &Channel, height: Height) -> bool {
        self.undone_spends(channel.terms().funding)
            .any(|(tx, at)| is_commitment(tx) && at <= height)
    }

    /// Whether a splice of this funding was undone, and never came back.
    pub(super) fn has_void_splice(&self, old: OutPoint) -> bool {
        let mut undone = self.undone_spends(old).map(|(tx, _)| tx.compute_txid());
        undone.any(|txid| {
            let mut hosted = self.env.relay_stores.iter().flat_map(|store| store.channels());
            hosted.any(|it| {
                it.channel.terms().funding.txid == txid
                    && (self.funded_at(&it.channel).is_none()
                        || self.was_given_up(&it.channel, None))
            })
        })
    }

    /// The channel came back after it was given up, or is unused, and a reorg held it up or let it win.
    pub(super) fn follows_reorg(&self, channel: &Channel, close: &Noted<Transaction>) -> bool {
        let funding = self.env.history.broadcasts.get(&channel.terms().funding.txid);
        let mut inputs = funding.iter().flat_map(|tx| &tx.input).map(|it| it.previous_output);
        let was_touched = |input: OutPoint| {
            let history = &self.env.history;
            let mut rivals =
                history.undone.keys().filter(|&&it| it != channel.terms().funding.txid);
            let spends_it =
                |tx: &Transaction| tx.input.iter().any(|it| it.previous_output == input);
            history.undone.contains_key(&input.txid)
                || rivals.any(|it| spends_it(&history.broadcasts[it]))
        };
        (self.was_unfunded(channel) && self.was_given_up(channel, Some(close)))
            || self
                .env
                .history
                .void_splice_closes
                .contains(&(close.party, close.what.compute_txid()))
            || (!close.party.is_server() && self.undone_splice_coins(channel).next().is_some())
            || (!close.party.is_server() && channel.state().number == 0 && inputs.any(was_touched))
    }

    /// The coins that a splice of it was signed with, and that a deep reorg has undone.
    fn undone_splice_coins(&self, channel: &Channel) -> impl Iterator<Item = OutPoint> {
        let (history, funding) = (&self.env.history, channel.terms().funding);
        let all = history.broadcasts.values().take_while(|_| history.chain_is_harsh);
        let splices = all.filter(move |tx| tx.input[0].previous_output == funding);
        let coins = splices.flat_map(|tx| &tx.input[1..]).map(|it| it.previous_output);
        coins.filter(|coin| history.undone.contains_key(&coin.txid))
    }

    /// Before `close` and by its publisher, or else by any relay.
    fn was_given_up(&self, channel: &Channel, close: Option<&Noted<Transaction>>) -> bool {
        let (history, tag) = (&self.env.history, channel.terms().tag().to_string());
        let by_ms = close.map_or(u64::MAX, |it| it.at_ms);
        match close.map(|it| it.party) {
            Some(phone @ Party::Phone(_)) => history.events.iter().any(|it| {
                it.party == phone
                    && it.at_ms <= by_ms
                    && matches!(&it.what, Event::Delayed(text) if text.contains("for good"))
            }),
            _ => history.logs.iter().any(|it| {
                it.at_ms <= by_ms && it.what.contains("for good") && it.what.contains(&tag)
            }),
        }
    }
}
