//! Opening and updating trunks with one peer, as their host or their guest.

use std::collections::BTreeMap;

use tallyfern_channel::{Basis, Completed, Draft, Stake};
use tallyfern_wire::channel::{Changes, ChannelKind, Open, Side, Step};
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::{Amount, Height, Tag};

use crate::Env;
use crate::rogue::intruder::line::{Line, Withheld};
use crate::rogue::intruder::loot::Loot;
use crate::rogue::intruder::moves::Move;

/// How long it waits for a trunk before it asks for another.
const FUNDING_BLOCKS: Height = 4;

pub(super) struct Trunks {
    side: Side,
    /// Oldest first.
    tags: Vec<Tag>,
    asked_at: Height,
    link: OnLink,
}

/// What ends with the link.
#[derive(Default)]
struct OnLink {
    called_open: Option<Vec<Tag>>,
    /// Those of the peer's last `Sync`.
    in_use: Vec<Tag>,
    opening: Option<Opening>,
    withheld: Withheld,
    /// As the host, for its next proposals.
    granted: BTreeMap<Tag, Vec<Wish>>,
    unsent: Vec<ToPeer>,
}

enum Opening {
    Requested(ChannelKind, Box<Stake>),
    Drafted(Box<Draft>),
}

impl Trunks {
    pub fn new(side: Side) -> Self {
        Self { side, tags: Vec::new(), asked_at: 0, link: OnLink::default() }
    }

    pub fn side(&self) -> Side {
        self.side
    }

    pub fn all(&self) -> &[Tag] {
        &self.tags
    }

    pub fn any(&self, loot: &mut Loot) -> Option<Tag> {
        loot.dice.any(self.link.in_use.iter().copied())
    }

    pub fn on_linked(&mut self) {
        self.link = OnLink::default();
    }

    pub fn grant(&mut self, tag: Tag, wish: Wish) {
        self.link.granted.entry(tag).or_default().push(wish);
    }

    /// Gives what it has to say.
    pub fn advance(&mut self, env: &Env, loot: &mut Loot) -> Vec<ToPeer> {
        let is_open = |tag: &Tag| loot.lines[tag].is_open(&env.chain.ledger);
        let open = Vec::from_iter(self.tags.iter().copied().filter(is_open));
        if self.link.called_open.as_ref() != Some(&open) {
            let mut called = open.clone();
            if loot.dice.plays(env, Move::FalseSync) {
                called = self.tags.iter().copied().filter(|_| !loot.dice.one_in(3)).collect();
            }
            let state = |tag| (tag, loot.lines[&tag].channel.state().number);
            self.link.unsent.insert(0, ToPeer::Sync(called.into_iter().map(state).collect()));
            self.link.called_open = Some(open.clone());
        }
        if open.is_empty() && self.side == Side::Guest {
            self.request(env, loot, env.shape.trunk_balance / 5);
        }
        for tag in self.link.in_use.clone() {
            self.propose(env, loot, tag);
        }
        std::mem::take(&mut self.link.unsent)
    }

    fn propose(&mut self, env: &Env, loot: &mut Loot, tag: Tag) {
        let line = loot.line(tag);
        if line.is_frozen || line.channel.pending_changes().is_some() {
            return;
        }
        let (mut changes, mut next) = (Changes::default(), None);
        for wish in self.link.granted.remove(&tag).unwrap_or_default() {
            let mut more = changes.clone();
            match wish {
                Wish::Add(lock) => more.added.push(lock),
                Wish::Settle(preimage) => more.settled.push(preimage),
                Wish::Return(hash) => more.returned.push(hash),
                Wish::Repay(repayment) => more.repaid.push(repayment),
            }
            let mut channel = line.channel.clone();
            if let Ok(step) = channel.propose(more.clone(), None) {
                (changes, next) = (more, Some((channel, step)));
            }
        }
        if let Some((channel, step)) = next {
            line.kept.push(channel.clone());
            line.channel = channel;
            self.link.unsent.push(ToPeer::Step(tag, loot.spoil(env, step).into()));
        }
    }

