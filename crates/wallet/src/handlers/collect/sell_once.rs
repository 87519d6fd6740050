//! Letting each order be paid once: which of its letters are released, wait or are declined.

use std::collections::BTreeMap;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::sale::{Bill, OrderIdentity, OrderName};

use crate::borrows::SellOnceHandler;
use crate::parts::payee::contests::{Bid, BidsByOrder, Headway, Ruling, Unshown};
use crate::records::incoming::Incoming;

/// Beyond its round trips, how long a released payment may keep others for its order waiting.
const ORDER_TURN_MS: u64 = 6_000;

impl SellOnceHandler<'_> {
    pub fn sort_order_payments<E>(
        &mut self,
        mut stored: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<(), E> {
        let (mut leaders, mut regrets_release) = (Vec::new(), false);
        let bids = self.bids();
        let mut unstored = self.payments_in_memory(&bids);
        let unshown = self.link.session().map_or(Unshown::None, |it| it.inbox.unshown());
        for (order, (bill, bids)) in bids {
            let unstored = unstored.remove(&order).into_iter().flatten();
            let takings =
                self.takings().of(&bill, stored(bill.order())?.into_iter().chain(unstored));
            let mut ruled = self.contests.rule(&takings, bids, unshown);
            // A relay can carry a claim to towers that the phone cannot read, and that know the order paid.
            if self.diary.is_history_unread(self.recovery.unasked.is_empty()) {
                let taken = ruled.iter_mut().filter(|it| it.1 == Ruling::Take);
                taken.for_each(|it| it.1 = Ruling::Wait);
            }
            let is_contested = ruled.iter().any(|(_, ruling)| *ruling == Ruling::Wait);
            for (Bid { face, sale, headway }, ruling) in ruled {
                // Its payer may have sealed another slip into the letter than into the proof.
                let ruling = self.accepted.get(&face.hash).map_or(ruling, |_| Ruling::Take);
                let leads = is_contested
                    && ruling == Ruling::Take
                    && headway == Headway::Released
                    && !takings.has_begun(sale);
                regrets_release |= ruling == Ruling::Wait && headway == Headway::Released;
                leaders.extend(leads.then_some(face.hash));
                if ruling == Ruling::Take || headway == Headway::Locked {
                    self.accepted.note_release(&bill, face);
                }
                let refusal = self.link.talk().inbox.follow(face.hash, ruling);
                // An earlier file may have accepted its ticket, and may be restored in its turn.
                if matches!(refusal, Some(ToRelay::DeclinePaid(_))) && self.recovery.generation > 0
                {
                    self.diary.tell_declined(face.hash);
                }
                refusal.iter().for_each(|refusal| self.link.say(refusal));
            }
        }
        self.time_leaders(leaders);
        // Only a new session ends a release, whose lock would have every batch cancelled.
        if regrets_release {
            self.flush_link().redial();
        }
        Ok(())
    }

    fn bids(&self) -> BidsByOrder {
        let Some(session) = self.link.session().filter(|it| it.inbox.has_bids()) else {
            return BTreeMap::new();
        };
        let states = self.channels.channel().map(|it| it.newest_state());
        session.inbox.bids(&states.iter().flat_map(|it| it.claimed_hashes().copied()).collect())
    }

    fn payments_in_memory(&self, orders: &BidsByOrder) -> BTreeMap<OrderIdentity, Vec<Incoming>> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for got in
            self.incoming.finished().chain(self.incoming.iter()).take_while(|_| !orders.is_empty())
        {
            if let Some(order) = got.bill().map(Bill::identity).filter(|it| orders.contains_key(it))
            {
                found.entry(order).or_default().push(got.clone());
            }
        }
        found
    }

    /// A payment whose payer's relay is down must not keep its order from another. A release lasts as
    /// long as its session, so the next has its turn in a new one.
    fn time_leaders(&mut self, mut leaders: Vec<PaymentHash>) {
        // Otherwise no other payment could be claimed either.
        let is_due =
            self.link.session().is_some_and(|it| it.is_trading()) && self.channels.next.is_none();
        leaders.retain(|_| is_due);
        let now_ms = self.context.now_ms();
        let Some(since_ms) = self.contests.time(leaders, now_ms) else { return };
        let until_ms = since_ms + ORDER_TURN_MS + self.speed().patience_ms(2);
        if self.effects.is_due(self.context, until_ms)
            && !self.incoming.has_unfinished_claims(|line| self.channels.is_restored_line(line))
        {
            self.contests.pass_leaders_over(now_ms);
            self.flush_link().redial();
        }
    }
}
