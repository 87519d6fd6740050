//! Anybody can pad a transaction to 4 MB. Of a large one, a tower keeps only what it acts on.

use std::collections::BTreeSet;

use bitcoin::absolute::LockTime;
use bitcoin::taproot::TAPROOT_CONTROL_BASE_SIZE;
use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, Witness};
use tallyfern_wire::chain::{Spend, funding_leaf};

/// Over any claim that a phone signs, which a tower may have to offer again.
const MAX_BYTES_IN_BLOCK: usize = 64 << 10;
/// Over any second stage that a tower must know by its txid.
const MAX_SPEND_BYTES: usize = 2048;

/// A large one tells only which channels it closes.
pub(super) fn in_block(tx: Transaction) -> Transaction {
    if tx.total_size() <= MAX_BYTES_IN_BLOCK {
        return tx;
    }
    let closing = |input: &TxIn| {
        let control = input.witness.taproot_control_block()?.get(..TAPROOT_CONTROL_BASE_SIZE)?;
        Some(bare(input, &[funding_leaf(input)?.as_bytes(), control]))
    };
    with_inputs(&tx, tx.input.iter().filter_map(closing))
}

/// A large one tells only the first secret that it shows for each watched output.
pub(super) fn spend(spend: Spend, watched: &BTreeSet<OutPoint>) -> Spend {
    if spend.tx.total_size() <= MAX_SPEND_BYTES {
        return spend;
    }
    let taking = |input: &TxIn| {
        // The script reads them from the last, and the very last item is never one.
        let items = input.witness.iter().take(input.witness.len().saturating_sub(1));
        bare(input, &[items.filter(|item| item.len() == 32).last().unwrap_or_default(), &[]])
    };
    let inputs = spend.tx.input.iter().filter(|input| watched.contains(&input.previous_output));
    Spend::new(spend.height, with_inputs(&spend.tx, inputs.map(taking)))
}

fn bare(input: &TxIn, items: &[&[u8]]) -> TxIn {
    TxIn { script_sig: ScriptBuf::new(), witness: Witness::from_slice(items), ..*input }
}

/// With no lock time, it does not pass for a commitment.
fn with_inputs(tx: &Transaction, inputs: impl Iterator<Item = TxIn>) -> Transaction {
    let (input, lock_time) = (inputs.collect(), LockTime::ZERO);
    Transaction { version: tx.version, lock_time, input, output: Vec::new() }
}

#[cfg(test)]
mod tests {
    use bitcoin::transaction::Version;
    use tallyfern_channel::records::funding_tag;
    use tallyfern_wire::chain::shown_preimages;

    use super::*;

    fn padded(witnesses: &[&[&[u8]]]) -> Transaction {
        let input = (0..).zip(witnesses).map(|(vout, items)| TxIn {
            previous_output: OutPoint { vout, ..OutPoint::null() },
            witness: Witness::from_slice(items),
            ..TxIn::default()
        });
        let (version, lock_time) = (Version::TWO, LockTime::ZERO);
        Transaction { version, lock_time, input: input.collect(), output: Vec::new() }
    }

    #[test]
    fn a_padded_close_still_ends_its_channel() {
        let leaf = [&[32][..], &[1; 32], &[0xad, 32], &[2; 32], &[0xac]].concat();
        let annex = vec![0x50; MAX_BYTES_IN_BLOCK];
        let tx = padded(&[&[&[7; 32]], &[&[3; 64], &[4; 64], &leaf, &[0xc0; 65], &annex]]);
        let trimmed = in_block(tx.clone());
        assert!(trimmed.total_size() < 200 && funding_tag(&tx).is_some());
        assert_eq!(funding_tag(&trimmed), funding_tag(&tx));
    }

    #[test]
    fn a_padded_spend_still_shows_its_first_secret_and_no_other() {
        let script = [0; MAX_SPEND_BYTES];
        let tx = padded(&[&[&[1; 32], &[2; 32], &script], &[&script, &[3; 32]], &[&[4; 32], &[]]]);
        let watched = tx.input[..2].iter().map(|input| input.previous_output).collect();
        let trimmed = spend(Spend::new(1, tx), &watched).tx;
        assert_eq!(Vec::from_iter(shown_preimages(&trimmed).map(|it| it.0)), [[2; 32]]);
        assert_eq!(trimmed.input.len(), 2);
    }
}
