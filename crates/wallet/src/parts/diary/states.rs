//! A channel's state in few bytes: enough to know its commitment on chain and to split its vault.
//! It has no signature on a commitment, so nobody can publish it from a diary (R8).

use serde::{Deserialize, Serialize};
use tallyfern_channel::{LiveState, State};
use tallyfern_wire::channel::{ClaimLock, Lock, Side, Sides};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::{Amount, Height, PaymentHash, RevocationHash, StateNumber};

use crate::parts::diary::assurance::Told;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BriefState {
    number: StateNumber,
    balances: Sides<Amount>,
    holds: Vec<Listed<Lock>>,
    claims: Vec<BriefClaim>,
    host: Keys,
    /// A phone may publish while it reaches no tower, and only these open a vault with holds.
    guest: Option<Keys>,
}

/// For one side's commitment: its revocation hash, and the relay's signature on its split.
type Keys = (RevocationHash, Option<Signature>);

#[derive(Clone, Serialize, Deserialize)]
struct BriefClaim {
    hashes: Vec<Listed<PaymentHash>>,
    amount: Amount,
    timeout: Height,
    window: u16,
}

#[derive(Clone, Serialize, Deserialize)]
enum Listed<T> {
    /// So many payments of the volume, from this number on.
    Payments(u64, u16),
    Other(T),
}

impl BriefState {
    /// The two functions give the numbers of the payments that the diary has.
    pub fn new(
        LiveState { state, their_splits, .. }: &LiveState,
        is_publishing: bool,
        held: impl Fn(&Lock) -> Option<u64>,
        claimed: impl Fn(&PaymentHash) -> Option<u64>,
    ) -> Self {
        let mut holds = Vec::from_iter(state.locks.iter().map(|hold| (held(hold), *hold)));
        holds.sort_by_key(|(number, _)| *number);
        let claim = |lock: &ClaimLock| {
            let (amount, timeout, window) = (lock.amount, lock.marked_timeout(), lock.window);
            let hashes = list(lock.hashes.iter().map(|hash| (claimed(hash), *hash)));
            BriefClaim { hashes, amount, timeout, window }
        };
        let keys = |side: Side| (state.revocation_hashes[side], their_splits.map(|it| it[side]));
        Self {
            number: state.number,
            balances: state.balances,
            holds: list(holds),
            claims: state.claims.iter().map(claim).collect(),
            host: keys(Side::Host),
            guest: (is_publishing || !state.locks.is_empty()).then(|| keys(Side::Guest)),
        }
    }

    /// Of two for one channel, the greater says more.
    pub fn rank(&self) -> (StateNumber, bool) {
        (self.number, self.guest.is_some())
    }

    pub fn told(&self) -> Told {
        Told { state: self.number, balance: self.balances.guest }
    }

    /// `None` if a page that began one of its payments is missing.
    pub fn whole(
        &self,
        hold_of: impl Fn(u64) -> Option<Lock>,
        hash_of: impl Fn(u64) -> Option<PaymentHash>,
    ) -> Option<LiveState> {
        let mut locks = unlist(&self.holds, hold_of)?;
        locks.sort_by_key(|hold| hold.hash);
        let claim = |&BriefClaim { ref hashes, amount, timeout, window }| {
            Some(ClaimLock::from_marked(unlist(hashes, &hash_of)?, amount, timeout, window))
        };
        let claims = self.claims.iter().map(claim).collect::<Option<_>>()?;
        // The relay's keys fit no commitment of the phone's, which is then one that it does not know.
        let (host, guest) = (self.host, self.guest.unwrap_or(self.host));
        let revocation_hashes = Sides { host: host.0, guest: guest.0 };
        let state = State {
            number: self.number,
            balances: self.balances,
            locks,
            claims,
            revocation_hashes,
        };
        let their_splits = host.1.zip(guest.1).map(|(host, guest)| Sides { host, guest });
        Some(LiveState { their_splits, ..LiveState::unsigned(state) })
    }

    /// For one that cannot be made whole. It fits no commitment, and still shows the balance.
    pub fn without_locks(&self) -> LiveState {
        let hash = self.host.0;
        LiveState::unsigned(State {
            number: self.number,
            balances: self.balances,
            locks: Vec::new(),
            claims: Vec::new(),
            revocation_hashes: Sides { host: hash, guest: hash },
        })
    }
}

fn list<T>(items: impl IntoIterator<Item = (Option<u64>, T)>) -> Vec<Listed<T>> {
    let mut listed = Vec::new();
    for (number, item) in items {
        match (number, listed.last_mut()) {
            (Some(number), Some(Listed::Payments(first, count)))
                if *first + u64::from(*count) == number =>
            {
                *count += 1
            }
            (Some(number), _) => listed.push(Listed::Payments(number, 1)),
            (None, _) => listed.push(Listed::Other(item)),
        }
    }
    listed
}

fn unlist<T: Clone>(listed: &[Listed<T>], find: impl Fn(u64) -> Option<T>) -> Option<Vec<T>> {
    let mut items = Vec::new();
    for entry in listed {
        match entry {
            &Listed::Payments(first, count) => {
                for number in first..first.saturating_add(count.into()) {
                    items.push(find(number)?);
                }
            }
            Listed::Other(item) => items.push(item.clone()),
        }
        (items.len() <= MAX_HOLDS).then_some(())?;
    }
    Some(items)
}
