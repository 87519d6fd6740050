//! What the chain says of each phone's channels, read without the product's resolver.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::chain::{OutputStatus, coin_script, is_commitment, shown_preimages};
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, PaymentHash};

use crate::World;

/// A transaction that pays more has burnt the phone's money.
const MAX_FAIR_FEE: Amount = 2500;

/// An output this small does not pay for its own spend.
const DUST: Amount = 400;

pub(super) struct Blocks {
    all: Vec<Confirmed>,
    /// What lies unspent under the scripts of each phone's closes, in outputs of dust.
    dust: BTreeMap<usize, Amount>,
}

struct Confirmed {
    tx: Transaction,
    fee: Amount,
    /// The phone whose funding it spends, or a script that has followed from that.
    closes_for: Option<usize>,
}

impl Blocks {
    pub fn read(world: &World) -> Self {
        let channels = || world.env.history.channels.values();
        let mut owners: BTreeMap<_, _> =
            channels().map(|(phone, channel)| (channel.terms().funding, *phone)).collect();
        let keys = channels().flat_map(|(_, it)| [it.terms().keys.host, it.terms().keys.guest]);
        let plain: BTreeSet<_> = keys.filter_map(|key| coin_script(&key)).collect();
        let (mut values, mut all) = (BTreeMap::new(), Vec::new());
        let blocks = (1..=world.height()).filter_map(|height| world.ledger().block(height));
        for tx in blocks.flat_map(|block| block.txs) {
            let spent = || tx.input.iter().map(|input| input.previous_output);
            let closes_for = spent().find_map(|it| owners.get(&it)).copied();
            let is_splice = spent().any(|it| channels().any(|(_, of)| of.terms().funding == it))
                && !is_commitment(&tx);
            let mut fee: Amount = spent().filter_map(|it| values.get(&it)).sum();
            let txid = tx.compute_txid();
            for (output, vout) in tx.output.iter().zip(0..) {
                let (outpoint, value) = (OutPoint::new(txid, vout), output.value.to_sat());
                values.insert(outpoint, value);
                fee = fee.saturating_sub(value);
                if !is_splice && !plain.contains(&output.script_pubkey) {
                    owners.extend(closes_for.map(|phone| (outpoint, phone)));
                }
            }
            all.push(Confirmed { tx, fee: if is_splice { SPLICE_FEE } else { fee }, closes_for });
        }
        let mut dust = BTreeMap::new();
        for (outpoint, phone) in owners {
            if let OutputStatus::Unspent { amount: amount @ ..=DUST, .. } =
                world.ledger().output(outpoint)
            {
                *dust.entry(phone).or_default() += amount;
            }
        }
        Self { all, dust }
    }

    /// In a spend from one of the phone's channels.
    pub fn shows_preimage(&self, phone: usize, hash: PaymentHash) -> bool {
        let own = self.all.iter().filter(|it| it.closes_for == Some(phone));
        own.flat_map(|it| shown_preimages(&it.tx)).any(|preimage| preimage.hash() == hash)
    }

    /// The most that the chain can fairly have cost the phone with these keys. Its host pays for
    /// commitments.
    pub fn fees_of(&self, phone: usize, keys: &BTreeSet<VerifyKey>) -> Amount {
        let scripts: Vec<_> = keys.iter().filter_map(coin_script).collect();
        let is_own = |it: &&Confirmed| {
            let pays_phone = it.tx.output.iter().any(|it| scripts.contains(&it.script_pubkey));
            !is_commitment(&it.tx) && (pays_phone || it.closes_for == Some(phone))
        };
        let fees = self.all.iter().filter(is_own).map(|it| it.fee.min(MAX_FAIR_FEE));
        fees.chain(self.dust.get(&phone).copied()).sum()
    }
}
