//! A leader that lacks a link hands over to a replica that has it.
//!
//! The leader asks its followers, and they try the link. So what is dead, or lost to all three, moves
//! nothing. A liar can answer only the followers, so each replica gives way to it ever more rarely.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{GroupId, RelayId, TowerId, codec};

use crate::{Node, Relay, Settings};

/// How often [`Lookout::look`] is called.
pub const LOOK_MS: u64 = 500;
/// The hello of a relay that only asks whether it is answered.
pub(crate) const PROBE_HELLO: &[u8] = &[1];
/// A peer's failover, and a new leader's dials, are over by then.
const ASK_AFTER_MS: u64 = 2000;
const ASK_EVERY_MS: u64 = 2000;
/// A link that has come back for all may reach the leader this much later, as a dial must time out.
const CONFIRM_MS: u64 = 5000;
/// For how long an answer stands. Silent servers make the next one take 8 s.
const ANSWER_MS: u64 = 10_000;
/// Between one replica's hand-overs for the chain, which does not lie.
const CHAIN_PAUSE_MS: u64 = 30_000;
/// Between those for one peer or group. It doubles each time.
const FIRST_PAUSE_MS: u64 = 10 * 60_000;
const MAX_PAUSE_MS: u64 = 24 * 60 * 60_000;
/// A leader that was elected, which is no liar's doing, need not wait for its pause. But on slow disks
/// a hand-over can end in an election, so this has a limit too.
const MAX_EARLY: u8 = 3;

/// What a leader must reach, the most vital first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Chain,
    /// A quorum of it.
    Group(GroupId),
    Relay(RelayId),
}

pub type Needs = BTreeSet<Need>;

/// What a follower tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Chain,
    Server(Node),
}

/// Each `Read` and `Dial` is answered with one [`Lookout::on_probed`].
#[derive(Debug, PartialEq, Eq)]
pub enum Errand {
    /// To the lookout of another replica.
    Tell {
        replica: usize,
        note: Vec<u8>,
    },
    /// The chain's tip.
    Read,
    /// With the relay's link key. Hang up at the first frame.
    Dial {
        node: Node,
        addresses: Vec<String>,
        peer_key: DhPublic,
        hello: Vec<u8>,
    },
    HandOver {
        term: u64,
        heir: usize,
    },
    /// The followers to which a slow disk may make it hand over.
    NameHeirs(Vec<usize>),
}

#[derive(Serialize, Deserialize)]
enum Note {
    Ask {
        term: u64,
        wanted: Needs,
    },
    /// All that the follower lacks, unless it lacks all that was wanted.
    Answer {
        term: u64,
        lacks: Option<Needs>,
    },
}

/// One for each replica's process, in either role.
pub struct Lookout {
    own: RelayId,
    directory: Arc<Directory>,
    others: Vec<usize>,
    lead: Option<Lead>,
    round: Option<Round>,
    /// The last term in which it has told a leader that it could help.
    offered_in: Option<u64>,
    pauses: BTreeMap<Need, Pause>,
    named_heirs: Option<Vec<usize>>,
}

#[derive(Default)]
struct Lead {
    term: u64,
    was_handed_over: bool,
    /// Each with when it was first seen.
    lacks: BTreeMap<Need, u64>,
    asks_at_ms: u64,
    /// Since when a follower has been the better leader, and has had this.
    hopes: BTreeMap<(Need, usize), u64>,
    /// All that each follower lacks, and when it said so.
    answers: BTreeMap<usize, (Needs, u64)>,
}

/// A follower's probes for one question: first what is wanted, and then, if that is of use, the rest.
struct Round {
    asker: usize,
    term: u64,
    wanted: Needs,
    /// `None` while it is awaited.
    reached: BTreeMap<Target, Option<bool>>,
}

#[derive(Clone, Copy)]
struct Pause {
    /// A hand-over that has failed in this term may be tried again.
    term: u64,
    until_ms: u64,
    length_ms: u64,
    /// How many hand-overs in a row have cut a pause short.
    early: u8,
}

