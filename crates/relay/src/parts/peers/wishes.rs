//! Which changes to a trunk a relay may ask for.

use tallyfern_channel::Channel;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::{Lock, Repayment, Side};
use tallyfern_wire::peer::Wish;

pub(crate) fn wish_hash(wish: &Wish) -> PaymentHash {
    match *wish {
        Wish::Add(Lock { hash, .. }) | Wish::Return(hash) | Wish::Repay(Repayment { hash, .. }) => {
            hash
        }
        Wish::Settle(preimage) => preimage.hash(),
    }
}

/// Whether a live state has a lock with this hash, or the update under way repays it.
pub(crate) fn is_proposed(channel: &Channel, hash: &PaymentHash) -> bool {
    channel.live_states().any(|live| live.state.lock(hash).is_some())
        || channel
            .pending_changes()
            .is_some_and(|it| it.repaid.iter().any(|paid| paid.hash == *hash))
}

/// Whether `wisher` may ask for this, and no update has granted it yet.
pub(crate) fn is_new(channel: &Channel, wish: &Wish, wisher: Side) -> bool {
    let hash = wish_hash(wish);
    let mut locks = channel.live_states().map(|live| live.state.lock(&hash));
    match wish {
        Wish::Add(Lock { offered_by: by, .. }) | Wish::Repay(Repayment { by, .. }) => {
            *by == wisher && !is_proposed(channel, &hash)
        }
        Wish::Settle(_) | Wish::Return(_) => {
            locks.all(|lock| lock.is_some_and(|it| it.offered_by != wisher))
        }
    }
}
