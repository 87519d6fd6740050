//! One side of a channel, and the exchange of steps that moves it to the next state.
//!
//! Only the host proposes, and a proposal stands until it completes. So updates never collide,
//! and no signed state is ever abandoned (R10).

mod blanks;
mod drafts;

use std::borrow::Cow;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use tallyfern_wire::channel::{
    Changes, ExitSignatures, Presigned, Revocation, Side, Sides, SplitSignatures, Step,
};
use tallyfern_wire::crypto::{Secret, Signature, Verifier};
use tallyfern_wire::peer::Revoked;
use tallyfern_wire::{RevocationHash, RevocationSecret, StateNumber, upgrade};

use self::drafts::Updates;
use crate::memo::Memo;
use crate::shachain::RevealedSecrets;
use crate::signing::Digests;
use crate::tx::Exit;
use crate::{ChannelKeys, LiveState, State, Terms, Violation, require};

/// Store it after every call that changes it, before any step that the call returned is sent (R7).
#[derive(Clone, Serialize, Deserialize)]
pub struct Channel {
    terms: Terms,
    side: Side,
    keys: ChannelKeys,
    /// Signed by both sides, which have revoked all before it.
    current: LiveState,
    updates: Updates,
    pub(crate) their_secrets: RevealedSecrets,
    /// For their commitment after `current`.
    their_next_hash: RevocationHash,
    /// On a phone, if the channel has a bell.
    #[serde(with = "upgrade::added")]
    pub(crate) their_exit: Option<Box<ExitSignatures>>,
    /// On the host: the last state for which a draft has had successes. They outlast its withdrawal.
    /// `None` while that is not known.
    #[serde(with = "upgrade::added_since_0_8")]
    last_backed_draft: Option<StateNumber>,
    #[serde(skip)]
    their_key: Memo<(), Verifier, 1>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Pending {
    changes: Changes,
    next: LiveState,
    /// On the host: it was drafted blank, so its successes go with the commitment.
    #[serde(with = "upgrade::added_since_0_8")]
    is_backed_late: bool,
    #[serde(skip)]
    digests: OnceLock<Digests>,
}

/// What a step from the other side led to.
#[derive(Debug, Default)]
pub struct Progress {
    pub reply: Option<Step>,
    pub completed: Option<Completed>,
}

/// A finished update: its additions are now irrevocable, and its removals gone.
#[derive(Debug)]
pub struct Completed {
    pub changes: Changes,
    /// The state before, and the secret with which the other side revoked it.
    pub revoked: State,
    pub secret: RevocationSecret,
    /// No payment rested on that state's claim locks.
    pub was_blank: bool,
}

/// The costly part of taking a step, which [`Channel::examine`] can do on any thread.
pub struct Examined {
    step: Step,
    position: Position,
    /// `None` for a step that is over.
    outcome: Result<Option<Outcome>, Violation>,
}

impl Examined {
    pub fn step(&self) -> &Step {
        &self.step
    }
}

/// The update after a step, and the reply.
type Outcome = (Box<Pending>, Option<Step>);

/// The costly part of a proposal, which [`Channel::sign_plan`] can do on any thread.
pub struct SignedPlan {
    their_splits: Option<SplitSignatures>,
    step: Step,
}

/// The last complete state, whether the next has their splits and their commitment, and the draft
/// with whether it is blank. A signed state number has one content (R10), so this tells whether a channel has moved.
type Position = (StateNumber, Option<(bool, bool)>, Option<(Changes, bool)>);

/// How far this side may go with its parts of an update.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Turn {
    Unproposed,
    Splits,
    Commitment,
    Revocation,
}

