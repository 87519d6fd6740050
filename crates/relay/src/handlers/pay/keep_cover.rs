//! Keeping what is saved for the relay's phones within its cover, whichever relay saves it.
//!
//! Each peer has a statement, within which it saves payments unasked, even while this relay is down.
//! All statements together fit what is free. Beyond its own a peer asks first, as only
//! this relay knows a payee and its room.

use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::peer::{Statement, ToPeer};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, PhoneId, RelayId};

use crate::borrows::KeepCoverHandler;
use crate::parts::loans::Headroom;
use crate::parts::mail::summand;
use crate::plan::{Cover, class_of, stake};

/// While payees lack less than this part of what is free, none is looked up: each counts as having
/// no room.
const UNSEEN_PART: Amount = 64;

struct Payee {
    /// `None` if the notice does not open.
    phone: Option<PhoneId>,
    /// From one relay, with the payment that is being judged.
    coming: Amount,
    room: Amount,
}

impl Payee {
    fn lack(&self, more: Amount) -> Amount {
        self.coming.saturating_add(more).saturating_sub(self.room)
    }
}

impl KeepCoverHandler<'_> {
    /// Once a block.
    pub fn review_cover(&mut self) {
        self.mail.forget_old_forecasts(self.chain.height());
        self.mail.quotas_mut().forget_overdue(self.chain.height());
        self.loans.take_changed().into_iter().for_each(|phone| self.recount_room(phone));
        for relay in self.settings.other_relays() {
            self.peers.trunks_mut(relay).look_for_pins(self.channels, self.chain.height());
        }
        self.read_cover();
    }

    /// As it was last read, with all that has been promised since.
    pub fn cover(&mut self) -> Cover {
        self.headroom().cover()
    }

    fn headroom(&mut self) -> Headroom {
        self.loans.headroom().unwrap_or_else(|| self.read_cover())
    }

    /// For a payment or a letter that has its record. Peers must not go on saving, until the next
    /// block, against money that has been taken.
    pub fn promise(&mut self, cover: Cover) {
        let mut headroom = self.headroom();
        headroom.promise(cover);
        self.loans.set_headroom(headroom);
        self.mail.set_intake(cover.quota(0));
        if headroom.is_stale() {
            self.read_cover();
        }
    }

    /// For a notice that the relay had no letter for.
    pub fn on_letter(&mut self, origin: RelayId, face: Face) {
        let mail = self.mail.get((origin, face.hash)).filter(|_| origin != self.settings.id);
        if let Some(stake) = mail.map(|it| it.stake) {
            let amount = self.mail.quotas_mut().on_letter(origin, summand(face));
            let cover = self.cover().with_letter(amount, stake);
            self.promise(cover);
        }
    }

    fn read_cover(&mut self) -> Headroom {
        let mut cover = self.position().cover();
        let count = |relay| {
            let kept = self.position().kept_for_letters(relay);
            let letters = self.position().letters_from(relay).min(cover.quota(kept)).max(kept);
            cover.letters += letters - kept;
            (relay, letters)
        };
        // Until the next reading, only the intakes are sure to fit beside each other.
        for (relay, letters) in Vec::from_iter(self.settings.other_relays().map(count)) {
            let intake = *class_of(cover.intake(letters)).start();
            self.mail.quotas_mut().set(relay, letters.max(intake));
        }
        let headroom = Headroom::new(cover, self.loans.total());
        self.loans.set_headroom(headroom);
        self.mail.set_intake(cover.quota(0));
        self.settings.other_relays().for_each(|relay| self.state_to(relay));
        headroom
    }

    /// The sums are rounded, so that few blocks change a statement.
    pub fn state_to(&mut self, relay: RelayId) {
        let intake = self.cover().intake(self.position().kept_for_letters(relay));
        let notes = self.payments.in_notes_bound_at(relay).max(self.payments.largest_note());
        let (intake, largest) = match self.settings.own_status() {
            RelayStatus::Serving => (
                *class_of(intake).start(),
                self.settings.max_room.min(self.settings.most_on_trunk()),
            ),
            // Its phones collect at their next relays.
            _ => (Amount::MAX, Amount::MAX),
        };
        let statement = Statement { intake, largest, notes: *class_of(notes).end() };
        self.peers.state(relay, statement, self.chain.height());
    }

    /// `held` is all that `origin` holds for this relay.
    pub fn on_inquiry(
        &mut self,
        origin: RelayId,
        asker: u64,
        (face, notice): (Face, &Notice),
        held: Amount,
    ) {
        let answer = if face.amount > self.settings.most_on_trunk() {
            Err(Rejection::Amount)
        } else {
            let payee = self.payee(origin, face, notice);
            let unseen = held.min(MAX_AMOUNT).saturating_sub(self.mail.tally_from(origin).amount);
            let kept = self.position().kept_for_letters(origin);
            let uncounted = unseen.saturating_sub(self.mail.quotas().awaited(origin).amount)
                + (self.position().letters_from(origin) - kept);
            let is_covered = self.cover().takes_letter(face.amount, (kept, uncounted));
            let takes_no_coins = !is_covered
                && payee.lack(0) == 0
                && self.position().peer(origin).has_trunk_for_letter(face.amount);
            if takes_no_coins && payee.lack(unseen) > 0 {
                // Payments whose letters are yet to come may be for the same payee.
                return;
            }
            let answer = self.allow(origin, face, &payee, is_covered || takes_no_coins);
            answer.inspect(|()| self.await_letter(origin, face.amount, is_covered))
        };
        self.peers.tell(origin, ToPeer::Allowed(asker, face.hash, answer));
    }

    fn await_letter(&mut self, origin: RelayId, amount: Amount, is_covered: bool) {
        let stake = if is_covered { stake(amount, amount) } else { 0 };
        let cover = self.cover().with_letter(amount, stake);
        self.mail.quotas_mut().on_allowed(origin, (amount, stake), self.chain.height());
        if is_covered {
            let quota = self.position().letters_from(origin).max(self.mail.quotas().of(origin));
            self.mail.quotas_mut().set(origin, quota);
        }
        self.promise(cover);
    }

    /// For a payment between two of the relay's phones. Gives the room that its payee lacks for it,
    /// and the cover with that.
    pub fn allow_own(&mut self, face: Face, notice: &Notice) -> Result<(Amount, Cover), Rejection> {
        let (cover, amount) = (self.cover(), face.amount);
        let is_unseen =
            amount <= self.settings.max_room && cover.room + amount <= cover.free() / UNSEEN_PART;
        if let Some(next) = cover.with_room(amount).filter(|_| is_unseen) {
            return Ok((amount, next));
        }
        let payee = self.payee(self.settings.id, face, notice);
        let lack = amount.min(payee.lack(0));
        let next = cover.with_room(lack);
        self.allow(self.settings.id, face, &payee, next.is_some())?;
        if next.is_some_and(|it| it.is_tight()) {
            self.liquidity.note_shortage(self.chain.height());
        }
        Ok((lack, next.unwrap_or(cover)))
    }

    fn payee(&mut self, origin: RelayId, face: Face, notice: &Notice) -> Payee {
        let phone = notice.open_for(&self.settings.link_keys, face).map(|(phone, _)| phone);
        let others = phone.map(|it| self.mail.coming((origin, it), face.hash, self.chain.height()));
        let coming = others.unwrap_or(0).saturating_add(face.amount);
        Payee { phone, coming, room: phone.map_or(0, |it| self.room_of(it)) }
    }

    fn allow(
        &mut self,
        origin: RelayId,
        face: Face,
        payee: &Payee,
        is_covered: bool,
    ) -> Result<(), Rejection> {
        if payee.lack(0) > 0 && face.amount > self.settings.max_room {
            return Err(Rejection::Amount);
        } else if !is_covered {
            self.liquidity.note_shortage(self.chain.height());
            return Err(Rejection::RelayFunds);
        }
        payee.phone.inspect(|&it| self.mail.expect((origin, it), face, self.chain.height()));
        Ok(())
    }

    /// For the letters that wait. A top-up counts from the block in which it takes the relay's coins.
    fn room_of(&self, phone: PhoneId) -> Amount {
        let confirmed = self.channels.attempts_of(phone).find(|(_, it)| it.is_in_a_block());
        let tag = confirmed.map(|(tag, _)| tag).or_else(|| self.channels.current(&phone));
        let Some(record) = tag.and_then(|it| self.channels.get(&it)) else { return 0 };
        let state = record.channel.newest_state();
        let claims = state
            .claims
            .iter()
            .filter(|_| !self.mail.is_revealed(record.channel.terms().tag(), state));
        state.balances.host + claims.map(|it| it.amount).sum::<Amount>()
    }

    /// After a top-up the relay has less, and must not keep that money a second time.
    fn recount_room(&mut self, phone: PhoneId) {
        let waiting = self.mail.of(phone).filter(|it| it.is_waiting());
        let (own, peers): (Vec<_>, Vec<_>) = (waiting.map(|it| (it.origin, it.letter.face)))
            .partition(|(origin, _)| *origin == self.settings.id);
        let mut room = self.room_of(phone);
        for (_, Face { hash, amount, .. }) in own {
            self.payments.set_room_lacking(&hash, amount.saturating_sub(room));
            room = room.saturating_sub(amount);
        }
        // Whichever of these takes that room brings as much back on its trunk.
        for (origin, Face { hash, amount, .. }) in peers {
            self.mail.restake((origin, hash), amount.saturating_sub(room));
        }
    }
}
