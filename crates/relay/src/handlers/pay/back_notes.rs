//! Signing for a phone's unspent notes, and reserving the hashes of bound ones.
//!
//! A buyer knows his notes' hashes. If he used one at its payee's relay, the note could need a second
//! trunk.

use std::collections::BTreeSet;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::purse::{Backing, Leaf, MAX_PURSE_NOTES, PurseName};
use tallyfern_wire::{ConnectionId, Height, PaymentHash, PhoneId, RelayId};

use crate::borrows::BackNotesHandler;

/// What the notes of one backing share.
#[derive(Clone, Copy, PartialEq)]
struct Purse {
    name: PurseName,
    payer: PhoneId,
    /// Another relay, at which their one payee is.
    bound_at: Option<RelayId>,
}

impl BackNotesHandler<'_> {
    pub fn on_backing_asked(
        &mut self,
        connection: ConnectionId,
        hashes: Vec<PaymentHash>,
    ) -> Result<(), Violation> {
        require(hashes.len() <= MAX_PURSE_NOTES, "a purse has too many notes")?;
        let is_allowed = self.notes.allows(connection, hashes.len(), self.context.now_ms);
        let found = is_allowed.then(|| self.unspent(&hashes)).flatten();
        match found.filter(|(purse, _)| purse.payer == self.sessions[&connection].phone()) {
            Some((Purse { bound_at: Some(relay), .. }, _))
                if self.peers.link_to(relay).is_none() =>
            {
                self.sessions[&connection].tell(&ToPhone::BackingWaits(hashes[0]))
            }
            Some((Purse { name, bound_at: Some(relay), .. }, _)) => {
                self.keep_cover().report_draws(relay);
                self.peers.tell(relay, ToPeer::Reserve(hashes, name.expiry))
            }
            Some((purse, leaves)) => self.send_backing(purse, &leaves),
            None => {}
        }
        Ok(())
    }

    pub fn on_reserve(&mut self, origin: RelayId, hashes: Vec<PaymentHash>, until: Height) {
        let is_unused = |hash: &PaymentHash| {
            self.payments.get(hash).is_none() && self.mail.with_hash(*hash).next().is_none()
        };
        if hashes.len() <= MAX_PURSE_NOTES
            && until <= self.chain.height() + 2 * MAX_EXPIRY_BLOCKS
            && hashes.iter().all(is_unused)
            && self.notes.reserve(origin, &hashes, until)
        {
            self.peers.tell(origin, ToPeer::Reserved(hashes, until));
        }
    }

    pub fn on_reserved(&mut self, relay: RelayId, hashes: &[PaymentHash], until: Height) {
        if let Some((purse, leaves)) = self.unspent(hashes)
            && (purse.bound_at, purse.name.expiry) == (Some(relay), until)
        {
            self.send_backing(purse, &leaves);
        }
    }

    fn send_backing(&mut self, Purse { name, payer, .. }: Purse, leaves: &[Leaf]) {
        if let Some(session) = self.sessions.touch_phone(&payer) {
            let (keys, height) =
                ((&self.settings.seed, &self.context.identity_key), self.chain.height());
            // A trader who was restored since any of them could be spent must refuse them all.
            let first_backed = leaves.iter().map(|leaf| self.payments.promise(&leaf.hash, height));
            let height = first_backed.fold(height, Height::min);
            let backing = Backing::sign(keys, &self.settings.directory, height, &name, leaves);
            session.tell(&ToPhone::Backing(backing.into()));
        }
    }

    /// It can reserve nothing, and a payee who has left it counts the notes as open.
    fn is_gone(&self, relay: RelayId) -> bool {
        self.settings.directory.status(relay).has_ended() && self.peers.link_to(relay).is_none()
    }

    /// `None` unless these are different notes of one purse, all irrevocable, funded and unspent.
    fn unspent(&self, hashes: &[PaymentHash]) -> Option<(Purse, Vec<Leaf>)> {
        let note = |&hash| {
            let payment = self.payments.get(&hash).filter(|it| it.is_held())?;
            let terms = payment.unspent_note()?;
            self.channels.open(&payment.channel)?;
            (!self.channels.is_unfunded(&payment.channel, self.recent)).then_some(())?;
            let (relay, binding, face) = (self.settings.id, terms.binding, payment.face);
            let purse = Purse {
                name: PurseName { relay, key: terms.purse, expiry: face.expiry },
                payer: payment.payer,
                bound_at: binding.map(|it| it.relay).filter(|&it| it != relay && !self.is_gone(it)),
            };
            Some((
                purse,
                Leaf { hash, amount: face.amount, release_hash: payment.release_hash, binding },
            ))
        };
        (hashes.len() <= MAX_PURSE_NOTES && BTreeSet::from_iter(hashes).len() == hashes.len())
            .then_some(())?;
        let (purses, leaves): (Vec<_>, _) = hashes.iter().map(note).collect::<Option<_>>()?;
        let purse = *purses.first()?;
        purses.iter().all(|it| *it == purse).then_some((purse, leaves))
    }
}
