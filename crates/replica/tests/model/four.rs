//! Four replicas, or three that grow to four, and every step that they can take.
//!
//! Votes and acknowledgements arrive one by one, as a vote can outlive its disk. Pairs end at the
//! mark *four*, so only the seeded tests have both.

use crate::search::{Bounds, Loss, Model};

const FOURTH: usize = 3;
const FIRST_THREE: Set = 0b0111;
const MAX_ENTRIES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A restarted replica takes part once two others have answered.
    TwoAnswers,
    /// The answer of a lost store is none of the two.
    OnlyKeptStoresCount,
    /// Its disk's fault is over only once all have answered.
    AsksUntilAllAnswer,
    /// Until then a replica that has lost its store does not stand.
    LostStoreDoesNotStand,
    /// On first hearing of a lost store, it asks all the others again.
    AsksAgainAfterALoss,
    /// It votes only for a log that holds what it has heard of.
    VotesByGoal,
    /// It stands only once it holds that log.
    CatchesUpBeforeStanding,
    /// It gives no vote in a term that it has heard of.
    ForgoesVote,
    /// The fourth stands only once it knows that the mark has committed.
    FourthStandsOnceCommitted,
    /// Any two answers are enough only once the mark is known to have committed.
    AnyTwoOnceCommitted,
    /// A lost store cannot tell of that, as its log does not count among the answers.
    OnlyKeptStoresTellOfFour,
    /// A log with the mark counts three of four, whether or not that has committed.
    MarkCountsAtOnce,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Stand(usize),
    Vote {
        candidate: usize,
        voter: usize,
    },
    Propose {
        leader: usize,
        is_mark: bool,
    },
    /// The follower gets the leader's first `length` entries, and acknowledges them.
    Replicate {
        leader: usize,
        follower: usize,
        length: u8,
    },
    /// A leader may have sent an entry that it had yet to store.
    Restart {
        replica: usize,
        length: u8,
    },
    RestartOnOldDisk {
        replica: usize,
        length: u8,
    },
    /// It has just restarted, and had not stored that the mark has committed.
    ForgetCommit(usize),
    RestartEmpty {
        replica: usize,
    },
    Ask {
        replica: usize,
        peer: usize,
    },
}

/// A bit for each replica.
type Set = u8;
/// The last entry's term, and the length.
type Position = (u8, u8);

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Log {
    length: u8,
    terms: [u8; MAX_ENTRIES],
    /// The length of the start that has the mark. That is 0 in a group that has long been four.
    mark: Option<u8>,
}

impl Log {
    fn end(&self) -> Position {
        (self.terms[..self.length.into()].last().copied().unwrap_or(0), self.length)
    }

    fn first(mut self, length: u8) -> Self {
        self.length = self.length.min(length);
        self.terms[self.length.into()..].fill(0);
        Self { mark: self.mark.filter(|&it| it <= length), ..self }
    }

    fn holds(&self, other: &Self) -> bool {
        self.length >= other.length && self.first(other.length).terms == other.terms
    }
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        votes: Set,
    },
    Leader {
        matched: [u8; 4],
    },
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Recovery {
    takes_part: bool,
    has_caught_up: bool,
    is_told_of_four: bool,
    /// Since it last heard of a lost store.
    heard: Set,
    known_lost: Set,
    /// Those that have answered with a kept store, and the ends of their logs.
    kept: Set,
    ends: [Position; 4],
    /// The highest that it has heard of, until it takes part.
    term: u8,
}

impl Recovery {
    /// The fourth cannot pass its log on before the mark has committed.
    fn goal(&self) -> Position {
        let ends = &self.ends[..if self.is_told_of_four { 4 } else { FOURTH }];
        ends.iter().copied().max().unwrap_or_default()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Replica {
    term: u8,
    vote: Option<u8>,
    log: Log,
    knows_four: bool,
    role: Role,
    recovery: Option<Recovery>,
    is_emptied: bool,
    /// No replica can see this.
    has_old_disk: bool,
}

impl Replica {
    fn follow(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote, self.role) = (term, None, Role::Follower);
        }
    }

