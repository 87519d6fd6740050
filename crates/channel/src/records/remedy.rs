//! An opened record, and what to do with it at each block.

use bitcoin::{OutPoint, ScriptBuf, Transaction};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::limits::MAX_CLAIM_LOCKS;
use tallyfern_wire::{Amount, Height};

use super::ladder::Ladder;
use super::{claim, penalty};
use crate::tx::ChainView;
use crate::tx::bidding::{Urgency, Window, together_or_apart};
use crate::tx::fees::LOCK_SPEND_FEE;
use crate::tx::late::late_wait;
use crate::tx::path::output;
use crate::tx::published::{Outline, secrets_shown};
use crate::tx::scripts::Wait;
use crate::tx::sweep::{Presigned, TopUp, child, join, vbytes};

/// All that a tower needs to get a victim its money from one published commitment.
///
/// Every valid record of one kind gives the same remedy. Where there are both kinds, use only the
/// penalty: it takes the claim lock too, and shows no preimages.
#[derive(Clone)]
pub struct Remedy {
    kind: RecordKind,
    publisher: Side,
    work: Work,
    /// Gets the budget that fees do not use.
    change: ScriptBuf,
}

#[derive(Clone, Default)]
pub(super) struct Work {
    /// From a record of a release before 0.6.0: anybody can add inputs to these.
    pub parts: Vec<Part<Presigned>>,
    pub wholes: Vec<Part<Ladder>>,
}

/// One output to take.
#[derive(Clone)]
pub(super) struct Part<S> {
    pub spend: S,
    /// Until the other side can take it.
    pub wait: Wait,
    /// Takes over from a claim lock's penalty if the cheater moves that lock first.
    pub second_stage: Option<Box<Self>>,
}

/// A record's means to spend one output.
trait Means {
    fn outpoint(&self) -> OutPoint;
    fn value(&self) -> Amount;
    /// The first that it shows. So does any other spend for the same side.
    fn secret(&self) -> Option<[u8; 32]>;
}

impl Means for Presigned {
    fn outpoint(&self) -> OutPoint {
        self.take.outpoint
    }

    fn value(&self) -> Amount {
        self.take.value
    }

    fn secret(&self) -> Option<[u8; 32]> {
        self.take.secrets.first().copied()
    }
}

impl Means for Ladder {
    fn outpoint(&self) -> OutPoint {
        self.outpoint()
    }

    fn value(&self) -> Amount {
        self.value()
    }

    fn secret(&self) -> Option<[u8; 32]> {
        secrets_shown(self.top(), self.outpoint()).first().copied()
    }
}

/// What a remedy asks for at one tip.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// To broadcast now, in order, each by itself. They are the same at every tower that adds no coin.
    pub offers: Vec<Transaction>,
    /// The last block in which the most urgent offer is sure to win.
    pub deadline: Option<Height>,
    /// The size of coin that would let an offer meet the going rate, if the budget no longer does.
    pub coin_wanted: Option<Amount>,
    /// Once nothing is left to take, the height of the last spend. A reorg can undo it.
    pub finished: Option<Height>,
    /// Whether the publisher got away with an output.
    pub missed: bool,
}

/// One transaction that a remedy needs at this tip, at a fee that is yet to be chosen.
pub struct Task<'a>(Spending<'a>);

enum Spending<'a> {
    Whole { ladder: &'a Ladder, urgency: Urgency, late_from: Height },
    Parts { parts: Vec<&'a Presigned>, urgency: Urgency, change: &'a ScriptBuf },
}

impl Remedy {
    /// `None` if the record is not for this signed commitment, or would not work.
    pub fn new(
        commitment: &Transaction,
        kind: RecordKind,
        record: &[u8],
        penalty_window: u16,
    ) -> Option<Self> {
        let outline = Outline::read_signed(commitment, penalty_window)
            .filter(|outline| outline.claim_count() <= MAX_CLAIM_LOCKS)?;
        let (work, change) = match kind {
            RecordKind::Penalty => (penalty::open(&outline, record)?, outline.pay_to_other()),
            // Publishing a current state is no offence, so the host gets its budget back.
            RecordKind::Claim { .. } => {
                (claim::open(&outline, record)?, outline.scripts.pay_to(Side::Host))
            }
        };
        Some(Self { kind, publisher: outline.publisher, work, change })
    }

