//! Keeping what is saved for the relay's phones within its cover, whichever relay saves it.
//!
//! Each peer has a statement, within which it saves payments unasked, even while this relay is down.
//! Beyond it the peer asks first, as only this relay knows a payee and its room.

use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::peer::{Statement, ToPeer};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, PhoneId, RelayId};

use crate::borrows::KeepCoverHandler;
use crate::plan::class_of;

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
        self.loans.take_changed().into_iter().for_each(|phone| self.recount_room(phone));
        for relay in self.settings.other_relays() {
            self.peers.trunks_mut(relay).look_for_pins(self.channels, self.chain.height());
        }
        self.state_to_all();
    }

    /// Peers must not go on saving, until the next block, against money that has been taken.
    pub fn on_admitted(&mut self, amount: Amount) {
        if self.liquidity.take_from_stated(amount) {
            self.state_to_all();
        }
    }

    fn state_to_all(&mut self) {
        let intake = self.position().cover().intake();
        self.liquidity.on_stated(intake);
        self.mail.set_intake(intake);
        self.settings.other_relays().for_each(|relay| self.state(relay, intake));
    }

    pub fn state_to(&mut self, relay: RelayId) {
        self.state(relay, self.position().cover().intake());
    }

    /// The sums are rounded, so that few blocks change a statement.
    fn state(&mut self, relay: RelayId, intake: Amount) {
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

    /// Other relays' letters do not count, as they may be made up, and bring their money with them.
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
            let (cover, payee) = (self.position().cover(), self.payee(origin, face, notice));
            let peer = self.position().peer(origin);
            let fits =
                |lack| cover.takes_letter(face.amount, lack, peer.trunk_for_letter(face.amount));
            let unseen = held.saturating_sub(self.mail.sum_from(origin));
            if fits(payee.lack(0)) && !fits(payee.lack(unseen)) {
                // Payments whose letters are yet to come may be for the same payee.
                return;
            }
            self.allow(origin, face, &payee, fits(payee.lack(0)))
        };
        self.peers.tell_wrapped(origin, ToPeer::Allowed(asker, face.hash, answer));
    }

    /// For a payment between two of the relay's phones. Gives the room that its payee lacks for it.
    pub fn allow_own(&mut self, face: Face, notice: &Notice) -> Result<Amount, Rejection> {
        let (cover, amount) = (self.position().cover(), face.amount);
        if amount <= self.settings.max_room && cover.room + amount <= cover.free() / UNSEEN_PART {
            return Ok(amount);
        }
        let payee = self.payee(self.settings.id, face, notice);
        let lack = amount.min(payee.lack(0));
        self.allow(self.settings.id, face, &payee, cover.has_room(lack)).map(|()| lack)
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