impl Lookout {
    pub fn new(settings: &Settings, index: usize, replicas: usize) -> Self {
        Self {
            own: settings.id,
            directory: settings.directory.clone(),
            others: (0..replicas).filter(|&other| other != index).collect(),
            lead: None,
            round: None,
            offered_in: None,
            pauses: BTreeMap::new(),
            named_heirs: None,
        }
    }

    /// On a leader, `leading` is its term and its [`Relay::lacks`]. It `seeks_heir` if its disk is slow.
    pub fn look(
        &mut self,
        now_ms: u64,
        leading: Option<(u64, Needs)>,
        seeks_heir: bool,
    ) -> Vec<Errand> {
        let mut errands = self.ask_or_hand_over(now_ms, leading, seeks_heir);
        let heirs = self.lead.as_ref().map_or_else(Vec::new, |it| it.no_worse_followers(now_ms));
        if self.named_heirs.replace(heirs.clone()).as_ref() != Some(&heirs) {
            errands.push(Errand::NameHeirs(heirs));
        }
        errands
    }

    fn ask_or_hand_over(
        &mut self,
        now_ms: u64,
        leading: Option<(u64, Needs)>,
        seeks_heir: bool,
    ) -> Vec<Errand> {
        let last = self.lead.take();
        let Some((term, lacks)) = leading else { return Vec::new() };
        let last = last.filter(|it| it.term == term);
        let was_handed_over = self.offered_in.is_some_and(|it| it + 1 == term);
        let lead =
            self.lead.insert(last.unwrap_or(Lead { term, was_handed_over, ..Lead::default() }));
        let since = |need| (need, lead.lacks.get(&need).copied().unwrap_or(now_ms));
        lead.lacks = lacks.iter().copied().map(since).collect();
        lead.hopes.retain(|(need, _), _| lacks.contains(need));
        let mut wanted = lead.wanted(&self.pauses, now_ms);
        if seeks_heir {
            wanted.extend(needs(&self.directory, self.own));
        }
        if wanted.is_empty() || now_ms < lead.asks_at_ms {
            return Vec::new();
        }
        lead.asks_at_ms = now_ms + ASK_EVERY_MS;
        if let Some((need, heir)) = lead.take_heir(now_ms) {
            let pause = Pause::after(self.pauses.get(&need).copied(), need, term, now_ms);
            self.pauses.insert(need, pause);
            tracing::warn!("this leader does not reach {need}, and replica {heir} does");
            return vec![Errand::HandOver { term, heir }];
        }
        let ask = Note::Ask { term, wanted };
        self.others.iter().map(|&replica| ask.to(replica)).collect()
    }

    pub fn hear(&mut self, now_ms: u64, replica: usize, note: &[u8]) -> Vec<Errand> {
        match codec::decode(note) {
            Ok(Note::Ask { term, wanted }) if self.round.is_none() => {
                let reached = BTreeMap::new();
                self.round = Some(Round { asker: replica, term, wanted, reached });
                self.go_on()
            }
            Ok(Note::Answer { term, lacks }) => {
                self.weigh(now_ms, replica, term, lacks);
                Vec::new()
            }
            Ok(Note::Ask { .. }) | Err(_) => Vec::new(),
        }
    }

    pub fn on_probed(&mut self, target: Target, is_reached: bool) -> Vec<Errand> {
        let Some(round) = &mut self.round else { return Vec::new() };
        round.reached.insert(target, Some(is_reached));
        self.go_on()
    }

