//! What a phone's user does, and sees.

use tallyfern_wallet::{CloseError, Event, Expiry, Opening, Order, PayError, Wallet};
use tallyfern_wire::channel::Side;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::phone::{Release, ToRelay};
use tallyfern_wire::sale::Bill;
use tallyfern_wire::{Amount, RelayId, codec};

use super::World;
use crate::{Party, Phone, history};

impl World {
    pub fn phone(&self, phone: usize) -> &Phone {
        &self.phones[phone]
    }

    pub fn wallet(&self, phone: usize) -> &Wallet {
        &self.phones[phone].wallet
    }

    /// All that the phone has shown, oldest first.
    pub fn events(&self, phone: usize) -> impl DoubleEndedIterator<Item = &Event> {
        let events = self.env.history.events.iter();
        events.filter(move |it| it.party == Party::Phone(phone)).map(|it| &it.what)
    }

    /// Calls the wallet, and gives it its turn.
    pub fn with_wallet<T>(&mut self, phone: usize, call: impl FnOnce(&mut Wallet) -> T) -> T {
        let result = call(&mut self.phones[phone].wallet);
        self.phones[phone].turn(&mut self.env);
        result
    }

    /// Wakes the phone, and asks for a channel of the shape's size.
    pub fn open(&mut self, phone: usize) {
        let shape = &self.env.shape;
        let coins = self.ledger().coins(&shape.seed_of(Party::Phone(phone)).coin_key().public());
        let opening = Opening { coins, balance: shape.phone_balance, room: shape.phone_room };
        self.with_wallet(phone, |wallet| wallet.open(opening)).expect("it has no channel");
        self.wake(phone);
    }

    pub fn wake(&mut self, phone: usize) {
        if !self.is_online(phone) {
            let letters = self.letters_for(phone);
            self.waiting_at_wake.remove(&phone);
            self.waiting_at_wake.extend((!letters.is_empty()).then_some((phone, letters)));
        }
        self.phones[phone].wake(&mut self.env);
    }

    /// Coverage ends right after the phone has sent or received this many more frames.
    pub fn cut_after(&mut self, phone: usize, frames: u32) {
        self.phones[phone].frames_left = Some(frames);
    }

    pub fn is_online(&self, phone: usize) -> bool {
        self.phones[phone].is_online()
    }

    pub fn sleep(&mut self, phone: usize) {
        self.phones[phone].sleep(&mut self.env, false);
    }

    /// The relay is not told that the connection is gone.
    pub fn vanish(&mut self, phone: usize) {
        self.phones[phone].sleep(&mut self.env, true);
    }

    /// From `env.phone_stores[phone]`, which a test may have swapped for an older copy.
    pub fn restart_phone(&mut self, phone: usize) {
        self.phones[phone].restart(&mut self.env);
    }

    /// Sets the phone's clock forward or back, and restarts it.
    pub fn shift_clock(&mut self, phone: usize, by_ms: i64) {
        self.phones[phone].shift_clock(&mut self.env, by_ms);
    }

    /// Switches the handset off and on. A flat battery may have reset its clock to `clock_ms`.
    pub fn reboot_phone(&mut self, phone: usize, clock_ms: Option<u64>) {
        self.phones[phone].reboot(&mut self.env, clock_ms);
    }

    /// Pays the invoice that `to` printed at the start. Gives the order's id, which is also the payment's memo.
    pub fn pay(
        &mut self,
        from: usize,
        to: usize,
        amount: Amount,
        expiry: Expiry,
    ) -> Result<u64, PayError> {
        self.place(history::Order { from, to, amount, sale: None }, expiry)
    }

    /// As [`Self::pay`], towards the order of `to` that has this number and price.
    pub fn pay_order(
        &mut self,
        (from, to): (usize, usize),
        (number, price): (u64, Amount),
        amount: Amount,
        expiry: Expiry,
    ) -> Result<u64, PayError> {
        self.place(
            history::Order { from, to, amount, sale: Some(history::Sale { number, price }) },
            expiry,
        )
    }

