//! An abandoned relay asks its peers what became of its payments, and they report their letters
//! (R24). It gives up their locks, so that those payments can follow their payees (R25).

use std::collections::BTreeMap;

use tallyfern_channel::tx::waive_trunk_lock;
use tallyfern_wire::channel::Lock;
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{PaymentHash, Preimage, RelayId, Tag};

use crate::borrows::SettleAbandonedHandler;
use crate::parts::mail::Mail;

/// The letters that a peer looks through for one answer.
const PAGE_LETTERS: usize = 500;

impl SettleAbandonedHandler<'_> {
    pub fn ask_for_letters(&mut self, relay: RelayId) {
        if self.settings.is_abandoned() {
            self.rollback.begin_reading(relay);
            self.peers.tell(relay, ToPeer::WantLetters(PaymentHash([0; 32])));
        }
    }

    pub fn answer_peer_when_old(&mut self, relay: RelayId, message: ToPeer) {
        match message {
            // The peer has set coins aside for it.
            ToPeer::Open(_) => self.peers.tell(relay, ToPeer::OpenRefused),
            ToPeer::Letters(letters, next) if self.settings.is_abandoned() => {
                let letters = letters.into_iter().take(PAGE_LETTERS);
                letters.for_each(|(face, preimage)| self.on_letter_report(relay, face, preimage));
                match next {
                    Some(from) => self.peers.tell(relay, ToPeer::WantLetters(from)),
                    None if self.rollback.end_reading(relay) => self.ask_for_letters(relay),
                    None => {}
                }
            }
            ToPeer::Claimed(_) if !self.rollback.read_again_later(relay) => {
                self.ask_for_letters(relay)
            }
            ToPeer::WantWaiver(tag, face) if self.gives_up(relay, face.hash) => {
                let waiver =
                    self.waive(relay, tag, face).map(|it| ToPeer::Waiver(tag, face.hash, it));
                waiver.into_iter().for_each(|it| self.peers.tell(relay, it));
            }
            ToPeer::Recall(hash) if self.gives_up(relay, hash) => {
                self.peers.tell(relay, ToPeer::Unclaimed(hash))
            }
            _ => {}
        }
    }

    /// Its payee can be paid only at another relay. If the lost records had paid it already, this
    /// relay bears the loss, as it would at the lock's timeout.
    fn gives_up(&self, origin: RelayId, hash: PaymentHash) -> bool {
        self.settings.is_abandoned()
            && self.mail.get((origin, hash)).is_none_or(|mail| mail.preimage.is_none())
    }

    fn waive(&self, origin: RelayId, tag: Tag, face: Face) -> Option<Signature> {
        self.peers.trunks(origin).get(&tag).filter(|_| self.channels.takes_waivers(&tag))?;
        let (channel, Face { hash, amount, expiry }) = (&self.channels.get(&tag)?.channel, face);
        let commitment = &self.channels.close(&tag)?.spends().first()?.tx;
        let lock = Lock { hash, amount, expiry, offered_by: channel.side().other() };
        waive_trunk_lock(channel.terms(), channel.keys().signer(), commitment, &lock)
    }

    fn on_letter_report(&mut self, relay: RelayId, face: Face, preimage: Option<Preimage>) {
        let hash = face.hash;
        if self.rollback.note_report(relay, face, preimage, self.chain, self.payments) {
            let channel = self.payments.get(&hash).map(|payment| payment.channel);
            channel.into_iter().for_each(|tag| self.closes.resolve_again(tag, &self.channels));
        }
        match (preimage, self.rollback.true_preimage(&hash, self.chain, self.payments)) {
            (None, _) => self.peers.tell(relay, ToPeer::Withdrawn(hash)),
            (Some(_), Some(_)) => self.peers.tell(relay, ToPeer::Verdict(hash, Verdict::Delivered)),
            (Some(_), None) => {}
        }
    }

    /// Once the trunks are closing, a letter with no lock on any of them can never be claimed.
    pub fn report_letters(&mut self, origin: RelayId, from: PaymentHash) {
        if self.settings.directory.status(origin) != RelayStatus::Abandoned {
            return;
        }
        self.close_channel().close_if_abandoned(origin);
        let trunks = self.peers.trunks(origin).tags().filter_map(|tag| self.channels.get(tag));
        let states: Vec<_> = trunks.flat_map(|trunk| trunk.channel.live_states()).collect();
        // A payee that has moved may have been paid at its next relay.
        let is_unclaimed = |mail: &Mail| {
            mail.is_waiting()
                && mail.claim.is_none()
                && self.channels.current(&mail.payee).is_some()
                && states.iter().all(|live| live.state.lock(&mail.letter.face.hash).is_none())
        };
        let report = |(key, mail): (_, &Mail)| {
            let is_known = mail.origin == origin && (mail.preimage.is_some() || is_unclaimed(mail));
            (key, is_known.then_some((mail.letter.face, mail.preimage)))
        };
        let refunded = self.mail.refunded().from(origin, from).take(PAGE_LETTERS + 1);
        let mut all = BTreeMap::from_iter(refunded.map(|face| (face.hash, Some((face, None)))));
        for (hash, report) in self.mail.range(from..).take(PAGE_LETTERS + 1).map(report) {
            let refunded = all.remove(&hash).flatten();
            all.insert(hash, report.or(refunded));
        }
        let next = all.keys().nth(PAGE_LETTERS).copied();
        let letters = all.into_values().take(PAGE_LETTERS).flatten().collect();
        self.peers.tell(origin, ToPeer::Letters(letters, next));
    }
}