    fn go_on(&mut self) -> Vec<Errand> {
        let is_in = |round: &mut Round| round.reached.values().all(Option::is_some);
        let Some(mut round) = self.round.take_if(is_in) else { return Vec::new() };
        let has = |target| round.reached.get(&target) == Some(&Some(true));
        let lacks = lacking(&self.directory, self.own, has);
        let is_of_use = !round.wanted.is_subset(&lacks);
        let untried: Vec<_> = (needs(&self.directory, self.own))
            .filter(|need| is_of_use || round.wanted.contains(need))
            .flat_map(|need| need.targets(&self.directory))
            .filter(|target| !round.reached.contains_key(target))
            .collect();
        if untried.is_empty() {
            self.offered_in = self.offered_in.max(is_of_use.then_some(round.term));
            let lacks = is_of_use.then_some(lacks);
            return vec![Note::Answer { term: round.term, lacks }.to(round.asker)];
        }
        round.reached.extend(untried.iter().map(|&target| (target, None)));
        self.round = Some(round);
        untried.into_iter().map(|target| self.probe(target)).collect()
    }

    fn probe(&self, target: Target) -> Errand {
        const LISTED: &str = "targets are from the directory";
        let Target::Server(node) = target else { return Errand::Read };
        let (addresses, peer_key, hello) = match node {
            Node::Relay(id) => {
                let relay = self.directory.relay(id).expect(LISTED);
                (relay.addresses.clone(), relay.link_key, PROBE_HELLO.to_vec())
            }
            Node::Tower(id) => {
                let tower = self.directory.tower(id).expect(LISTED);
                (vec![tower.address.clone()], tower.link_key, Vec::new())
            }
        };
        Errand::Dial { node, addresses, peer_key, hello }
    }

    fn weigh(&mut self, now_ms: u64, follower: usize, term: u64, lacks: Option<Needs>) {
        let Some(lead) = self.lead.as_mut().filter(|it| it.term == term) else { return };
        match &lacks {
            Some(lacks) => lead.answers.insert(follower, (lacks.clone(), now_ms)),
            None => lead.answers.remove(&follower),
        };
        // Only a strict gain, so that no lasting fault sends the lead round in a circle.
        let lacks = lacks.filter(|theirs| harm(theirs.iter()) < harm(lead.lacks.keys()));
        let gains = lacks.map_or_else(Needs::new, |it| &lead.wanted(&self.pauses, now_ms) - &it);
        lead.hopes.retain(|(need, replica), _| *replica != follower || gains.contains(need));
        for need in gains {
            lead.hopes.entry((need, follower)).or_insert(now_ms);
        }
    }
}

impl Lead {
    fn wanted(&self, pauses: &BTreeMap<Need, Pause>, now_ms: u64) -> Needs {
        let may_go_early = |it: &Pause| !self.was_handed_over && it.early < MAX_EARLY;
        let is_over =
            |it: &Pause| may_go_early(it) || it.term == self.term || it.until_ms <= now_ms;
        let lasting = self.lacks.iter().filter(|(_, since_ms)| *since_ms + ASK_AFTER_MS <= now_ms);
        lasting.map(|(need, _)| *need).filter(|need| pauses.get(need).is_none_or(is_over)).collect()
    }

    /// Those that have just said that they lack no more than this leader has lacked for a while.
    fn no_worse_followers(&self, now_ms: u64) -> Vec<usize> {
        let lasting = self.lacks.iter().filter(|(_, since_ms)| *since_ms + ASK_AFTER_MS <= now_ms);
        let own = harm(lasting.map(|(need, _)| need));
        let is_no_worse =
            |(lacks, at_ms): &(Needs, u64)| now_ms < at_ms + ANSWER_MS && harm(lacks.iter()) <= own;
        self.answers
            .iter()
            .filter(|(_, it)| is_no_worse(it))
            .map(|(&follower, _)| follower)
            .collect()
    }

    /// The oldest hope for the most vital need. If that follower fails to take over, the other is next.
    fn take_heir(&mut self, now_ms: u64) -> Option<(Need, usize)> {
        let confirmed = self.hopes.iter().filter(|(_, since_ms)| *since_ms + CONFIRM_MS <= now_ms);
        let (&(need, heir), _) =
            confirmed.min_by_key(|((need, _), since_ms)| (*need, **since_ms))?;
        self.hopes.retain(|(_, replica), _| *replica != heir);
        Some((need, heir))
    }
}

