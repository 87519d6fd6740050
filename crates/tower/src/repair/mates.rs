//! A tower's links with other towers, and how far it has copied from each.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallyfern_net::{ConnectionId, LinkId};
use tallyfern_wire::{TowerId, codec, frame};

use super::memo::Memo;
use super::offers::{MAX_UNANSWERED, Offerer, Ripeness, STANDING_MS};
use super::parting::Parting;
use super::puller::Puller;
use super::taking::take_offer;
use super::witnesses::Witnesses;
use super::{FromMate, Supplier, ToMate};
use crate::archive::{Archive, DiskState, Intake, ShelfName};
use crate::io::Output;
use crate::settings::{Role, Settings};
use crate::store::{Result, Store};

/// While the store lags, each mate is asked this rarely. That keeps up with the usual differences
/// between mates, and holds a refill back.
const SLOW_COPYING_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Mates {
    suppliers: BTreeMap<ConnectionId, Supplier>,
    pullers: BTreeMap<ConnectionId, Puller>,
    asked_ms: u64,
    offerers: BTreeMap<ConnectionId, Offerer>,
    memo: Memo,
    ripeness: Ripeness,
    witnesses: Witnesses,
    /// Once its group retires.
    parting: Option<Parting>,
    /// Answers to mates and heirs, each with the mark at which every key in it is on disk.
    held_back: VecDeque<(u64, ConnectionId, Vec<u8>)>,
    /// The mates that it has caught up with since it started.
    refilled_from: BTreeSet<TowerId>,
    /// The retiring towers that it has copied from, each with the archive's mark at the end of that.
    inherited_from: BTreeMap<TowerId, u64>,
    mate_links: BTreeMap<LinkId, TowerId>,
}

impl Mates {
    pub fn new(settings: &Settings) -> Self {
        let (directory, mates) = (&settings.directory, settings.mates().map(|mate| mate.id));
        let witnesses = Witnesses::new(settings);
        let parting = witnesses.is_retiring().then(|| Parting::new(directory, mates));
        Self { witnesses, parting, ..Self::default() }
    }

    pub fn name_link(&mut self, link: LinkId, mate: TowerId) {
        self.mate_links.insert(link, mate);
    }

    pub fn role_behind(&self, settings: &Settings, link: LinkId) -> Role {
        let source = self.mate_links.get(&link);
        let mate = settings.mates().find(|mate| Some(&mate.id) == source);
        mate.map_or(Role::Heir, |mate| Role::Mate(mate.id))
    }

    pub fn is_refilled(&self, settings: &Settings) -> bool {
        self.refilled_from.len() >= settings.mates().count()
    }

    /// Those that it has no link to.
    pub fn unreached(&self, settings: &Settings) -> Vec<TowerId> {
        let mates = settings.mates().map(|mate| mate.id);
        mates.filter(|&mate| self.pullers.values().all(|it| it.mate != mate)).collect()
    }

    /// The retiring towers whose records it has on disk.
    pub fn inherited_from<S: Store>(&self, archive: &Archive<S>) -> Vec<TowerId> {
        let durable = self.inherited_from.iter().filter(|(_, mark)| archive.is_durable(**mark));
        durable.map(|(&tower, _)| tower).collect()
    }

    /// Takes a link that another tower has dialled, and returns the greeting for it.
    pub fn supply(&mut self, connection: ConnectionId, supplier: Supplier) -> Option<Vec<u8>> {
        let greeting = supplier.greeting().as_ref().map(codec::encode);
        let offerers = self.offerers.values_mut().filter(|it| Some(it.mate()) == supplier.mate());
        offerers.for_each(Offerer::repeat_all);
        self.suppliers.insert(connection, supplier);
        greeting
    }

    pub fn suppliers(&mut self) -> impl Iterator<Item = &mut Supplier> {
        self.suppliers.values_mut()
    }

    pub fn on_dialled(&mut self, settings: &Settings, link: LinkId, connection: ConnectionId) {
        let Some(&source) = self.mate_links.get(&link) else { return };
        let is_mate = settings.mates().any(|mate| mate.id == source);
        let heir = (!is_mate).then(|| settings.group());
        self.pullers.insert(connection, Puller::new(source, heir));
        self.offerers.extend(is_mate.then(|| (connection, Offerer::new(source))));
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.suppliers.remove(&connection);
        self.pullers.remove(&connection);
        self.offerers.remove(&connection);
        self.held_back.retain(|it| it.1 != connection);
    }

