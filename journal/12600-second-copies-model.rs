//! A full search of one claim record in a group of four towers, of which the last colludes.
//!
//! An offer and its reply are one move. The colluder makes any offer, and gives any reply, at any time.
//! Time passes in sixths of the window, and only once the towers that run have been idle since the last
//! sixth began. So the colluder can act in a sixth's last block. A wait for a witness ends only while
//! the tower has nothing left to tell its honest mates.
//!
//!     rustc --edition 2024 -O -o model journal/12600-second-copies-model.rs && ./model

use std::collections::{HashMap, VecDeque};

const COLLUDER: usize = 3;
/// What an offer brings. Each is taken for one sixth, or for one step, longer than the last.
const BARE: i8 = 0;
const SHARE: i8 = 1;
const KEY: i8 = 2;
/// Before the close, the last sixth in which a claim wins, and after it.
const OPEN: i8 = -1;
const LAST_CLAIM: i8 = 3;
const OVER: i8 = 4;
const SEALED: i8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Wait {
    Of090,
    /// Every wait ends with the bare offers.
    FirstHalf,
    Built,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Retirement {
    None,
    Of090,
    /// With second copies, and a seal in one step.
    OneStep,
    Built,
}

#[derive(Clone, Copy, Debug)]
struct Rules {
    wait: Wait,
    retirement: Retirement,
    /// The towers that may stop, in turn. One at most is down at a time.
    stops: &'static [u8],
    /// No stop but the first falls in the middle of an exchange.
    is_calm: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    Absent,
    Shut,
    WaitsWithKey,
    Filed,
}

#[derive(Clone, Copy, PartialEq)]
enum Reply {
    Held,
    Missed,
    Key,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Tower {
    record: Record,
    /// A bit for each mate.
    held: u8,
    missed: u8,
    has_waited: bool,
    step: i8,
    finished: i8,
}

impl Tower {
    fn awaits_key(self) -> bool {
        matches!(self.record, Record::Shut | Record::WaitsWithKey)
    }

    fn gift(self) -> i8 {
        if self.record == Record::WaitsWithKey { KEY } else { SHARE }
    }

    /// It has heard nothing of it.
    fn with(self, record: Record) -> Self {
        Self { record, step: self.step, finished: self.finished, ..Self::default() }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    towers: [Tower; 3],
    has_leaked: bool,
    sixth: i8,
    was_idle: bool,
    stops: u8,
    down: Option<u8>,
    is_gone: bool,
    is_removed: bool,
}

impl State {
    fn put(mut self, at: usize, tower: Tower) -> Self {
        self.towers[at] = tower;
        self
    }

    fn running(self) -> impl Iterator<Item = usize> {
        (0..3).filter(move |&it| self.down != Some(it as u8))
    }

    fn is_filed(self) -> bool {
        self.running().any(|it| self.towers[it].record == Record::Filed)
    }

    fn is_theft(self) -> bool {
        self.has_leaked && if self.is_removed { !self.is_filed() } else { self.sixth == OVER }
    }
}

type Moves = Vec<((&'static str, u8), State)>;

impl Rules {
    fn allows(self, state: State, at: usize, mate: usize, gift: i8) -> bool {
        let (tower, others) = (state.towers[at], 15 & !(1 << at | 1 << mate));
        let (have_all_missed, has_any_missed) =
            (tower.missed & others == others, tower.missed & others != 0);
        let may_go_on = match self.wait {
            Wait::Of090 => !have_all_missed,
            Wait::FirstHalf => !have_all_missed && state.sixth <= BARE,
            Wait::Built if tower.held & 1 << mate == 0 => false,
            Wait::Built => !if state.sixth <= gift { have_all_missed } else { has_any_missed },
        };
        self.retirement == Retirement::Of090
            || tower.held & others != 0
            || tower.has_waited && state.sixth <= LAST_CLAIM && may_go_on
    }

    fn note(self, state: State, at: usize, mate: usize, reply: Reply) -> State {
        let mut tower = state.towers[at];
        match reply {
            Reply::Held if self.wait == Wait::Built && tower.held == 0 => {
                tower = Tower { held: 1 << mate, ..tower.with(tower.record) }
            }
            Reply::Held => {
                tower.held |= 1 << mate;
                tower.missed &= !(1 << mate);
            }
            Reply::Missed => tower.missed |= 1 << mate,
            Reply::Key => tower = tower.with(Record::Filed),
        }
        let is_hopeless = self.retirement != Retirement::None
            && (tower.held | tower.missed).count_ones() == 3
            && tower.held.count_ones() <= 1;
        state.put(at, if is_hopeless { tower.with(Record::Absent) } else { tower })
    }

    fn take(self, mut state: State, at: usize, mate: usize, gift: i8) -> (State, Reply) {
        let tower = state.towers[at];
        let last_step = if self.retirement == Retirement::Built { gift } else { SEALED - 1 };
        if tower.record == Record::Filed {
            return (state, if gift == BARE { Reply::Held } else { Reply::Key });
        }
        if tower.record == Record::Absent && (state.sixth > gift || tower.step > last_step) {
            return (state, Reply::Missed);
        }
        if gift == KEY || gift == SHARE && self.allows(state, at, mate, SHARE) {
            return (state.put(at, tower.with(Record::Filed)), Reply::Key);
        }
        if tower.record == Record::Absent {
            let record = if gift == BARE { Record::Shut } else { Record::WaitsWithKey };
            state = state.put(at, tower.with(record));
        }
        (self.note(state, at, mate, Reply::Held), Reply::Held)
    }

    /// Those to honest mates that change anything.
    fn offers(self, state: State, at: usize, are_others_gone: bool) -> Moves {
        let tower = state.towers[at];
        let mates = state.running().filter(|&mate| mate != at && tower.awaits_key());
        let offer = |mate: usize| {
            let is_allowed = are_others_gone && tower.held & 1 << mate != 0
                || self.allows(state, at, mate, tower.gift());
            let gift = if is_allowed { tower.gift() } else { BARE };
            let (taken, reply) = self.take(state, mate, at, gift);
            (
                (["offers to 0", "offers to 1", "offers to 2"][mate], at as u8),
                self.note(taken, at, mate, reply),
            )
        };
        mates.map(offer).filter(|it| it.1 != state).collect()
    }

    /// What the honest towers do without fail.
    fn duties(self, state: State) -> Moves {
        let mut moves = Moves::new();
        for at in state.running() {
            let (tower, offers) = (state.towers[at], self.offers(state, at, false));
            if tower.awaits_key() && state.sixth != OPEN && offers.is_empty() && !tower.has_waited {
                let tower = Tower { has_waited: true, ..tower };
                moves.push((("has waited", at as u8), state.put(at, tower)));
            }
            if tower.record != Record::Filed && state.is_filed() {
                moves.push((("copies", at as u8), state.put(at, tower.with(Record::Filed))));
            }
            moves.extend(offers);
        }
        moves
    }

    fn plots(self, state: State, moves: &mut Moves) {
        for at in state.running() {
            let (tower, mut push) =
                (state.towers[at], |name, after| moves.push(((name, at as u8), after)));
            for (name, gift) in [("gets it bare", BARE), ("gets the colluder's share", SHARE)] {
                let (taken, reply) = self.take(state, at, COLLUDER, gift);
                push(name, State { has_leaked: state.has_leaked || reply == Reply::Key, ..taken });
            }
            if tower.awaits_key() {
                push("hears the colluder's Held", self.note(state, at, COLLUDER, Reply::Held));
                push("hears the colluder's Missed", self.note(state, at, COLLUDER, Reply::Missed));
            }
            if tower.record == Record::Filed
                || tower.awaits_key() && self.allows(state, at, COLLUDER, tower.gift())
            {
                push("shows the colluder", State { has_leaked: true, ..state });
            }
        }
    }

    fn faults(self, state: State, is_idle: bool, moves: &mut Moves) {
        let back = State { down: None, is_gone: false, ..state };
        moves.extend(state.down.map(|at| (("returns", at), back)));
        if let Some(&at) = self.stops.get(usize::from(state.stops))
            && (is_idle || state.stops == 0 || !self.is_calm)
        {
            let tower = state.towers[usize::from(at)];
            let after = State { down: Some(at), stops: state.stops + 1, ..back };
            let name = if state.down.is_some() { "stops as the last returns" } else { "stops" };
            moves.push(((name, at), after.put(at.into(), tower.with(tower.record))));
        }
    }

    /// The colluder has finished a step for a tower whenever that suits it, and may play dead.
    fn partings(self, state: State, is_idle: bool, moves: &mut Moves) {
        let is_awaited = |&it: &usize| !state.is_gone || state.down != Some(it as u8);
        for at in state.running() {
            let mut tower = state.towers[at];
            if state.is_gone && self.wait == Wait::Built {
                moves.extend(self.offers(state, at, true));
            }
            if tower.awaits_key() || tower.step == SEALED {
                continue;
            } else if tower.finished == tower.step {
                tower.finished += 1;
                moves.push((("finishes its step", at as u8), state.put(at, tower)));
            } else if (0..3).filter(is_awaited).all(|it| state.towers[it].finished > tower.step) {
                let step =
                    if self.retirement == Retirement::Built { tower.step + 1 } else { SEALED };
                let tower = Tower { step, finished: step, ..tower };
                moves.push((("takes a step", at as u8), state.put(at, tower)));
            }
        }
        let gone = State { is_gone: true, ..state };
        moves.extend(state.down.filter(|_| is_idle).map(|at| (("counts as gone", at), gone)));
        let is_final =
            |at: usize| state.towers[at].step == SEALED && !state.towers[at].awaits_key();
        if state.running().all(is_final) {
            moves.push((("the group is removed", 9), State { is_removed: true, ..state }));
        }
    }

    fn moves(self, state: State) -> Moves {
        let mut moves = self.duties(state);
        let is_idle = moves.is_empty();
        if state.is_removed || is_idle && state.is_filed() && state.sixth < OVER {
            // Every tower that runs has the key in time, so one of them or an heir claims.
            return Moves::new();
        }
        if is_idle && !state.was_idle {
            return vec![(("all are idle", 9), State { was_idle: true, ..state })];
        }
        self.plots(state, &mut moves);
        self.faults(state, is_idle, &mut moves);
        if self.retirement != Retirement::None {
            self.partings(state, is_idle, &mut moves);
        }
        let later = State { sixth: state.sixth + 1, was_idle: false, ..state };
        if state.sixth == OPEN {
            let held = |it: Tower| if self.wait == Wait::Built { it.held } else { 0 };
            let towers = state.towers.map(|it| Tower { held: held(it), ..it.with(it.record) });
            moves.push((("the relay publishes", 9), State { towers, ..later }));
        } else if state.was_idle && state.sixth < OVER {
            moves.push((("time passes", 9), later));
        }
        moves
    }

    fn search(self) -> String {
        // The relay gives the upload to any towers. Three acknowledgements open the reveal.
        let start = |holders: u8| {
            let record =
                |at: u8| if holders >> at & 1 == 1 { Record::Shut } else { Record::Absent };
            let towers = [0, 1, 2].map(|at| Tower::default().with(record(at)));
            State { towers, has_leaked: holders.count_ones() >= 2, sixth: OPEN, ..State::default() }
        };
        let mut queue = VecDeque::from_iter((0..8).map(start));
        let mut came_from: HashMap<_, _> = queue.iter().map(|&it| (it, None)).collect();
        while let Some(mut state) = queue.pop_front() {
            if state.is_theft() {
                let mut story = Vec::new();
                while let Some(last) = came_from[&state] {
                    let ((name, at), _) =
                        self.moves(last).into_iter().find(|it| it.1 == state).unwrap();
                    story.insert(0, if at < 3 { format!("{at} {name}") } else { name.into() });
                    state = last;
                }
                let holders = Vec::from_iter((0..3).filter(|&it| state.towers[it].awaits_key()));
                return format!("THEFT: {holders:?} acknowledge; {}", story.join("; "));
            }
            for (_, after) in self.moves(state) {
                came_from.entry(after).or_insert_with(|| {
                    queue.push_back(after);
                    Some(state)
                });
            }
        }
        format!("no theft in {} states", came_from.len())
    }
}

fn main() {
    let cases: [(_, _, &[u8], _); 11] = [
        (Wait::Of090, Retirement::None, &[0, 0], false),
        (Wait::Of090, Retirement::None, &[0, 1], true),
        (Wait::FirstHalf, Retirement::None, &[0], false),
        (Wait::Built, Retirement::None, &[0, 0], false),
        (Wait::Built, Retirement::None, &[0, 1], true),
        (Wait::Built, Retirement::None, &[0, 1], false),
        (Wait::Of090, Retirement::Of090, &[0], false),
        (Wait::Built, Retirement::OneStep, &[0], false),
        (Wait::Built, Retirement::Built, &[0], false),
        (Wait::Built, Retirement::Built, &[0, 0], false),
        (Wait::Built, Retirement::Built, &[0, 1], true),
    ];
    for (wait, retirement, stops, is_calm) in cases {
        let rules = Rules { wait, retirement, stops, is_calm };
        println!("{rules:?}\n    {}", rules.search());
    }
}
