//! That each relay's books add up to what it holds, and that their lines are what the world has seen.

use std::convert::Infallible;

use tallyfern_admin::{Books, Flows, Money};
use tallyfern_relay::Stocktaking;
use tallyfern_replica::{Bytes, StateView};
use tallyfern_wire::RelayId;
use tallyfern_wire::chain::{OutputStatus, coin_script, is_commitment, is_exit};

use super::Findings;
use super::payments::Trails;
use crate::{Party, World};

impl World {
    /// From all that the relay has committed.
    pub fn relay_books(&self, relay: u16) -> Books {
        let store = &self.env.relay_stores[usize::from(relay)];
        let pairs = (0..=u8::MAX).flat_map(|prefix| store.scan(prefix));
        let pairs = pairs.map(|(key, value)| {
            Ok::<_, Infallible>((Bytes::new(key.clone()), Bytes::new(value.clone())))
        });
        let (Ok(state), status) =
            (StateView::of_pairs(pairs), self.env.directory.status(RelayId(relay)));
        let mut stock = Stocktaking::of(&state, status).expect("a relay reads what it wrote");
        let statuses: Vec<OutputStatus> =
            stock.unchecked(usize::MAX).into_iter().map(|it| self.ledger().output(it)).collect();
        stock.check(statuses);
        stock.into_books()
    }

    pub(super) fn check_relay_books(&self, trails: &Trails, findings: &mut Findings) {
        let history = &self.env.history;
        let blocks = (1..=self.height()).filter_map(|height| self.ledger().block(height));
        let txs = Vec::from_iter(blocks.flat_map(|block| block.txs));
        let mut all = Flows::default();
        for relay in self.honest_relays() {
            let books = self.relay_books(relay);
            let describe = || format!("relay-{relay} is off by {}: {books:?}", books.difference());
            findings.unless(books.reconcile(), "relay's books", describe);
            all += books.totals();
            let own =
                coin_script(&self.env.shape.seed_of(Party::Replica(relay, 0)).coin_key().public());
            let grants = txs.iter().filter(|tx| tx.is_coinbase()).flat_map(|tx| &tx.output);
            let grants = grants.filter(|it| Some(&it.script_pubkey) == own.as_ref());
            let granted: Money = grants.map(|it| Money::from(it.value.to_sat())).sum();
            let Flows { brought_forward, paid_in, lost_coins, .. } = books.totals();
            if history.cheats.is_empty() && !history.has_old_disks && brought_forward == 0 {
                findings.unless((paid_in, lost_coins) == (granted, 0), "relay's coins", describe);
            }
        }
        let is_whole = !history.has_old_disks && all.brought_forward == 0;
        if !is_whole || !history.cheats.is_empty() || !history.lost_payments.is_empty() {
            return;
        }
        let delivered = trails.values().filter(|it| it.is_delivered()).filter_map(|it| it.sent);
        let charged: Money = delivered.map(|it| Money::from(it.fee)).sum();
        let describe = || format!("phones paid {charged} in fees, and the relays have {all:?}");
        findings.unless(all.payment_fees == charged, "relay's fees", describe);
        if history.chain_is_harsh || !history.thefts.is_empty() || txs.iter().any(is_exit) {
            return;
        }
        findings.unless(
            (all.lost_in_closes, all.won_in_closes) == (0, 0),
            "relay's closes",
            describe,
        );
        if history.doubts.is_empty() && !txs.iter().any(is_commitment) {
            let is_even = (all.lost_on_payments, all.recovered_on_payments) == (0, 0);
            findings.unless(is_even, "relay's payments", describe);
        }
    }
}
