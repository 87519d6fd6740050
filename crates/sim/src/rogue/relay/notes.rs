//! Backing any notes that it is asked to, and passing their letters on with any word on their fate.

use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::payment::SpareKey;
use tallyfern_wire::phone::{Offer, ToPhone};
use tallyfern_wire::purse::{Assigned, Assignment, Backing, Leaf, NoteOffer, PurseName};
use tallyfern_wire::{ConnectionId, PaymentHash, RelayId, codec};

use super::Host;
use super::moves::Move;
use crate::Env;

impl Host {
    /// Every move on a hold then applies to it.
    pub(super) fn offer_of(&mut self, note: NoteOffer) -> Offer {
        let NoteOffer { face, fee, release_hash, .. } = note;
        let (payee_relay, label) = (RelayId(0), note.label.clone());
        self.post.notes.insert(face.hash, note);
        let notice = codec::decode(&[0; 33]).expect("a key, and nothing sealed");
        let (spare, bucket) =
            (SpareKey([0; 48]), (Bucket::of(&VerifyKey([0; 32]), payee_relay), 0));
        Offer { face, fee, release_hash, payee_relay, notice, spare, bucket, label }
    }

    pub(super) fn back(&mut self, env: &Env, connection: ConnectionId, hashes: &[PaymentHash]) {
        let notes = Vec::from_iter(hashes.iter().filter_map(|hash| self.post.notes.get(hash)));
        let Some(first) = notes.first() else { return };
        let purse =
            PurseName { relay: RelayId(0), key: first.terms.purse, expiry: first.face.expiry };
        let leaf = |&&NoteOffer { face, release_hash, terms, .. }: &&NoteOffer| Leaf {
            hash: face.hash,
            amount: face.amount,
            release_hash,
            binding: terms.binding,
        };
        let mut leaves = Vec::from_iter(notes.iter().map(leaf));
        leaves[0].amount += u64::from(self.dice.one_in(3) && self.dice.plays(env, Move::Chatter));
        let keys = (&self.seed, &self.seed.identity_key());
        let backing = Backing::sign(keys, &env.directory, env.height(), &purse, &leaves);
        self.session(connection).tell(&ToPhone::Backing(backing.into()));
    }

    pub(super) fn assign(&mut self, env: &Env, connection: ConnectionId, assignment: &Assignment) {
        self.post.address_notes(assignment, &self.seed.link_key());
        let mut answer = Assigned { id: assignment.id(), lost: Vec::new(), rival: None };
        let earlier = self.post.spends.insert(assignment.purse, assignment.spend());
        if self.dice.plays(env, Move::FalseNews) {
            let mut forged = assignment.spend();
            forged.notes[0].1 = None;
            answer.lost = assignment.hashes().collect();
            answer.rival = earlier.filter(|_| self.dice.one_in(2)).or(Some(forged));
        }
        self.session(connection).tell(&ToPhone::Assigned(answer.into()));
    }
}
