//! Anybody can pad a transaction to 4 MB. A phone is sent only what bears on the outputs that it
//! asks about.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness};
use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;
use tallyfern_wire::chain::{OutputStatus, Spend, shown_preimages};
use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::protocol::BATCH_BYTES;

/// A phone may have to offer its own transactions again, so they come whole. This is over any
/// funding or splice.
const PLAIN_BYTES: usize = 8 << 10;
/// Over what one hold adds to a split or a sweep.
const PLAIN_BYTES_PER_OUTPUT: usize = 256;
/// Over what one payment adds to a claim.
const PLAIN_BYTES_PER_SECRET: usize = 80;
/// Over any funding or splice without its witnesses. Up to this, a part lists every input.
const PLAIN_BASE_BYTES: usize = 4 << 10;
/// What is signed whole pays a phone in one of these.
const FIRST_OUTPUTS: usize = 4;
/// No script that a phone knows is longer.
const MAX_SCRIPT_BYTES: usize = 34;

/// Whether it only spends coins by their keys, as a funding does. Such a transaction ends no channel
/// and shows no secret, so towers are not sent it.
pub fn is_plain(tx: &Transaction) -> bool {
    tx.input.iter().all(|input| input.witness.len() <= 1) && shown_preimages(tx).next().is_none()
}

/// The answer for one outpoint.
#[derive(Serialize, Deserialize)]
pub enum Finding {
    Whole(OutputStatus),
    Part(Part),
    /// By a spend that is earlier in the same answer.
    AlsoSpent,
}

#[derive(Serialize, Deserialize)]
pub struct Part {
    height: Height,
    txid: Txid,
    /// With no outputs.
    tx: Transaction,
    /// With their places. No transaction has more inputs than these can count.
    outputs: Vec<(u16, TxOut)>,
}

impl Finding {
    fn of(status: OutputStatus, asked: &BTreeSet<OutPoint>) -> Self {
        match status {
            OutputStatus::Spent(spend) if is_padded(&spend, asked) => {
                Self::Part(Part::of(&spend, asked))
            }
            status => Self::Whole(status),
        }
    }

    pub fn into_status(self) -> Option<OutputStatus> {
        match self {
            Self::Whole(status) => Some(status),
            Self::Part(part) => Some(OutputStatus::Spent(part.into_spend())),
            Self::AlsoSpent => None,
        }
    }
}

impl Part {
    fn of(spend: &Spend, asked: &BTreeSet<OutPoint>) -> Self {
        let Transaction { version, lock_time, input, output } = &*spend.tx;
        let is_asked = |input: &TxIn| asked.contains(&input.previous_output);
        let has_few = spend.tx.base_size() <= PLAIN_BASE_BYTES;
        let inputs =
            input.iter().enumerate().filter(|&(at, it)| has_few || at == 0 || is_asked(it));
        let bare = |(_, it): (_, &TxIn)| {
            // An empty item stands for the last.
            let items = secrets(it).chain([&[][..]]).filter(|_| is_asked(it));
            let witness = Witness::from_slice(&Vec::from_iter(items));
            TxIn { script_sig: ScriptBuf::new(), witness, ..*it }
        };
        // A `SINGLE|ANYONECANPAY` signature pays at its input's place, and a tower's change comes last.
        let may_pay = |at| {
            at < FIRST_OUTPUTS || at + 1 == output.len() || input.get(at).is_some_and(is_asked)
        };
        let outputs = (0..=u16::MAX).zip(output).filter(|&(at, _)| may_pay(usize::from(at)));
        let outputs = outputs.map(|(at, it)| (at, without_long_script(it))).collect();
        let (version, lock_time, input) = (*version, *lock_time, inputs.map(bare).collect());
        let tx = Transaction { version, lock_time, input, output: Vec::new() };
        Self { height: spend.height, txid: spend.txid(), tx, outputs }
    }

    /// An output that was left out is empty, so that the others keep their places.
    fn into_spend(self) -> Spend {
        let Self { height, txid, mut tx, outputs } = self;
        let count = outputs.iter().map(|&(at, _)| usize::from(at) + 1).max().unwrap_or(1);
        let empty = TxOut { value: bitcoin::Amount::ZERO, script_pubkey: ScriptBuf::new() };
        tx.output = vec![empty; count];
        outputs.into_iter().for_each(|(at, output)| tx.output[usize::from(at)] = output);
        Spend::in_part(height, txid, tx)
    }
}

fn is_padded(spend: &Spend, asked: &BTreeSet<OutPoint>) -> bool {
    let bytes = spend.tx.total_size();
    if bytes <= PLAIN_BYTES {
        return false;
    }
    let taken = spend.tx.input.iter().filter(|it| asked.contains(&it.previous_output));
    let taken =
        taken.map(|it| PLAIN_BYTES_PER_OUTPUT + PLAIN_BYTES_PER_SECRET * secrets(it).count());
    let txid = spend.txid();
    let made = asked.range(OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX)).count();
    bytes > PLAIN_BYTES + taken.sum::<usize>() + made * PLAIN_BYTES_PER_OUTPUT
}

/// The very last item of a witness is never one.
fn secrets(TxIn { witness, .. }: &TxIn) -> impl Iterator<Item = &[u8]> {
    let items = witness.iter().take(witness.len().saturating_sub(1));
    items.filter(|item| item.len() == 32).take(MAX_CLAIM_HASHES)
}

fn without_long_script(output: &TxOut) -> TxOut {
    match output.script_pubkey.len() {
        ..=MAX_SCRIPT_BYTES => output.clone(),
        _ => TxOut { value: output.value, script_pubkey: ScriptBuf::new() },
    }
}

/// For as many of the first outpoints as the server can read in one batch.
pub fn findings(outpoints: &[OutPoint], status: impl Fn(OutPoint) -> OutputStatus) -> Vec<Finding> {
    let asked = BTreeSet::from_iter(outpoints.iter().copied());
    let (mut told, mut bytes) = (BTreeSet::new(), 0);
    let next = |&outpoint: &OutPoint| {
        if told.contains(&outpoint) {
            return Some(Finding::AlsoSpent);
        }
        let status = (bytes < BATCH_BYTES).then(|| status(outpoint))?;
        if let OutputStatus::Spent(spend) = &status {
            bytes += spend.tx.total_size();
            told.extend(spend.inputs().filter(|input| asked.contains(input)));
        }
        Some(Finding::of(status, &asked))
    };
    outpoints.iter().map_while(next).collect()
}

/// What a phone learns of one of the outputs that it has `asked` about. Of a padded spend that is the
/// txid, the first input, the first and last outputs, and each asked input with its secrets and the output at
/// its place.
pub fn without_padding(status: OutputStatus, asked: &BTreeSet<OutPoint>) -> OutputStatus {
    Finding::of(status, asked).into_status().expect("it stands alone")
}
