//! Joining all that is known of each transfer into one line, whatever the order of its sources.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bitcoin::OutPoint;
use tallyfern_wire::{Amount, Tag};

use crate::records::calendar::EARLIEST_TRUE_MS;
use crate::records::transfer::{Transfer, TransferFact, TransferStatus};

/// What never changes in a transfer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Terms {
    Deposit(i64),
    Fee(Amount),
    Withdrawal {
        id: Option<u64>,
        amount: i64,
        to: Option<[u8; 32]>,
    },
    /// Also an exit, a penalty or a leave.
    Close,
}

impl Terms {
    /// `None` for a line that each file works out for itself.
    fn of(&Transfer { id, status, amount, fee, to, .. }: &Transfer) -> Option<Self> {
        use TransferStatus::*;
        Some(match status {
            Deposited => Self::Deposit(amount),
            ChainFee => Self::Fee(fee),
            Withdrawing | Withdrawn | Cancelled | Elsewhere => {
                Self::Withdrawal { id, amount, to: to.map(|it| it.0) }
            }
            Left | Closing | Closed | Penalized => Self::Close,
            BroughtForward | Reversed | Corrected => return None,
        })
    }

    fn has_id(self) -> bool {
        matches!(self, Self::Withdrawal { id: Some(_), .. })
    }
}

/// What every copy of the wallet knows a transfer by.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    /// The one whose end it tells of.
    Channel(Tag),
    Output(OutPoint),
}

impl Name {
    fn of(transfer: &Transfer, closed: Option<Tag>) -> Option<Self> {
        closed.map(Self::Channel).or(transfer.output.map(Self::Output))
    }
}

impl TransferFact {
    fn name(&self) -> Option<Name> {
        Name::of(&self.transfer, self.closed)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Named(Terms, Name),
    /// With a coin that it has spent, as an id is paid twice if its user has allowed that.
    Order(Terms, Option<OutPoint>),
    /// With its second, and its rank among its writer's equal lines of that second.
    Moment(Terms, u64, usize),
}

/// How a stored row is known again, surest first. Its date may differ
/// from the diary's if a clock was wrong.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Clue {
    Named(Terms, Name),
    /// The second of a row that has a name, for a fact that has none.
    Retold(Terms, u64),
    Second(Terms, u64),
    Number(Terms, u64),
    Terms(Terms),
}

/// One transfer.
pub(super) struct Joined {
    /// The most that any source proves, with the number and the date of the earliest.
    pub told: TransferFact,
    pub stored: Option<Transfer>,
    /// This file made its row after the diary's writer had made that line.
    pub is_stored_late: bool,
    /// What the history is to show.
    pub line: Transfer,
    /// The numbers of the facts whose revisions are this line's.
    pub revised: Vec<u64>,
}

/// Of two lines for one close, the one that began first was made by the phone that saw it. Later,
/// only refunds change its amount.
fn weight(transfer: &Transfer, began_s: u64) -> impl Ord + use<> {
    let stage = match transfer.status {
        TransferStatus::Withdrawing | TransferStatus::Closing => 0,
        TransferStatus::Elsewhere => 1 + u8::from(transfer.is_unpaid_so_far()),
        TransferStatus::Cancelled => 3,
        _ => 4,
    };
    let bytes = Transfer { number: 0, ..*transfer }.encode();
    (stage, Reverse(began_s), Reverse(transfer.change()), bytes)
}

/// Each has the earliest first.
fn groups(mut facts: Vec<TransferFact>) -> Vec<(Terms, Vec<TransferFact>)> {
    facts.sort_by_key(|it| (it.began_s, it.place));
    let (mut groups, mut equals) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let mut made = BTreeMap::<_, Vec<_>>::new();
    for fact in facts.iter().filter(|it| it.spent.is_some()) {
        made.entry(Terms::of(&fact.transfer)).or_default().push(*fact);
    }
    for fact in facts {
        let Some(terms) = Terms::of(&fact.transfer) else { continue };
        let key = match fact.name() {
            Some(name) => Key::Named(terms, name),
            None if terms.has_id() => {
                let made = made.get(&Some(terms)).into_iter().flatten();
                let nearest = made.min_by_key(|it| it.began_s.abs_diff(fact.began_s));
                Key::Order(terms, fact.spent.or(nearest.and_then(|it| it.spent)))
            }
            None => {
                let volume = fact.place.map(|it| it.0);
                let places = equals.entry((terms, fact.began_s, volume)).or_default();
                places.push(fact.place);
                places.dedup();
                Key::Moment(terms, fact.began_s, places.len())
            }
        };
        groups.entry(key).or_insert((terms, Vec::new())).1.push(fact);
    }
    groups.into_values().collect()
}