impl Pending {
    /// Every signature is made and checked by these, so none can open a blank lock.
    fn digests(&self, terms: &Terms) -> Cow<'_, Digests> {
        let all = self.digests.get_or_init(|| Digests::new(terms, &self.next.state));
        if self.next.is_blank { Cow::Owned(all.clone().blank()) } else { Cow::Borrowed(all) }
    }

    /// On the guest. An empty list leaves a blank state so.
    fn take_successes(
        &mut self,
        terms: &Terms,
        host: Verifier,
        given: &[Signature],
    ) -> Result<(), Violation> {
        self.next.is_blank &= given.is_empty();
        self.digests(terms).check_successes(host, given)?;
        self.next.their_successes = given.to_vec();
        Ok(())
    }

    fn turn(&self, terms: &Terms) -> Turn {
        if self.next.their_commitment.is_some() {
            Turn::Revocation
        } else if self.next.their_splits.is_some() || !self.digests(terms).has_splits() {
            // R9: without their split signatures, they could hold the vault hostage.
            Turn::Commitment
        } else {
            Turn::Splits
        }
    }
}

impl Channel {
    pub(crate) fn new(
        terms: Terms,
        side: Side,
        keys: ChannelKeys,
        current: LiveState,
        their_next_hash: RevocationHash,
    ) -> Self {
        let (their_secrets, their_key) = Default::default();
        Self {
            terms,
            side,
            keys,
            current,
            updates: Updates::None,
            their_secrets,
            their_next_hash,
            their_exit: None,
            last_backed_draft: Some(0),
            their_key,
        }
    }

    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    pub fn side(&self) -> Side {
        self.side
    }

    pub fn keys(&self) -> &ChannelKeys {
        &self.keys
    }

    /// The host's signatures, with which the guest can summon it.
    pub fn exit(&self) -> Option<ExitSignatures> {
        self.their_exit.as_deref().copied()
    }

    pub fn keep_exit(&mut self, given: ExitSignatures) -> Result<(), Violation> {
        let exit = Exit::new(&self.terms).ok_or(Violation("an exit for a channel with no bell"))?;
        exit.check(&given)?;
        self.their_exit = Some(Box::new(given));
        Ok(())
    }

    /// From here on this side can revoke nothing, and signs no update.
    pub fn erase_seed(&mut self) {
        self.keys = ChannelKeys::without_seed(self.keys.signing_secret());
    }

    /// For a channel that was made with [`crate::Stake::for_heir`].
    pub fn inherit_seed(&mut self, seed: Secret) -> Result<(), Violation> {
        let (keys, state) =
            (ChannelKeys::with_signer(seed, self.keys.signing_secret()), self.state());
        let fits =
            state.number == 0 && state.revocation_hashes[self.side] == keys.first_hashes()[0];
        require(fits, "the channel was made for another seed")?;
        self.keys = keys;
        Ok(())
    }

    /// The last complete state.
    pub fn state(&self) -> &State {
        &self.current.state
    }

    /// The same, with its signatures.
    pub fn current(&self) -> &LiveState {
        &self.current
    }

    /// What the update under way does. A draft is not under way until the guest has signed it.
    pub fn pending_changes(&self) -> Option<&Changes> {
        self.updates.pending().map(|pending| &pending.changes)
    }

    /// The last of the live states.
    pub fn newest_state(&self) -> &State {
        &self.newest().state
    }

    /// The states that the other side has not revoked, oldest first. A draft's is among them.
    pub fn live_states(&self) -> impl Iterator<Item = &LiveState> {
        let later = self.updates.pending().into_iter().chain(self.updates.draft());
        [&self.current].into_iter().chain(later.map(|update| &update.next))
    }

    /// What leads to each live state after the first.
    pub fn live_changes(&self) -> impl Iterator<Item = &Changes> {
        self.updates.pending().into_iter().chain(self.updates.draft()).map(|update| &update.changes)
    }

    /// What leads to the live state with this number.
    pub fn changes_to(&self, state: StateNumber) -> Option<&Changes> {
        let ahead = state.checked_sub(self.state().number + 1)?;
        self.live_changes().nth(ahead.try_into().ok()?)
    }

    /// The one state that this side can publish: signed by the other, and not revoked by this one.
    /// A recalled channel has none, and gives its last.
    pub fn publishable(&self) -> &LiveState {
        let signed = self.live_states().filter(|live| live.their_commitment.is_some());
        signed.last().unwrap_or(&self.current)
    }

