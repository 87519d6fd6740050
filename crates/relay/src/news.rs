//! Keeping each outcome and verdict until the phone has shown it, as the phone may be lost before.

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::backup::{MAX_RECEIPTS, Receipt};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, PaymentHash, PhoneId, StateNumber, Tag};

use crate::mail::Mail;
use crate::payments::Payment;
use crate::table::Table;
use crate::{LoadError, Prefix, Relay};

/// A payer and its payee each have their own, so that neither can push the other's out.
pub(crate) struct Receipts {
    /// Newest first.
    owned: Table<PaymentHash, Vec<(PhoneId, Receipt)>>,
    /// From before 0.6.0, with no owner.
    shared: Table<PaymentHash, Vec<Receipt>>,
}

impl Receipts {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let owned = Table::load(state, Prefix::OwnedReceipts)?;
        Ok(Self { owned, shared: Table::load(state, Prefix::Receipts)? })
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.owned.write_changes(batch);
        self.shared.write_changes(batch);
    }

    pub fn of(&self, phone: PhoneId, hash: &PaymentHash) -> impl Iterator<Item = Receipt> {
        let owned = self.owned.get(hash).into_iter().flatten().filter(move |it| it.0 == phone);
        let shared = self.shared.get(hash).into_iter().flatten().copied();
        owned.map(|it| it.1).chain(shared).take(MAX_RECEIPTS)
    }

    /// `parties` are the payer and the payee, as far as they are this relay's.
    fn keep(&mut self, phone: PhoneId, hash: PaymentHash, new: Receipt, parties: &[PhoneId]) {
        let all = self.owned.get(&hash).into_iter().flatten().copied();
        let older = all.clone().filter(|&(of, it)| of == phone && it != new);
        let others = all.filter(|(of, _)| *of != phone && parties.contains(of));
        let kept = [(phone, new)].into_iter().chain(older).take(MAX_RECEIPTS).chain(others);
        self.owned.insert(hash, kept.collect());
    }
}

impl Relay {
    /// An old copy of a wallet knows nothing of later payments, and takes their news for repeats.
    pub(crate) fn is_newest_copy(&self, connection: ConnectionId) -> bool {
        let session = &self.sessions[&connection];
        let channel = self.channels.current(&session.phone);
        // The phone may see before the relay that a funding is void.
        match channel.filter(|tag| !self.is_unfunded(tag)) {
            Some(tag) => session.tag == Some(tag),
            None => !session.names_gone_channel,
        }
    }

    /// A phone may see its channel end before the relay does, and would take silence for the last word.
    pub(crate) fn ask_visitor_back(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        if session.tag.is_some() {
            return;
        }
        let (phone, is_heeded) = (session.phone, self.is_newest_copy(connection));
        let stays = |it: &&Payment| it.is_unshown() && (it.outcome().is_none() || !is_heeded);
        let sent = self.payments.of(phone).filter(stays).map(|it| it.face.hash);
        let stays =
            |it: &&Mail| (it.claim.is_some() && it.is_waiting()) || (it.is_pending() && !is_heeded);
        let got = self.mail.of(phone).filter(stays).map(|it| it.letter.face.hash);
        let unfinished = sent.chain(got).next();
        unfinished.inspect(|&hash| self.session(connection).tell(&ToPhone::LookAgain(hash)));
    }

    pub(crate) fn on_claim_receipts(
        &mut self,
        phone: PhoneId,
        (tag, number): (Tag, StateNumber),
        macs: &[[u8; 8]],
    ) {
        let state = self.channels.get(&tag).map(|record| record.channel.state());
        let claimed = state.filter(|it| it.number == number).into_iter();
        let hashes: Vec<_> = claimed.flat_map(|it| it.claimed_hashes()).copied().collect();
        for (hash, &mac) in hashes.into_iter().zip(macs) {
            self.on_receipt(phone, hash, Receipt { state: number + 1, mac });
        }
    }

    pub(crate) fn on_receipt(&mut self, phone: PhoneId, hash: PaymentHash, receipt: Receipt) {
        let is_returned = |it: &Payment| it.payer == phone && it.outcome().is_some();
        let is_claimed = |it: &Mail| it.payee == phone && (it.claim.is_some() || it.is_pending());
        if self.payments.get(&hash).is_some_and(is_returned)
            || self.mail.get(&hash).is_some_and(is_claimed)
        {
            let payer = self.payments.get(&hash).map(|it| it.payer);
            let parties =
                Vec::from_iter(payer.into_iter().chain(self.mail.get(&hash).map(|it| it.payee)));
            self.receipts.keep(phone, hash, receipt, &parties);
        }
    }

    /// For a payment or a letter whose record has just gone. One relay may have both.
    pub(crate) fn tidy_receipts(&mut self, hash: &PaymentHash) {
        if self.payments.get(hash).is_none() && self.mail.get(hash).is_none() {
            self.receipts.owned.remove(hash);
            self.receipts.shared.remove(hash);
        }
    }

    /// With it the payee can claim on chain. Nothing else can pay it while the lock stands (R2).
    pub(crate) fn answer_letter(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.session(connection).phone;
        let locked = self.mail.get(&hash).filter(|it| it.payee == phone && it.claim.is_some());
        let letter = locked.map(|mail| Box::new(mail.letter.clone()));
        self.session(connection).tell(&ToPhone::LockedLetter(hash, letter));
    }

    pub(crate) fn answer_outcome(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.session(connection).phone;
        let answer = match self.payments.get(&hash).filter(|it| it.payer == phone) {
            Some(payment) => payment.outcome().map(ToPhone::Outcome),
            None => Some(ToPhone::Forgotten(hash)),
        };
        answer.inspect(|answer| self.session(connection).tell(answer));
    }

    pub(crate) fn payments_in(&self, tag: Tag) -> impl Iterator<Item = &Payment> {
        let sent = self.phone_of(&tag).into_iter().flat_map(|phone| self.payments.of(phone));
        sent.filter(move |it| it.channel == tag)
    }

    /// Whether a restored phone would need this ended channel to hear of its payments.
    pub(crate) fn has_news_in(&self, tag: Tag) -> bool {
        let mut mail = self.phone_of(&tag).into_iter().flat_map(|phone| self.mail.of(phone));
        self.payments_in(tag).any(Payment::is_unshown) || mail.any(Mail::is_pending)
    }

    /// The phone's ended channels may have been kept only for what it has now shown.
    pub(crate) fn on_news_shown(&mut self, phone: PhoneId) {
        Vec::from_iter(self.channels.closing(phone))
            .into_iter()
            .for_each(|it| self.resolve_again(it));
    }

    /// The channel is about to be forgotten, and its phone has never come back.
    pub(crate) fn drop_news_in(&mut self, tag: Tag) {
        let unshown: Vec<_> = self.payments_in(tag).map(|it| (it.payer, it.face.hash)).collect();
        unshown.into_iter().for_each(|(payer, hash)| self.on_outcome_stored(payer, hash));
    }
}
