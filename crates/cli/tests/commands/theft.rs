//! Publishing old states, from copies of a wallet's file.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::Channel;
use tallyfern_lab::thief::Loot;
use tallyfern_wallet::phone::{Key, Store};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::Secret;

use crate::rig::{KEY, Shell};

/// Of the networks in which a test steals.
pub const PENALTY_WINDOW: u32 = 600;

pub fn key_of(shell: &Shell) -> Key {
    Key::Raw(serde_json::from_value(shell.read(KEY).trim().into()).unwrap())
}

impl Shell {
    pub fn channel(&self, wallet: &str) -> Channel {
        self.balance(wallet);
        let store = Store::open(&self.wallet_file(wallet), &key_of(self)).unwrap();
        store.wallet().unwrap().channel().unwrap().clone()
    }

    pub async fn relays_commitment(&self, loot: Loot, seed: &Secret) -> Transaction {
        let is_funding = |tx: &Transaction| tx.compute_txid() == loot.terms().funding.txid;
        let funding = self.first_tx(u32::MAX, is_funding).await.unwrap();
        loot.breach(seed, &funding).unwrap().commitment()
    }

    /// What `side` could publish of the state in the wallet's old copy.
    pub fn loot(&self, wallet: &str, side: Side) -> Loot {
        let old = self.channel(&format!("{wallet}-old"));
        let mut loot = Loot::new(side, &old);
        loot.observe(&self.channel(wallet));
        loot.acknowledge(old.state().number);
        loot
    }

    /// Only a penalty can spend the first output within the window.
    pub async fn assert_punished(&self, commitment: Transaction) {
        let (chain, vault) = (self.chain(), OutPoint::new(commitment.compute_txid(), 0));
        let offered_at = chain.tip().await.unwrap().height;
        chain.broadcast(vec![vec![commitment]]).await.unwrap().remove(0).unwrap();
        let takes_vault = |tx: &Transaction| tx.input.iter().any(|it| it.previous_output == vault);
        let penalty = self.first_tx(offered_at + PENALTY_WINDOW, takes_vault).await;
        assert!(penalty.is_some(), "the breach went unpunished");
    }
}