    pub fn their_secret(&self, state: StateNumber) -> Option<RevocationSecret> {
        self.their_secrets.get(state)
    }

    /// The last secret that the other side has given in an update.
    pub fn last_revoked(&self) -> Option<Revoked> {
        let state = self.state().number.checked_sub(1)?;
        Some(Revoked { tag: self.terms.tag(), state, secret: self.their_secret(state)? })
    }

    /// Whether the channel can be spliced or closed as friends: no update and no claim is open.
    pub fn is_at_rest(&self) -> bool {
        self.updates.is_empty() && self.state().claims.is_empty()
    }

    /// Revokes the last state of a channel whose splice is final, in case a reorg undoes that.
    pub fn last_secret(&self) -> RevocationSecret {
        self.keys.revocation_secret(self.state().number)
    }

    pub fn take_last_secret(&mut self, secret: RevocationSecret) -> Result<(), Violation> {
        match self.their_secret(self.state().number) {
            Some(_) => Ok(()),
            None => self.take_secret(secret),
        }
    }

    /// Starts an update, on the host, when none is under way.
    /// `presigned` saves a round trip if the guest guessed these very changes.
    pub fn propose(
        &mut self,
        changes: Changes,
        presigned: Option<&Presigned>,
    ) -> Result<Step, Violation> {
        self.plan(changes)?;
        Ok(self.adopt_plan(self.sign_plan(presigned)))
    }

    /// The first of `propose`'s three parts. The channel takes no step until the last.
    pub fn plan(&mut self, changes: Changes) -> Result<(), Violation> {
        require(self.side == Side::Host && self.updates.is_empty(), "a proposal out of turn")?;
        self.updates = Updates::Pending(self.begin(changes)?);
        Ok(())
    }

    pub fn sign_plan(&self, presigned: Option<&Presigned>) -> SignedPlan {
        let pending = self.updates.pending().expect("the caller has made a plan");
        let digests = pending.digests(&self.terms);
        let usable = presigned.filter(|presigned| {
            presigned.guess == digests.guess
                && digests.check_splits(self.their_key(), &presigned.splits).is_ok()
        });
        let turn = usable.map_or_else(|| pending.turn(&self.terms), |_| Turn::Commitment);
        let step = self.parts(Turn::Unproposed, turn, pending).expect("a proposal has a part");
        SignedPlan { their_splits: usable.map(|presigned| presigned.splits), step }
    }

    pub fn adopt_plan(&mut self, SignedPlan { their_splits, step }: SignedPlan) -> Step {
        let Updates::Pending(plan) = &mut self.updates else {
            unreachable!("the caller has made a plan")
        };
        plan.next.their_splits = their_splits;
        step
    }

    /// The guest's split signatures for the update that it expects next. They commit it to nothing,
    /// as long as the seal keeps them from fitting any other state's commitment.
    pub fn presign(&self, expected: Changes) -> Option<Presigned> {
        self.updates.is_empty().then(|| self.presign_ahead(expected, self.their_next_hash))?
    }

    /// The same, behind an update that may lack the host's revocation, which would bring `hosts_hash`.
    pub fn presign_ahead(
        &self,
        expected: Changes,
        hosts_hash: RevocationHash,
    ) -> Option<Presigned> {
        let base = self.draft_base().filter(|_| self.terms.kind.seals_holds())?;
        let pending = self.begin_after(base, hosts_hash, expected).ok()?;
        let digests = pending.digests(&self.terms);
        Some(Presigned {
            state: pending.next.state.number,
            resolved: pending.changes.resolved().map(|hash| hash.start()).collect(),
            guess: digests.guess,
            splits: digests.sign_splits(self.keys.signer())?,
        })
    }

    /// Takes the other side's step. `approve` sees a new proposal, or a draft that the guest has
    /// signed, before this side signs it. A refused step changes nothing.
    pub fn receive(
        &mut self,
        step: Step,
        approve: impl FnOnce(&Changes) -> Result<(), Violation>,
    ) -> Result<Progress, Violation> {
        self.take(self.examine(step), approve)
    }

