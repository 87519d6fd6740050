//! Questions about the payments that the phone makes, and about its receipts.

use std::collections::BTreeSet;

use tallyfern_channel::holds::{SMALL_HOLD, every_split_is_paid};
use tallyfern_wire::backup::Receipt;
use tallyfern_wire::channel::{Changes, ClaimEnd, Presigned};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayEntry;
use tallyfern_wire::limits::{MAX_AMOUNT, MAX_MEMO_BYTES};
use tallyfern_wire::payment::{Face, Note};
use tallyfern_wire::phone::Ending;
use tallyfern_wire::{Amount, Height, PaymentHash, RefundToken, StateNumber, Tag, codec};

use crate::borrows::PaymentsQuery;
use crate::parts::towers::heights::Reckoning;
use crate::records::coins::Wish;
use crate::records::handling::Timeliness;
use crate::records::home::{Claims, Home, Line, MAX_OWED_RECORDS};
use crate::records::orders::{Order, PayError, Update};
use crate::records::outgoing::{Expiry, Outgoing, OutgoingStage};
use crate::records::receipts::Kind;

impl<'a> PaymentsQuery<'a> {
    pub fn presigned_with(
        &self,
        offered: &BTreeSet<PaymentHash>,
        is_greeting: bool,
    ) -> Option<Presigned> {
        let home = self.channels.usable_home()?;
        let expected = self.expected_changes(offered, home)?;
        if home.channel.pending_changes().is_some() {
            let base = home.channel.newest_state();
            let hash = self.link.session()?.presigning.relays_hash(base.number + 1)?;
            (base.claims.is_empty() && !expected.added.is_empty()).then_some(())?;
            return home.channel.presign_ahead(expected, hash);
        }
        home.channel.presign((is_greeting || !expected.only_settles()).then_some(expected)?)
    }

    /// `None` if the next update must wait, or leaves no hold.
    fn expected_changes(&self, offered: &BTreeSet<PaymentHash>, home: &Home) -> Option<Changes> {
        let (state, mut expected) = (home.channel.newest_state(), Changes::default());
        if !state.claims.is_empty() && home.claims == Claims::Refused {
            // Nothing rides on a cancellation.
            expected.claim_end = Some(ClaimEnd::Cancelled);
            return (!state.locks.is_empty()).then_some(expected);
        } else if !state.claims.is_empty() {
            expected.claim_end = Some(home.has_revealed().then_some(ClaimEnd::Settled)?);
        }
        let is_put_off = |hash| self.link.session().is_some_and(|it| it.offers.is_put_off(hash));
        // A relay resolves only what the guess has, and their orders wait for the returns.
        let called_off = BTreeSet::from_iter(self.to_call_off());
        for sent in self.outgoing.iter() {
            let is_late = called_off.contains(&sent.face.hash) && !sent.is_being_called_off();
            match (state.lock(&sent.face.hash), sent.outcome.map(|told| told.ending)) {
                (Some(_), _) if is_put_off(&sent.face.hash) => {}
                (Some(_), Some(Ending::Delivered(preimage))) => expected.settled.push(preimage),
                (Some(_), Some(_)) => expected.returned.push(sent.face.hash),
                (Some(_), None) if is_late => expected.returned.push(sent.face.hash),
                (None, _) if offered.contains(&sent.face.hash) => expected.added.push(sent.hold()),
                _ => {}
            }
        }
        let resolved = expected.settled.len() + expected.returned.len();
        (state.locks.len() + expected.added.len() > resolved).then_some(expected)
    }

    pub fn fee(&self, amount: Amount) -> Amount {
        self.relay_entry().fee.on(amount)
    }

    pub fn check_terms(&self, order: &Order) -> Result<(), PayError> {
        order.invoice.payee.check_network(self.directory)?;
        let lifetimes = self.directory.margins.cutoff_blocks()..=MAX_EXPIRY_BLOCKS;
        first_failure([
            ((1..=MAX_AMOUNT).contains(&order.amount), PayError::Amount),
            (order.memo.len() <= MAX_MEMO_BYTES, PayError::Memo),
            (
                !matches!(order.expiry, Expiry::After(n) if !lifetimes.contains(&n)),
                PayError::Expiry { least: *lifetimes.start() },
            ),
        ])
    }

