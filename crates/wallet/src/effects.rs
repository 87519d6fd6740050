//! What every step may add to: the turn that the driver gets next.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::OutPoint;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::directory::{Directory, RelayEntry, TowerEntry};
use tallyfern_wire::phone::Hello;
use tallyfern_wire::{PaymentHash, codec};

use crate::context::Context;
use crate::io::{Event, LinkId, Output, Turn};
use crate::records::accepted::Accepted;
use crate::records::ids::IdSet;
use crate::records::payment::Payment;
use crate::records::revision::Revision;
use crate::records::transfer::TransferFact;

pub(crate) struct Effects {
    turn: Turn,
    seed: Secret,
    entropy: Secret,
    draws: u64,
    /// For the books: the withdrawal has just ended, and may yet be paid.
    doubts_withdrawal: bool,
    /// What a restore has just read of them, until the history has been asked about each.
    recalled_tickets: BTreeMap<PaymentHash, Option<Accepted>>,
}

impl Effects {
    pub fn new(seed: Secret, entropy: Secret) -> Self {
        let (turn, recalled_tickets) = Default::default();
        Self { turn, seed, entropy, draws: 0, doubts_withdrawal: false, recalled_tickets }
    }

    pub fn take_turn(&mut self) -> Turn {
        std::mem::take(&mut self.turn)
    }

    /// A secret that this wallet has never drawn before, even if its storage is old.
    pub fn draw(&mut self) -> Secret {
        self.draws += 1;
        self.seed.derive("draw", &[&self.entropy.0, &self.draws.to_le_bytes()])
    }

    pub fn draw_bytes<const N: usize>(&mut self) -> [u8; N] {
        *self.draw().0.first_chunk().expect("a secret is longer")
    }

    pub fn new_link(&mut self) -> LinkId {
        self.draws += 1;
        LinkId(self.draws)
    }

    /// Whether `at_ms` has come. If not, the wallet asks to be polled then.
    pub fn is_due(&mut self, context: &Context, at_ms: u64) -> bool {
        if at_ms > context.now_ms() {
            self.turn.wake_at_ms = Some(self.turn.wake_at_ms.map_or(at_ms, |ms| ms.min(at_ms)));
        }
        at_ms <= context.now_ms()
    }

    pub fn wake_now(&mut self, context: &Context) {
        self.turn.wake_at_ms = Some(context.now_ms());
    }

    pub fn output(&mut self, output: Output) {
        self.turn.outputs.push(output);
    }

    pub fn dial_relay(
        &mut self,
        link: LinkId,
        relay: &RelayEntry,
        own_key: Arc<DhKey>,
        hello: &Hello,
    ) {
        let (addresses, peer_key, bytes) =
            (relay.addresses.clone(), relay.link_key, codec::encode(hello));
        let (hello, long_hello) = match hello.stand_in() {
            Some(short) => (short, Some(bytes)),
            None => (bytes, None),
        };
        self.output(Output::Dial { link, addresses, own_key, peer_key, hello, long_hello });
    }

    /// The tower's greeting brings its directory, if that is later than `known`.
    pub fn dial_tower(
        &mut self,
        link: LinkId,
        tower: &TowerEntry,
        own_key: Arc<DhKey>,
        known: &Directory,
    ) {
        let (addresses, peer_key, hello) =
            (vec![tower.address.clone()], tower.link_key, codec::encode(&known.serial));
        self.output(Output::Dial { link, addresses, own_key, peer_key, hello, long_hello: None });
    }

    pub fn emit(&mut self, event: Event) {
        self.turn.events.push(event);
    }

    pub fn emit_all(&mut self, events: impl IntoIterator<Item = Event>) {
        self.turn.events.extend(events);
    }

    /// Those of this turn so far.
    pub fn events(&self) -> &[Event] {
        &self.turn.events
    }

    pub fn retain_events(&mut self, is_kept: impl FnMut(&Event) -> bool) {
        self.turn.events.retain(is_kept);
    }

    pub fn withdraw_event(&mut self, at: usize) {
        self.turn.events.remove(at);
    }

    pub fn store_directory(&mut self, directory: Arc<Directory>) {
        self.turn.directory = Some(directory);
    }

    /// The history's line `number` comes from the diary, and began at `began_ms`.
    pub fn recall_line(&mut self, number: u64, began_ms: u64, revisions: &[&Revision]) {
        self.turn.recalled_ms.insert(number, began_ms);
        self.turn.revisions.extend(revisions.iter().map(|&it| Revision { number, ..it.clone() }));
    }

    /// The diary has this line's end already, and its user has been told of it.
    pub fn note_old_news(&mut self, number: u64) {
        self.turn.old_news.insert(number);
    }

    pub fn is_old_news(&self, number: u64) -> bool {
        self.turn.old_news.contains(&number)
    }

    pub fn revise_afresh(&mut self, number: u64) {
        self.turn.revised_afresh.insert(number);
    }

    pub fn replace_line(&mut self, finished: Payment) {
        self.turn.replaced.push(finished);
    }

    pub fn recall_ids(&mut self, ids: &IdSet) {
        self.turn.recalled_ids = IdSet::union([&self.turn.recalled_ids, ids]);
    }

    pub fn learn_of_transfer(&mut self, fact: TransferFact) {
        self.turn.transfer_facts.push(fact);
    }

    pub fn recall_tickets(&mut self, told: BTreeMap<PaymentHash, Option<Accepted>>) {
        self.recalled_tickets = told;
    }

    pub fn take_recalled_tickets(&mut self) -> BTreeMap<PaymentHash, Option<Accepted>> {
        std::mem::take(&mut self.recalled_tickets)
    }

    pub fn note_payout(&mut self, paid: OutPoint) {
        self.turn.paid_out = Some(paid);
    }

    pub fn doubt_withdrawal(&mut self) {
        self.doubts_withdrawal = true;
    }

    pub fn take_doubt_of_withdrawal(&mut self) -> bool {
        std::mem::take(&mut self.doubts_withdrawal)
    }
}
