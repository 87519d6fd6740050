//! The feature *notes*: giving notes their addresses. The first spend that a note's terms allow wins (R30).

use std::collections::BTreeSet;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Ending, ToPhone};
use tallyfern_wire::purse::{Assigned, Assignment, NoteAddress, SPEND_KEPT_BLOCKS};
use tallyfern_wire::{ConnectionId, PaymentHash, RelayId};

use crate::borrows::AssignNotesHandler;
use crate::parts::payments::Payment;

impl AssignNotesHandler<'_> {
    /// From the buyer or the payee. Its own relay stores nothing, as the phone asks again.
    pub fn pass_assignment_on(
        &mut self,
        connection: ConnectionId,
        assignment: Box<Assignment>,
    ) -> Result<(), Violation> {
        require(assignment.is_within_limit(), "an assignment is too long")?;
        let relay = assignment.relay;
        if self.settings.directory.relay(relay).is_some()
            && self.notes.allows(connection, assignment.notes.len(), self.context.now_ms)
        {
            self.peers.tell(relay, ToPeer::Assign(connection.0, assignment));
        }
        Ok(())
    }

    pub fn pass_answer_on(&mut self, asker: u64, answer: Box<Assigned>) {
        let session = self.sessions.touch(ConnectionId(asker)).filter(|_| answer.is_within_limit());
        session.into_iter().for_each(|it| it.tell(&ToPhone::Assigned(answer.clone())));
    }

    pub fn on_assignment(&mut self, from: RelayId, asker: u64, assignment: &Assignment) {
        let are_distinct =
            || BTreeSet::from_iter(assignment.hashes()).len() == assignment.notes.len();
        let spend = (assignment.is_within_limit() && are_distinct()).then(|| assignment.spend());
        let Some(spend) = spend.filter(|it| it.is_signed()) else { return };

        let (mut taken, mut payer, mut until) = (Vec::new(), None, 0);
        for (hash, address) in &assignment.notes {
            if let Some(note) = self.spendable(assignment, hash, address.as_ref()) {
                (payer, until) = (Some(note.payer), until.max(note.face.expiry));
                taken.push(*hash);
                match address {
                    Some(address) => self.decide_payment().address_note(*hash, address),
                    None => self.decide_payment().end_payment(Ending::Refunded(*hash)),
                }
            }
        }
        payer.inspect(|&payer| {
            self.notes.keep_spend(payer, &spend, &taken, until + SPEND_KEPT_BLOCKS)
        });

        let (won, lost): (Vec<_>, Vec<_>) =
            spend.notes.iter().partition(|it| self.notes.is_spent_as(it));
        won.iter().for_each(|(hash, _)| self.decide_payment().repeat_refused_notice(hash));
        let lost = Vec::from_iter(lost.iter().map(|(hash, _)| *hash));
        let mut rivals = lost.iter().filter_map(|hash| self.notes.spend_of(hash));
        let rival = rivals.find(|it| it.purse == spend.purse).cloned();
        let answer = Assigned { id: assignment.id(), lost, rival };
        self.peers.tell(from, ToPeer::Assigned(asker, answer.into()));
    }

    fn spendable(
        &self,
        assignment: &Assignment,
        hash: &PaymentHash,
        address: Option<&NoteAddress>,
    ) -> Option<&Payment> {
        let payment = self.payments.get(hash).filter(|it| it.is_held())?;
        let terms = payment.unspent_note().filter(|it| it.purse == assignment.purse)?;
        let is_allowed =
            terms.binding.is_none_or(|it| Some(it) == address.map(NoteAddress::binding))
                && address.is_none_or(|it| self.settings.directory.relay(it.relay).is_some());
        is_allowed.then_some(payment)
    }
}