    fn takes_part(&self) -> bool {
        self.recovery.is_none_or(|it| it.takes_part)
    }

    fn leads(&self) -> bool {
        matches!(self.role, Role::Leader { .. })
    }

    fn is_quorum(&self, set: Set, without: Option<Rule>) -> bool {
        let waits = without == Some(Rule::MarkCountsAtOnce) && !self.knows_four;
        match self.log.mark.is_some() && !waits {
            true => set.count_ones() >= 3,
            false => (set & FIRST_THREE).count_ones() >= 2,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct Four {
    replicas: [Replica; 4],
    confirmed: Log,
    /// A bit for each.
    terms_with_a_leader: u8,
    restarts: u8,
}

fn others(replica: usize) -> impl Iterator<Item = usize> {
    (0..4).filter(move |&it| it != replica)
}

impl Four {
    /// Replica 0 has just been elected.
    pub fn new(has_grown: bool) -> Self {
        let log = Log { mark: has_grown.then_some(0), ..Log::default() };
        let replica =
            Replica { term: 1, vote: Some(0), log, knows_four: has_grown, ..Replica::default() };
        let mut replicas = [replica; 4];
        replicas[0].role = Role::Leader { matched: [0; 4] };
        Self { replicas, confirmed: log, terms_with_a_leader: 1 << 1, restarts: 0 }
    }

    fn may_stand(&self, index: usize, without: Option<Rule>) -> bool {
        let (replica, lacks) = (&self.replicas[index], |rule| without == Some(rule));
        let has_caught_up = |it: Recovery| {
            it.has_caught_up || it.takes_part && lacks(Rule::CatchesUpBeforeStanding)
        };
        let has_mark = replica.log.mark.is_some() && lacks(Rule::FourthStandsOnceCommitted);
        replica.recovery.is_none_or(has_caught_up)
            && (!replica.is_emptied || lacks(Rule::LostStoreDoesNotStand))
            && (index != FOURTH || replica.knows_four || has_mark)
    }

    /// An old disk comes only while no other is old or empty. Two empty ones may come together once
    /// the mark has committed, and before that they wait for the operator.
    fn restarts_of(&self, replica: usize) -> Vec<Step> {
        let own @ Replica { log, .. } = self.replicas[replica];
        let mut steps = vec![Step::Restart { replica, length: log.length }];
        if own.leads() && log.end().0 == own.term && !self.confirmed.holds(&log) {
            steps.push(Step::Restart { replica, length: log.length - 1 });
        }
        let mates = || others(replica).map(|it| &self.replicas[it]);
        let emptied = mates().filter(|it| it.is_emptied).count();
        if mates().all(|it| !it.has_old_disk) && emptied <= 1 {
            steps.push(Step::RestartEmpty { replica });
            let lengths = (0..=log.length).filter(|_| emptied == 0 && !own.is_emptied);
            steps.extend(lengths.map(|length| Step::RestartOnOldDisk { replica, length }));
        }
        steps
    }

    fn restart(&mut self, index: usize, length: u8) -> &mut Replica {
        self.restarts += 1;
        let replica = &mut self.replicas[index];
        (replica.log, replica.role) = (replica.log.first(length), Role::Follower);
        replica.knows_four &= replica.log.mark.is_some();
        replica.recovery = Some(Recovery::default());
        replica
    }

    fn vote(&mut self, index: usize, voter: usize, without: Option<Rule>) -> Result<(), Loss> {
        let (term, end) = (self.replicas[index].term, self.replicas[index].log.end());
        let other = &mut self.replicas[voter];
        other.follow(term);
        let is_up_to_goal = other.recovery.is_none_or(|it| it.has_caught_up || end >= it.goal());
        if other.vote.is_some_and(|it| usize::from(it) != index)
            || end < other.log.end()
            || !is_up_to_goal && without != Some(Rule::VotesByGoal)
        {
            return Ok(());
        }
        other.vote = Some(index as u8);
        let candidate = &mut self.replicas[index];
        let Role::Candidate { votes } = candidate.role else { unreachable!("it has asked") };
        candidate.role = Role::Candidate { votes: votes | 1 << voter };
        if !candidate.is_quorum(votes | 1 << voter, without) {
            return Ok(());
        }
        candidate.role = Role::Leader { matched: [0; 4] };
        if self.terms_with_a_leader >> term & 1 == 1 {
            return Err(Loss::TwoLeadersInATerm);
        }
        self.terms_with_a_leader |= 1 << term;
        self.check_leaders()
    }

    fn check_leaders(&self) -> Result<(), Loss> {
        let lacks =
            |it: &Replica| it.term > self.confirmed.end().0 && !it.log.holds(&self.confirmed);
        match self.replicas.iter().any(|it| it.leads() && lacks(it)) {
            true => Err(Loss::LeaderLacksConfirmedEntry),
            false => Ok(()),
        }
    }

    fn replicate(
        &mut self,
        (index, follower): (usize, usize),
        length: u8,
        without: Option<Rule>,
    ) -> Result<(), Loss> {
        let (from, to) = (self.replicas[index], &mut self.replicas[follower]);
        let sent = from.log.first(length);
        to.follow(from.term);
        to.role = Role::Follower;
        if !to.log.holds(&sent) {
            to.log = sent;
        }
        to.knows_four |= from.knows_four && sent.mark.is_some();
        let leader = &mut self.replicas[index];
        let Role::Leader { matched } = &mut leader.role else { unreachable!("it has sent") };
        matched[follower] = matched[follower].max(length);
        let holders = others(index).filter(|&it| matched[it] >= length);
        let holders = holders.fold(1 << index, |set, it| set | 1 << it);
        if sent.end().0 != leader.term || !leader.is_quorum(holders, without) {
            return Ok(());
        }
        leader.knows_four |= sent.mark.is_some();
        if sent.holds(&self.confirmed) {
            self.confirmed = sent;
        }
        if self.confirmed.holds(&sent) {
            self.check_leaders()
        } else {
            Err(Loss::ConfirmedEntryReplaced)
        }
    }

    /// As `Machine::receive_status`.
    fn ask(&mut self, index: usize, peer: usize, without: Option<Rule>) {
        let (other, lacks) = (self.replicas[peer], |rule| without == Some(rule));
        let asker = &mut self.replicas[index];
        let mut it = asker.recovery.expect("only a recovering replica asks");
        if other.is_emptied && it.known_lost & 1 << peer == 0 && !lacks(Rule::AsksAgainAfterALoss) {
            (it.known_lost, it.heard) = (it.known_lost | 1 << peer, 0);
        }
        if !it.takes_part || it.heard & 1 << peer == 0 {
            it.term = it.term.max(other.term);
        }
        it.heard |= 1 << peer;
        if !other.is_emptied || lacks(Rule::OnlyKeptStoresCount) {
            (it.kept, it.ends[peer]) = (it.kept | 1 << peer, other.log.end());
        } else if !asker.is_emptied {
            // Nobody may have that log any more.
            (it.kept, it.ends[peer]) = (it.kept & !(1 << peer), Position::default());
        }
        let is_witness = !other.is_emptied || lacks(Rule::OnlyKeptStoresTellOfFour);
        it.is_told_of_four |= other.knows_four && is_witness || asker.knows_four;
        let needed = if lacks(Rule::TwoAnswers) { 1 } else { 2 };
        let has_two = it.kept.count_ones() >= needed
            && (it.is_told_of_four || lacks(Rule::AnyTwoOnceCommitted));
        let believed = if asker.is_emptied { it.kept } else { it.kept | it.known_lost };
        let has_first_three = (believed | 1 << index) & FIRST_THREE == FIRST_THREE;
        let has_all = believed.count_ones() == 3;
        it.takes_part |= has_two || has_all || has_first_three && !it.is_told_of_four;
        if it.takes_part {
            let term = std::mem::take(&mut it.term);
            asker.follow(term);
            let is_first = !asker.takes_part();
            if (is_first || term == asker.term) && !lacks(Rule::ForgoesVote) {
                asker.vote.get_or_insert(index as u8);
            }
        }
        asker.recovery = Some(it);
    }
}

impl Model for Four {
    type Rule = Rule;
    type Step = Step;

    fn steps(&self, bounds: Bounds, without: Option<Rule>) -> Vec<Step> {
        let mut steps = Vec::new();
        for (index, replica) in self.replicas.iter().enumerate() {
            if !replica.leads() && replica.term < bounds.terms && self.may_stand(index, without) {
                steps.push(Step::Stand(index));
            }
            if replica.leads() && replica.log.length < bounds.entries {
                let kinds = [true, false].into_iter().skip(replica.log.mark.is_some().into());
                steps.extend(kinds.map(|is_mark| Step::Propose { leader: index, is_mark }));
            }
            for peer in others(index) {
                let other = &self.replicas[peer];
                match replica.role {
                    _ if !other.takes_part() || other.term > replica.term => {}
                    Role::Follower => {}
                    Role::Candidate { .. } => {
                        steps.push(Step::Vote { candidate: index, voter: peer })
                    }
                    Role::Leader { .. } => {
                        steps.extend((0..=replica.log.length).map(|length| Step::Replicate {
                            leader: index,
                            follower: peer,
                            length,
                        }))
                    }
                }
                steps.extend(replica.recovery.map(|_| Step::Ask { replica: index, peer }));
            }
            let has_just_started = replica.recovery == Some(Recovery::default());
            if has_just_started && replica.knows_four && replica.log.mark > Some(0) {
                steps.push(Step::ForgetCommit(index));
            }
            if self.restarts < bounds.restarts {
                steps.extend(self.restarts_of(index));
            }
        }
        steps
    }

    fn after(mut self, step: Step, without: Option<Rule>) -> Result<Self, Loss> {
        match step {
            Step::Stand(index) => {
                let replica = &mut self.replicas[index];
                replica.follow(replica.term + 1);
                (replica.vote, replica.role) =
                    (Some(index as u8), Role::Candidate { votes: 1 << index });
            }
            Step::Vote { candidate, voter } => self.vote(candidate, voter, without)?,
            Step::Propose { leader, is_mark } => {
                let Replica { log, term, .. } = &mut self.replicas[leader];
                (log.terms[usize::from(log.length)], log.length) = (*term, log.length + 1);
                log.mark = log.mark.or(is_mark.then_some(log.length));
            }
            Step::Replicate { leader, follower, length } => {
                self.replicate((leader, follower), length, without)?
            }
            Step::Restart { replica, length } => _ = self.restart(replica, length),
            Step::RestartOnOldDisk { replica, length } => {
                let old = self.restart(replica, length);
                (old.term, old.vote, old.has_old_disk) = (old.log.end().0, None, true);
            }
            Step::RestartEmpty { replica } => {
                let empty = self.restart(replica, 0);
                (empty.term, empty.vote) = (0, None);
                (empty.is_emptied, empty.has_old_disk) = (true, false);
                // Its new run is another loss.
                let recoveries = self.replicas.iter_mut().filter_map(|it| it.recovery.as_mut());
                recoveries.for_each(|it| it.known_lost &= !(1 << replica));
            }
            Step::ForgetCommit(replica) => self.replicas[replica].knows_four = false,
            Step::Ask { replica, peer } => self.ask(replica, peer, without),
        }
        for replica in &mut self.replicas {
            let end = replica.log.end();
            let recovery = replica.recovery.as_mut();
            let Some(it) = recovery.filter(|it| it.takes_part && end >= it.goal()) else {
                continue;
            };
            it.has_caught_up = true;
            if it.heard.count_ones() == 3 || without == Some(Rule::AsksUntilAllAnswer) {
                (replica.recovery, replica.is_emptied, replica.has_old_disk) = (None, false, false);
            }
        }
        Ok(self)
    }
}
