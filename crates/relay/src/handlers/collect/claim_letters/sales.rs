//! Keeping the notes of a sale together between their releases and their batch.

use tallyfern_wire::payment::Face;
use tallyfern_wire::purse::MAX_PURSE_NOTES;
use tallyfern_wire::{Amount, ConnectionId, PaymentHash, PhoneId};

use crate::borrows::ClaimLettersHandler;
use crate::parts::mail::{Mail, Till, Upstream};
use crate::parts::sessions::Sale;
use crate::plan::{Size, stake};
use crate::timing::{RELEASE_OVERDUE_MS, RELEASE_RETRY_MS};

/// Relays keep money for only one note at a time. For a whole sale they are sure to find this part of
/// what they do not owe: for a top-up, and for a trunk, over which they haggle.
const TOP_UP_PART: Amount = 2;
const TRUNK_PART: Amount = 8;
/// A peer has at least so many times the credit that it grants unasked.
const CREDITS_IN_SPARE: Amount = 3;

impl ClaimLettersHandler<'_> {
    pub(super) fn tend_sales(&mut self, connection: ConnectionId) {
        let phone = self.sessions[&connection].phone();
        let has_lost_float = self.mail.floats().has_any_for(phone)
            && self.mail.floats().has_any_before(self.till_of(phone));
        has_lost_float.then(|| self.cover_lost_phones_sales(connection));
        // A phone that had a float has accepted nothing beyond it.
        let is_refused =
            |it: &Sale| has_lost_float && it.is_uncovered_guess(self.mail.mailbox(phone));
        let accepted = self.sessions[&connection].letters().sales().filter(|it| it.is_accepted());
        let too_large = accepted.filter(|it| !is_refused(it) && self.is_too_large(connection, it));
        for face in Vec::from_iter(too_large.flat_map(Sale::notes).copied()) {
            self.sessions[&connection].letters_mut().take_out_of_sale(&face.hash);
        }
        // Parts of two sales could fill a trunk, and wait for each other.
        let letters = self.sessions[&connection].letters();
        let stalled = letters.sales().filter(|it| !letters.is_moving(it, self.context.now_ms));
        let locked = stalled.flat_map(Sale::notes).copied().filter(|&it| letters.is_ready(it));
        Vec::from_iter(locked).into_iter().for_each(|face| self.unlock_note(connection, face));
    }

    fn till_of(&self, phone: PhoneId) -> Till {
        (phone, self.members.restores_of(&phone))
    }

    /// Each takes the lost phone's float whole, or not at all.
    fn cover_lost_phones_sales(&mut self, connection: ConnectionId) {
        let (session, now_ms) = (&self.sessions[&connection], self.context.now_ms);
        let till @ (phone, _) = self.till_of(session.phone());
        for notes in session.letters().uncovered_guesses(self.mail.mailbox(phone), now_ms) {
            self.keep_cover().cover_notes(till, &notes, false);
        }
    }

    /// An earlier session's draft had only whole sales, so its notes can go into the greeting's as
    /// one. A short wake on a narrow link has no time to release them again.
    pub fn keep_drafted_sales(
        &mut self,
        connection: ConnectionId,
        drafted: impl IntoIterator<Item = PaymentHash>,
    ) {
        let session = &mut self.sessions[&connection];
        if session.is_greeted() {
            return;
        }
        let is_locked = |it: &&Mail| it.is_waiting() && it.upstream.is_some();
        let letters =
            drafted.into_iter().map(|it| self.mail.get((session.phone(), it)).filter(is_locked));
        let Some(letters) = letters.collect::<Option<Vec<_>>>() else { return };
        let mut notes =
            Vec::from_iter(letters.iter().filter(|it| it.is_note).map(|it| it.letter.face));
        // The link may be narrower now, and must carry no more at once than one sale can have.
        if notes.len() > MAX_PURSE_NOTES {
            return;
        }
        notes.sort_by_key(|it| it.expiry);
        for sale in notes.chunk_by(|one, other| one.expiry == other.expiry) {
            session.letters_mut().keep_together(sale.into());
        }
    }

    /// From the welcome on, the phone names its sales bit by bit, and a part that had its locks would go alone.
    pub fn end_drafted_sales(&mut self, connection: ConnectionId) {
        for face in self.sessions[&connection].letters().notes() {
            let name = (self.sessions[&connection].phone(), face.hash);
            let letters = self.sessions[&connection].letters_mut();
            letters.take_out_of_sale(&face.hash);
            if letters.is_ready(face) {
                letters.unready(face.expiry, face.hash);
                self.keep_mailbox().give_back(name);
            }
        }
    }

    /// Whether no one payment of its amount could be delivered. If its payee has given goods for it,
    /// its notes then go by themselves, as a part is better than nothing.
    fn is_too_large(&self, connection: ConnectionId, sale: &Sale) -> bool {
        let (session, amount) = (&self.sessions[&connection], sale.amount());
        let room = session.room_to_claim(self.channels, self.recent);
        let Some(room) = room.filter(|_| !sale.is_lacking()) else { return false };
        let first =
            self.mail.get((session.phone(), sale.notes()[0].hash)).filter(|it| it.claim.is_none());
        // Its notes would be judged one by one.
        let first = first.filter(|it| it.unjudged.is_none());
        let Some(origin) = first.map(|it| it.origin) else { return false };
        let on_trunk = Size::as_one(sale.notes().iter().map(|it| it.amount));
        let exceeds = |funds: Amount| {
            origin != self.settings.id
                && (on_trunk > self.settings.most_on_trunk() || stake(on_trunk, 0) > funds)
        };
        let is_promised =
            self.mail.floats().of_trader(session.phone()).any(|it| amount <= it.largest)
                || on_trunk <= self.mail.grants().of(origin).drawn().largest;
        let spare = if is_promised { Amount::MAX } else { self.room().spare_for_a_sale() };
        if amount > room {
            return amount > self.settings.max_room || exceeds(spare / TOP_UP_PART);
        }
        let its_spare = CREDITS_IN_SPARE.saturating_mul(self.payments.credit_left(origin).sum);
        session.letters().has_failed(sale) && exceeds(its_spare.min(spare) / TRUNK_PART)
    }

    fn unlock_note(&mut self, connection: ConnectionId, Face { hash, expiry, .. }: Face) {
        let name = (self.sessions[&connection].phone(), hash);
        // A false twin would take its place again.
        let Some(mail) = self.mail.get(name).filter(|it| self.mail.twins_of(it).next().is_none())
        else {
            return;
        };
        // A trunk's lock is asked for again once it has gone.
        let wait_ms = match mail.upstream {
            Some(Upstream::Trunk(tag)) if self.channels.open(&tag).is_none() => return,
            Some(Upstream::Trunk(_)) => RELEASE_OVERDUE_MS,
            _ => RELEASE_RETRY_MS,
        };
        let letters = self.sessions[&connection].letters_mut();
        letters.unready(expiry, hash);
        letters.try_again(hash, self.context.now_ms + wait_ms);
        self.keep_mailbox().give_back(name);
    }
}