    pub fn kind(&self) -> RecordKind {
        self.kind
    }

    /// What it takes, before fees.
    pub fn value(&self) -> Amount {
        let parts = self.work.parts.iter().map(|part| part.spend.value());
        let wholes = self.work.wholes.iter().map(|part| part.spend.value());
        parts.chain(wholes).fold(0, Amount::saturating_add)
    }

    /// Whether `task` punishes a claim lock while the vault is still there. It has no deadline.
    pub fn can_follow_vault(&self, task: &Task, chain: &ChainView) -> bool {
        let Some((vault, locks)) = self.work.wholes.split_first() else { return false };
        self.kind == RecordKind::Penalty
            && chain.spends.spend(&vault.spend.outpoint()).is_none()
            && locks.iter().any(|lock| lock.spend.outpoint() == task.outpoint())
    }

    /// The outputs whose spends `plan` needs. They never change, and some may never exist.
    pub fn watch(&self) -> Vec<OutPoint> {
        outpoints(&self.work.parts).chain(outpoints(&self.work.wholes)).collect()
    }

    /// `published` is the height of the commitment.
    pub fn plan(&self, published: Height, mut chain: ChainView) -> Plan {
        let (mut plan, tasks) = self.tasks(published, &chain);
        tasks.iter().for_each(|task| task.offer(&mut chain, &mut plan));
        plan
    }

    /// The plan without its offers, for a caller that gives each a fee rate and a coin of its own.
    pub fn tasks(&self, published: Height, chain: &ChainView) -> (Plan, Vec<Task<'_>>) {
        let mut plan = Plan { finished: Some(published), ..Plan::default() };
        let commitment = (self.publisher, published);
        let open = follow(&self.work.parts, commitment, chain, &mut plan);
        let mut open = Vec::from_iter(open.into_iter().map(|(part, window, _)| (part, window)));
        let mut wholes = follow(&self.work.wholes, commitment, chain, &mut plan);
        let windows = open.iter().map(|it| it.1).chain(wholes.iter().map(|it| it.1));
        plan.deadline = windows.map(|window| window.deadline).min();
        plan.finished = plan.finished.filter(|_| plan.deadline.is_none());

        let is_penalty = self.kind == RecordKind::Penalty;
        let urgency = if is_penalty { Urgency::Patient } else { Urgency::Race };
        wholes.sort_by_key(|(_, window, _)| window.deadline);
        let whole = |(ladder, window, late_from)| {
            Task(Spending::Whole { ladder, urgency: urgency(window), late_from })
        };
        let mut tasks = Vec::from_iter(wholes.into_iter().map(whole));
        let task = |parts, urgency| Task(Spending::Parts { parts, urgency, change: &self.change });
        if is_penalty {
            for (parts, window) in together_or_apart(open, chain.tip) {
                tasks.push(task(parts, Urgency::Patient(window)));
            }
        } else {
            // Apart, so that a large lock cannot use up the budget of an urgent one.
            open.sort_by_key(|(_, window)| window.deadline);
            for (part, window) in open {
                tasks.push(task(vec![part], Urgency::Race(window)));
            }
        }
        (plan, tasks)
    }
}

fn outpoints<S: Means>(parts: &[Part<S>]) -> impl Iterator<Item = OutPoint> {
    let staged = parts.iter().filter_map(|part| part.second_stage.as_deref());
    parts.iter().chain(staged).map(|part| part.spend.outpoint())
}

