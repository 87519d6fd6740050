//! An opened record, and what to do with it at each block.

use bitcoin::{OutPoint, ScriptBuf, Transaction};
use tallyfern_wire::channel::Side;
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::limits::MAX_CLAIM_LOCKS;
use tallyfern_wire::{Amount, Height};

use super::{claim, penalty};
use crate::tx::ChainView;
use crate::tx::bidding::{Urgency, together_or_apart};
use crate::tx::path::output;
use crate::tx::published::{Outline, secrets_shown};
use crate::tx::scripts::Wait;
use crate::tx::sweep::{Presigned, TopUp, child, child_shortfall, join, vbytes};

/// All that a tower needs to get a victim its money from one published commitment.
///
/// Every valid record of one kind gives the same remedy. Where there are both kinds, use only the
/// penalty: it takes the claim lock too, and shows no preimages.
#[derive(Clone)]
pub struct Remedy {
    kind: RecordKind,
    work: Work,
    /// Gets the budget that fees do not use.
    change: ScriptBuf,
}

#[derive(Clone, Default)]
pub(super) struct Work {
    pub parts: Vec<Part>,
    pub stages: Vec<Stage>,
}

/// The signed second stage of a claim lock in the phone's own commitment.
#[derive(Clone)]
pub(super) struct Stage {
    pub tx: Transaction,
    /// Of the lock.
    pub value: Amount,
    /// Until the host can take the lock.
    pub wait: Wait,
}

impl Stage {
    fn outpoint(&self) -> OutPoint {
        self.tx.input[0].previous_output
    }
}

/// One output to take.
#[derive(Clone)]
pub(super) struct Part {
    pub spend: Presigned,
    /// Until the publisher can take it.
    pub wait: Wait,
    /// Takes over from a claim lock's penalty if the cheater moves that lock first.
    pub second_stage: Option<Box<Part>>,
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
    Stage(&'a Stage),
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
            RecordKind::Penalty => {
                let parts = penalty::open(&outline, record)?;
                (Work { parts, stages: Vec::new() }, outline.pay_to_other())
            }
            // Publishing a current state is no offence, so the host gets its budget back.
            RecordKind::Claim { .. } => {
                (claim::open(&outline, record)?, outline.scripts.pay_to(Side::Host))
            }
        };
        Some(Self { kind, work, change })
    }

    pub fn kind(&self) -> RecordKind {
        self.kind
    }

    /// What it takes, before fees.
    pub fn value(&self) -> Amount {
        self.work.parts.iter().map(|part| part.spend.take.value).fold(0, Amount::saturating_add)
    }

    /// The outputs whose spends `plan` needs. They never change, and some may never exist.
    pub fn watch(&self) -> Vec<OutPoint> {
        let Work { parts, stages } = &self.work;
        let staged = parts.iter().filter_map(|part| part.second_stage.as_deref());
        let taken = parts.iter().chain(staged).map(|part| part.spend.take.outpoint);
        taken.chain(stages.iter().map(Stage::outpoint)).collect()
    }

    /// `published` is the height of the commitment.
    pub fn plan(&self, published: Height, mut chain: ChainView) -> Plan {
        let (mut plan, tasks) = self.tasks(published, &chain);
        tasks.iter().for_each(|task| task.offer(&mut chain, &mut plan));
        plan
    }

    /// The plan without its offers, for a caller that gives each a fee rate and a coin of its own.
    pub fn tasks(&self, published: Height, chain: &ChainView) -> (Plan, Vec<Task<'_>>) {
        let mut tasks = Vec::new();
        let (mut plan, mut open, mut last_spend) = (Plan::default(), Vec::new(), published);
        let mut outputs: Vec<_> =
            self.work.parts.iter().rev().map(|part| (part, published)).collect();
        while let Some((part, confirmed)) = outputs.pop() {
            let take = &part.spend.take;
            let Some(spend) = chain.spends.spend(&take.outpoint) else {
                open.push((&part.spend, part.wait.window(confirmed)));
                continue;
            };
            last_spend = last_spend.max(spend.height);
            if secrets_shown(&spend.tx, take.outpoint).first() == take.secrets.first() {
                continue;
            }
            let (stage, txid) = (part.second_stage.as_deref(), spend.tx.compute_txid());
            match stage.filter(|stage| stage.spend.take.outpoint.txid == txid) {
                Some(stage) => outputs.push((stage, spend.height)),
                None => plan.missed = true,
            }
        }
        let mut windows: Vec<_> = open.iter().map(|&(_, window)| window).collect();
        for stage in &self.work.stages {
            if let Some(spend) = chain.spends.spend(&stage.outpoint()) {
                last_spend = last_spend.max(spend.height);
                plan.missed |= secrets_shown(&spend.tx, stage.outpoint()).is_empty();
            } else {
                windows.push(stage.wait.window(published));
                tasks.push(Task(Spending::Stage(stage)));
            }
        }
        plan.finished = windows.is_empty().then_some(last_spend);
        plan.deadline = windows.iter().map(|window| window.deadline).min();
        let task = |parts, urgency| Task(Spending::Parts { parts, urgency, change: &self.change });
        if self.kind == RecordKind::Penalty {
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

impl Task<'_> {
    /// The first output that it takes. No other task of that tip takes it.
    pub fn outpoint(&self) -> OutPoint {
        match &self.0 {
            Spending::Stage(stage) => stage.outpoint(),
            Spending::Parts { parts, .. } => parts[0].take.outpoint,
        }
    }

    /// Adds its offers to `plan`. If it uses the view's coin, that is in the last of them.
    pub fn offer(&self, chain: &mut ChainView, plan: &mut Plan) {
        match self.0 {
            Spending::Stage(stage) => {
                let shortfall = child_shortfall(&stage.tx, stage.value, chain);
                let top_up = TopUp::ask(shortfall, chain, &mut plan.coin_wanted);
                plan.offers.push(stage.tx.clone());
                plan.offers.extend(top_up.map(|top_up| child(&stage.tx, top_up)));
            }
            Spending::Parts { ref parts, urgency, change } => {
                let budget = parts.iter().map(|part| part.budget()).sum();
                let vbytes = vbytes(parts.iter().map(|part| &part.take), parts.len() + 1);
                let bid = urgency.bid(vbytes, budget, chain);
                let top_up = TopUp::ask(bid.shortfall, chain, &mut plan.coin_wanted);
                let change = (bid.fee < budget).then(|| output(budget - bid.fee, change.clone()));
                plan.offers.push(join(parts, change, top_up));
            }
        }
    }
}
