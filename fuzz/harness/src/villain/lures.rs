//! Payments that are sealed as a wallet would seal them, on terms that no wallet would choose.

use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::payment::{Face, Letter, Note, Notice, PaymentSecret};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Offer, Release, ToPhone, ToRelay};
use tallyfern_wire::{Amount, Height, PaymentHash, RefundToken, ReleaseHash, codec};

use super::Villain;
use crate::dice::Dice;
use crate::world::{DIRECTORY, KEYS, PHONES, Route, Who, World, relay_of};

#[derive(Clone, Copy)]
pub struct Lure {
    /// The same number and payee give the same secret.
    pub number: u16,
    pub payee: usize,
    pub amount: Amount,
    pub expiry: Height,
    /// Another payment's hash, in place of its own.
    pub hash: Option<PaymentHash>,
    /// Whether the payee's token releases it.
    pub is_releasable: bool,
}

impl Villain {
    pub(crate) fn any_lure(&self, dice: &mut Dice) -> Lure {
        Lure {
            number: dice.below(4) as u16,
            payee: dice.below(PHONES),
            amount: if dice.one_in(4) { dice.amount() } else { 1000 },
            expiry: if dice.one_in(4) { dice.height(self.forge.tip) } else { self.forge.tip + 36 },
            hash: dice.recent(&self.lures).and_then(|lure| lure.hash).filter(|_| dice.one_in(3)),
            is_releasable: !dice.one_in(8),
        }
    }

    /// Offers it as a phone. As a relay, sends its notice or its letter.
    pub fn lure(&mut self, world: &mut World, from: Who, lure: Lure) -> Option<PaymentHash> {
        let (Lure { amount, expiry, .. }, payee) = (lure, KEYS.invoices[lure.payee].payee);
        let ephemeral = DhKey::new(Secret([0; 32]).derive("lure", &[&lure.number.to_le_bytes()]));
        let secret = PaymentSecret::for_payer(&ephemeral, &payee)?;
        let hash = lure.hash.unwrap_or(secret.preimage().hash());
        let own = (secret.preimage(), Release { hash, token: secret.release_token() });
        let (preimage, release) = *self.secrets.entry(hash).or_insert(own);
        let (face, token) = (Face { hash, amount, expiry }, RefundToken([0; 32]));
        let note = Note::new(token.hash(), String::new());
        let relay = Who::Relay(relay_of(lure.payee));
        let to = (&KEYS.links[&relay], &payee.phone, &payee.identity_key);
        let (notice, spare) = Notice::seal(&ephemeral, &secret, to, &face, &note)?;
        self.forge.remember(&(face, preimage, release, token));
        self.lures.push(Lure { hash: Some(hash), ..lure });
        if let Who::Phone(phone) = from {
            let offer = Offer {
                face,
                fee: DIRECTORY.relays[0].fee.on(amount),
                release_hash: if lure.is_releasable {
                    release.token.hash()
                } else {
                    ReleaseHash([0; 32])
                },
                payee_relay: payee.relay,
                notice,
                spare,
                bucket: (
                    tallyfern_wire::forwarding::Bucket::of(&payee.identity_key, payee.relay),
                    0,
                ),
                label: Vec::new(),
            };
            Self::say(world, from, Who::Relay(relay_of(phone)), &ToRelay::Offer(Box::new(offer)));
        } else if from == relay {
            let (_, letter) = notice.open(&relay.seed().link_key(), face)?;
            Self::say(world, from, Who::Phone(lure.payee), &ToPhone::Letter(Box::new(letter)));
        } else if let Who::Relay(_) = from {
            Self::say(
                world,
                from,
                relay,
                &ToPeer::Notice {
                    face,
                    notice: Box::new(notice),
                    key: None,
                    marks: <_>::default(),
                },
            );
        }
        Some(hash)
    }

    /// A puppet phone releases every letter, even one that does not open.
    pub(super) fn release(&mut self, world: &mut World, route: Route, letter: &Letter) -> bool {
        if self.puppet(route).is_none() {
            return false;
        }
        let hash = letter.face.hash;
        if let Some((secret, _)) = letter.open(&route.from.seed().payment_key()) {
            let release = Release { hash, token: secret.release_token() };
            self.secrets.insert(hash, (secret.preimage(), release));
        }
        if let Some(&(_, release)) = self.secrets.get(&hash) {
            world.network.send(route, codec::encode(&ToRelay::Release(release)));
        }
        true
    }

    /// A puppet relay locks a lure that was released.
    pub(super) fn forward(&mut self, world: &mut World, route: Route, hash: PaymentHash) -> bool {
        let lure = self.lures.iter().rfind(|lure| lure.hash == Some(hash));
        let face = lure.map(|&Lure { amount, expiry, .. }| Face { hash, amount, expiry });
        face.and_then(|face| self.lock(world, route, face)).is_some()
    }
}