    /// The one that `phone` printed at the start, with the bill of `sale`.
    pub(super) fn invoice_for(&self, phone: usize, sale: Option<history::Sale>) -> Invoice {
        let (shape, directory) = (&self.env.shape, &self.env.directory);
        let seed = shape.seed_of(Party::Phone(phone));
        let invoice = Invoice::new(directory, RelayId(shape.relay_of(phone)), &seed);
        let Some(history::Sale { number, price }) = sale else { return invoice };
        let name = number.to_string().parse().expect("digits make a name");
        invoice.with_bill(&seed, Bill::new(&seed.payment_key(), name, price, None))
    }

    fn place(&mut self, asked: history::Order, expiry: Expiry) -> Result<u64, PayError> {
        let history::Order { from, to, amount, sale } = asked;
        let (id, invoice) = (self.next_order, self.invoice_for(to, sale));
        self.next_order += 1;
        self.env.trace(Party::Phone(from), format_args!("pays phone-{to}: id {id}, {expiry:?}"));
        let order = Order { id, invoice, amount, memo: id.to_string(), expiry };
        self.with_wallet(from, |wallet| wallet.pay(order))?;
        self.env
            .history
            .orders
            .insert(id, history::Order { from: from % self.env.shape.phones, ..asked });
        Ok(id)
    }

    /// A release arrives for each letter that the phone has released or signed a claim lock for, as
    /// most are claimed with none. Tells whether it is connected.
    pub fn replay_releases(&mut self, phone: usize) -> bool {
        let leader = self.leader(self.wallet(phone).relay().0);
        let connection = leader.and_then(|leader| self.env.connection(Party::Phone(phone), leader));
        let (history, seed) = (&self.env.history, self.env.shape.seed_of(Party::Phone(phone)));
        let (key, mut frame) = (seed.payment_key(), Vec::new());
        for (&(_, hash), letter) in history.letters.iter().filter(|(it, _)| it.0 == phone) {
            let is_called_for =
                history.releases.contains_key(&hash) || history.claim_deadlines.contains_key(&hash);
            if let Some((secret, _)) = letter.open(&key).filter(|_| is_called_for) {
                let release = Release { hash, token: secret.release_token() };
                frame.extend(codec::encode(&ToRelay::Release(release)));
            }
        }
        connection.map(|connection| self.env.inject(connection, frame)).is_some()
    }

    pub fn close(&mut self, phone: usize) -> Result<(), CloseError> {
        self.env.trace(Party::Phone(phone), format_args!("is told to close"));
        let tag = self.wallet(phone).channel().map(|channel| channel.terms().tag());
        self.env.history.user_closes.extend(tag);
        self.with_wallet(phone, Wallet::close)
    }

    /// Puts the revoked state that pays `side` best into the next block, and from then on takes
    /// all that it can. Tells whether there is one.
    pub fn steal(&mut self, phone: usize, side: Side) -> bool {
        let Some(loot) = self.phones[phone].loot.as_ref().map(|loot| loot[side].clone()) else {
            return false;
        };
        let (tag, funding) = (loot.terms().tag(), self.transaction(loot.terms().funding.txid));
        let Some((relay, _)) = self.env.hosted(tag) else { return false };
        let relay_seed = self.env.shape.seed_of(Party::Replica(relay, 0));
        let theft = match side {
            Side::Host => funding.and_then(|funding| loot.breach(&relay_seed, &funding)),
            Side::Guest => loot.cheat(),
        };
        let Some(theft) = theft.filter(|_| !self.env.history.thefts.contains_key(&tag)) else {
            return false;
        };
        let is_published = self.env.chain.ledger.force(theft.commitment()).is_ok();
        if is_published {
            self.env.trace(Party::Phone(phone), format_args!("its channel's {side:?} cheats"));
            self.env.history.thefts.insert(tag, (phone, side));
            self.env.chain.thefts.push(theft);
        }
        is_published
    }
}