    /// The first half of `receive`: checks the step's signatures, and signs the reply.
    pub fn examine(&self, step: Step) -> Examined {
        Examined { outcome: self.outcome_of(&step), position: self.position(), step }
    }

    /// The second half. If the channel has moved meanwhile, the step is examined again.
    pub fn take(
        &mut self,
        examined: Examined,
        approve: impl FnOnce(&Changes) -> Result<(), Violation>,
    ) -> Result<Progress, Violation> {
        let is_current = examined.position == self.position();
        let Examined { step, outcome, .. } =
            if is_current { examined } else { self.examine(examined.step) };
        let Some((pending, reply)) = outcome? else { return Ok(Progress::default()) };
        if self.updates.pending().is_none() {
            approve(&pending.changes)?;
        }
        let Some(revocation) = step.revocation else {
            self.updates.advance(pending);
            return Ok(Progress { reply, completed: None });
        };
        Ok(Progress { reply, completed: Some(self.complete(*pending, revocation)?) })
    }

    fn their_key(&self) -> Verifier {
        self.their_key.get((), || self.terms.keys[self.side.other()].verifier())
    }

    fn position(&self) -> Position {
        let next = self.updates.pending().map(|pending| &pending.next);
        let parts = next.map(|it| (it.their_splits.is_some(), it.their_commitment.is_some()));
        let draft = self.updates.draft().map(|it| (it.changes.clone(), it.next.is_blank));
        (self.state().number, parts, draft)
    }

    fn outcome_of(&self, step: &Step) -> Result<Option<Outcome>, Violation> {
        if step.state <= self.state().number {
            return Ok(None);
        }
        require(self.keys.has_seed(), "an update of a channel that this side cannot revoke in")?;
        require(step.state == self.state().number + 1, "a step skips a state")?;
        let (mut pending, before) = match (&self.updates, &step.changes) {
            (Updates::Pending(pending) | Updates::Both { pending, .. }, _) => {
                (pending.clone(), pending.turn(&self.terms))
            }
            (Updates::Draft(draft), _) => {
                let is_signed = step.commitment.is_some() && step.revocation.is_none();
                require(is_signed, "a draft is not answered with a signature")?;
                (draft.clone(), Turn::Splits)
            }
            (Updates::None, Some(changes)) if self.side == Side::Guest => {
                let mut pending = self.begin(changes.clone())?;
                // The host can publish what the guest signs, so the guest must be able to claim before
                // it reveals. Successes come no later than the host's commitment.
                pending.next.is_blank = self.is_blank_draft(step);
                pending.take_successes(&self.terms, self.their_key(), &step.successes)?;
                (pending, Turn::Unproposed)
            }
            (Updates::None, _) => {
                return Err(Violation("a step for an update that was not proposed"));
            }
        };
        let has_signed = before >= Turn::Commitment;
        require(step.revocation.is_none() || has_signed, "a revocation before its turn")?;
        let their_key = self.their_key();
        if let (None, Some(splits)) = (&pending.next.their_splits, step.splits) {
            pending.digests(&self.terms).check_splits(their_key, &splits)?;
            pending.next.their_splits = Some(splits);
        }
        if let (None, Some(signatures)) = (&pending.next.their_commitment, &step.commitment) {
            require(pending.turn(&self.terms) == Turn::Commitment, "a commitment before splits")?;
            if self.side == Side::Guest && pending.next.is_blank {
                pending.take_successes(&self.terms, their_key, &step.successes)?;
            }
            pending.digests(&self.terms).check_commitment(their_key, self.side, signatures)?;
            pending.next.their_commitment = Some(signatures.clone());
        }
        let reply = self.parts_after(before, &pending);
        Ok(Some((pending, reply)))
    }