impl Pause {
    fn after(last: Option<Self>, need: Need, term: u64, now_ms: u64) -> Self {
        let length_ms = match last.filter(|it| now_ms < it.until_ms + MAX_PAUSE_MS) {
            _ if need == Need::Chain => CHAIN_PAUSE_MS,
            Some(last) if last.term == term => last.length_ms,
            Some(last) => MAX_PAUSE_MS.min(2 * last.length_ms),
            None => FIRST_PAUSE_MS,
        };
        let cut_short = last.filter(|it| now_ms < it.until_ms);
        let early = cut_short.map_or(0, |it| it.early + u8::from(it.term != term));
        Self { term, until_ms: now_ms + length_ms, length_ms, early }
    }
}

impl Note {
    fn to(&self, replica: usize) -> Errand {
        Errand::Tell { replica, note: codec::encode(self) }
    }
}

impl Need {
    fn targets(self, directory: &Directory) -> Vec<Target> {
        match self {
            Self::Chain => vec![Target::Chain],
            Self::Group(group) => {
                directory.group(group).map(|it| Target::Server(Node::Tower(it.id))).collect()
            }
            Self::Relay(relay) => vec![Target::Server(Node::Relay(relay))],
        }
    }
}

impl fmt::Display for Need {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Chain => f.write_str("the chain"),
            Self::Group(group) => group.fmt(f),
            Self::Relay(relay) => relay.fmt(f),
        }
    }
}

fn needs(directory: &Directory, own: RelayId) -> impl Iterator<Item = Need> {
    let groups: Needs = directory.running_towers().map(|it| Need::Group(it.group)).collect();
    let relays = directory.relays.iter().map(|it| it.id).filter(move |&id| id != own);
    [Need::Chain].into_iter().chain(groups).chain(relays.map(Need::Relay))
}

fn lacking(directory: &Directory, own: RelayId, has: impl Fn(Target) -> bool) -> Needs {
    let is_lacking = |need: &Need| {
        let enough = if let Need::Group(group) = need { directory.quorum(*group) } else { 1 };
        need.targets(directory).into_iter().filter(|&target| has(target)).count() < enough
    };
    needs(directory, own).filter(is_lacking).collect()
}

/// How many of each kind, the most vital first.
fn harm<'a>(lacks: impl Iterator<Item = &'a Need>) -> [usize; 3] {
    let mut counts = [0; 3];
    for need in lacks {
        match need {
            Need::Chain => counts[0] += 1,
            Need::Group(_) => counts[1] += 1,
            Need::Relay(_) => counts[2] += 1,
        }
    }
    counts
}

impl Relay {
    /// What it does not reach now, and another replica might. Towers whose disks hang are silent to
    /// all, yet answer a probe. They must not move every relay's leader.
    pub fn lacks(&self, now_ms: u64) -> Needs {
        self.lacks_with(now_ms, |tower| self.towers.is_linked(tower))
    }

    /// Those too whose towers are linked but silent.
    pub(crate) fn groups_unreached(&self) -> Vec<GroupId> {
        let lacks = self.lacks_with(self.now_ms, |it| self.towers.reaches(it, self.now_ms));
        let group = |need| if let Need::Group(group) = need { Some(group) } else { None };
        lacks.into_iter().filter_map(group).collect()
    }

    fn lacks_with(&self, now_ms: u64, has_tower: impl Fn(TowerId) -> bool) -> Needs {
        let has = |target| match target {
            Target::Chain => self.chain.tip.hears_chain(now_ms),
            // It dials none until it has read the chain, however long that takes.
            Target::Server(_) if !self.is_ready() => true,
            Target::Server(Node::Tower(tower)) => has_tower(tower),
            Target::Server(Node::Relay(relay)) => self.reaches(relay, now_ms),
        };
        lacking(&self.settings.directory, self.settings.id, has)
    }
}
