//! One channel with an honest relay, with every stage that it has been through.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use tallyfern_channel::closing::Waiver;
use tallyfern_channel::tx::Commitment;
use tallyfern_channel::{Channel, Completed, State, records};
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::{ClaimEnd, Side, Step};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::deadlines::{Margins, is_final};
use tallyfern_wire::{Height, PaymentHash, RevocationHash, StateNumber};

/// What it keeps back for the rest of a connection.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) enum Withheld {
    #[default]
    Nothing,
    Revocation,
    Signature,
}

impl Withheld {
    pub fn strip(self, mut step: Step) -> Step {
        step.revocation.take_if(|_| self >= Self::Revocation);
        step.commitment.take_if(|_| self >= Self::Signature);
        step
    }
}

/// It lets a lock stand, and hinders the relay until it can take the lock at the relay's cost.
#[derive(Clone, Copy)]
pub(super) struct Ambush {
    pub hash: PaymentHash,
    /// The relay's deadline.
    pub closes_at: Height,
    pub strikes_at: Height,
}

pub(super) struct Line {
    pub channel: Channel,
    /// After each step, oldest first.
    pub kept: Vec<Channel>,
    /// Signed, and not sent: its funding, or a friendly close.
    pub kept_back: Vec<(Height, Transaction)>,
    pub publish_at: Option<Height>,
    /// It takes nothing on chain before this.
    pub sweep_at: Option<Height>,
    /// It signs nothing more, so that it can publish the state that it has.
    pub is_frozen: bool,
    pub is_swept: bool,
    pub ambush: Option<Ambush>,
    /// Its splice is kept back until the relay closes the old channel.
    pub is_racing: bool,
    /// Those that it has been given.
    pub waivers: BTreeMap<PaymentHash, Waiver>,
    /// What it has offered to the chain, with the hashes of the preimages in each.
    pub claims: BTreeMap<Txid, Vec<PaymentHash>>,
    /// The last that it was given for each state, in a draft that it did not sign.
    pub successes: BTreeMap<StateNumber, Vec<Signature>>,
    /// The payments that each state's update has paid it.
    paid: BTreeMap<StateNumber, Vec<PaymentHash>>,
}

impl Line {
    pub fn new(channel: Channel) -> Self {
        Self {
            kept: vec![channel.clone()],
            channel,
            kept_back: Vec::new(),
            publish_at: None,
            sweep_at: None,
            is_frozen: false,
            is_swept: false,
            ambush: None,
            is_racing: false,
            waivers: BTreeMap::new(),
            claims: BTreeMap::new(),
            successes: BTreeMap::new(),
            paid: BTreeMap::new(),
        }
    }

    pub fn funding(&self, ledger: &Ledger) -> OutputStatus {
        ledger.output(self.channel.terms().funding)
    }

    pub fn is_open(&self, ledger: &Ledger) -> bool {
        matches!(self.funding(ledger), OutputStatus::Unspent { height, .. } if is_final(height, ledger.height()))
    }

    pub fn close_by(&mut self, height: Height) {
        let height = height.max(self.ambush.map_or(0, |it| it.strikes_at));
        self.publish_at = Some(self.publish_at.map_or(height, |planned| planned.min(height)));
    }

    pub fn lie_in(&mut self, ambush: Ambush) {
        (self.ambush, self.is_frozen) = (Some(ambush), true);
        (self.publish_at, self.sweep_at) = (Some(ambush.strikes_at), Some(ambush.strikes_at));
    }

    /// Goes back to the last complete state.
    pub fn retreat(&mut self) {
        let is_complete = |it: &&Channel| it.live_states().count() == 1;
        self.channel = self.kept.iter().rfind(is_complete).expect("the first is").clone();
    }

    /// `None` unless it is a blank draft behind a proposal.
    pub fn sign_ahead(&mut self, step: &Step, hosts_hash: RevocationHash) -> Option<Step> {
        let reply = self.channel.sign_ahead(step.clone(), hosts_hash).ok()?;
        self.kept.push(self.channel.clone());
        Some(reply)
    }

    /// Signs anything. Gives the reply, and the update if that is complete.
    pub fn receive(&mut self, step: Step) -> (Option<Step>, Option<Completed>) {
        let is_next = step.state == self.channel.state().number + 1;
        if is_next && step.changes.is_some() {
            self.retreat();
        }
        let Ok(progress) = self.channel.receive(step, |_| Ok(())) else { return (None, None) };
        self.kept.push(self.channel.clone());
        if let Some(Completed { changes, revoked, .. }) = &progress.completed {
            let theirs = self.channel.side().other();
            let is_theirs = |it: &_| revoked.lock(it).is_some_and(|it| it.offered_by == theirs);
            let is_settled = changes.claim_end == Some(ClaimEnd::Settled);
            let paid = (revoked.claimed_hashes().copied().filter(|_| is_settled))
                .chain(changes.settled.iter().map(|it| it.hash()).filter(is_theirs))
                .chain(changes.repaid.iter().filter(|it| it.by == theirs).map(|it| it.hash));
            self.paid.insert(revoked.number + 1, paid.collect());
        }
        (progress.reply, progress.completed)
    }

    /// An update counts only if no earlier state was published, and a claim on chain only if its
    /// state is not before the relay's, which is `their_state`.
    pub fn takings(&self, ledger: &Ledger, their_state: StateNumber) -> Vec<PaymentHash> {
        let published = match self.funding(ledger) {
            OutputStatus::Spent(spend) => records::state_number(&spend.tx),
            _ => None,
        };
        let paid = self.paid.range(..=published.unwrap_or(their_state)).map(|it| it.1);
        let stands = |txid| published >= Some(their_state) && ledger.height_of(txid).is_some();
        let claimed = self.claims.iter().filter(|it| stands(*it.0)).map(|it| it.1);
        paid.chain(claimed).flatten().copied().collect()
    }

    pub fn deadlines(&self, margins: Margins) -> Vec<Height> {
        let state = self.channel.newest_state();
        let claims = state.claims.iter().flat_map(|it| [margins.payee_deadline(it), it.timeout]);
        let expiries = state.claims.iter().map(|it| it.timeout + margins.claim_timeout_blocks());
        let expiries = expiries.chain(state.locks.iter().map(|it| it.expiry));
        claims
            .chain(expiries.flat_map(|it| [margins.trunk_close(it), margins.trunk_timeout(it), it]))
            .collect()
    }

    /// The stage that knows most of the commitment that has confirmed, if one has.
    pub fn published(&self, ledger: &Ledger) -> Option<&Channel> {
        let OutputStatus::Spent(spend) = self.funding(ledger) else { return None };
        let number = records::state_number(&spend.tx)?;
        let (terms, txid) = (self.channel.terms(), spend.tx.compute_txid());
        let is_it = |state: &State| {
            let rebuilds = |by| Commitment::new(terms, state, by).txid() == txid;
            state.number == number && [Side::Host, Side::Guest].into_iter().any(rebuilds)
        };
        let signed = self.kept.iter().rfind(|it| is_it(&it.publishable().state));
        signed.or_else(|| self.kept.iter().rfind(|it| is_it(it.newest_state())))
    }
}
