//! Proposing updates, and withholding parts of them.

use tallyfern_channel::{ClaimBatch, Completed};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::{Changes, Repayment, Side, Step};
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::phone::{Hello, ToPhone};
use tallyfern_wire::{ConnectionId, Tag};

use super::Host;
use super::moves::Move;
use crate::Env;

/// What it keeps back for the rest of a session.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Withheld {
    Nothing,
    Revocation,
    Signature,
}

impl Host {
    /// Takes back a twisted update or a draft that the phone has not signed, or else goes on with it.
    pub(super) fn resume(&mut self, env: &Env, connection: ConnectionId, hello: &Hello) {
        let Some((tag, state)) = hello.channel.filter(|it| self.lines.contains_key(&it.0)) else {
            return;
        };
        let line = self.line(tag);
        let is_unsigned = state + u64::from(hello.signed_ahead) <= line.channel.state().number;
        if let Some(before) = line.retreat.take().filter(|_| is_unsigned) {
            line.channel = before;
        }
        let steps = if line.is_frozen { Vec::new() } else { line.channel.resume(state) };
        if !steps.is_empty() {
            self.choose_withheld(env, connection);
        }
        steps.into_iter().for_each(|step| self.send_step(env, connection, step));
    }

    pub(super) fn update(&mut self, env: &Env, connection: ConnectionId, may_twist: bool) {
        let session = &self.sessions[&connection];
        let is_ahead = session.withheld == Withheld::Revocation;
        let is_held_up =
            session.is_stalled || session.is_invited || session.withheld == Withheld::Signature;
        let Some(tag) = session.tag.filter(|_| !is_held_up) else { return };
        let line = &self.lines[&tag];
        let is_funded = match line.funding(&env.chain.ledger) {
            OutputStatus::Unspent { height, .. } => is_final(height, env.height()),
            // The phone may not know yet.
            OutputStatus::Spent(_) => may_twist,
            OutputStatus::Unknown => false,
        };
        if !is_funded || line.is_frozen || line.channel.live_states().count() > 1 {
            return;
        }
        if is_ahead {
            return self.draft_ahead(env, connection, tag);
        }
        let fair = self.fair_changes(env, connection, tag);
        if self.draft_blank(env, connection, tag, fair.clone()) {
            return;
        }
        let mut changes = fair.clone();
        if may_twist || fair != Changes::default() {
            self.twist(env, tag, &mut changes);
        }
        let (is_twisted, is_draft) =
            (changes != fair, self.dice.one_in(2) && !changes.claims.is_empty());
        let line = self.line(tag);
        let before = line.channel.clone();
        let step = match is_draft {
            true => line.channel.draft(changes.clone(), None),
            false => line.channel.propose(changes.clone(), None),
        };
        let Ok(mut step) = step else { return };
        let is_twisted = self.spoil_successes(env, tag, &mut step) || is_twisted;
        let line = self.line(tag);
        line.retreat = (is_twisted || is_draft).then_some(before);
        line.keep();
        let session = self.session(connection);
        session.holds.retain(|hold| !changes.added.contains(hold));
        session.released.retain(|hash| changes.claims.iter().all(|it| !it.hashes.contains(hash)));
        self.choose_withheld(env, connection);
        match is_draft {
            true => self.session(connection).tell(&ToPhone::Draft(Box::new(step))),
            false => self.send_step(env, connection, step),
        }
    }