    /// Gives the channel that can hold all of these new orders.
    pub fn check_orders(&self, orders: &[Order]) -> Result<Line, PayError> {
        self.ownership.check_writer()?;
        if let Some(update @ Update::Needed { .. }) = self.features().update() {
            return Err(PayError::UpdateNeeded(update));
        }
        orders.iter().try_for_each(|order| self.check_terms(order))?;
        let is_leaving = matches!(self.funds.wish, Some(Wish::Leave { .. } | Wish::Close));
        let home =
            self.channels.usable_home().filter(|_| !is_leaving).ok_or(PayError::NoChannel)?;
        let holds: Vec<_> =
            orders.iter().map(|it| it.amount.saturating_add(self.fee(it.amount))).collect();
        let needed = holds.iter().copied().fold(0, Amount::saturating_add);
        let spendable = self.money().balance().spendable;
        first_failure([
            (needed <= spendable, PayError::Funds { needed, spendable }),
            (self.has_room_for_holds(&holds, |_| true), PayError::TooManySmall),
            // Last, so that it tells a batch in parts that nothing else is wrong.
            (orders.len() <= self.outgoing.free_places(), PayError::TooMany),
        ])?;
        Ok(home.line)
    }

    /// Beside the open channel's payments that `counts` picks (R9).
    pub fn has_room_for_holds(&self, holds: &[Amount], counts: impl Fn(&Outgoing) -> bool) -> bool {
        let line = self.channels.usable_home().map(|home| home.line);
        let may_stand = |it: &&Outgoing| Some(it.line) == line && it.returned_after.is_none();
        let others = self.outgoing.iter().filter(may_stand).filter(|it| counts(it));
        holds.iter().all(|hold| *hold >= SMALL_HOLD)
            || every_split_is_paid(others.map(Outgoing::total).chain(holds.iter().copied()))
    }

    /// Whether a payment waits for something that this coverage can bring.
    pub fn has_paying_work(&self) -> bool {
        let lingers = |hash| self.link.session().is_some_and(|it| it.offers.lingers(&hash));
        let moving = |sent: &Outgoing| {
            (sent.outcome.is_some() && !lingers(sent.face.hash))
                || (sent.stage == OutgoingStage::Queued && !self.is_put_aside(sent))
        };
        // An earlier relay may be gone for good, so it is tried once.
        let can_tell = |sent: &Outgoing| {
            self.conversation().is_here(sent.line) || !self.visits.has_revisited()
        };
        let owes_token = |sent: &Outgoing| {
            matches!(sent.stage, OutgoingStage::Refunded { .. }) && can_tell(sent)
        };
        self.outgoing.iter().any(owes_token)
            || self.link.session().is_some_and(|session| session.offers.has_more_outcomes())
            || self.channels.usable_home().is_some_and(|home| {
                self.outgoing.iter().any(|sent| sent.line == home.line && moving(sent))
            })
    }

    fn is_put_aside(&self, sent: &Outgoing) -> bool {
        self.link.session().is_some_and(|it| {
            it.offers.is_put_aside(&sent.face.hash, self.context.now_ms())
                || (it.offers.delays().hold_back_for_pass(sent)
                    && !it.offers.is_of_this_session(&sent.face.hash))
        })
    }

    pub fn start_of_life(&self, hash: &PaymentHash, reckoning: Reckoning) -> Option<Height> {
        match self.outgoing.get(hash).and_then(|sent| Some(sent.sealing()?.expiry)) {
            Some(Expiry::After(life)) => {
                reckoning.start_of(life, self.directory.margins, self.chain.covered_tip())
            }
            _ => Some(reckoning.heights.low),
        }
    }

