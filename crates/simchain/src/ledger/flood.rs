//! Strangers who compete for block space, with real transactions.

use bitcoin::opcodes::OP_TRUE;
use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, Witness};
use tallyfern_chain::MAX_FAUCET_OUTPUTS;
use tallyfern_chain::Refusal;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::USUAL_FEE_RATE;

use super::Ledger;
use super::faucet::{pay, transaction};
use super::rules::Offer;
use crate::Store;

pub const MAX_FLOOD_TXS: u32 = 200_000;
const MAX_FLOODS: u64 = 16;
const MAX_FEE_MULTIPLE: f64 = 1e6;

#[derive(Clone)]
pub(super) struct Flood {
    /// The one output of each of its transactions, by which leftovers are found.
    mark: ScriptBuf,
    txs: u32,
    blocks_left: u32,
    fee_multiple: f64,
}

impl<S: Store> Ledger<S> {
    /// Offers `txs` transactions to each of the next `blocks` blocks, at `fee_multiple` times the
    /// usual rate, and then withdraws those left over. Floods may overlap.
    pub fn flood(&mut self, txs: u32, blocks: u32, fee_multiple: f64) -> Result<(), Refusal> {
        if txs == 0 || blocks == 0 {
            return Ok(());
        }
        Refusal::unless_within("a flood's transactions", txs.into(), MAX_FLOOD_TXS.into())?;
        Refusal::unless_within("floods at once", self.floods.len() as u64 + 1, MAX_FLOODS)?;
        if !(0.0..=MAX_FEE_MULTIPLE).contains(&fee_multiple) {
            let limit = format!("from 0 to {MAX_FEE_MULTIPLE}, not {fee_multiple}");
            return Err(Refusal(format!("a flood's fee multiple must be {limit}")));
        }
        let mark = ScriptBuf::new_op_return(self.fresh_faucet_id());
        let flood = Flood { mark, txs, blocks_left: blocks, fee_multiple };
        self.send_wave(&flood)?;
        self.floods.push(flood);
        Ok(())
    }

    /// Runs after each block.
    pub(super) fn advance_floods(&mut self) {
        for mut flood in std::mem::take(&mut self.floods) {
            flood.blocks_left -= 1;
            if flood.blocks_left == 0 {
                self.withdraw(&flood);
            } else {
                // A wave for which there is no room is lost, as it would be at a real node.
                self.send_wave(&flood).ok();
                self.floods.push(flood);
            }
        }
    }

    pub fn end_floods(&mut self) {
        std::mem::take(&mut self.floods).iter().for_each(|flood| self.withdraw(flood));
    }

    fn withdraw(&mut self, flood: &Flood) {
        let left = self
            .mempool
            .offers()
            .filter(|(_, offer)| offer.tx.output[0].script_pubkey == flood.mark);
        self.mempool.evict(left.map(|(arrival, _)| arrival).collect());
    }

    fn send_wave(&mut self, flood: &Flood) -> Result<(), Refusal> {
        let anyone = ScriptBuf::builder().push_opcode(OP_TRUE).into_script();
        let spend = |previous_output| -> Transaction {
            let witness = Witness::from_slice(&[anyone.as_bytes()]);
            let input = TxIn { previous_output, witness, ..TxIn::default() };
            transaction(input, vec![pay(flood.mark.clone(), 0)])
        };
        let usual_fee = spend(OutPoint::null()).vsize() as Amount * USUAL_FEE_RATE;
        let coin = pay(anyone.to_p2wsh(), (usual_fee as f64 * flood.fee_multiple).ceil() as Amount);
        for coins in vec![coin; flood.txs as usize].chunks(MAX_FAUCET_OUTPUTS) {
            let txid = self.mint(self.fresh_faucet_id(), coins.to_vec())?;
            for vout in 0..coins.len() as u32 {
                self.readmit(Offer::new(spend(OutPoint::new(txid, vout))));
            }
            self.mempool.trim(self.params.max_mempool_bytes);
        }
        Ok(())
    }
}
