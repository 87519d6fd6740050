//! Blank drafts, and the successes that it gives for them late, in part or never (R32).

use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{ClaimBatch, State};
use tallyfern_wire::channel::{Changes, ClaimLock, Step};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, PaymentHash, Tag};

use super::Host;
use super::moves::Move;
use crate::Env;

impl Host {
    /// For all the phone's letters that are still to be paid, whether or not it has released them.
    fn unpaid_letters(&self, env: &Env, tag: Tag) -> Vec<ClaimLock> {
        let (line, post) = (&self.lines[&tag], &self.post);
        let is_unpaid = |hash: &&PaymentHash| {
            !post.preimages.contains_key(hash) && !post.finished.contains(&(line.phone, **hash))
        };
        let letters =
            post.due.iter().filter(is_unpaid).filter_map(|&it| post.letter(line.phone, it));
        let mut faces = Vec::from_iter(letters.map(|it| it.face));
        faces.retain(|it| env.height() <= env.shape.margins.cutoff(it.expiry));
        faces.sort_by_key(|it| it.expiry);
        let mut batch = ClaimBatch::new(env.shape.margins);
        for face in faces {
            if batch.has_place(face.amount) {
                batch.add(face);
            }
        }
        batch.into_locks()
    }

    /// `None` if the channel takes no such draft.
    fn plan_blank(&mut self, tag: Tag, changes: Changes) -> Option<ToPhone> {
        let line = self.line(tag);
        let before = line.channel.clone();
        line.channel.plan_blank_draft(changes, None).ok()?;
        line.retreat = Some(before);
        line.keep();
        Some(ToPhone::Draft(Box::new(line.channel.sign_draft())))
    }

    /// Tells whether it has sent one, with the other changes that are `fair`.
    pub(super) fn draft_blank(
        &mut self,
        env: &Env,
        connection: ConnectionId,
        tag: Tag,
        fair: Changes,
    ) -> bool {
        let mut changes = Changes { claims: self.unpaid_letters(env, tag), ..fair };
        if changes.claims.is_empty()
            || self.session(connection).has_had_blank
            || !self.dice.plays(env, Move::DraftBlank)
        {
            return false;
        }
        self.twist(env, tag, &mut changes);
        let Some(draft) = self.plan_blank(tag, changes.clone()) else { return false };
        self.choose_withheld(env, connection);
        let has_had_blank = self.dice.one_in(2);
        let session = self.session(connection);
        session.holds.retain(|hold| !changes.added.contains(hold));
        session.has_had_blank = has_had_blank;
        session.tell(&draft);
        true
    }

    /// If the phone signs, the relay can publish any of three states.
    pub(super) fn draft_ahead(&mut self, env: &Env, connection: ConnectionId, tag: Tag) {
        let changes = Changes { claims: self.unpaid_letters(env, tag), ..Changes::default() };
        let is_due = !changes.claims.is_empty() && !self.session(connection).has_had_blank;
        let (state, hash) = self.lines[&tag].channel.hash_ahead();
        if is_due
            && self.dice.plays(env, Move::DraftAhead)
            && let Some(draft) = self.plan_blank(tag, changes)
        {
            let session = self.session(connection);
            session.has_had_blank = true;
            session.tell(&ToPhone::HashAhead(state, hash));
            session.tell(&draft);
        }
    }

    /// Before it takes the phone's step. Tells whether that signs a blank draft, which is now backed.
    pub(super) fn back_or_not(&mut self, env: &Env, tag: Tag, step: &Step) -> bool {
        let is_signed = step.commitment.is_some() && self.lines[&tag].channel.has_blank_draft();
        if !is_signed || self.dice.plays(env, Move::SignBlank) {
            return false;
        }
        // A backup may pretend that it was signed blank.
        let line = self.line(tag);
        let mut blank = line.channel.clone();
        line.kept.extend(blank.receive(step.clone(), |_| Ok(())).is_ok().then_some(blank));
        line.channel.back_draft();
        true
    }

    pub(super) fn spoil_backing(&mut self, env: &Env, tag: Tag, step: &mut Step) {
        if !self.spoil_successes(env, tag, step) && self.dice.plays(env, Move::HalfBack) {
            match step.commitment.as_mut().filter(|_| self.dice.one_in(2)) {
                Some(signatures) => signatures.second_stages.clear(),
                None => step.successes.clear(),
            }
        }
    }

    /// For the published state that has this payment in a claim lock.
    pub(super) fn published_successes(&mut self, env: &Env, hash: PaymentHash) -> Option<ToPhone> {
        let mut stages = self.lines.values().filter_map(|it| it.published(&env.chain.ledger));
        let has_it = |state: &State| state.claimed_hashes().any(|it| *it == hash);
        let channel = stages.rfind(|it| has_it(&it.publishable().state))?;
        let (terms, live) = (channel.terms(), channel.publishable());
        let gives_them = match live.is_blank {
            true => self.dice.plays(env, Move::LateSuccesses),
            false => !self.dice.plays(env, Move::HideSuccesses),
        };
        let pair = Commitment::pair(terms, &live.state);
        let digests = Commitment::success_digests(&pair, terms, &live.state);
        let given = digests.into_iter().map(|it| channel.keys().signer().sign(it)).collect();
        gives_them.then(|| ToPhone::Successes(terms.tag(), live.state.number, given))
    }
}
