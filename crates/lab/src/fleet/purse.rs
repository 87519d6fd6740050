//! A phone's `balance` line, over all the channels and wallets that it has had.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use tallyfern_channel::closing::Standing;
use tallyfern_channel::{Channel, LiveState};
use tallyfern_wallet::{CloseReport, Wallet};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::Side;

use crate::history::Balance;
use crate::script::Phone;

/// What the wallets' events add up to. It outlives a lost disk.
#[derive(Default)]
pub(super) struct Purse {
    /// Received, less delivered with fees.
    pub gained: i64,
    /// Pending payments that went back. After a close, the phone may have kept their money.
    pub lapsed: Amount,
    pub splice_fees: Amount,
    closes: BTreeMap<OutPoint, Close>,
}

struct Close {
    chain_fees: Amount,
    /// The least and the most. They are equal unless the channel ended with locks.
    penalty: (i64, i64),
}

impl Close {
    /// Compares the payout with the channel's last state, and knows nothing of the payments.
    fn new(channel: &Channel, report: &CloseReport) -> Self {
        let payout = (report.on_chain() + report.chain_fees).cast_signed();
        let beyond_balance = payout - channel.state().balances.guest.cast_signed();
        let locked = |LiveState { state, .. }: &LiveState| {
            let claims = state.claims.iter().map(|claim| claim.amount);
            state.locks.iter().map(|hold| hold.amount).chain(claims).sum::<Amount>()
        };
        let in_doubt = channel.live_states().map(locked).sum::<Amount>().cast_signed();
        let (least, most) = (beyond_balance - in_doubt, beyond_balance + in_doubt);
        let commitment = report.ending.and_then(|ending| ending.commitment);
        // A wallet counts a state as live until towers cover it, though it has revoked its own side.
        let revoked = commitment.filter(|it| {
            it.standing == Standing::Revoked
                || it.by == Side::Guest && it.state < channel.state().number
        });
        let penalty = match revoked {
            Some(cheat) if cheat.by == Side::Guest => (least, most),
            Some(_) => (least.max(0), most.max(0)),
            None => (0, in_doubt),
        };
        Self { chain_fees: report.chain_fees, penalty }
    }
}

impl Purse {
    /// A wallet keeps only its latest closes, and a restored one only those that are unfinished.
    pub fn note_closes(&mut self, wallet: &Wallet) {
        for (channel, report) in wallet.closes() {
            self.closes.insert(channel.terms().funding, Close::new(channel, report));
        }
    }

    /// `start` is what the phone began with. What no close can explain is left for the audit to find.
    pub fn balance(&mut self, phone: Phone, wallet: &Wallet, start: Amount) -> Balance {
        self.note_closes(wallet);
        let tallyfern_wallet::Balance { channel, on_chain: onchain, .. } = wallet.balance();
        let closes = || self.closes.values();
        let chain_fees = self.splice_fees + closes().map(|it| it.chain_fees).sum::<Amount>();
        let kept = if self.closes.is_empty() { 0 } else { self.lapsed.cast_signed() };
        let (least, most) =
            closes().fold((0, kept), |sum, it| (sum.0 + it.penalty.0, sum.1 + it.penalty.1));
        let has = (channel + onchain + chain_fees).cast_signed();
        let penalty = (has - start.cast_signed() - self.gained).clamp(least, most);
        let funding = wallet.channel().map(|channel| channel.terms().funding);
        let coins = (onchain > 0).then(|| wallet.coins().map(|coin| coin.outpoint).collect());
        Balance { phone, channel, onchain, chain_fees, penalty, funding, coins }
    }
}
