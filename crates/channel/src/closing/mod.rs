//! Takes a channel from the decision to close, or the spend of its funding, to its last coin.
//!
//! [`Closing::resolve`] keeps nothing between calls, so restarts and reorgs need no handling.
//! Its caller:
//!
//! 1. Looks up any output that is new in `watch`, and resolves again if one is spent.
//! 2. Broadcasts `packages`. A rejection matters only for buying a pin out.
//! 3. Acts on a lock's `Fate` once its height is final.
//! 4. Repeats when a watched output is spent, when a preimage, a secret or a decision on a hold
//!    arrives, or at `wake_at`, until `done`.

mod breach;
mod claims;
mod current;
mod locks;
mod offers;
mod opening;
mod resolver;
mod successes;

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_wire::channel::{ClaimLock, Coin, Lock, Side};
use tallyfern_wire::crypto::{SignKey, Signature};
use tallyfern_wire::{Amount, Height, PaymentHash, Preimage, RevocationSecret, StateNumber};

use self::opening::Opener;
use crate::tx::{BUDGET, ChainView, FeeCoin};
use crate::{LiveState, Terms};

/// What one side knows of a channel that is ending.
#[derive(Clone, Copy)]
pub struct Closing<'a> {
    pub terms: &'a Terms,
    pub side: Side,
    pub key: &'a SignKey,
    /// Revoked states may be among them, so that their holds come back even if nobody punishes.
    pub live: &'a [LiveState],
    /// Whether to publish the newest signed commitment while the funding is unspent. Once this has
    /// been true, the side must never revoke that commitment.
    pub publish: bool,
    /// This side cannot tell whether `live` has been revoked since, so its towers may yet punish.
    pub may_be_behind: bool,
    /// The other side's secret for a state that it has revoked.
    pub their_secret: &'a dyn Fn(StateNumber) -> Option<RevocationSecret>,
    /// Preimages that may be shown on chain. A payee that keeps R4 uses `resolve_as_payee` instead.
    pub preimage: &'a dyn Fn(&PaymentHash) -> Option<Preimage>,
    pub hold: &'a dyn Fn(&Lock) -> HoldChoice,
}

/// What a side wants with a hold. The relay's record decides, and the chain only moves money (R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldChoice {
    /// The relay takes it with the preimage; the phone takes it back when it times out.
    Take,
    /// It is the other side's, and is not waited for.
    Leave,
    /// Not decided yet.
    Wait,
}

/// A receiver's consent that a published lock goes back to its offerer before its timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiver {
    /// This side has given the lock up. It signs that, and never takes the lock.
    Given,
    /// The receiver's signature, unchecked.
    Got(Signature),
    /// A relay's signatures on a hold and, unless a split has confirmed, on the early split. Unchecked.
    OfHold { split: Option<Signature>, hold: Signature },
    /// As `Got`, but the lock is to stand for now.
    InReserve(Signature),
}

type Waivers<'a> = &'a dyn Fn(&PaymentHash) -> Option<Waiver>;

/// One of a resolution's packages, for a side that has coins to back it with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bid {
    /// The channel's outputs that it spends. They name it from block to block.
    pub lot: Vec<OutPoint>,
    /// Of its last transaction.
    pub txid: Txid,
    /// What another party can take if it is late. It is 0 if there is no deadline.
    pub stake: Amount,
    /// The size of fee coin that it needs, if it cannot pay by itself.
    pub coin_wanted: Option<Amount>,
}

/// What a side puts behind its bid for a lot.
#[derive(Clone, Default)]
pub struct Backing<'a> {
    /// Only a child spends more than the first.
    pub coins: Vec<FeeCoin<'a>>,
    /// What it costs to replace a rival that lingers in the mempool. A race pays that up to its
    /// stake, as a dearer pin costs more to buy out than to lose to.
    pub pin: Amount,
    /// What it may pay instead, if the pin holds back other lots too.
    pub granted: Amount,
}

type Backer<'a> = &'a dyn Fn(&[OutPoint]) -> Backing<'a>;

/// The claim or trunk locks that one side or the other can lose if a commitment is late.
pub fn at_stake<'a>(terms: &Terms, live: impl IntoIterator<Item = &'a LiveState>) -> Amount {
    locked(terms, live, |_| true, |_| true)
}

fn locked<'a>(
    terms: &Terms,
    live: impl IntoIterator<Item = &'a LiveState>,
    lock_counts: impl Fn(&&Lock) -> bool,
    claim_counts: impl Fn(&&ClaimLock) -> bool,
) -> Amount {
    let sum = |LiveState { state, .. }: &LiveState| match terms.kind.is_trunk() {
        true => state.locks.iter().filter(&lock_counts).map(|it| it.amount).sum(),
        false => state.claims.iter().filter(&claim_counts).map(|it| it.amount + BUDGET).sum(),
    };
    live.into_iter().map(sum).max().unwrap_or(0)
}