    /// Returns whether the connection may go on.
    pub fn on_frame<S: Store>(
        &mut self,
        settings: &Settings,
        archive: &mut Archive<S>,
        now_ms: u64,
        is_following: bool,
        from: ConnectionId,
        bytes: &[u8],
    ) -> Result<bool> {
        if let Some(supplier) = self.suppliers.get_mut(&from) {
            let Ok(request) = frame::only_message(bytes) else { return Ok(false) };
            let Some(request) = request else { return Ok(true) };
            if self.held_back.iter().filter(|it| it.1 == from).count() > MAX_UNANSWERED {
                return Ok(false);
            }
            if let Some((parting, mate)) = self.parting.as_mut().zip(supplier.mate()) {
                parting.hear(mate, &request);
            }
            let (directory, link_keys) = (&*settings.directory, &settings.link_keys);
            let answer = supplier.answer(archive, now_ms, request, |archive, offer| {
                let keys = (directory, link_keys, &mut self.memo);
                take_offer(archive, keys, (is_following, &self.witnesses), offer)
            })?;
            // A copy would show a key too, which a crash could still take from this tower.
            self.held_back.extend(answer.map(|it| (archive.keys_mark, from, codec::encode(&it))));
        } else if let Some(puller) = self.pullers.get_mut(&from) {
            let Ok(answer) = frame::only_message(bytes) else { return Ok(false) };
            let Some(answer) = answer else { return Ok(true) };
            if let FromMate::Replies(replies) = answer {
                let Some(offerer) = self.offerers.get_mut(&from) else { return Ok(false) };
                let (mate, mates) = (Some(offerer.mate()), settings.mates().count());
                let settle = |name: &ShelfName, offered_ms| {
                    let suppliers = self.suppliers.values_mut().filter(|it| it.mate() == mate);
                    suppliers.for_each(|it| it.arrears_mut().settle(name, offered_ms));
                };
                let own = (now_ms, mates, &self.witnesses);
                return offerer.hear(archive, own, replies, settle).map(|()| true);
            }
            puller.hear(archive, &settings.directory, now_ms, answer)?;
            match (puller.is_heir(), puller.is_refilled()) {
                (false, is_done) => self.refilled_from.extend(is_done.then_some(puller.mate)),
                (true, true) => {
                    _ = self.inherited_from.entry(puller.mate).or_insert(archive.mark())
                }
                (true, false) => _ = self.inherited_from.remove(&puller.mate),
            }
            if self.is_refilled(settings) {
                archive.note_refilled();
            }
        }
        Ok(true)
    }

    /// Sends the answers that need wait no longer for the disk.
    pub fn release<S: Store>(&mut self, archive: &Archive<S>, outputs: &mut Vec<Output>) {
        let is_failed = archive.disk == DiskState::Failed;
        while let Some((_, to, frame)) =
            self.held_back.pop_front_if(|(mark, ..)| is_failed || archive.is_durable(*mark))
        {
            outputs.push(Output::Send(to, frame));
        }
    }

    pub fn ask<S: Store>(&mut self, archive: &Archive<S>, now_ms: u64, outputs: &mut Vec<Output>) {
        let is_held_back = || now_ms < self.asked_ms + SLOW_COPYING_MS && archive.is_behind();
        if archive.is_congested() || archive.disk != DiskState::Sound || is_held_back() {
            return;
        }
        for (&connection, puller) in &mut self.pullers {
            if let Some(request) = puller.next_request(now_ms) {
                outputs.push(Output::Send(connection, codec::encode(&request)));
                self.asked_ms = now_ms;
            }
        }
    }

    /// Whatever the disk and the chain do, as the tower has given its shares. Tells whether it has offered any.
    pub fn offer_keyless<S: Store>(
        &mut self,
        settings: &Settings,
        archive: &Archive<S>,
        (now_ms, is_following): (u64, bool),
        outputs: &mut Vec<Output>,
    ) -> Result<bool> {
        let ripe = self.ripeness.update(now_ms, STANDING_MS, archive.keyless.next_number());
        self.witnesses.follow(archive, now_ms, is_following);
        let before = outputs.len();
        for (&connection, offerer) in &mut self.offerers {
            let own = (&settings.link_keys, &self.witnesses, &mut self.memo);
            if let Some(offers) = offerer.next_offers(archive, own, now_ms, ripe)? {
                outputs.push(Output::Send(connection, codec::encode(&ToMate::Offer(offers))));
            }
        }
        Ok(outputs.len() > before)
    }

    pub fn part<S: Store>(
        &mut self,
        archive: &mut Archive<S>,
        now_ms: u64,
        outputs: &mut Vec<Output>,
    ) {
        let Some(parting) = &mut self.parting else { return };
        let linked = self.suppliers.values().filter_map(Supplier::mate).collect();
        self.witnesses.set_gone(parting.follow(now_ms, &linked));
        let has_finished = !archive.keyless.awaits_keys();
        while has_finished
            && archive.totals.intake != Intake::Sealed
            && parting.have_all_finished(archive.totals.intake)
        {
            archive.narrow_intake();
        }
        // After a crash it must not be two steps behind a mate that has heard it.
        if archive.is_durable(archive.keys_mark) {
            let steps = archive.totals.intake.step() + usize::from(has_finished);
            for (&connection, offerer) in &mut self.offerers {
                outputs.extend(offerer.tell_steps(steps).map(|it| Output::Send(connection, it)));
            }
        }
    }
}
