//! Every phone's mailbox. A letter's record changes only through the steps here.

mod floats;
mod grants;
mod index;
mod names;
mod owed;
mod places;
mod record;
mod refunded;
mod totals;

use std::ops::RangeBounds;

use tallyfern_admin::Tally;
use tallyfern_channel::State;
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{Amount, Height, PaymentHash, PhoneId, Preimage, RelayId, Tag};

pub(crate) use self::floats::{Float, Floats, Till};
pub(crate) use self::grants::Grants;
pub(crate) use self::index::summand;
use self::index::{MailIndex, filed_face};
pub(crate) use self::names::{LetterName, Mailbox};
use self::owed::Owed;
use self::places::Places;
pub(crate) use self::places::{Lodging, Opening};
pub(crate) use self::record::{LetterRank, Mail, Upstream, last_chance};
use self::refunded::RefundedLetters;
use crate::effects::Due;
use crate::invariants::{Broken, holds};
use crate::parts::leftovers::Leftovers;
pub(crate) use crate::store::LetterKey;
use crate::store::{Indexer, LoadError, PagedTable, Prefix, Readings, Survey, Table, stored};

/// A relay can have this many letters in a full mailbox, so that no other can shut it out.
const ASSURED_LETTERS: usize = 1000;

pub(crate) struct Mailboxes {
    table: PagedTable<LetterKey, Mail>,
    index: MailIndex,
    /// The keys of all the letters with a hash, unless that is the only one's key.
    namesakes: PagedTable<PaymentHash, Vec<LetterKey>>,
    /// Empty once the relay has loaded.
    set_aside: Table<(RelayId, PaymentHash), Mail>,
    refunded: RefundedLetters,
    leftovers: Leftovers,
    totals: totals::Totals,
    grants: Grants,
    floats: Floats,
    places: Places,
}

stored!(Mailboxes: table, index, namesakes, set_aside, refunded, grants, floats, places);

impl Mailboxes {
    pub fn load(
        state: &StateView,
        indexer: &Indexer,
    ) -> Result<(Self, Survey<LetterKey>), LoadError> {
        let table = PagedTable::open(state, Prefix::Mail)?;
        let mut table = table.with_roster(Prefix::ActiveMail, Mail::is_resting)?;
        let index = MailIndex::open(state, &mut table, indexer)?;
        let active = table.read_active()?.into_iter().map(|(key, _)| key).collect();
        let survey = Survey { active, last_relay: index.last_origin() };
        let namesakes = PagedTable::open(state, Prefix::Namesakes)?.often_unused()?;
        let (set_aside, refunded) = (Self::load_set_aside(state)?, RefundedLetters::load(state)?);
        Ok((
            Self {
                table,
                index,
                namesakes,
                set_aside,
                refunded,
                leftovers: Leftovers::default(),
                totals: totals::Totals::default(),
                grants: Grants::load(state)?,
                floats: Floats::load(state)?,
                places: Places::load(state)?,
            },
            survey,
        ))
    }

