//! V3, after every step: all that is saved or accepted for a relay's phones fits that relay's money.
//!
//! The sum is the checker's own, from what phones have shown and relays have stored. It counts the
//! least that a delivery takes and all that a relay could get back, so it holds whichever payee
//! wakes first, and however the relay keeps its own account.

use std::collections::BTreeMap;

use tallyfern_relay::FEE_RESERVE;
use tallyfern_wallet::Event;
use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::{Amount, PaymentHash, PhoneId};

use crate::store::{RelayStore, StoredChannel};
use crate::{Party, World};

#[derive(Default)]
pub(crate) struct Promises {
    /// With each one's payee, until its payer's relay has decided it.
    open: BTreeMap<PaymentHash, usize>,
    events_read: usize,
    /// What all relays had committed at the last check.
    rows: u64,
    is_broken: bool,
}

/// What one relay's phones are owed.
#[derive(Default)]
struct Owed {
    by_payee: BTreeMap<usize, Amount>,
    largest_from_a_peer: Amount,
}

impl World {
    pub(crate) fn check_cover(&mut self) {
        let history = &self.env.history;
        // A cheat makes payments up, and old disks have lost some.
        let is_judged = self.env.shape.relay_funds.is_some()
            && history.cheats.is_empty()
            && !history.has_old_disks;
        if !is_judged || self.promises.is_broken {
            return;
        }
        let rows = self.env.relay_stores.iter().map(|it| it.work_so_far().rows).sum();
        let has_news = self.read_promises();
        if std::mem::replace(&mut self.promises.rows, rows) == rows && !has_news {
            return;
        }
        for (relay, owed) in self.owed() {
            if let Some((needed, has)) = self.shortfall(relay, &owed) {
                self.promises.is_broken = true;
                let detail = format_args!("its payees need {needed}, and it has {has}");
                self.env.find(Party::Replica(relay, 0), "cover", detail);
            }
        }
    }

    /// Tells whether there are new ones.
    fn read_promises(&mut self) -> bool {
        let (history, Promises { open, events_read, .. }) = (&self.env.history, &mut self.promises);
        let known = open.len();
        for event in &history.events[std::mem::replace(events_read, history.events.len())..] {
            match &event.what {
                Event::Saved { id, hash, .. } if !history.notes.contains_key(hash) => {
                    open.extend(history.orders.get(id).map(|order| (*hash, order.to)));
                }
                Event::Accepted { memo, .. } | Event::Funded { memo, .. } => {
                    open.extend(history.notes.iter().filter_map(|(hash, tenders)| {
                        let tender = tenders.iter().find(|it| it.memo == *memo)?;
                        Some((*hash, history.orders.get(&tender.id)?.to))
                    }));
                }
                _ => {}
            }
        }
        open.len() > known
    }

    /// By the payees' relays. What has a lock on its way may have taken its room already.
    fn owed(&mut self) -> BTreeMap<u16, Owed> {
        let mut all = BTreeMap::<_, Owed>::new();
        let env = &self.env;
        self.promises.open.retain(|hash, &mut payee| {
            let Some(&[from, to]) = env.history.routes.get(hash) else { return false };
            let Some(payment) = env.relay_stores[usize::from(from)].payment(hash) else {
                return false;
            };
            // A payment that has followed its payee was saved before that relay was known.
            let is_routed = payment.payee_relay.0 == to || env.history.notes.contains_key(hash);
            if payment.is_held() && is_routed {
                let owed = all.entry(to).or_default();
                *owed.by_payee.entry(payee).or_default() += payment.face.amount;
                if from != to {
                    owed.largest_from_a_peer = owed.largest_from_a_peer.max(payment.face.amount);
                }
            }
            true
        });
        for (&relay, owed) in &mut all {
            owed.by_payee.retain(|&payee, _| self.wallet(payee).relay().0 == relay);
        }
        all.retain(|_, owed| !owed.by_payee.is_empty());
        all
    }

    /// What the relay needs and what it has, if that is less. A trunk's cap is twice its largest payment.
    fn shortfall(&self, relay: u16, owed: &Owed) -> Option<(Amount, Amount)> {
        let store = &self.env.relay_stores[usize::from(relay)];
        let (cap, coins) =
            (2 * owed.largest_from_a_peer, store.coins_worth().saturating_sub(FEE_RESERVE));
        (owed.by_payee.values().sum::<Amount>() + cap > coins).then_some(())?;
        let channels = Vec::from_iter(store.kept_channels());
        let lack = |(&payee, &amount): (&usize, &Amount)| {
            let id = self.env.shape.seed_of(Party::Phone(payee)).link_key().public();
            amount.saturating_sub(room_of(id, &channels, store))
        };
        let needed = owed.by_payee.iter().map(lack).sum::<Amount>() + cap;
        let trunks =
            channels.iter().filter(|it| it.peer().is_some() && !self.is_paid_out(it, store));
        let has = coins + trunks.map(own_side).sum::<Amount>();
        (needed > has).then_some((needed, has))
    }

    /// Whether the relay has the money of a close as friends among its coins, or has had it.
    fn is_paid_out(&self, trunk: &StoredChannel, store: &RelayStore) -> bool {
        let close = self.spend(trunk.channel.terms().funding).filter(|it| !is_commitment(&it.tx));
        close.is_some_and(|close| {
            is_final(close.height + 1, store.height())
                || store.coins().any(|it| it.txid == close.txid())
        })
    }
}

/// A splice has two channels for a while. One that has closed gives its room back.
fn room_of(phone: PhoneId, channels: &[StoredChannel], store: &RelayStore) -> Amount {
    let its_own = channels.iter().filter(|it| it.is_with(phone));
    let standing = its_own.filter(|it| !store.is_replaced(it.channel.terms().tag()));
    standing.map(own_side).max().unwrap_or(0)
}

/// With what the relay has put into locks.
fn own_side(StoredChannel { channel, .. }: &StoredChannel) -> Amount {
    let (state, side) = (channel.state(), channel.side());
    let locks = state.locks.iter().filter(|it| it.offered_by == side).map(|it| it.amount);
    let balance = if side == Side::Host { state.balances.host } else { state.balances.guest };
    balance + locks.chain(state.claims.iter().map(|it| it.amount)).sum::<Amount>()
}