/// What to do at one tip, and all that has happened up to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Resolution {
    /// Outputs whose spends matter. When one is new to the caller and already spent, the rest of
    /// this resolution is out of date: resolve again.
    pub watch: Vec<OutPoint>,
    /// To broadcast now, each a transaction or a parent and its child. Some may lose to a rival in
    /// the mempool, which needs no handling.
    pub packages: Vec<Vec<Transaction>>,
    /// To send to the other side: a signature for each lock that was given up and still stands.
    pub waivers: Vec<(PaymentHash, Signature)>,
    /// One for each package.
    pub bids: Vec<Bid>,
    /// The next tip at which to resolve again, even if no spend and no knowledge is new.
    pub wake_at: Option<Height>,
    /// `None` while the funding is unspent.
    pub ending: Option<Ending>,
    /// The holds or trunk locks of every live state.
    pub locks: BTreeMap<PaymentHash, Fate>,
    /// The payments in the claim locks of every live state.
    pub claims: BTreeMap<PaymentHash, Fate>,
    /// A claim lock stands whose preimages the phone lacks, or has kept back.
    pub has_unopened: bool,
    /// Confirmed payouts to this side's channel key, whether or not it has spent them since.
    pub coins: Vec<Coin>,
    /// By how much `coins` falls short of what this side has won, the host's reserve included.
    /// What fee coins paid is not counted.
    pub chain_fees: Amount,
    /// The value of the outputs that this side took by penalty, before fees.
    pub penalty_taken: Amount,
    /// Of the other side's revoked commitment: `Penalized` once this side has all that it could take,
    /// `Stolen` if some got away, and otherwise `Open`.
    pub penalty: Option<Fate>,
    /// The value of those that the other side took by penalty.
    pub penalty_suffered: Amount,
    /// The height of the last watched spend. Only a reorg to below it can change the outcome.
    pub last_spend: Option<Height>,
    /// The phone has yet to take an output that it cannot find from its seed alone. Only for its relay.
    pub guest_has_more: bool,
    /// Nothing is left to take or to learn, and the last spend is final.
    pub done: bool,
}

/// The spend of the funding output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    pub txid: Txid,
    pub height: Height,
    /// `None` for a friendly close or a splice.
    pub commitment: Option<Published>,
}

impl Ending {
    /// The guest has published a state that this side does not know.
    pub fn is_unknown_of_guest(&self) -> bool {
        self.commitment.is_some_and(|it| it.by == Side::Guest && it.standing == Standing::Unknown)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    pub by: Side,
    pub state: StateNumber,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Live,
    Revoked,
    /// This side has lost data, and can take only what the commitment pays it outright.
    Unknown,
    /// No commitment, and so no state: the host has left a summons unanswered. The exit has taken all
    /// that a penalty would.
    Unanswered,
}

/// What the chain has done with a lock. A height may not be final yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Open,
    Succeeded {
        preimage: Preimage,
        height: Height,
    },
    TimedOut {
        height: Height,
    },
    /// A revoked commitment was published, and its victim has the money.
    Penalized {
        height: Height,
    },
    /// A revoked commitment was published, and its publisher got away with the vault.
    Stolen {
        height: Height,
    },
    /// Not in what ended the channel: it was added later, or removed before.
    Absent,
    /// It went back to its offerer, with its receiver's waiver.
    Returned {
        height: Height,
    },
}

impl Closing<'_> {
    /// Only what this side would take. The other could else make it pay for a pin with locks that
    /// cost nothing.
    fn own_stake(&self) -> Amount {
        let is_known = |hash: &PaymentHash| (self.preimage)(hash).is_some();
        locked(
            self.terms,
            self.live,
            |lock| lock.offered_by == self.side || is_known(&lock.hash),
            |claim| claim.hashes.iter().all(is_known) == (self.side == Side::Guest),
        )
    }

    pub fn resolve(&self, chain: ChainView) -> Resolution {
        self.resolve_with(chain, &|_| None)
    }

    /// `opener` decides on each claim lock as a whole, and `preimage` is not asked.
    pub fn resolve_as_payee<'a>(
        &'a self,
        chain: ChainView<'a>,
        opener: Opener<'a>,
        waivers: Waivers<'a>,
    ) -> Resolution {
        let mut resolver = resolver::Resolver::new(*self, chain, waivers, &|_| Backing::default());
        resolver.opener = Some(opener);
        resolver.run()
    }

    /// For a trunk, some of whose locks may have been waived.
    pub fn resolve_with(&self, chain: ChainView, waivers: Waivers) -> Resolution {
        self.resolve_backed(chain, waivers, &|_| Backing::default())
    }

    /// For a side that has a coin for each bid, and hears what the mempool refuses.
    pub fn resolve_backed<'a>(
        &'a self,
        chain: ChainView<'a>,
        waivers: Waivers<'a>,
        backer: Backer<'a>,
    ) -> Resolution {
        resolver::Resolver::new(*self, chain, waivers, backer).run()
    }
}