    /// All that a peer whose last complete state is `their_state` may have missed.
    pub fn resume(&self, their_state: StateNumber) -> Vec<Step> {
        let state = self.state().number;
        let missed = (state.checked_sub(1) == Some(their_state)).then(|| Step {
            state,
            changes: None,
            splits: None,
            successes: Vec::new(),
            commitment: None,
            revocation: Some(self.revocation_for(state)),
        });
        let ahead = self.updates.draft().filter(|_| self.side == Side::Guest);
        let pending = self.updates.pending().into_iter().chain(ahead);
        let pending = pending.filter(|_| their_state <= state);
        missed
            .into_iter()
            .chain(pending.flat_map(|p| self.parts_after(Turn::Unproposed, p)))
            .collect()
    }

    fn begin(&self, changes: Changes) -> Result<Box<Pending>, Violation> {
        self.begin_after(self.state(), self.their_next_hash, changes)
    }

    fn begin_after(
        &self,
        before: &State,
        their_hash: RevocationHash,
        changes: Changes,
    ) -> Result<Box<Pending>, Violation> {
        let own_hash = self.keys.revocation_secret(before.number + 1).hash();
        let hashes = Sides::from_fn(|side| if side == self.side { own_hash } else { their_hash });
        let state = before.after(&self.terms, &changes, hashes)?;
        let next = LiveState::unsigned(state);
        Ok(Box::new(Pending { changes, next, is_backed_late: false, digests: OnceLock::new() }))
    }

    /// This side's parts that have become due since `before`.
    fn parts_after(&self, before: Turn, pending: &Pending) -> Option<Step> {
        self.parts(before, pending.turn(&self.terms), pending)
    }

    fn parts(&self, before: Turn, now: Turn, pending: &Pending) -> Option<Step> {
        let (digests, key) = (pending.digests(&self.terms), self.keys.signer());
        let due = |turn| before < turn && turn <= now;
        // Whoever has signed a commitment holds the splits already, and the changes too.
        let introducing = due(Turn::Splits) && now < Turn::Revocation;
        let (state, proposing) =
            (pending.next.state.number, introducing && self.side == Side::Host);
        let has_successes = if pending.is_backed_late { due(Turn::Commitment) } else { proposing };
        (before < now).then(|| Step {
            state,
            changes: proposing.then(|| pending.changes.clone()),
            splits: introducing.then(|| digests.sign_splits(key)).flatten(),
            successes: if has_successes { digests.sign_successes(key) } else { Vec::new() },
            commitment: due(Turn::Commitment)
                .then(|| digests.sign_commitment(key, self.side.other())),
            revocation: due(Turn::Revocation).then(|| self.revocation_for(state)),
        })
    }

    fn revocation_for(&self, agreed: StateNumber) -> Revocation {
        Revocation {
            secret: self.keys.revocation_secret(agreed - 1),
            next_hash: self.keys.revocation_secret(agreed + 1).hash(),
        }
    }

    /// Takes the other side's secret for the current state.
    fn take_secret(&mut self, secret: RevocationSecret) -> Result<(), Violation> {
        let expected = self.state().revocation_hashes[self.side.other()];
        require(secret.hash() == expected, "a revocation secret is wrong")?;
        require(self.their_secrets.push(secret).is_ok(), "revocation secrets are not from one seed")
    }

    fn complete(&mut self, pending: Pending, given: Revocation) -> Result<Completed, Violation> {
        require(pending.next.their_commitment.is_some(), "a revocation before a commitment")?;
        let drafted = self.updates.draft().map(|it| it.hash_of(self.side.other()));
        require(drafted.is_none_or(|it| it == given.next_hash), "a revocation hash has changed")?;
        self.take_secret(given.secret)?;
        self.their_next_hash = given.next_hash;
        self.last_backed_draft = Some(self.last_backed_draft());
        self.updates.finish(self.side);
        let LiveState { state: revoked, is_blank: was_blank, .. } =
            std::mem::replace(&mut self.current, pending.next);
        Ok(Completed { changes: pending.changes, revoked, secret: given.secret, was_blank })
    }
}
