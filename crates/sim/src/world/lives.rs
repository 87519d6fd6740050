//! A channel's whole life: money in and out, lost phones, and relays that come and go.

use std::sync::Arc;

use tallyfern_channel::Channel;
use tallyfern_tower::Store;
use tallyfern_wallet::phone::Status;
use tallyfern_wallet::{FundsError, HandoverError, Mark, Wallet};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::diary::{DiaryKey, DiaryName, DiaryRequest};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::policy::Policy;
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Amount, codec};

use super::World;
use crate::{Death, Disk, Party, Phone, PhoneStore, RelayStore};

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
        self.env.history.told_to_leave_ms.insert(phone, self.env.now_ms());
        let to = self.bank_key(phone);
        self.with_wallet(phone, |wallet| wallet.leave(to))
    }

    /// The phone is lost, and a new one starts from its seed alone.
    pub fn restore_from_seed(&mut self, phone: usize) {
        self.restore_into(phone, PhoneStore::new(self.env.directory.clone()));
    }

    /// Likewise, with a backup of its history that was made just before.
    pub fn restore_with_history(&mut self, phone: usize) {
        self.restore_into(phone, self.env.phone_stores[phone].history());
    }

    fn restore_into(&mut self, phone: usize, store: PhoneStore) {
        self.env.trace(Party::Phone(phone), format_args!("is restored from its seed"));
        self.swap_store(phone, store);
        if !self.env.history.twins.contains(&phone) {
            self.env.history.old_copies.remove(&phone);
        }
    }

    /// No tower has a page of the wallet's any more, as if its phone had last run before 0.7.0.
    pub fn erase_diary(&mut self, phone: usize) {
        self.erase_at_towers([&b"J"[..], &self.diary_name(phone, "diary").0].concat());
        self.erase_dockets(phone);
    }

    /// As if its phone had last run before 0.10.0.
    pub fn erase_dockets(&mut self, phone: usize) {
        self.erase_at_towers([&b"J"[..], &self.diary_name(phone, "dockets").0].concat());
    }

    /// As if the phone had been lost before that page left it.
    pub fn erase_last_page(&mut self, phone: usize) {
        let prefix = [&b"P"[..], &[u8::MAX; 5], &self.diary_name(phone, "diary").0[..16]].concat();
        let pages = prefix.clone()..[prefix, vec![u8::MAX]].concat();
        let all = self.env.tower_stores.values().flat_map(|it| it.range(pages.clone()));
        let last = all.map(|it| it.expect("it is in memory").0.to_vec()).max();
        self.erase_at_towers(last.expect("it has a diary"));
    }

    /// Tells whether a message to a tower has a docket of one of today's phones.
    pub fn docket_test(&self) -> impl Fn(&ToTower) -> bool + Clone + use<> {
        let phones = 0..self.env.shape.phones;
        let names = Vec::from_iter(phones.map(|phone| self.diary_name(phone, "dockets")));
        move |message| {
            let ToTower::Diary(request) = message else { return false };
            matches!(&**request, DiaryRequest::Write { upload, .. } if names.contains(&upload.diary))
        }
    }

    fn diary_name(&self, phone: usize, kind: &str) -> DiaryName {
        let root = self.env.shape.seed_of(Party::Phone(phone)).derive(kind, &[]);
        DiaryKey::new(root.derive("key", &[])).name()
    }

    fn erase_at_towers(&mut self, key: Vec<u8>) {
        let erasure = [(key, None)].into();
        self.env.tower_stores.values().for_each(|it| it.write(&erasure).expect("it is in memory"));
    }

    /// Starts another copy of the wallet in the phone's place, and gives the one that it had.
    pub fn run_copy(&mut self, phone: usize, copy: PhoneStore) -> PhoneStore {
        self.env.trace(Party::Phone(phone), format_args!("is replaced by another copy"));
        self.env.history.old_copies.insert(phone);
        self.swap_store(phone, copy)
    }

    /// The user says `restore` to the file that is on the handset.
    pub fn take_over(&mut self, phone: usize) {
        self.env.trace(Party::Phone(phone), format_args!("is told to restore its file"));
        self.env.history.lost_payments.entry(phone % self.env.shape.phones).or_default();
        self.env.history.handovers.remove(&phone);
        let was_restoring = self.wallet(phone).status() == Status::Restoring;
        let was_fused = self.is_fused(Party::Phone(phone));
        self.with_wallet(phone, Wallet::take_over);
        // The status cannot tell a lost order from the earlier restore, so the user repeats it.
        if was_restoring && was_fused && !self.is_fused(Party::Phone(phone)) {
            self.with_wallet(phone, Wallet::take_over);
        }
        // A crash may have come before that was stored.
        if !self.env.history.twins.contains(&phone)
            && self.wallet(phone).status() == Status::Restoring
        {
            self.env.history.old_copies.remove(&phone);
        }
    }

    /// All that is on the handset, its keystore included.
    pub fn image(&self, phone: usize) -> (PhoneStore, Option<Mark>) {
        (self.env.phone_stores[phone].clone(), self.phones[phone].keystore)
    }

    /// The phone's file without its channels' exits, as a release before 0.7.0 would have left it.
    pub fn file_without_exits(&self, phone: usize) -> PhoneStore {
        let (mut store, wallet) = (self.image(phone).0, self.wallet(phone));
        for exit in wallet.channel().into_iter().chain(wallet.next_channel()).map(Channel::exit) {
            let stored = codec::encode(&exit);
            let at = store.account.windows(stored.len()).position(|it| it == stored);
            let at = at.expect("the account has its channels");
            store.account.splice(at..at + stored.len(), codec::encode(&None::<()>));
        }
        store
    }

    pub fn run_image(&mut self, phone: usize, (store, mark): (PhoneStore, Option<Mark>)) {
        self.phones[phone].keystore = mark;
        self.run_copy(phone, store);
    }

    /// Sets a second handset up to be handed the wallet, and tells the phone so. Gives its number.
    pub fn begin_handover(&mut self, phone: usize) -> Result<usize, HandoverError> {
        let heir = self.add_handset(phone);
        self.env.trace(Party::Phone(phone), format_args!("is told to hand over to phone-{heir}"));
        self.env.phone_stores[heir] =
            PhoneStore::new(self.env.phone_stores[phone].directory.clone());
        let setup = crate::nodes::phone_setup(&mut self.env, heir);
        let waiting = Wallet::await_handover(setup);
        self.with_wallet(heir, |wallet| *wallet = waiting);
        // A crash may have come before anything was stored.
        let code = self.wallet(heir).heir().ok_or(HandoverError::NotAwaiting)?;
        self.with_wallet(phone, |wallet| wallet.hand_over(code))?;
        self.env.history.handovers.insert(phone);
        Ok(heir)
    }

    /// Carries the estate across if it is ready, and tells whether the heir has taken it. The
    /// handsets then swap numbers, so that `phone` is the one in use.
    pub fn finish_handover(&mut self, phone: usize) -> bool {
        let heir = self.env.shape.twin_of(phone);
        let is_awaited = self.env.history.handovers.contains(&phone);
        let Some(estate) = self.phones[phone].wallet.estate(Vec::new()).filter(|_| is_awaited)
        else {
            return false;
        };
        self.env.phone_stores[heir].directory = self.env.phone_stores[phone].directory.clone();
        self.restart_phone(heir);
        // An app carries the history across beside the estate.
        let mut history = self.env.phone_stores[phone].clone();
        history.payments.retain(|_, payment| !payment.is_open());
        let account = std::mem::take(&mut self.env.phone_stores[heir].account);
        self.env.phone_stores[heir] = PhoneStore { account, ..history };
        if self.with_wallet(heir, |wallet| wallet.inherit(&estate)).is_err()
            || self.wallet(heir).read_only().is_some()
        {
            return false;
        }
        self.env.trace(Party::Phone(phone), format_args!("is now the handset of its heir"));
        self.env.history.handovers.remove(&phone);
        self.env.phone_stores[phone].payments.clear();
        self.env.phone_stores.swap(phone, heir);
        let marks = [heir, phone].map(|it| self.phones[it].keystore);
        [self.phones[phone].keystore, self.phones[heir].keystore] = marks;
        [phone, heir].into_iter().for_each(|it| self.restart_phone(it));
        true
    }

    pub(super) fn finish_handovers(&mut self) {
        for phone in self.env.history.handovers.clone() {
            self.finish_handover(phone);
        }
    }

    fn add_handset(&mut self, phone: usize) -> usize {
        let twin = self.env.shape.twin_of(phone);
        while self.phones.len() <= twin {
            // So that its first wake is on record too.
            self.env.history.sleeps.push((self.phones.len(), self.now_ms(), u64::MAX));
            self.env.phone_stores.push(PhoneStore::new(self.env.directory.clone()));
            self.phones.push(Phone::new(&mut self.env, self.phones.len()));
        }
        self.phones[twin].keystore = None;
        twin
    }

    /// Puts `store` on a second handset, and gives the number by which that is woken, pays and closes.
    pub fn start_twin(&mut self, phone: usize, store: PhoneStore) -> usize {
        let twin = self.add_handset(phone);
        self.env.trace(Party::Phone(phone), format_args!("gets a twin, phone-{twin}"));
        self.env.history.old_copies.insert(phone);
        self.env.history.twins.insert(phone);
        self.swap_store(twin, store);
        twin
    }

    /// The twin is switched off for good. The phone may have fallen behind it.
    pub fn end_twin(&mut self, phone: usize) {
        if self.env.history.twins.remove(&phone) {
            let twin = self.env.shape.twin_of(phone);
            self.sleep(twin);
            self.swap_store(twin, PhoneStore::new(self.env.directory.clone()));
            self.env.history.old_copies.insert(phone);
        }
    }

    fn swap_store(&mut self, phone: usize, store: PhoneStore) -> PhoneStore {
        self.env.history.handovers.remove(&phone);
        let lost = std::mem::replace(&mut self.env.phone_stores[phone], store);
        let payments = lost.payments.values().cloned();
        self.env
            .history
            .lost_payments
            .entry(phone % self.env.shape.phones)
            .or_default()
            .extend(payments);
        self.env.history.store_lost_ms.insert(phone % self.env.shape.phones, self.now_ms());
        self.restart_phone(phone);
        lost
    }

    /// Signs a new directory, and restarts every relay with it.
    pub fn set_status(&mut self, relay: u16, status: RelayStatus) {
        self.env.trace(Party::Replica(relay, 0), format_args!("is now {status:?}"));
        Arc::make_mut(&mut self.env.directory).relays[usize::from(relay)].status = status;
        if status == RelayStatus::Retired {
            let now_ms = self.now_ms();
            self.env.history.retired_ms.entry(relay).or_insert(now_ms);
        }
        self.publish_directory();
    }

    /// Likewise.
    pub fn set_policy(&mut self, policy: &Policy) {
        Arc::make_mut(&mut self.env.directory).later = policy.into();
        self.publish_directory();
    }

    /// As an operator would: the other relays and the towers restart, and the new relay is paid its funds.
    pub fn add_relay(&mut self) -> u16 {
        let (relay, shape) = (self.env.shape.relays, &mut self.env.shape);
        (shape.relays, shape.added_relays) = (relay + 1, shape.added_relays + 1);
        let entry = shape.directory().relays.pop().expect("it has just been added");
        self.env.trace(Party::Replica(relay, 0), format_args!("is added"));
        Arc::make_mut(&mut self.env.directory).relays.push(entry);
        self.env.relay_stores.push(RelayStore::default());
        let grants = super::relay_grants(&self.env.shape, relay);
        self.env.chain.ledger.faucet(&grants).expect("the faucet can afford a relay");
        for tower in (0..self.env.shape.towers).map(Party::Tower) {
            self.kill(tower, Death::Crash);
            self.start(tower, Disk::Kept);
        }
        self.publish_directory();
        relay
    }

    pub(super) fn publish_directory(&mut self) {
        Arc::make_mut(&mut self.env.directory).serial += 1;
        self.env.note_disturbance();
        for relay in 0..self.env.shape.relays {
            self.kill_relay(relay);
            self.start_relay(relay);
        }
    }
}
