//! What follows once a payee has shown a preimage, in its channel or on chain.

use tallyfern_wire::peer::Wish;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{PaymentHash, Preimage, Tag};

use crate::borrows::TakeRevealHandler;
use crate::parts::closes::Settled;
use crate::parts::mail::{Mail, Upstream};
use crate::parts::peers::Errand;

impl TakeRevealHandler<'_> {
    /// R4: all the locks of a state, or none. A channel that is closing takes no reveal (R3).
    pub fn on_reveal(&mut self, tag: Tag, preimages: &[Preimage]) {
        let opens_all = self.channels.open(&tag).is_some_and(|channel| {
            channel.pending_changes().is_none()
                && !channel.current().is_blank
                && preimages
                    .iter()
                    .map(Preimage::hash)
                    .eq(channel.state().claimed_hashes().copied())
        });
        if opens_all {
            preimages.iter().for_each(|&preimage| self.on_preimage(tag, preimage));
            self.count_claimed(tag, preimages.len());
        }
    }

    fn count_claimed(&mut self, tag: Tag, payments: usize) {
        let Some(id) = self.channels.phone_of(&tag) else {
            return;
        };
        let now_ms = self.context.now_ms;
        if let Some(session) = self.sessions.touch_phone(&id) {
            let appetite = session.shown_mut().count_claimed(payments, now_ms);
            self.sessions.keep_appetite(id, appetite);
        }
    }

    fn on_preimage(&mut self, tag: Tag, preimage: Preimage) {
        let hash = preimage.hash();
        let payee = self.channels.phone_of(&tag);
        let Some(mail) = payee.and_then(|it| self.mail.reveal(it, preimage)) else { return };
        let Mail { payee, origin, upstream, verdict, .. } = *mail;
        let face = mail.letter.face;
        self.liquidity.note_claimed(face.amount);
        self.loans.use_top_up(payee, face.amount);
        if let Some(Upstream::Trunk(tag)) = upstream {
            self.wish_on_trunk().wish(origin, tag, Wish::Settle(preimage));
            self.closes.resolve_again(tag, self.channels);
        }
        if verdict.is_none() {
            self.peers.outbox_mut(origin).push(Errand::Claimed, face);
        }
        if let Some(session) = self.sessions.touch_phone(&payee) {
            // A leader that lacked the preimage would close over a claim that its phone has shown.
            session.await_commit();
            session.letters_mut().forget(face);
            verdict.inspect(|&verdict| session.tell(&ToPhone::Verdict(hash, verdict)));
        }
    }

    pub fn on_claim_fate(&mut self, tag: Tag, hash: PaymentHash, fate: Settled) {
        let Some(payee) = self.mail.get((tag, hash)).map(|it| it.payee) else { return };
        match fate {
            Settled::Open => return,
            Settled::Succeeded(preimage) => self.on_preimage(tag, preimage),
            Settled::TimedOut | Settled::Returned | Settled::Absent | Settled::Breached => {}
        }
        self.keep_mailbox().on_claim_gone((tag, hash));
        let freed = self.mail.get((payee, hash)).filter(|mail| mail.is_waiting());
        if let Some((payee, turn)) = freed.map(|mail| (mail.payee, mail.rank()))
            && let Some(session) =
                self.sessions.touch_phone(&payee).filter(|it| !it.shown().has(&hash))
        {
            session.shown_mut().queue(turn);
        }
    }
}
