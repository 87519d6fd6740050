//! Having purses backed, and submitting assignments as their buyer or their payee.

use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::purse::{Assigned, Assignment, Backing, DoubleSpend, SpendId};
use tallyfern_wire::{PaymentHash, codec};

use crate::borrows::PurseHandler;
use crate::io::Event;
use crate::parts::purse::asks::Ask;
use crate::parts::purse::till::Taking;
use crate::parts::purse::{Backed, Purse, Submission};
use crate::records::outgoing::Outgoing;
use crate::records::purse::LostNotes;

/// Unanswered at once. A usual assignment takes a second on the narrowest link.
const MAX_OPEN_ASKS: usize = 8;
const UNANSWERED: &str = "the relay that holds some accepted notes does not answer";
const UNSENT: &str =
    "some accepted notes have not come. They are asked for until their time is over";

impl PurseHandler<'_> {
    pub fn ask_about_notes(&mut self) {
        let is_heard =
            self.conversation().has_reached_relay() && !self.conversation().is_visiting();
        if !is_heard || self.ownership.check_writer().is_err() {
            return;
        }
        let mut wanted = self.notes().asks();
        let asks = &mut self.link.talk().inquiries.notes;
        asks.keep_only(&wanted);
        // Those that get no answer must not keep the others waiting.
        wanted.sort_by_cached_key(|ask| asks.due_at_ms(ask));
        let (now_ms, patience_ms) = (self.context.now_ms(), self.speed().patience_ms(3));
        for ask in wanted {
            let asks = &self.link.talk().inquiries.notes;
            let at_ms = asks.due_at_ms(&ask).max(asks.has_fewer_open_at_ms(MAX_OPEN_ASKS));
            if !self.effects.is_due(self.context, at_ms) {
                break;
            }
            if self.link.talk().inquiries.notes.is_unanswered(&ask)
                && self.notes().is_for_takings(&ask)
            {
                self.effects.emit(Event::Delayed(UNANSWERED.into()));
            }
            let message = self.message_for(&ask).expect("it has just been found wanted");
            if let Ask::Assign(id) = ask {
                self.purses.note_submission(id, Submission::Sent);
            }
            self.link.say(&message);
            // A large sale takes a narrow link many seconds, however much the relay says meanwhile.
            let bytes = codec::encode(&message).len() as u64;
            let sent_ms = self.link.connection_mut().map_or(0, |it| it.share(bytes, now_ms));
            let answer_by_ms = sent_ms.max(now_ms) + patience_ms;
            let again_at_ms = self.link.talk().inquiries.notes.make(ask, answer_by_ms);
            self.effects.is_due(self.context, again_at_ms);
        }
    }

    fn message_for(&self, ask: &Ask) -> Option<ToRelay> {
        let assignment = match ask {
            Ask::Backing(hashes) => return Some(ToRelay::AskBacking(hashes.clone())),
            Ask::Assign(id) => self.notes().assignments().find(|it| it.id() == *id)?.clone(),
            Ask::HandBack(hashes) => {
                let purse = self.purses.get(self.outgoing.get(hashes.first()?)?.purse()?)?;
                let notes = hashes.iter().map(|&hash| (hash, None)).collect();
                Assignment::sign(&purse.key(), purse.name.relay, notes)
            }
        };
        Some(ToRelay::Assign(assignment.into()))
    }

    pub fn on_backing_put_off(&mut self, note: &tallyfern_wire::PaymentHash) {
        self.link.talk().inquiries.notes.put_off_backing(note);
    }

    /// It is kept only if a payee would believe it.
    pub fn on_backing(&mut self, backing: Backing) {
        let backed = |purse: &Purse| {
            let leaf = |it: &&Outgoing| {
                let secret = it.purchase.note?.secret;
                Some(secret.leaf(it.face.amount, purse.binding(secret, &it.face)))
            };
            let leaves = Vec::from_iter(self.notes().notes_in(purse.id).iter().filter_map(leaf));
            let shown = Vec::from_iter(leaves.iter().copied().enumerate());
            backing.covers(self.directory, &purse.name, &shown, &[]).then(|| {
                let hashes = leaves.iter().map(|it| it.hash).collect();
                (purse.id, Backed { backing, hashes, nodes: backing.nodes(&leaves) })
            })
        };
        if let Some((id, backed)) = self.purses.all.iter().rev().find_map(backed) {
            self.purses.back(id, backed);
        }
    }

    pub fn on_assigned(&mut self, Assigned { id, lost, rival }: Assigned) {
        self.purses.note_submission(id, Submission::Answered);
        let Some(taking) = self.till.on_answer(id).cloned() else { return };
        let proof = rival.and_then(|rival| DoubleSpend::of(taking.assignment.spend(), rival));
        match proof.filter(|it| !self.till.has_proof(it)) {
            Some(proof) => self.lose_notes(taking, &lost, proof),
            None => self.doubt_letters(id, lost.is_empty()),
        }
    }

    fn lose_notes(&mut self, taking: Taking, lost: &[PaymentHash], proof: DoubleSpend) {
        let is_lost = |(hash, _): &_| {
            lost.contains(hash) && proof.is_of(hash) && self.incoming.get(hash).is_none()
        };
        let lost = Vec::from_iter(taking.assignment.hashes().zip(taking.amounts).filter(is_lost));
        let Some(&(hash, _)) = lost.last() else { return };
        lost.iter().for_each(|&(hash, _)| _ = self.accepted.end(hash, None));
        let (amount, memo) = (lost.iter().map(|(_, amount)| amount).sum(), taking.memo);
        self.effects.emit(Event::SpentTwice {
            hash,
            amount,
            memo: memo.clone(),
            proof: proof.to_string(),
        });
        self.till.note_loss(LostNotes { amount, memo, proof });
    }

    /// The letters follow the first answer at once, unless something keeps them out.
    fn doubt_letters(&mut self, id: SpendId, are_sent: bool) {
        let (session, ask) = (self.link.talk(), Ask::Assign(id));
        let is_overdue =
            session.inquiries.notes.count_answer(&ask) > 1 && !session.inbox.has_more();
        if (is_overdue || !are_sent) && session.inquiries.notes.deny(&ask) {
            self.effects.emit(Event::Delayed(UNSENT.into()));
        }
    }
}
