//! Signing and verifying beside the logic, on other cores.
//!
//! A step is checked while the inputs before it are handled, and a proposal or a draft is signed
//! while later ones are decided. All decisions stay on one thread and in order, so the number of
//! cores changes no result.

use tallyfern_channel::{Channel, Examined, Violation};
use tallyfern_wire::channel::{Changes, Presigned, Step};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, Tag};

use crate::borrows::SignInParallelHandler;
use crate::parts::signatures::Counterparty;

impl SignInParallelHandler<'_> {
    /// For an open channel.
    pub fn examined(&mut self, tag: Tag, step: Step) -> Examined {
        let known = self.signatures.take_examined(&tag, &step);
        known.unwrap_or_else(|| self.channels.open(&tag).expect("it is open").examine(step))
    }

    /// For a step that waits for its reveal, or for locks upstream.
    pub fn examine_meanwhile(&mut self, tag: Tag, step: &Step) {
        self.signatures.examine_if_sharing(tag, &self.channels.seen(&tag).channel, step);
    }

    /// The proposal stands from now on, and is sent when the turn ends.
    pub fn plan_update(
        &mut self,
        tag: Tag,
        changes: Changes,
        to: Counterparty,
        presigned: Option<Box<Presigned>>,
    ) -> Result<(), Violation> {
        self.channels.update(&tag).plan(changes)?;
        self.signatures.add_plan((tag, &self.channels.seen(&tag).channel), to, presigned);
        Ok(())
    }

    /// For the draft that the channel has just been given. It is sent when the turn ends.
    pub fn sign_draft(&mut self, tag: Tag, to: ConnectionId) {
        self.signatures.add_draft((tag, &self.channels.seen(&tag).channel), to);
    }

    /// Gives the sessions that have had a draft, and those that have had a signed proposal.
    pub fn send_signed(&mut self) -> (Vec<ConnectionId>, Vec<ConnectionId>) {
        let (drafts, plans) = self.signatures.take_all();
        let (mut drafted, mut proposed) = (Vec::new(), Vec::new());
        for (tag, to, signing) in drafts {
            if let Some((channel, session)) =
                self.channels.open(&tag).zip(self.sessions.get_mut(&to))
            {
                session.tell(&ToPhone::Draft(Box::new(signing.finish(channel))));
                drafted.push(to);
            }
        }
        for (tag, to, signing) in plans {
            let Some(plan) = self.channels.open(&tag).map(|it| signing.finish(it)) else {
                continue;
            };
            let step = Box::new(self.channels.update(&tag).adopt_plan(plan));
            match to {
                Counterparty::Phone(connection) => {
                    if let Some(session) = self.sessions.get_mut(&connection) {
                        let signed = self.channels.open(&tag).filter(|_| step.commitment.is_some());
                        if let Some((state, hash)) = signed.map(Channel::hash_ahead) {
                            session.tell(&ToPhone::HashAhead(state, hash));
                            proposed.push(connection);
                        }
                        session.tell(&ToPhone::Step(step));
                    }
                }
                Counterparty::Relay(relay) => self.peers.tell(relay, ToPeer::Step(tag, step)),
            }
        }
        (drafted, proposed)
    }
}