    /// Whether the clock has counted too many blocks for a payment that is ready to be offered.
    pub fn offer_awaits_height(&self) -> bool {
        let ready = self.conversation().trading_session().zip(self.channels.usable_home());
        ready.zip(self.heights().reckoned_height()).is_some_and(|((session, home), reckoning)| {
            let offerable = self.offerable(home, session.offers.standing());
            offerable.iter().any(|hash| self.start_of_life(hash, reckoning).is_none())
        })
    }

    /// The queued payments that the balance covers, beside those `offered` already.
    pub fn offerable(&self, home: &Home, offered: &BTreeSet<PaymentHash>) -> Vec<PaymentHash> {
        let is_welcomed = self.link.session().is_some_and(|it| it.is_welcomed());
        let awaits_date = |sent: &Outgoing| {
            self.context.awaits_date(is_welcomed)
                && !offered.contains(&sent.face.hash)
                && self.context.timeliness(sent, is_welcomed) == Timeliness::Unknown
        };
        let is_delayed = |sent: &Outgoing| {
            self.link.session().is_some_and(|it| it.offers.delays().hold_back(sent))
                && !offered.contains(&sent.face.hash)
        };
        let are_delayed =
            self.link.session().is_some_and(|it| it.offers.delays_renewals(self.context.now_ms()));
        let awaits_longer_wake =
            |it: &Outgoing| are_delayed && it.handling.cut_renewals() > 0 && it.face.expiry == 0;
        let unproposed = |sent: &Outgoing| {
            self.channels.is_unsigned(sent)
                && sent.outcome.is_none()
                && sent.line == home.line
                && !sent.is_being_called_off()
                && !self.is_put_aside(sent)
                && !is_delayed(sent)
                && !awaits_date(sent)
                && !awaits_longer_wake(sent)
        };
        let (offered, waiting): (Vec<_>, Vec<_>) =
            self.outgoing.select(unproposed).into_iter().partition(|hash| offered.contains(hash));
        let is_fit = home.owed.len() < MAX_OWED_RECORDS / 2 && self.unburied.may_trade(home);
        if !is_fit || waiting.is_empty() {
            return Vec::new();
        }
        let total = |hash: &PaymentHash| self.outgoing.get(hash).map_or(0, Outgoing::total);
        let promised = self.money().held_back()
            + self.funds.withdrawing_from_channel()
            + offered.iter().map(total).sum::<Amount>();
        let mut funds = home.channel.newest_state().balances.guest.saturating_sub(promised);
        let affordable =
            |hash: &PaymentHash| funds.checked_sub(total(hash)).map(|left| funds = left).is_some();
        let room = self.link.most_offers(home).saturating_sub(offered.len());
        waiting.into_iter().take(room).take_while(affordable).collect()
    }

    pub fn note_of(&self, sent: &Outgoing) -> Note {
        let refund_hash = self.refund_token(&sent.face.hash).hash();
        Note { refund_hash, memo: sent.memo.clone(), slip: sent.purchase.slip.clone() }
    }

    pub fn refund_token(&self, hash: &PaymentHash) -> RefundToken {
        RefundToken(self.settings.seed.derive("refund token", &[&hash.0]).0)
    }

    /// It seals the same words each time.
    pub fn label_key(
        &self,
        kind: &str,
        face: &Face,
        fee: Amount,
        offered_in: (u32, StateNumber),
    ) -> Secret {
        self.settings.seed.derive(kind, &[&codec::encode(&(face, fee, offered_in))])
    }

    pub fn receipt(&self, kind: Kind, tag: Tag, hash: PaymentHash, state: StateNumber) -> Receipt {
        kind.receipt(&self.settings.seed, tag, hash, state)
    }

    fn relay_entry(&self) -> &'a RelayEntry {
        self.directory.relay(self.relays.relay).expect("relays keep their numbers")
    }
}

fn first_failure<const N: usize>(checks: [(bool, PayError); N]) -> Result<(), PayError> {
    checks.into_iter().try_for_each(|(passed, error)| passed.then_some(()).ok_or(error))
}