    pub fn on_step(
        &mut self,
        env: &Env,
        loot: &mut Loot,
        tag: Tag,
        step: Step,
    ) -> Option<Completed> {
        let line = loot.lines.get_mut(&tag).filter(|it| !it.is_frozen)?;
        let repaid = step.changes.iter().flat_map(|it| &it.repaid).next().copied();
        let (reply, completed) = line.receive(step);
        let has_repaid = completed.as_ref().is_some_and(|it| !it.changes.repaid.is_empty());
        if has_repaid && loot.dice.plays(env, Move::WithholdRevocation) {
            self.link.withheld = Withheld::Revocation;
        } else if self.link.withheld == Withheld::Nothing {
            self.link.withheld = loot.choose_withheld(env);
        }
        if self.link.withheld != Withheld::Nothing || repaid.is_some() || has_repaid {
            loot.close_if_odd(env, tag);
        }
        let reply = reply
            .map(|step| ToPeer::Step(tag, loot.spoil(env, self.link.withheld.strip(step)).into()));
        self.link.unsent.extend(reply);
        completed
    }

    pub fn hear(&mut self, env: &mut Env, loot: &mut Loot, message: ToPeer) {
        match message {
            ToPeer::Sync(mut theirs) => {
                theirs.retain(|it| self.tags.contains(&it.0));
                let before = std::mem::take(&mut self.link.in_use);
                for (tag, state) in theirs {
                    self.link.in_use.push(tag);
                    if !before.contains(&tag) {
                        self.resume(loot, tag, state);
                    }
                }
            }
            ToPeer::WantTrunk(cap) => self.request(env, loot, cap),
            ToPeer::OpenRefused => self.link.opening = None,
            ToPeer::Open(message) => {
                let answer = self.go_on_opening(env, loot, *message);
                self.link.unsent.extend(answer.map(|it| ToPeer::Open(it.into())));
            }
            _ => {}
        }
    }

    fn resume(&mut self, loot: &mut Loot, tag: Tag, state: u64) {
        // The guest hangs up on a proposal that it refuses, so the host tries another.
        let retreats = self.side == Side::Host && loot.dice.one_in(2);
        let line = loot.line(tag);
        if retreats {
            line.retreat();
        }
        let steps = line.channel.resume(state).into_iter().filter(|_| !line.is_frozen);
        self.link.unsent.extend(steps.map(|step| ToPeer::Step(tag, step.into())));
        self.link.called_open = None;
    }

    fn request(&mut self, env: &Env, loot: &mut Loot, in_flight_cap: Amount) {
        let is_time = env.height() >= self.asked_at + FUNDING_BLOCKS && !loot.is_cashing_out;
        if is_time && let Some(stake) = loot.stake(env, env.shape.trunk_balance) {
            let (kind, guest) =
                (ChannelKind::trunk(in_flight_cap, env.shape.margins), stake.contribution.clone());
            let request = Open::Request { kind, guest, host_balance: 0, splice_fee: None };
            self.link.unsent.push(ToPeer::Open(request.into()));
            self.link.opening = Some(Opening::Requested(kind, stake.into()));
            self.asked_at = env.height();
        }
    }

    fn go_on_opening(&mut self, env: &mut Env, loot: &mut Loot, message: Open) -> Option<Open> {
        let basis = |kind| Basis { kind, penalty_window: env.shape.penalty_window, splice: None };
        let (draft, answer) = match (self.link.opening.take(), message) {
            (_, Open::Request { kind, guest, .. }) if !loot.is_cashing_out => {
                Draft::accept(basis(kind), loot.stake(env, env.shape.trunk_balance)?, guest).ok()?
            }
            (Some(Opening::Requested(kind, stake)), accept) => {
                Draft::commit(basis(kind), *stake, accept).ok()?
            }
            (Some(Opening::Drafted(draft)), commit @ Open::Commit { .. }) => {
                let (funded, answer) = draft.fund(commit).ok()?;
                self.add(loot, Line::new(funded.channel));
                return Some(answer);
            }
            (Some(Opening::Drafted(draft)), fund) => {
                let (funded, tx) = draft.sign(fund).ok()?;
                let mut line = Line::new(funded.channel);
                let is_kept = loot.dice.one_in(2) && loot.dice.plays(env, Move::KeepFunding);
                let at = env.height() + loot.dice.between(0..=15);
                line.kept_back.extend(is_kept.then(|| (at, tx.clone())));
                self.add(loot, line);
                return (!is_kept).then_some(Open::Signed(tx));
            }
            _ => return None,
        };
        self.link.opening = Some(Opening::Drafted(draft.into()));
        Some(answer)
    }

    fn add(&mut self, loot: &mut Loot, line: Line) {
        self.tags.push(line.channel.terms().tag());
        loot.lines.insert(line.channel.terms().tag(), line);
    }
}
