//! A channel's whole life: money in and out, lost phones, and relays that retire.

use std::sync::Arc;

use tallyfern_wallet::FundsError;
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::RelayStatus;

use super::World;
use crate::{Party, PhoneStore};

impl World {
    /// Where a phone's user has withdrawals paid.
    pub fn bank_key(&self, phone: usize) -> VerifyKey {
        self.env.shape.seed_of(Party::Phone(phone)).derive("bank", &[]).coin_key().public()
    }

    /// The faucet pays the coin in the next block.
    pub fn deposit(&mut self, phone: usize, amount: Amount) -> Result<(), FundsError> {
        self.env.trace(Party::Phone(phone), format_args!("is told to deposit {amount}"));
        let key = self.env.shape.seed_of(Party::Phone(phone)).coin_key().public();
        let coins = self.env.chain.ledger.faucet(&[(key, amount)]).expect("the faucet can pay");
        *self.env.history.deposits.entry(phone).or_default() += amount;
        self.with_wallet(phone, |wallet| wallet.deposit(&coins))
    }

    pub fn withdraw(&mut self, phone: usize, amount: Amount) -> Result<(), FundsError> {
        self.env.trace(Party::Phone(phone), format_args!("is told to withdraw {amount}"));
        let to = self.bank_key(phone);
        self.with_wallet(phone, |wallet| wallet.withdraw(amount, to))
    }

    pub fn leave(&mut self, phone: usize) -> Result<(), FundsError> {
        self.env.trace(Party::Phone(phone), format_args!("is told to leave"));
        let to = self.bank_key(phone);
        self.with_wallet(phone, |wallet| wallet.leave(to))
    }

    /// The phone is lost, and a new one starts from its seed alone.
    pub fn restore_from_seed(&mut self, phone: usize) {
        self.env.trace(Party::Phone(phone), format_args!("is restored from its seed"));
        self.swap_store(phone, PhoneStore::new(self.env.directory.clone()));
        self.env.history.old_copies.remove(&phone);
    }

    /// Starts another copy of the wallet in the phone's place, and gives the one that it had.
    pub fn run_copy(&mut self, phone: usize, copy: PhoneStore) -> PhoneStore {
        self.env.trace(Party::Phone(phone), format_args!("is replaced by another copy"));
        self.env.history.old_copies.insert(phone);
        self.swap_store(phone, copy)
    }

    fn swap_store(&mut self, phone: usize, store: PhoneStore) -> PhoneStore {
        let lost = std::mem::replace(&mut self.env.phone_stores[phone], store);
        let payments = lost.payments.values().cloned();
        self.env.history.lost_payments.entry(phone).or_default().extend(payments);
        self.restart_phone(phone);
        lost
    }

    /// Signs a new directory, and restarts every relay with it.
    pub fn set_status(&mut self, relay: u16, status: RelayStatus) {
        self.env.trace(Party::Replica(relay, 0), format_args!("is now {status:?}"));
        let directory = Arc::make_mut(&mut self.env.directory);
        directory.relays[usize::from(relay)].status = status;
        directory.serial += 1;
        self.env.note_disturbance();
        for relay in 0..self.env.shape.relays {
            self.kill_relay(relay);
            self.start_relay(relay);
        }
    }
}
