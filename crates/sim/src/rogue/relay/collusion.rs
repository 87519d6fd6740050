//! A tower on its side, and what the two try on claim records.

use std::collections::BTreeMap;
use std::ops::Range;

use tallyfern_channel::records::claim_term;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::{ConnectionId, GroupId, Height, PhoneId, Tag, TowerId};

use super::line::Line;
use super::moves::Move;
use super::{CHAIN_FAULT_GAP_BLOCKS, Host};
use crate::cheats::{Colluder, Job};
use crate::{Death, Disk, Env, Party, World};

/// In usual fees: more than anybody bids.
const STORM: f64 = 5000.0;

pub(super) struct Collusion {
    colluder: Colluder,
    tower: u16,
    /// The payees whose coverage ends with their reveal, and the height until which it stays away.
    cuts: BTreeMap<PhoneId, Height>,
    /// When it offers each channel's record to a mate, once it has chosen.
    offers: BTreeMap<Tag, Moment>,
    /// The honest tower that a group with witnesses must do without, and when it is down.
    outage: Option<(Party, Range<Height>)>,
}

#[derive(Clone, Copy)]
enum Moment {
    /// So many blocks before the relay can take the published lock.
    BeforeEnd(Height),
    Never,
}

impl Host {
    pub(super) fn find_colluder(&mut self, world: &mut World) {
        if self.dice.keeps_playing(&world.env, Move::Collude) {
            let tower = self.dice.between(0..=u32::from(world.env.shape.towers) - 1) as u16;
            let colluder = world.collude(Party::Tower(tower));
            let (cuts, offers, outage) = Default::default();
            self.collusion = Some(Collusion { colluder, tower, cuts, offers, outage });
        }
    }

    /// The only towers that get this reveal's upload, unless all do.
    pub(super) fn favoured(&mut self, env: &Env, from: ConnectionId) -> Option<Vec<TowerId>> {
        let collusion = self.collusion.as_mut()?;
        self.dice.keeps_playing(env, Move::FavourColluder).then_some(())?;
        // Only a phone's payment is worth its preimage.
        let line = self.sessions[&from].tag.and_then(|tag| self.lines.get_mut(&tag));
        let is_worth = |line: &&mut Line| {
            line.channel.state().claimed_hashes().any(|&hash| self.post.is_order(hash))
        };
        if let Some(line) = line.filter(is_worth)
            && self.dice.keeps_playing(env, Move::CutPayee)
        {
            let blocks = if self.dice.one_in(4) { 0 } else { env.shape.margins.cutoff_blocks() };
            collusion.cuts.insert(line.phone, env.height() + blocks);
            line.is_frozen = true;
            line.close_by(env.height() + self.dice.between(1..=10));
        }
        let mut steps = vec![0, self.dice.of([0, 0, 1, 2])];
        let mate = |step| (collusion.tower + step) % env.shape.towers;
        if env.directory.has_witnesses(GroupId(0)) {
            steps.push(self.dice.of([0, 3]));
            let from = env.height() + self.dice.of([0, 1, 5, 12, 45]);
            let until = from + env.shape.margins.cutoff_blocks();
            collusion
                .outage
                .get_or_insert((Party::Tower(mate(self.dice.of([1, 2, 3]))), from..until));
        }
        Some(steps.into_iter().map(mate).map(TowerId).collect())
    }

    pub(super) fn collude(&mut self, world: &mut World) {
        let Some(mut collusion) = self.collusion.take() else { return };
        for phone in world.honest_phones() {
            let id = world.env.shape.seed_of(Party::Phone(phone)).link_key().public();
            if collusion.cuts.contains_key(&id) && world.phone(phone).is_online() {
                world.vanish(phone);
            }
        }
        if let Some((tower, span)) = &collusion.outage {
            match (span.contains(&world.height()), world.is_running(*tower)) {
                (true, true) => world.kill(*tower, Death::Crash),
                (false, false) => world.start(*tower, Disk::Kept),
                _ => {}
            }
        }
        collusion.cuts.retain(|_, until| world.height() < *until);
        for tag in collusion.colluder.shut() {
            if self.lines.contains_key(&tag) && self.is_time_to_offer(world, &mut collusion, tag) {
                let mate =
                    Party::Tower((collusion.tower + self.dice.of([1, 2])) % world.env.shape.towers);
                let is_bare = self.dice.plays(&world.env, Move::BareOffer);
                collusion.colluder.offer(&mut world.env, tag, mate, is_bare);
            }
        }
        for tag in Vec::from_iter(self.lines.keys().copied()) {
            if collusion.colluder.has_opened(tag) {
                self.read_record(&world.env, &collusion.colluder, tag);
            }
        }
        self.collusion = Some(collusion);
    }

    fn is_time_to_offer(&mut self, world: &mut World, collusion: &mut Collusion, tag: Tag) -> bool {
        let (line, tip) = (&self.lines[&tag], world.height());
        let Some(term) = claim_term(&line.channel.publishable().state.claims) else { return false };
        let OutputStatus::Spent(spend) = line.funding(world.ledger()) else {
            return self.dice.one_in(8) && self.dice.plays(&world.env, Move::EarlyOffer);
        };
        let third = Height::from(term.window) / 3;
        let moment = collusion.offers.entry(tag).or_insert_with(|| {
            match self.dice.plays(&world.env, Move::LateOffer) {
                true => Moment::BeforeEnd(self.dice.of([third + 3, third + 1, third, 6, 2])),
                false => Moment::Never,
            }
        });
        let end = term.timeout.max(spend.height + Height::from(term.window) - 1);
        if !matches!(*moment, Moment::BeforeEnd(left) if tip + left >= end) {
            return false;
        }
        *moment = Moment::Never;
        if tip >= self.next_chain_fault {
            world.flood(6, STORM);
            self.next_chain_fault = tip + CHAIN_FAULT_GAP_BLOCKS;
        }
        true
    }

    fn read_record(&mut self, env: &Env, colluder: &Colluder, tag: Tag) {
        let (line, ledger) = (&self.lines[&tag], &env.chain.ledger);
        let commitment = match line.funding(ledger) {
            OutputStatus::Spent(spend) => (*spend.tx).clone(),
            OutputStatus::Unspent { .. } => Job::new(&line.channel).commitment(ledger),
            OutputStatus::Unknown => return,
        };
        let known = self.post.preimages.len();
        self.post.learn(colluder.read(env, &commitment));
        if self.post.preimages.len() > known {
            self.dice.note(env, Move::ReadRecord);
            self.close_if_odd(env, tag);
        }
    }
}
