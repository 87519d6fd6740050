//! Taking claimed payments back from a relay's backup.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::payment::Letter;

use crate::borrows::TakeBackupHandler;
use crate::parts::payee::inbox::OpenLetter;
use crate::parts::payee::unopened::pays_in_full;
use crate::records::home::Home;
use crate::records::incoming::{Incoming, NO_STATE};
use crate::records::receipts::{Kind, Receipts};

impl TakeBackupHandler<'_> {
    /// The relay has letters that were never claimed too, and a payer can show any preimage. So each
    /// needs a claim lock that pays it in full, or the lost phone's receipt.
    pub(super) fn restore_claimed(&mut self, home: &Home, receipts: &Receipts, claimed: &[Letter]) {
        let key = self.settings.seed.payment_key();
        let opened = claimed.iter().filter_map(|letter| OpenLetter::new(letter, &key));
        let letters: BTreeMap<_, _> = opened.map(|letter| (letter.face.hash, letter)).collect();
        let claims = home.states().flat_map(|state| &state.claims);
        let fair = claims.filter(|claim| pays_in_full(std::slice::from_ref(claim), &letters));
        let locked: BTreeSet<_> = fair.flat_map(|claim| &claim.hashes).collect();
        let no_repayment =
            |&hash| self.vouched_states((Kind::NoRepayment, home.ticket.tag), receipts, hash);
        let keeping_all = BTreeSet::from_iter(letters.keys().flat_map(no_repayment));
        for (hash, letter) in letters {
            let amount = letter.face.amount;
            let vouched = |kind| self.vouched_from((kind, home.ticket.tag), receipts, hash);
            let received = vouched(Kind::Received(amount));
            let paid_from = vouched(Kind::Claim(amount))
                .or_else(|| vouched(Kind::FairLock(amount)).or(received).map(|_| NO_STATE));
            let kind = (Kind::Claim(amount), home.ticket.tag);
            let paid_until = self.vouched_states(kind, receipts, hash).max();
            let paid_until =
                paid_until.and_then(|from| (from..).find(|it| !keeping_all.contains(&(it + 1))));
            let is_restored = |line| self.channels.line(line).is_some_and(Home::is_restored);
            // Of a payment to itself the wallet may have shown only the payer's end. Its history tells.
            let is_own = letter.refund_hash() == self.payments().refund_token(&hash).hash();
            match self.incoming.get(&hash) {
                _ if paid_from.is_none() && !locked.contains(&hash) => {}
                None if self.channels.has_shown(home, &hash) && !is_own => {}
                None if self.incoming.finished().any(|got| got.face.hash == hash) => {}
                None => {
                    self.claim_letters().add_incoming(letter, home.line, paid_from);
                    self.incoming.note_restored(hash);
                }
                // What proves one letter proves no other with its hash.
                Some(got) if !is_restored(got.line) || got.face.amount != amount => {}
                // A lock in an earlier channel can time out though the later one has paid.
                Some(got) if self.channels.is_before(home.line, got.line) => {}
                Some(_) => self.incoming.rejoin(&hash, home.line, paid_from),
            }
            let is_this = |got: &Incoming| (got.line, got.face.amount) == (home.line, amount);
            if let Some(state) =
                paid_until.filter(|_| self.incoming.get(&hash).is_some_and(is_this))
            {
                self.incoming.note_kept(&hash, state);
            }
            if received.is_some() && self.incoming.get(&hash).is_some_and(is_this) {
                self.effects.emit_all(self.incoming.receive(&hash));
            }
        }
    }
}
