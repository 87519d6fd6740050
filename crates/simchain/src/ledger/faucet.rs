//! Coins from nothing.

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, absolute, transaction};
use tallyfern_chain::Refusal;
use tallyfern_chain::faucet::{FaucetId, MAX_SMALL_GRANT, check_grant_count, request_digest};
use tallyfern_wire::chain::{Coin, coin_script};
use tallyfern_wire::crypto::{Signature, VerifyKey, digest};
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Amount, codec};

use super::Ledger;
use super::rules::{self, Offer};
use crate::Store;

const KEPT_FOR_SMALL_GRANTS: Amount = MAX_AMOUNT / 16;
/// On a chain that has a faucet key, only requests with its signature get this.
const KEPT_FOR_THE_KEY: Amount = MAX_AMOUNT / 32;

/// What a request must leave in the faucet.
#[derive(Clone, Copy)]
pub(crate) enum Asker {
    Anybody { kept: Amount },
    KeyHolder,
}

impl Asker {
    /// A chain with no key keeps nothing for one, and passes a signature over.
    pub fn of(
        key: Option<VerifyKey>,
        signature: Option<Signature>,
        id: &FaucetId,
        grants: &[(VerifyKey, Amount)],
    ) -> Result<Self, Refusal> {
        match (key, signature) {
            (None, _) => Ok(Self::Anybody { kept: 0 }),
            (Some(_), None) => Ok(Self::Anybody { kept: KEPT_FOR_THE_KEY }),
            (Some(key), Some(it)) if key.verifies(request_digest(id, grants), &it) => {
                Ok(Self::KeyHolder)
            }
            (Some(_), Some(_)) => Err(Refusal("the signature is not by its `faucet_key`".into())),
        }
    }
}

impl<S: Store> Ledger<S> {
    /// New plain coins, confirmed in the next block and spendable at once.
    pub fn faucet(&mut self, grants: &[(VerifyKey, Amount)]) -> Result<Vec<Coin>, Refusal> {
        self.faucet_once(self.fresh_faucet_id(), grants)
    }

    /// As [`Self::faucet`], but a repeat returns the first call's coins and makes no more.
    pub fn faucet_once(
        &mut self,
        id: FaucetId,
        grants: &[(VerifyKey, Amount)],
    ) -> Result<Vec<Coin>, Refusal> {
        self.grant(id, outputs(grants)?, Asker::Anybody { kept: 0 })
    }

    pub(crate) fn grant(
        &mut self,
        id: FaucetId,
        outputs: Vec<TxOut>,
        asker: Asker,
    ) -> Result<Vec<Coin>, Refusal> {
        let amounts: Vec<_> = outputs.iter().map(|out| out.value.to_sat()).collect();
        let (asked, offer) = (rules::total(&outputs)?, minting(id, outputs));
        let txid = offer.txid;
        if !self.knows(txid) {
            self.check_faucet_has(asked, asker)?;
            self.check_room_to_promise()?;
            self.granted += asked;
            self.promised.push(offer);
        }
        self.store_promises();
        let coin = |(vout, amount)| Coin { outpoint: OutPoint::new(txid, vout), amount };
        Ok((0..).zip(amounts).map(coin).collect())
    }

    /// Nodes add coins up, and count on there being no more than [`MAX_AMOUNT`].
    fn check_faucet_has(&self, asked: Amount, asker: Asker) -> Result<(), Refusal> {
        let left = MAX_AMOUNT.saturating_sub(self.granted);
        let most = match asker {
            Asker::KeyHolder => left,
            Asker::Anybody { kept } => {
                let left = left.saturating_sub(kept);
                left.saturating_sub(KEPT_FOR_SMALL_GRANTS).max(left.min(MAX_SMALL_GRANT))
            }
        };
        if asked > most {
            return Err(Refusal(format!("the faucet can give only {most} now, not {asked}")));
        }
        Ok(())
    }

    /// A new output with any script, confirmed in the next block and spendable at once.
    pub fn fund(&mut self, script: ScriptBuf, amount: Amount) -> Result<OutPoint, Refusal> {
        let txid = self.mint(self.fresh_faucet_id(), vec![pay(script, amount)])?;
        self.store_promises();
        Ok(OutPoint::new(txid, 0))
    }

    pub(super) fn fresh_faucet_id(&self) -> FaucetId {
        digest("faucet", &[&codec::encode(&(self.tip, self.promised.offers.len()))])
    }

    pub(super) fn mint(&mut self, id: FaucetId, output: Vec<TxOut>) -> Result<Txid, Refusal> {
        rules::total(&output)?;
        let offer = minting(id, output);
        let txid = offer.txid;
        if !self.knows(txid) {
            self.check_room_to_promise()?;
            self.promised.push(offer);
        }
        Ok(txid)
    }
}

fn minting(id: FaucetId, output: Vec<TxOut>) -> Offer {
    let script_sig = ScriptBuf::builder().push_slice(id).into_script();
    Offer::new(transaction(TxIn { script_sig, ..TxIn::default() }, output))
}

/// Checking the keys is most of a grant's work, and needs no ledger.
pub(crate) fn outputs(grants: &[(VerifyKey, Amount)]) -> Result<Vec<TxOut>, Refusal> {
    check_grant_count(grants)?;
    let mut outputs = Vec::with_capacity(grants.len());
    for same_key in grants.chunk_by(|a, b| a.0 == b.0) {
        let key = same_key[0].0;
        let script =
            coin_script(&key).ok_or_else(|| Refusal(format!("{key} is not a valid key")))?;
        for &(_, amount) in same_key {
            Refusal::unless_within("a coin's amount", amount, MAX_AMOUNT)?;
            outputs.push(pay(script.clone(), amount));
        }
    }
    Ok(outputs)
}

pub(super) fn pay(script_pubkey: ScriptBuf, amount: Amount) -> TxOut {
    TxOut { value: bitcoin::Amount::from_sat(amount), script_pubkey }
}

pub(super) fn transaction(input: TxIn, output: Vec<TxOut>) -> Transaction {
    let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
    Transaction { version, lock_time, input: vec![input], output }
}
