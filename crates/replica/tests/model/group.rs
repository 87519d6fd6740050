//! Three replicas, and every step that they can take.
//!
//! A step is a request with its answer, so lost messages and cut links are steps not taken. An
//! answer to a recovering replica is kept, and may be stale when it is used. An old disk holds the
//! start of the replica's log. The seeded tests add late messages, snapshots and real old copies.

use crate::search::{Bounds, Loss, Model};

const MAX_ENTRIES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A candidate does not count the vote of a replica that its log marks as away.
    NoVoteFromAway,
    /// A leader sends that replica no entries, and so counts no acknowledgement.
    NoEntriesToAway,
    /// That replica counts again only once the mark of its return has committed.
    BackOnceCommitted,
    /// A replica says that the third is away only once that mark has committed.
    WordOnceCommitted,
    /// It stops saying so as soon as the mark of the return is in its log.
    WordEndsAtReturn,
    /// A replica that has lost its store takes no such word from another that has.
    NoWordBetweenLostStores,
    /// It goes by its own word only if the other has lost its store, or has less of the log.
    OwnWordOnlyIfAhead,
    /// A recovering replica votes only for a log that holds what it has heard of.
    VotesByGoal,
    /// It stands only once it holds that log.
    CatchesUpBeforeStanding,
    /// The replica that is away stands in for nobody, even if no replica has ever restarted.
    NoStandIn,
    /// Outside a pair, one answer is not enough, even from a leader that has never restarted.
    NoWordWithoutMark,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Elect {
        candidate: usize,
        voter: usize,
    },
    Propose {
        leader: usize,
        content: Content,
    },
    /// The follower gets the leader's first `length` entries. The answer may be lost.
    Replicate {
        leader: usize,
        follower: usize,
        length: u8,
        is_answered: bool,
    },
    /// A leader may have sent entries that it had yet to store.
    Restart {
        replica: usize,
        length: u8,
    },
    RestartOnOldDisk {
        replica: usize,
        length: u8,
    },
    RestartEmpty {
        replica: usize,
    },
    Ask {
        replica: usize,
        peer: usize,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
#[repr(u8)]
pub enum Content {
    #[default]
    Batch,
    Away(u8),
    Back(u8),
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Entry {
    term: u8,
    content: Content,
}

/// The last entry's term, and the length.
type Position = (u8, u8);

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Log {
    length: u8,
    slots: [Entry; MAX_ENTRIES],
}

impl Log {
    fn entries(&self) -> &[Entry] {
        &self.slots[..self.length.into()]
    }

    fn end(&self) -> Position {
        (self.entries().last().map_or(0, |it| it.term), self.length)
    }

    fn first(&self, length: u8) -> Self {
        let mut start = Self::default();
        self.entries().iter().take(length.into()).for_each(|&entry| start.push(entry));
        start
    }

    fn push(&mut self, entry: Entry) {
        self.slots[usize::from(self.length)] = entry;
        self.length += 1;
    }

    fn holds(&self, other: &Self) -> bool {
        self.entries().starts_with(other.entries())
    }

    /// With the length of the log that ends with it.
    fn last_mark(&self) -> Option<(Content, u8)> {
        let contents = self.entries().iter().map(|it| it.content).zip(1..=self.length);
        contents.rev().find(|(content, _)| *content != Content::Batch)
    }

    fn away(&self) -> Option<usize> {
        let (Content::Away(replica), _) = self.last_mark()? else { return None };
        Some(replica.into())
    }
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Answer {
    term: u8,
    end: Position,
    is_emptied: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Recovery {
    answers: [Option<Answer>; 3],
    goal: Option<Position>,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Replica {
    /// It has voted in this term, or will not.
    term: u8,
    log: Log,
    /// How much of its log it knows to have committed.
    committed: u8,
    leads: bool,
    recovery: Option<Recovery>,
    is_emptied: bool,
    /// Its disk is old or empty, and it has not recovered. No replica can see this.
    has_forgotten: bool,
}

impl Replica {
    fn takes_part(&self) -> bool {
        self.recovery.is_none_or(|it| it.goal.is_some())
    }

    fn counts(&self, other: usize, without: Option<Rule>) -> bool {
        match self.log.last_mark() {
            Some((Content::Away(it), _)) => usize::from(it) != other,
            Some((Content::Back(it), at)) if without != Some(Rule::BackOnceCommitted) => {
                usize::from(it) != other || at <= self.committed
            }
            _ => true,
        }
    }

    fn has_uncommitted_mark(&self) -> bool {
        self.log.last_mark().is_some_and(|(_, at)| at > self.committed)
    }

    /// Who it says is away.
    fn word(&self, without: Option<Rule>) -> Option<usize> {
        match without {
            Some(Rule::WordOnceCommitted) => self.log.away(),
            Some(Rule::WordEndsAtReturn) => self.log.first(self.committed).away(),
            _ => self.log.away().filter(|_| !self.has_uncommitted_mark()),
        }
    }

    fn restart(&mut self, length: u8) {
        (self.log, self.committed) = (self.log.first(length), self.committed.min(length));
        (self.leads, self.recovery) = (false, Some(Recovery::default()));
    }
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Group {
    replicas: [Replica; 3],
    confirmed: Log,
    /// A bit for each.
    terms_with_a_leader: u8,
    restarts: u8,
}

fn others(replica: usize) -> [usize; 2] {
    [(replica + 1) % 3, (replica + 2) % 3]
}

impl Group {
    /// Replica 0 has just been elected.
    pub fn new() -> Self {
        let mut replicas = [Replica { term: 1, ..Replica::default() }; 3];
        replicas[0].leads = true;
        Self { replicas, confirmed: Log::default(), terms_with_a_leader: 1 << 1, restarts: 0 }
    }

    fn counts(&self, replica: usize, other: usize, without: Option<Rule>) -> bool {
        let replica = &self.replicas[replica];
        let stands_in = without == Some(Rule::NoStandIn) && self.restarts == 0 && replica.leads;
        replica.counts(other, without) || stands_in
    }

    fn may_elect(&self, index: usize, voter: usize, bounds: Bounds, without: Option<Rule>) -> bool {
        let (candidate, counted) = (&self.replicas[index], voter);
        let (voter, end) = (&self.replicas[voter], candidate.log.end());
        let stands = candidate.recovery.is_none()
            || candidate.takes_part() && without == Some(Rule::CatchesUpBeforeStanding);
        let goal = voter.recovery.and_then(|it| it.goal);
        let is_granted = voter.takes_part()
            && end >= voter.log.end()
            && (Some(end) >= goal || without == Some(Rule::VotesByGoal));
        let is_counted =
            self.counts(index, counted, without) || without == Some(Rule::NoVoteFromAway);
        stands && is_granted && is_counted && candidate.term.max(voter.term) < bounds.terms
    }

    fn replications(&self, leader: usize, follower: usize, without: Option<Rule>) -> Vec<Step> {
        let (from, to) = (&self.replicas[leader], &self.replicas[follower]);
        let is_sent =
            self.counts(leader, follower, without) || without == Some(Rule::NoEntriesToAway);
        let is_taken = is_sent && to.takes_part() && to.term <= from.term;
        let lengths = (0..=from.log.length).filter(|_| is_taken);
        let step = |length| {
            [false, true].map(|is_answered| Step::Replicate {
                leader,
                follower,
                length,
                is_answered,
            })
        };
        lengths.flat_map(step).collect()
    }

    /// A mark may come at any moment, as any replica may seem silent.
    fn proposals(&self, leader: usize) -> Vec<Step> {
        let replica = &self.replicas[leader];
        let mut contents = vec![Content::Batch];
        match replica.log.away() {
            _ if replica.has_uncommitted_mark() => {}
            Some(away) => contents.push(Content::Back(away as u8)),
            None => contents.extend(others(leader).map(|it| Content::Away(it as u8))),
        }
        contents.into_iter().rev().map(|content| Step::Propose { leader, content }).collect()
    }

    /// An old disk comes only while no other is old or empty. Empty ones may come together.
    fn restarts_of(&self, replica: usize) -> Vec<Step> {
        let Replica { log, leads, term, is_emptied, .. } = self.replicas[replica];
        let is_stored = |&length: &u8| {
            length == log.length
                || leads
                    && !self.confirmed.holds(&log.first(length + 1))
                    && log.slots[usize::from(length)].term == term
        };
        let stored = (0..=log.length).filter(is_stored);
        let mut steps = Vec::from_iter(stored.map(|length| Step::Restart { replica, length }));
        let others = others(replica).map(|it| &self.replicas[it]);
        if !is_emptied && others.iter().all(|it| !it.has_forgotten) {
            steps.extend((0..=log.length).map(|length| Step::RestartOnOldDisk { replica, length }));
        }
        if others.iter().all(|it| !it.has_forgotten || it.is_emptied) {
            steps.push(Step::RestartEmpty { replica });
        }
        steps
    }

    fn elect(&mut self, candidate: usize, voter: usize) -> Result<(), Loss> {
        let term = 1 + self.replicas[candidate].term.max(self.replicas[voter].term);
        for index in [candidate, voter] {
            (self.replicas[index].term, self.replicas[index].leads) = (term, index == candidate);
        }
        if self.terms_with_a_leader >> term & 1 == 1 {
            return Err(Loss::TwoLeadersInATerm);
        }
        self.terms_with_a_leader |= 1 << term;
        let is_later = term > self.confirmed.end().0;
        if is_later && !self.replicas[candidate].log.holds(&self.confirmed) {
            return Err(Loss::LeaderLacksConfirmedEntry);
        }
        Ok(())
    }

    fn replicate(&mut self, leader: usize, follower: usize, length: u8) {
        let (from, to) = (self.replicas[leader], &mut self.replicas[follower]);
        let sent = from.log.first(length);
        if !to.log.holds(&sent) {
            to.log = sent;
        }
        (to.term, to.leads) = (from.term, false);
        to.committed = to.committed.max(from.committed.min(length));
    }

    fn commit(&mut self, leader: usize, length: u8) -> Result<(), Loss> {
        let leader = &mut self.replicas[leader];
        let acknowledged = leader.log.first(length);
        if acknowledged.end().0 != leader.term {
            return Ok(());
        }
        leader.committed = leader.committed.max(length);
        if acknowledged.holds(&self.confirmed) {
            self.confirmed = acknowledged;
        }
        if self.confirmed.holds(&acknowledged) { Ok(()) } else { Err(Loss::ConfirmedEntryReplaced) }
    }

    fn restart(&mut self, replica: usize, length: u8) {
        self.replicas[replica].restart(length);
        self.restarts += 1;
    }

    /// As `Machine::receive_status`.
    fn ask(&mut self, index: usize, peer: usize, without: Option<Rule>) {
        let (other, third) = (self.replicas[peer], 3 - index - peer);
        let asker = self.replicas[index];
        let mut recovery = asker.recovery.expect("only a recovering replica asks");
        let believes = |it: Answer| !asker.is_emptied || !it.is_emptied;
        let answer =
            Answer { term: other.term, end: other.log.end(), is_emptied: other.is_emptied };
        if believes(answer) || !recovery.answers[peer].is_some_and(believes) {
            recovery.answers[peer] = Some(answer);
        }
        let away = match (other.is_emptied, asker.is_emptied) {
            (true, false) => asker.word(without),
            (true, true) if without != Some(Rule::NoWordBetweenLostStores) => None,
            _ => other.word(without),
        };
        let has_both = [peer, third].iter().all(|&it| recovery.answers[it].is_some_and(believes));
        let is_ahead =
            asker.log.end() > other.log.end() || without == Some(Rule::OwnWordOnlyIfAhead);
        let own_away = asker.word(without).filter(|_| is_ahead && !asker.is_emptied);
        let trusts_leader = without == Some(Rule::NoWordWithoutMark) && other.leads;
        if has_both || trusts_leader || [away, own_away].contains(&Some(third)) {
            let answers = recovery.answers.into_iter().flatten();
            if recovery.goal.is_none() {
                self.replicas[index].term =
                    answers.clone().fold(asker.term, |it, answer| it.max(answer.term));
            }
            recovery.goal = answers.map(|it| it.end).max();
            // Terms count only once.
            recovery.answers.iter_mut().flatten().for_each(|it| it.term = 0);
        }
        self.replicas[index].recovery = Some(recovery);
    }
}

impl Model for Group {
    type Rule = Rule;
    type Step = Step;

    fn steps(&self, bounds: Bounds, without: Option<Rule>) -> Vec<Step> {
        let mut steps = Vec::new();
        for (index, replica) in self.replicas.iter().enumerate() {
            for peer in others(index) {
                if self.may_elect(index, peer, bounds, without) {
                    steps.push(Step::Elect { candidate: index, voter: peer });
                }
                if replica.recovery.is_some() {
                    steps.push(Step::Ask { replica: index, peer });
                }
                if replica.leads {
                    steps.extend(self.replications(index, peer, without));
                }
            }
            if replica.leads && replica.log.length < bounds.entries {
                steps.extend(self.proposals(index));
            }
            if self.restarts < bounds.restarts {
                steps.extend(self.restarts_of(index));
            }
        }
        steps
    }

    fn after(mut self, step: Step, without: Option<Rule>) -> Result<Self, Loss> {
        match step {
            Step::Elect { candidate, voter } => self.elect(candidate, voter)?,
            Step::Propose { leader, content } => {
                let Replica { log, term, .. } = &mut self.replicas[leader];
                log.push(Entry { term: *term, content });
            }
            Step::Replicate { leader, follower, length, is_answered } => {
                self.replicate(leader, follower, length);
                if is_answered && self.counts(leader, follower, without) {
                    self.commit(leader, length)?;
                }
            }
            Step::Restart { replica, length } => self.restart(replica, length),
            Step::RestartOnOldDisk { replica, length } => {
                self.restart(replica, length);
                let old = &mut self.replicas[replica];
                (old.term, old.has_forgotten) = (old.log.end().0, true);
            }
            Step::RestartEmpty { replica } => {
                self.restart(replica, 0);
                let empty = &mut self.replicas[replica];
                (empty.term, empty.has_forgotten, empty.is_emptied) = (0, true, true);
            }
            Step::Ask { replica, peer } => self.ask(replica, peer, without),
        }
        for replica in &mut self.replicas {
            // Only what it knows of marks has any effect, so states that differ in the rest are one.
            replica.committed =
                replica.log.first(replica.committed).last_mark().map_or(0, |it| it.1);
            if replica.recovery.and_then(|it| it.goal).is_some_and(|it| it <= replica.log.end()) {
                (replica.recovery, replica.has_forgotten, replica.is_emptied) =
                    (None, false, false);
            }
        }
        Ok(self)
    }
}