/// Gives what is left to take, each with its window and its late rung's first tip. Notes in `plan`
/// what has become of the rest.
fn follow<'a, S: Means>(
    parts: &'a [Part<S>],
    (publisher, published): (Side, Height),
    chain: &ChainView,
    plan: &mut Plan,
) -> Vec<(&'a S, Window, Height)> {
    let mut outputs = Vec::from_iter(parts.iter().rev().map(|part| (part, published)));
    let mut open = Vec::new();
    while let Some((part, confirmed)) = outputs.pop() {
        let outpoint = part.spend.outpoint();
        let Some(spend) = chain.spends.spend(&outpoint) else {
            // Only a sham has a smaller output, and its fee would be the tower's to pay.
            if part.spend.value() >= LOCK_SPEND_FEE {
                let late_from = late_wait(part.wait).first_tip(confirmed);
                open.push((&part.spend, part.wait.window(confirmed), late_from));
            }
            continue;
        };
        plan.finished = plan.finished.max(Some(spend.height));
        if secrets_shown(&spend.tx, outpoint).first() == part.spend.secret().as_ref() {
            continue;
        }
        let (stage, txid) = (part.second_stage.as_deref(), spend.tx.compute_txid());
        match stage.filter(|stage| stage.spend.outpoint().txid == txid) {
            Some(stage) => outputs.push((stage, spend.height)),
            // A relay's one way to a claim lock is its second stage, so this was the phone's success.
            None if stage.is_some() && publisher == Side::Host => {}
            None => plan.missed = true,
        }
    }
    open
}

impl Task<'_> {
    /// The first output that it takes. No other task of that tip takes it.
    pub fn outpoint(&self) -> OutPoint {
        match &self.0 {
            Spending::Whole { ladder, .. } => ladder.outpoint(),
            Spending::Parts { parts, .. } => parts[0].take.outpoint,
        }
    }

    /// Its last resort and that one's fee rate, once it is valid. No plan has it, as its fee can
    /// be the phone's money.
    pub fn late_rung(&self, tip: Height) -> Option<(&Transaction, Amount)> {
        match self.0 {
            Spending::Whole { ladder, late_from, .. } if tip >= late_from => ladder.late(),
            _ => None,
        }
    }

    /// The highest fee rate that it pays with no coin and no late rung.
    pub fn own_rate(&self) -> Amount {
        match &self.0 {
            Spending::Whole { ladder, .. } => ladder.top_rate(),
            Spending::Parts { parts, .. } => budget(parts) / joint_vbytes(parts),
        }
    }

    /// Adds its offers to `plan`. If it uses the view's coin, that is in the last of them.
    pub fn offer(&self, chain: &mut ChainView, plan: &mut Plan) {
        let Plan { offers, coin_wanted, .. } = plan;
        offers.extend(self.offers(*chain, |shortfall| TopUp::ask(shortfall, chain, coin_wanted)));
    }

    /// Its offers when no one coin is large enough. `coins` add `fee` to the last of them.
    pub fn offers_with(
        &self,
        chain: ChainView,
        coins: &[Coin],
        key: &SignKey,
        fee: Amount,
    ) -> Vec<Transaction> {
        self.offers(chain, |_| TopUp::pooled(coins, key, fee))
    }

    fn offers<'c>(
        &self,
        chain: ChainView,
        top_up: impl FnOnce(Amount) -> Option<TopUp<'c>>,
    ) -> Vec<Transaction> {
        match self.0 {
            Spending::Whole { ladder, urgency, .. } => {
                let (rung, shortfall) = ladder.offer(urgency, &chain);
                let child = top_up(shortfall).map(|top_up| child(rung, top_up));
                [rung.clone()].into_iter().chain(child).collect()
            }
            Spending::Parts { ref parts, urgency, change } => {
                let budget = budget(parts);
                let bid = urgency.bid(joint_vbytes(parts), budget, &chain);
                let change = (bid.fee < budget).then(|| output(budget - bid.fee, change.clone()));
                vec![join(parts, change, top_up(bid.shortfall))]
            }
        }
    }
}

fn budget(parts: &[&Presigned]) -> Amount {
    parts.iter().map(|part| part.budget()).sum()
}

fn joint_vbytes(parts: &[&Presigned]) -> u64 {
    vbytes(parts.iter().map(|part| &part.take), parts.len() + 1)
}
