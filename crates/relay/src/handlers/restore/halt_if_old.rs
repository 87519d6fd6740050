//! The relay's own secrets and signatures that its records know nothing of, and the money behind them.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::records::state_number;
use tallyfern_wire::chain::{coin_script, is_commitment, is_exit};
use tallyfern_wire::peer::Revoked;

use crate::borrows::HaltIfOldHandler;
use crate::parts::channels::Phase;
use crate::parts::seeds::channel_keys;
use crate::upgrade::may_share_secrets;

/// A commitment has room for 48 bits of its state number.
const STATE_LIMIT: u64 = 1 << 48;

impl HaltIfOldHandler<'_> {
    /// For good: only disks that are not old undo it. It counts once it is committed, as a leader
    /// that has been deposed can meet its successor's signatures.
    pub fn halt(&mut self, proof: String) {
        if self.rollback.on_proof(proof) {
            for connection in self.sessions.connections().collect::<Vec<_>>() {
                self.end_session().hang_up(connection);
            }
        }
    }

    /// Whether it revokes a commitment that the relay takes for its latest.
    pub fn is_later_secret(&self, &Revoked { tag, state, secret }: &Revoked) -> bool {
        self.channels.get(&tag).is_some_and(|record| {
            // A splice revokes the last state, and leaves it in the record.
            let may_be_spliced = !matches!(record.phase, Phase::Funding(_) | Phase::Open);
            let first = record.channel.publishable().state.number + u64::from(may_be_spliced);
            let stands = matches!(record.phase, Phase::Open | Phase::Splicing)
                && !self.channels.is_unfunded(&tag, self.recent);
            let undone =
                self.channels.unsettled().filter(|tag| self.channels.is_unfunded(tag, self.recent));
            let undone = undone.map(|tag| self.channels.seen(&tag).channel.keys());
            (first..STATE_LIMIT).contains(&state)
                && record.channel.keys().revocation_secret(state) == secret
                && !may_share_secrets(record.channel.keys(), stands, undone)
        })
    }

    /// Sees each transaction before the pool and the channels do. The relay stores what it signs
    /// before the signature leaves (R7), so one that it has no record of is proof.
    pub fn look_for_lost_records(&mut self, tx: &Transaction) {
        // A sentry knows that its copy may be behind.
        let first = tx.input.first().filter(|_| !self.context.is_sentry);
        let Some(first) = first.map(|it| it.previous_output) else { return };
        let funds_stray = is_funding(tx) && self.find_stray(tx);
        if let Some(tag) = self.channels.at(first) {
            let is_unknown = match is_commitment(tx) {
                true => {
                    let record = self.channels.get(&tag).expect("it is watched");
                    state_number(tx) > record.channel.binding_states().last().map(|it| it.number)
                }
                false => {
                    funds_stray
                        || !(is_funding(tx)
                            || is_exit(tx)
                            || self.channels.has_agreed_to_part(&tag))
                }
            };
            if is_unknown {
                self.halt("a channel has ended on chain in a way that it signed later".into());
                self.close_channel().follow_unknown_end(tag);
            }
        }
        if let Some(first_input) = self.rollback.end_stray(&first) {
            let keys = channel_keys(&self.settings.seed, first_input);
            let script = coin_script(&keys.signer().public()).expect("it is on the curve");
            for (output, vout) in tx.output.iter().zip(0..) {
                if output.script_pubkey == script {
                    let (coin, amount) = (OutPoint::new(tx.compute_txid(), vout), output.value);
                    self.utxos.add(coin, amount.to_sat(), Some(keys.signing_secret()));
                }
            }
        }
    }

    /// Tells whether the funding has an input of the relay's, and no record.
    fn find_stray(&mut self, tx: &Transaction) -> bool {
        let mut own = Vec::new();
        for input in tx.input.iter().map(|it| it.previous_output) {
            if self.utxos.spendable(input).is_some()
                || self.channels.at(input).is_some()
                || self.rollback.is_stray(&input)
                || self.close_channel().note_spent_payout(input)
            {
                own.push(input);
            }
        }
        let Some(&first_input) = own.first() else { return false };
        let funding = OutPoint::new(tx.compute_txid(), 0);
        if self.channels.at(funding).is_some() {
            return false;
        }
        self.halt("the chain has a channel that it funded later".into());
        self.rollback.add_stray(funding, first_input);
        true
    }
}

/// No other spend of a relay's coins ends in a seal.
fn is_funding(tx: &Transaction) -> bool {
    tx.output.last().is_some_and(|it| it.script_pubkey.is_op_return()) && !is_commitment(tx)
}