    /// The deadlines of the next `most` letters that have passed their cutoffs.
    pub fn take_due(
        &mut self,
        tip: Height,
        margins: Margins,
        most: usize,
    ) -> impl Iterator<Item = (Height, Due)> {
        self.index.take_due(tip, margins, most).map(|(height, key)| (height, Due::Mail(key)))
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// The letters from each relay.
    pub fn by_origin(&self) -> impl Iterator<Item = Tally> {
        self.index.by_origin()
    }

    pub fn floats(&self) -> &Floats {
        &self.floats
    }

    pub fn floats_mut(&mut self) -> &mut Floats {
        &mut self.floats
    }

    pub fn grants(&self) -> &Grants {
        &self.grants
    }

    pub fn grants_mut(&mut self) -> &mut Grants {
        &mut self.grants
    }

    /// By their keys, each with its key.
    pub fn range(
        &self,
        keys: impl RangeBounds<PaymentHash>,
    ) -> impl Iterator<Item = (PaymentHash, &Mail)> {
        let [start, end] =
            [keys.start_bound(), keys.end_bound()].map(|it| it.cloned().map(LetterKey));
        self.table.range((start, end)).map(|it| (it.key().0, it))
    }

    /// Nearest expiry first, and with no rivals.
    pub fn of(&self, payee: PhoneId) -> impl Iterator<Item = &Mail> + Clone {
        let all = self.index.by_payee().of(&payee).filter_map(|(_, key, _)| self.table.get(key));
        all.filter(|it| !self.is_rival(it))
    }

    /// As [`crate::store::Calendar::between`]. Each face has its letter's key for a hash.
    pub fn expiring(&self, after: Face, end: Height) -> impl Iterator<Item = (Face, &Mail)> {
        let faces = self.index.by_expiry().between(after, end);
        faces.filter_map(|face| Some((face, self.table.get(&LetterKey(face.hash))?)))
    }

    /// Among the letters that the payee has yet to reveal, and could.
    pub fn first_waiting_expiry(&self, payee: PhoneId) -> Option<Height> {
        self.of(payee).find(|it| it.is_waiting()).map(|it| it.letter.face.expiry)
    }

    pub fn first_expiry(&self, payee: &PhoneId) -> Option<Height> {
        self.index.by_payee().of(payee).next().map(|&(expiry, ..)| expiry)
    }

    pub fn read_ahead(&self, payee: PhoneId, readings: &mut Readings) {
        let read = self.table.reader();
        self.index.by_payee().read_ahead(payee, move |(_, key, _)| read(key), readings);
    }

    pub fn count_for(&self, payee: &PhoneId) -> usize {
        self.index.by_payee().count(payee)
    }

    pub fn has_any_for(&self, payee: &PhoneId) -> bool {
        self.count_for(payee) > 0
    }

    /// The letter that the lock with this hash on `trunk` is kept for.
    pub fn behind(&self, trunk: Tag, hash: &PaymentHash) -> Option<&Mail> {
        self.with_hash(*hash).find(|mail| mail.upstream == Some(Upstream::Trunk(trunk)))
    }

    /// Crowded letters leave half of a mailbox to others.
    pub fn has_room_for(&self, mail: &Mail, most: usize) -> bool {
        let letters = self.index.by_payee().unordered(&mail.payee);
        // A relay that has just used up its share has the latest letters.
        let mut its_own = letters.iter().rev().filter(|(.., origin)| *origin == mail.origin);
        letters.len() < most / if mail.crowded { 2 } else { 1 }
            || its_own.nth(ASSURED_LETTERS - 1).is_none()
    }

    /// For a hash that its origin has no letter for.
    pub fn post(&mut self, mut mail: Mail, seed: &Secret) {
        self.enter(&mut mail, seed);
        self.index.set(&mail, true);
        self.totals.set(&mail, true);
        self.table.insert(mail.key(), mail);
    }

    /// For a waiting note whose sale has passed its payee's limits, and counts towards them from now on.
    pub fn pass_note(&mut self, name: impl LetterName) {
        let key = self.get(name).filter(|it| it.unjudged.is_some()).map(Mail::key);
        if let Some(mail) = key.and_then(|key| self.table.edit(&key)) {
            mail.unjudged = None;
            self.totals.set(mail, true);
        }
    }

    pub fn keep_upstream(
        &mut self,
        name: impl LetterName,
        upstream: Upstream,
        is_note: bool,
    ) -> &Mail {
        let mail = self.edit(name);
        (mail.upstream, mail.is_note) = (Some(upstream), is_note);
        mail
    }

    /// Gives the letter that had this lock.
    pub fn drop_upstream(&mut self, hash: PaymentHash, upstream: Upstream) -> Option<LetterKey> {
        let key = self.with_hash(hash).find(|mail| mail.upstream == Some(upstream))?.key();
        self.edit(key).upstream = None;
        Some(key)
    }

    pub fn begin_claim(&mut self, name: impl LetterName, channel: Tag) {
        self.edit(name).claim = Some(channel);
    }

    pub fn end_claim(&mut self, name: impl LetterName) -> LetterKey {
        let mail = self.edit(name);
        mail.claim = None;
        mail.key()
    }

    /// Gives the letter if its preimage is news. A hold needs no settling, and so is let go.
    pub fn reveal(&mut self, payee: PhoneId, preimage: Preimage) -> Option<&Mail> {
        let key = self.get((payee, preimage.hash())).filter(|it| it.preimage.is_none())?.key();
        self.totals.set(self.table.get(&key)?, false);
        Some(self.change_owed(key, |mail| {
            (mail.preimage, mail.payee_done) = (Some(preimage), false);
            mail.upstream.take_if(|it| *it == Upstream::Hold);
        }))
    }

    /// Gives the letter if the verdict is its first.
    pub fn decide(
        &mut self,
        origin: RelayId,
        hash: PaymentHash,
        verdict: Verdict,
    ) -> Option<&Mail> {
        let key = self.get((origin, hash)).filter(|mail| mail.verdict.is_none())?.key();
        let mail = self.edit(key);
        mail.verdict = Some(verdict);
        Some(mail)
    }

    /// Gives the letter unless its payee has revealed and awaits the verdict.
    pub fn dismiss(&mut self, name: impl LetterName) -> Option<&Mail> {
        let key = self.get(name).filter(|it| it.is_waiting() || it.verdict.is_some())?.key();
        Some(self.change_owed(key, |mail| mail.payee_done = true))
    }

    pub fn set_owes_decline(&mut self, name: impl LetterName, owes: bool) {
        self.edit(name).owes_decline = owes;
    }

    pub fn note_kept(&mut self, payee: PhoneId, preimage: Preimage) {
        self.edit((payee, preimage.hash())).kept = Some(preimage);
    }

    /// A letter goes once no lock rests on it, and its payee is done or can claim it no more.
    pub fn remove_if_over(
        &mut self,
        key: LetterKey,
        height: Height,
        margins: Margins,
    ) -> Option<Mail> {
        let mail = self.get(key).filter(|it| it.upstream.is_none() && it.claim.is_none())?;
        let has_lapsed = mail.preimage.is_none() && height >= mail.past_cutoff(margins).0;
        (mail.payee_done && !mail.owes_decline || has_lapsed).then(|| self.remove(key))?
    }

    pub fn refunded(&self) -> &RefundedLetters {
        &self.refunded
    }

    pub fn refunded_mut(&mut self) -> &mut RefundedLetters {
        &mut self.refunded
    }

    /// `amount` has come in for the payment, or has gone out if it is negative.
    pub fn clear<Party>(&mut self, name @ (_, hash): (Party, PaymentHash), amount: i64)
    where
        (Party, PaymentHash): LetterName,
    {
        match self.get(name).map(Mail::key).map(|key| self.edit(key)) {
            Some(record) => record.uncleared = record.uncleared.saturating_add(amount),
            None => self.leftovers.add(hash, amount),
        }
    }

    pub fn take_leftovers(&mut self) -> Leftovers {
        std::mem::take(&mut self.leftovers)
    }

    fn remove(&mut self, key: LetterKey) -> Option<Mail> {
        let mut mail = self.table.remove(&key)?;
        self.strike(mail.letter.face.hash);
        self.leftovers.add(mail.letter.face.hash, std::mem::take(&mut mail.uncleared));
        self.index.set(&mail, false);
        mail.preimage.is_none().then(|| self.totals.set(&mail, false));
        mail.is_waiting().then(|| self.places.on_letter_gone(&mail));
        self.forget_needless_opening(mail.payee);
        Some(mail)
    }

    /// For a change to whether the letter waits, or is covered.
    fn change_owed(&mut self, key: LetterKey, change: impl FnOnce(&mut Mail)) -> &Mail {
        let mail = self.table.edit(&key).expect("the caller has seen the letter");
        let was_waiting = mail.is_waiting();
        self.index.owed_mut().set(mail, false);
        change(mail);
        self.index.owed_mut().set(mail, true);
        (was_waiting && !mail.is_waiting()).then(|| self.places.on_letter_gone(mail));
        mail
    }

    fn edit(&mut self, name: impl LetterName) -> &mut Mail {
        let key = self.get(name).map(Mail::key);
        key.and_then(|key| self.table.edit(&key))
            .expect("the caller has seen the letter, or a lock that keeps it")
    }

    pub fn inspect(
        &self,
        check: impl FnMut(&LetterKey, &Mail) -> Result<(), Broken>,
    ) -> Result<(), Broken> {
        self.table.inspect(check)
    }

    pub fn check(&self) -> Result<(), Broken> {
        let (mut letters, mut owed) = (Vec::new(), Vec::new());
        self.table.check(|&key, mail| {
            let hash = mail.letter.face.hash;
            owed.extend(Owed::sums(mail));
            letters.push((mail.payee, mail.origin, filed_face(mail)));
            self.check_name(key, mail)?;
            holds(mail.preimage.is_none_or(|it| it.hash() == hash), "a letter's preimage fits")?;
            holds(
                mail.preimage.is_none() || mail.upstream != Some(Upstream::Hold),
                "a revealed letter has let its hold go",
            )
        })?;
        self.index.owed().check(owed, letters.iter().map(|it| it.0).collect())?;
        self.grants.check()?;
        self.index.check(letters)
    }

    pub fn waiting_for(&self, phone: PhoneId) -> Amount {
        let waiting = self.of(phone).filter(|mail| mail.is_waiting());
        waiting.map(|mail| mail.letter.face.amount).fold(0, Amount::saturating_add)
    }

    /// A state's claim locks are revealed together.
    pub fn is_revealed(&self, channel: Tag, state: &State) -> bool {
        let first = state.claimed_hashes().next().and_then(|&hash| self.get((channel, hash)));
        first.is_some_and(|mail| mail.preimage.is_some())
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_replica::store::MemoryStore;

    use tallyfern_wire::codec;

    use tallyfern_wire::crypto::digest;
    use tallyfern_wire::limits::MAX_MAILBOX;

    use super::*;
    use crate::fixtures::secret;
    use crate::store::rig::Rig;

    fn letter(origin: u16, number: u32, amount: Amount) -> Mail {
        let hash = PaymentHash(digest("letter", &[&codec::encode(&(origin, number))]));
        let letter = codec::encode(&(Face { hash, amount, expiry: 100 }, [9u8; 32], 0u8));
        let payee = codec::decode(&[7; 32]).unwrap();
        Mail::new(payee, RelayId(origin), codec::decode(&letter).unwrap(), <_>::default())
    }

    #[test]
    fn letters_that_were_only_counted_are_added_up_in_batches() {
        let mut rig = Rig::default();
        let load = |rig: &mut Rig| loop {
            let mut indexer = Indexer::load(&rig.state(), 2).unwrap();
            let (mut mailboxes, _) = Mailboxes::load(&rig.state(), &indexer).unwrap();
            rig.commit(&mut mailboxes);
            rig.commit(&mut indexer);
            if !indexer.has_records_left() {
                break Mailboxes::load(&rig.state(), &indexer).unwrap().0;
            }
        };
        let mut old = load(&mut rig);
        (0..5).for_each(|number| old.post(letter(1, number, 100), &secret(1)));
        old.index.forget_amounts();
        rig.commit(&mut old);
        let new = load(&mut rig);
        assert_eq!(Vec::from_iter(new.by_origin()), [Tally { count: 5, amount: 500 }]);
        assert!(new.check().is_ok());
    }

    #[test]
    fn a_peer_that_fills_a_mailbox_leaves_room_for_other_relays() {
        let state = StateView::of(&MemoryStore::default());
        let (mut mailboxes, _) =
            Mailboxes::load(&state, &Indexer::load(&state, 1).unwrap()).unwrap();
        let mut fill_from = |origin: u16| {
            let letters = (0u32..).map(|number| letter(origin, number, 1));
            letters
                .map_while(|it| {
                    mailboxes.has_room_for(&it, MAX_MAILBOX).then(|| mailboxes.post(it, &secret(1)))
                })
                .count()
        };
        assert_eq!([1, 2].map(&mut fill_from), [MAX_MAILBOX, ASSURED_LETTERS]);
    }
}
