//! Keeping open payments by their hashes, and what of them has yet to be stored.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::PaymentHash;

use crate::records::payment::{Direction, Payment};

/// Those of one direction. Its owner lends it to others only to read.
pub(crate) struct Book<T> {
    open: BTreeMap<PaymentHash, (u64, T)>,
    changed: BTreeSet<PaymentHash>,
    finished: Vec<(u64, T)>,
    /// Those that a backup has brought in this turn, until they are joined with the history.
    restored: BTreeMap<u64, PaymentHash>,
}

impl<T> Default for Book<T> {
    fn default() -> Self {
        Self {
            open: BTreeMap::new(),
            changed: BTreeSet::new(),
            finished: Vec::new(),
            restored: BTreeMap::new(),
        }
    }
}

impl<T: Clone> Book<T> {
    pub fn load(&mut self, hash: PaymentHash, number: u64, payment: T) {
        self.open.insert(hash, (number, payment));
    }

    pub fn add(&mut self, hash: PaymentHash, number: u64, payment: T) {
        self.load(hash, number, payment);
        self.changed.insert(hash);
    }

    pub fn note_restored(&mut self, hash: &PaymentHash) {
        self.restored.extend(self.numbered(hash).map(|(number, _)| (number, *hash)));
    }

    /// As they stand now.
    pub fn take_restored(&mut self, direction: fn(T) -> Direction) -> Vec<Payment> {
        let restored = std::mem::take(&mut self.restored);
        if restored.is_empty() {
            return Vec::new();
        }
        let open = restored.values().filter_map(|hash| self.record(hash, direction));
        let all = open.chain(self.finished_records(direction));
        all.filter(|it| restored.contains_key(&it.number)).collect()
    }

    pub fn record(&self, hash: &PaymentHash, direction: fn(T) -> Direction) -> Option<Payment> {
        let (number, payment) = self.open.get(hash)?.clone();
        Some(Payment { number, open: true, direction: direction(payment) })
    }

    pub fn finished_records(&self, direction: fn(T) -> Direction) -> impl Iterator<Item = Payment> {
        let record =
            move |(number, payment)| Payment { number, open: false, direction: direction(payment) };
        self.finished.iter().cloned().map(record)
    }

    pub fn get(&self, hash: &PaymentHash) -> Option<&T> {
        self.open.get(hash).map(|(_, payment)| payment)
    }

    pub fn numbered(&self, hash: &PaymentHash) -> Option<(u64, &T)> {
        self.open.get(hash).map(|(number, payment)| (*number, payment))
    }

    /// Those that have changed in this turn, or with `is_all` every one: its number, and whether it is open.
    pub fn changes(&self, is_all: bool) -> impl Iterator<Item = (u64, &T, bool)> {
        let changed =
            self.changed.iter().filter(move |_| !is_all).filter_map(|it| self.open.get(it));
        let open = changed.chain(self.open.values().take_while(move |_| is_all));
        let finished = self.finished.iter().map(|(number, it)| (*number, it, false));
        open.map(|(number, it)| (*number, it, true)).chain(finished)
    }

    /// In place of the record with its number. A finished one leaves any other with its hash open.
    pub fn put(&mut self, hash: PaymentHash, number: u64, payment: T, is_open: bool) {
        if is_open {
            return self.add(hash, number, payment);
        }
        if self.numbered(&hash).is_some_and(|it| it.0 == number) {
            self.open.remove(&hash);
        }
        self.finished.push((number, payment));
    }

    pub fn remove(&mut self, hash: &PaymentHash) -> Option<(u64, T)> {
        self.open.remove(hash)
    }

    pub fn edit(&mut self, hash: &PaymentHash) -> Option<&mut T> {
        let (_, payment) = self.open.get_mut(hash)?;
        self.changed.insert(*hash);
        Some(payment)
    }

    pub fn finish(&mut self, hash: &PaymentHash) {
        self.finished.extend(self.open.remove(hash));
    }

    /// Leaves no record of it. Tells whether it had finished in this turn.
    pub fn discard(&mut self, number: u64, hash: &PaymentHash) -> bool {
        if self.numbered(hash).is_some_and(|it| it.0 == number) {
            self.open.remove(hash);
            return false;
        }
        self.finished.extract_if(.., |it| it.0 == number).count() > 0
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.open.values().map(|(_, payment)| payment)
    }

    /// The hashes of the payments that pass `test`, oldest first.
    pub fn select(&self, test: impl Fn(&T) -> bool) -> Vec<PaymentHash> {
        let passed = self.open.iter().filter(|(_, (_, payment))| test(payment));
        let mut passed: Vec<_> = passed.map(|(hash, (number, _))| (*number, *hash)).collect();
        passed.sort_unstable();
        passed.into_iter().map(|(_, hash)| hash).collect()
    }

    /// Those that have finished in this turn.
    pub fn finished(&self) -> impl Iterator<Item = &T> {
        self.finished.iter().map(|(_, payment)| payment)
    }

    pub fn edit_finished(&mut self) -> impl Iterator<Item = &mut T> {
        self.finished.iter_mut().map(|(_, payment)| payment)
    }

    pub fn store_all(&mut self) {
        self.changed.extend(self.open.keys());
    }

    pub fn records(&self, direction: fn(T) -> Direction) -> impl Iterator<Item = Payment> {
        let record =
            move |(number, payment)| Payment { number, open: true, direction: direction(payment) };
        self.open.values().cloned().map(record)
    }

    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.open.values().map(|(number, _)| *number)
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn take_writes(&mut self, direction: fn(T) -> Direction, writes: &mut Vec<Payment>) {
        self.restored.clear();
        let changed = std::mem::take(&mut self.changed);
        let open = changed.iter().filter_map(|hash| self.open.get(hash).cloned());
        let finished = std::mem::take(&mut self.finished).into_iter();
        let all = open.map(|entry| (true, entry)).chain(finished.map(|entry| (false, entry)));
        writes.extend(all.map(|(open, (number, payment))| Payment {
            number,
            open,
            direction: direction(payment),
        }));
    }
}