    /// What an honest relay would propose.
    fn fair_changes(&mut self, env: &Env, connection: ConnectionId, tag: Tag) -> Changes {
        let (session, line, post) = (&self.sessions[&connection], &self.lines[&tag], &self.post);
        let (state, mut changes) = (line.channel.state(), Changes::default());
        if !state.claims.is_empty() {
            changes.claim_end = line.claim_end.filter(|it| it.0 == state.number).map(|it| it.1);
            if changes.claim_end.is_none() {
                return changes;
            }
        }
        for hold in &state.locks {
            match post.preimages.get(&hold.hash) {
                _ if session.keeps_holds => {}
                Some(&preimage) => changes.settled.push(preimage),
                None if env.height() > env.shape.margins.cutoff(hold.expiry) => {
                    changes.returned.push(hold.hash)
                }
                None => {}
            }
        }
        changes.added.extend(session.holds.iter().filter(|it| !post.held.contains(&it.hash)));
        let letter = |&hash| post.letter(line.phone, hash).map(|it| it.face);
        let mut faces: Vec<_> = session.released.iter().filter_map(letter).collect();
        faces.sort_by_key(|face| (face.expiry, face.hash));
        let mut batch = ClaimBatch::new(env.shape.margins);
        for face in faces {
            if batch.has_place(face.amount) {
                batch.add(face);
            }
        }
        changes.claims = batch.into_locks();
        let repayable = post.repayable.iter().filter_map(letter);
        changes.repaid.extend(repayable.map(|it| Repayment {
            hash: it.hash,
            amount: it.amount,
            by: Side::Guest,
        }));
        changes
    }

    pub(super) fn choose_withheld(&mut self, env: &Env, connection: ConnectionId) {
        if self.dice.one_in(2) && self.dice.plays(env, Move::WithholdRevocation) {
            self.session(connection).withheld = Withheld::Revocation;
        } else if self.dice.one_in(2) && self.dice.plays(env, Move::WithholdSignature) {
            self.session(connection).withheld = Withheld::Signature;
        }
    }

    fn send_step(&mut self, env: &Env, connection: ConnectionId, mut step: Step) {
        let session = self.session(connection);
        if let Some(tag) = session.tag.filter(|_| session.withheld != Withheld::Nothing)
            && self.dice.plays(env, Move::LateStep)
        {
            let late = (self.moment(env, tag), ToPhone::Step(Box::new(step.clone())));
            self.session(connection).late.push(late);
        }
        let session = self.session(connection);
        step.revocation.take_if(|_| session.withheld >= Withheld::Revocation);
        step.commitment.take_if(|_| session.withheld >= Withheld::Signature);
        session.tell(&ToPhone::Step(Box::new(step)));
    }

    pub(super) fn on_step(&mut self, env: &Env, connection: ConnectionId, step: Step) {
        let tag = self.session(connection).tag.expect("the caller has seen it");
        let is_backed = self.back_or_not(env, tag, &step);
        let line = self.line(tag);
        let (was_signed, was_twisted) =
            (line.channel.publishable().state.number, line.retreat.is_some());
        let mut unrevoked = line.channel.clone();
        let Ok(progress) = line.channel.receive(step.clone(), |_| Ok(())) else { return };
        line.retreat = None;
        // A backup may pretend that the revocation never came.
        if progress.completed.is_some()
            && unrevoked.receive(Step { revocation: None, ..step }, |_| Ok(())).is_ok()
        {
            line.kept.push(unrevoked);
        }
        line.keep();
        let is_signed = line.channel.publishable().state.number > was_signed;
        if let Some(mut reply) = progress.reply {
            is_backed.then(|| self.spoil_backing(env, tag, &mut reply));
            self.send_step(env, connection, reply);
        }
        let session = self.session(connection);
        if is_signed && (was_twisted || session.hides_news || session.withheld != Withheld::Nothing)
        {
            self.close_if_odd(env, tag);
        }
        if let Some(Completed { changes, revoked, .. }) = progress.completed {
            self.post.held.extend(changes.added.iter().map(|hold| hold.hash));
            self.post.due.extend(changes.added.iter().map(|hold| hold.hash));
            self.post.returned.extend(&changes.returned);
            self.post.repayable.retain(|&hash| changes.repaid.iter().all(|it| it.hash != hash));
            let phone = self.session(connection).phone;
            self.post.finished.extend(changes.repaid.iter().map(|it| (phone, it.hash)));
            self.post.repaid.extend(changes.repaid.iter().map(|&it| (phone, it)));
            let session = self.session(connection);
            if !changes.added.is_empty()
                && !session.hides_news
                && session.withheld == Withheld::Nothing
            {
                session.tell(&ToPhone::Saved(revoked.number + 1));
            }
        }
    }
}
