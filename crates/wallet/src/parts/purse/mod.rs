//! The feature *notes*: the purses that this wallet keeps, and the sales that it has paid from them.
//!
//! Each note itself is an outgoing payment.

pub(crate) mod asks;
pub(crate) mod float_ask;
pub(crate) mod till;

use serde::{Deserialize, Serialize};
use tallyfern_wire::PaymentHash;
use tallyfern_wire::crypto::{DhPublic, Secret, SignKey};
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::payment::Face;
use tallyfern_wire::purse::{
    Assignment, Backing, Binding, Node, NoteSecret, PurseName, SaleWords, SpendId,
};

use crate::parts::stored::Stored;
use crate::records::home::Line;
use crate::records::note::PurseId;
use crate::records::purse::{PaidInNotes, PurseWish};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PursesRecord {
    /// One for each payee, and one for open notes.
    pub wishes: Vec<PurseWish>,
    pub all: Vec<Purse>,
    /// Each is kept while a note of it is undecided.
    pub sales: Vec<Sale>,
}

pub(crate) type Purses = Stored<PursesRecord>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Purse {
    pub id: PurseId,
    pub name: PurseName,
    pub secret: Secret,
    pub line: Line,
    pub wish: PurseWish,
    /// Of a bound purse: the key of its payee's relay, to which its notices are sealed.
    pub relay_key: Option<DhPublic>,
    /// It gets no more notes. Open ones are handed back, and bound ones can still be spent.
    pub is_retired: bool,
    pub backed: Option<Backed>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Backed {
    pub backing: Backing,
    /// Of its leaves, smallest amount first.
    pub hashes: Vec<PaymentHash>,
    pub nodes: Vec<Node>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sale {
    pub id: u64,
    pub paid: PaidInNotes,
    pub assignment: Assignment,
    pub stage: Submission,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Submission {
    Due,
    Sent,
    Answered,
    /// The buyer leaves it to the payee.
    Withheld,
}

impl Purse {
    pub fn key(&self) -> SignKey {
        SignKey::new(self.secret)
    }

    pub fn is_handed_back(&self) -> bool {
        self.is_retired && self.wish.payee.is_none()
    }

    pub fn binding(&self, secret: NoteSecret, face: &Face) -> Option<Binding> {
        let (payee, relay_key) = self.wish.payee.zip(self.relay_key)?;
        Some(secret.address(face, (&payee, &relay_key), &SaleWords::default())?.binding())
    }
}

impl Purses {
    /// It takes the place of any other for its payee.
    pub fn wish(&mut self, wish: PurseWish) {
        let wishes = &mut self.edit().wishes;
        wishes.retain(|it| !is_same_payee(it.payee, wish.payee));
        wishes.extend((wish.amount > 0).then_some(wish));
    }

    pub fn end_wishes(&mut self) {
        self.edit().wishes.clear();
    }

    pub fn get(&self, id: PurseId) -> Option<&Purse> {
        self.all.iter().find(|it| it.id == id)
    }

    /// The one that is being filled for `wish`.
    pub fn kept_for(&self, wish: &PurseWish) -> Option<&Purse> {
        self.all.iter().find(|it| it.wish == *wish && !it.is_retired)
    }

    pub fn begin(&mut self, purse: Purse) {
        self.edit().all.push(purse);
    }

    fn change(&mut self, id: PurseId, change: impl FnOnce(&mut Purse)) {
        change(self.edit().all.iter_mut().find(|it| it.id == id).expect("the caller has seen it"));
    }

    pub fn back(&mut self, id: PurseId, backed: Backed) {
        self.change(id, |purse| purse.backed = Some(backed));
    }

    pub fn retire(&mut self, id: PurseId) {
        self.change(id, |purse| purse.is_retired = true);
    }

    pub fn forget(&mut self, id: PurseId) {
        self.edit().all.retain(|it| it.id != id);
    }

    pub fn add_sale(&mut self, sale: Sale) {
        self.edit().sales.push(sale);
    }

    pub fn note_submission(&mut self, id: SpendId, stage: Submission) {
        if let Some(at) =
            self.sales.iter().position(|it| it.stage != stage && it.assignment.id() == id)
        {
            self.edit().sales[at].stage = stage;
        }
    }

    /// Whether this phone has never sent it.
    pub fn may_withhold(&self, id: u64) -> bool {
        self.sale(id).is_some_and(|it| matches!(it.stage, Submission::Due | Submission::Withheld))
    }

    /// Tells whether it could.
    pub fn withhold(&mut self, id: u64) -> bool {
        let spend = self.sale(id).filter(|_| self.may_withhold(id)).map(|it| it.assignment.id());
        spend.inspect(|&it| self.note_submission(it, Submission::Withheld)).is_some()
    }

    /// Undoes [`Self::withhold`].
    pub fn resume(&mut self, id: u64) {
        let withheld = self.sale(id).filter(|it| it.stage == Submission::Withheld);
        withheld
            .map(|it| it.assignment.id())
            .inspect(|&it| self.note_submission(it, Submission::Due));
    }

    /// For a file that is restored. A later copy of it may have withheld any of them.
    pub fn withhold_unsent(&mut self) {
        for id in Vec::from_iter(self.sales.iter().map(|it| it.id)) {
            self.withhold(id);
        }
    }

    /// By the id of any of its notes.
    pub fn sale(&self, id: u64) -> Option<&Sale> {
        self.sales.iter().find(|it| it.id == id || it.paid.ids.contains(&id))
    }

    pub fn keep_sales_with(&mut self, is_undecided: impl Fn(PaymentHash) -> bool) {
        let is_open = |sale: &Sale| sale.assignment.hashes().any(&is_undecided);
        if !self.sales.iter().all(is_open) {
            self.edit().sales.retain(is_open);
        }
    }
}

/// At whichever relay.
pub(crate) fn is_same_payee(one: Option<Payee>, other: Option<Payee>) -> bool {
    one.map(|it| (it.phone, it.payment_key, it.identity_key))
        == other.map(|it| (it.phone, it.payment_key, it.identity_key))
}
