//! The receipts that phones leave for their backups, for as long as the payment has a record.

use tallyfern_replica::StateView;
use tallyfern_wire::backup::{MAX_RECEIPTS, Receipt};
use tallyfern_wire::{PaymentHash, PhoneId};

use crate::parts::mail::Mailboxes;
use crate::parts::payments::Payments;
use crate::store::{LoadError, PagedTable, Prefix, stored};
use crate::upgrade::OwnerlessReceipts;

/// A payer and its payee each have their own, so that neither can push the other's out.
pub(crate) struct PhoneReceipts {
    /// Newest first.
    owned: PagedTable<PaymentHash, Vec<(PhoneId, Receipt)>>,
    shared: OwnerlessReceipts,
}

stored!(PhoneReceipts: owned, shared);

impl PhoneReceipts {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let owned = PagedTable::open(state, Prefix::OwnedReceipts)?;
        Ok(Self { owned, shared: OwnerlessReceipts::load(state)? })
    }

    pub fn of(&self, phone: PhoneId, hash: &PaymentHash) -> impl Iterator<Item = Receipt> {
        let owned = self.owned.get(hash).into_iter().flatten().filter(move |it| it.0 == phone);
        owned.map(|it| it.1).chain(self.shared.of(hash)).take(MAX_RECEIPTS)
    }

    /// `parties` are the payer and the payee, as far as they are this relay's.
    pub fn keep(&mut self, phone: PhoneId, hash: PaymentHash, new: Receipt, parties: &[PhoneId]) {
        let all = self.owned.get(&hash).into_iter().flatten().copied();
        let older = all.clone().filter(|&(of, it)| of == phone && it != new);
        let others = all.filter(|(of, _)| *of != phone && parties.contains(of));
        let kept = [(phone, new)].into_iter().chain(older).take(MAX_RECEIPTS).chain(others);
        self.owned.insert(hash, kept.collect());
    }

    /// For a payment or a letter whose record has just gone. One relay may have both.
    pub fn tidy_receipts(&mut self, hash: &PaymentHash, mail: &Mailboxes, payments: &Payments) {
        if payments.get(hash).is_none() && mail.with_hash(*hash).next().is_none() {
            self.owned.delete(*hash);
            self.shared.remove(hash);
        }
    }
}
