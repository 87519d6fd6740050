//! The bell, the summons and the exit: a phone's way out that needs no state of the channel.
//!
//! The summons spends the bell, and so tells the relay to close. If the funding is still unspent
//! after a long wait, the exit pays the whole channel to the phone. Both sides sign all three inputs,
//! so the bell can go nowhere else, and nobody gains by ringing it.

use bitcoin::sighash::SighashCache;
use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{BELL, BELL_MARK, summons_blocks};
use tallyfern_wire::channel::{ExitSignatures, Sides};
use tallyfern_wire::crypto::{SignKey, Signature, VerifyKey};

use super::fees::{BELL_VALUE, EXIT_FEE, SUMMONS_FEE};
use super::funding::funding_path;
use super::path::{Path, input, joint_digest, leaf_digest, output, transaction};
use super::scripts::{anchor, funding_leaf, marked_leaf, pay_to};
use crate::signing::all_verify;
use crate::{Terms, Violation, require};

/// The summons's output.
const SUMMONED_VALUE: Amount = BELL_VALUE - SUMMONS_FEE;

/// The script of the bell, and of the summons's output. Its mark tells it from a funding.
pub(super) fn bell_path(keys: &Sides<VerifyKey>) -> Path {
    Path::taproot(marked_leaf(BELL_MARK, keys), &[], None)
}

impl Terms {
    /// `None` for a kind of channel that has no bell.
    pub fn bell(&self) -> Option<OutPoint> {
        self.kind.has_bell().then_some(OutPoint::new(self.funding.txid, BELL))
    }
}

/// The summons and the exit of one channel. They are the same in all its states.
pub struct Exit<'a> {
    terms: &'a Terms,
    bell: Path,
    summons: Transaction,
    exit: Transaction,
}

impl<'a> Exit<'a> {
    /// `None` for a kind of channel that has no bell.
    pub fn new(terms: &'a Terms) -> Option<Self> {
        let (rung, bell) = (input(terms.bell()?, 0), bell_path(&terms.keys));
        let summons = transaction(0, vec![rung], vec![bell.output(SUMMONED_VALUE), anchor()]);
        let summoned = OutPoint::new(summons.compute_txid(), 0);
        let inputs =
            vec![input(terms.funding, 0), input(summoned, summons_blocks(terms.penalty_window))];
        let payout = (terms.capacity + SUMMONED_VALUE).saturating_sub(EXIT_FEE);
        let exit = transaction(0, inputs, vec![output(payout, pay_to(&terms.keys.guest))]);
        Some(Self { terms, bell, summons, exit })
    }

    pub fn txid(&self) -> Txid {
        self.exit.compute_txid()
    }

    /// What it takes from the chain, before its fee.
    pub(crate) fn value(&self) -> Amount {
        self.terms.capacity + SUMMONED_VALUE
    }

    pub fn sign(&self, host: &SignKey) -> ExitSignatures {
        let [summons, funding, summoned] = self.digests().map(|digest| host.sign(digest));
        ExitSignatures { summons, funding, summoned }
    }

    pub(crate) fn check(&self, given: &ExitSignatures) -> Result<(), Violation> {
        let host = std::iter::repeat(self.terms.keys.host.verifier());
        let given = [given.summons, given.funding, given.summoned];
        require(all_verify(host, &self.digests(), &given), "an exit signature is wrong")
    }

    pub fn signed_summons(&self, host: &ExitSignatures, guest: &SignKey) -> Transaction {
        let mut tx = self.summons.clone();
        let both = countersign(host.summons, guest, self.summons_digest());
        tx.input[0].witness = self.bell.joint_witness(&both, &[]);
        tx
    }

    /// No block takes it until `summons_blocks` after the summons's.
    pub fn signed_exit(&self, host: &ExitSignatures, guest: &SignKey) -> Transaction {
        let (mut tx, [_, funding, summoned]) = (self.exit.clone(), self.digests());
        tx.input[0].witness = funding_path(&self.terms.keys)
            .joint_witness(&countersign(host.funding, guest, funding), &[]);
        tx.input[1].witness =
            self.bell.joint_witness(&countersign(host.summoned, guest, summoned), &[]);
        tx
    }

    fn summons_digest(&self) -> [u8; 32] {
        joint_digest(&self.summons, self.bell.output(BELL_VALUE), &self.bell.script)
    }

    /// Of the summons, and of the exit's two inputs.
    fn digests(&self) -> [[u8; 32]; 3] {
        let funding = output(self.terms.capacity, self.terms.funding_script());
        let spent = [funding, self.bell.output(SUMMONED_VALUE)];
        let mut cache = SighashCache::new(&self.exit);
        let funding = leaf_digest(&mut cache, 0, &spent, &funding_leaf(&self.terms.keys));
        [self.summons_digest(), funding, leaf_digest(&mut cache, 1, &spent, &self.bell.script)]
    }
}

fn countersign(host: Signature, guest: &SignKey, digest: [u8; 32]) -> Sides<Signature> {
    Sides { host, guest: guest.sign(digest) }
}