/// `stored` has the history's transfers, each with its Unix time and the channel whose end
/// it tells of. Also gives those of which no fact tells.
pub(super) fn join(
    facts: Vec<TransferFact>,
    stored: impl Iterator<Item = (u64, Transfer, Option<Tag>)>,
) -> (Vec<Joined>, Vec<(u64, Transfer)>) {
    let (mut free, mut index) = (BTreeMap::new(), BTreeMap::<Clue, Vec<u64>>::new());
    for (created_ms, row, closed) in stored {
        let Some(terms) = Terms::of(&row) else { continue };
        let second = Clue::Second(terms, created_ms / 1000);
        let others = vec![second, Clue::Number(terms, row.number), Clue::Terms(terms)];
        for clue in Name::of(&row, closed).map_or(others, |it| {
            vec![Clue::Named(terms, it), Clue::Retold(terms, created_ms / 1000)]
        }) {
            index.entry(clue).or_default().push(row.number);
        }
        free.insert(row.number, (created_ms, row));
    }
    index.values_mut().for_each(|numbers| numbers.sort_by_key(|&it| Reverse(it)));
    let ways: [fn(Terms, &TransferFact) -> Option<Clue>; 5] = [
        |terms, fact| fact.name().map(|it| Clue::Named(terms, it)),
        |terms, fact| Some(Clue::Second(terms, fact.began_s)),
        |terms, fact| fact.name().is_none().then_some(Clue::Retold(terms, fact.began_s)),
        |terms, fact| fact.place.map(|(_, number)| Clue::Number(terms, number)),
        |terms, fact| {
            (terms.has_id() || fact.began_s < EARLIEST_TRUE_MS / 1000).then_some(Clue::Terms(terms))
        },
    ];
    let mut groups = Vec::from_iter(groups(facts).into_iter().map(|it| (it, None)));
    for way in ways {
        for ((terms, facts), row) in groups.iter_mut().filter(|it| it.1.is_none()) {
            *row = facts.iter().find_map(|fact| {
                let numbers = index.get_mut(&way(*terms, fact)?)?;
                std::iter::from_fn(|| numbers.pop()).find_map(|number| free.remove(&number))
            });
        }
    }
    let joined = groups.into_iter().map(|((_, facts), row)| Joined::of(&facts, row));
    (joined.collect(), free.into_values().collect())
}

impl Joined {
    fn of(facts: &[TransferFact], row: Option<(u64, Transfer)>) -> Self {
        let weigh = |it: &TransferFact| weight(&it.transfer, it.began_s);
        let first = facts[0];
        let best = *facts.iter().max_by_key(|it| weigh(it)).unwrap_or(&first);
        let number = row.map_or(first.transfer.number, |it| it.1.number);
        let transfer = Transfer { number, ..best.transfer };
        let better = row.filter(|(created_ms, row)| weight(row, created_ms / 1000) > weigh(&best));
        let place = facts.iter().find_map(|it| it.place);
        let revised = facts.iter().filter(|it| it.began_s <= best.began_s);
        let is_late = |(created_ms, _): (u64, _)| {
            (EARLIEST_TRUE_MS / 1000..created_ms / 1000).contains(&first.began_s)
        };
        Self {
            told: TransferFact { transfer, began_s: first.began_s, place, ..best },
            stored: row.map(|it| it.1),
            is_stored_late: first.place.is_some() && better.is_none() && row.is_some_and(is_late),
            line: better.map_or(transfer, |it| it.1),
            revised: revised.map(|it| it.transfer.number).collect(),
        }
    }
}
