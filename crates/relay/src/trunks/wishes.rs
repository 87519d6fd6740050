//! Which changes to a trunk a relay may ask for, and which a guest agrees to.

use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::channel::{Changes, Lock, Repayment, Side};
use tallyfern_wire::peer::Wish;
use tallyfern_wire::{PaymentHash, Tag};

use crate::mail::Mailboxes;
use crate::payments::Payments;

pub(super) fn wish_hash(wish: &Wish) -> PaymentHash {
    match *wish {
        Wish::Add(Lock { hash, .. }) | Wish::Return(hash) | Wish::Repay(Repayment { hash, .. }) => {
            hash
        }
        Wish::Settle(preimage) => preimage.hash(),
    }
}

/// Whether a live state has a lock with this hash, or the update under way repays it.
pub(super) fn is_proposed(channel: &Channel, hash: &PaymentHash) -> bool {
    channel.live_states().any(|live| live.state.lock(hash).is_some())
        || channel
            .pending_changes()
            .is_some_and(|it| it.repaid.iter().any(|paid| paid.hash == *hash))
}

/// Whether `wisher` may ask for this, and no update has granted it yet.
pub(super) fn is_new(channel: &Channel, wish: &Wish, wisher: Side) -> bool {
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

/// The guest gives up nothing that it has not wished to.
pub(super) fn approve(
    changes: &Changes,
    tag: Tag,
    payments: &Payments,
    mail: &Mailboxes,
) -> Result<(), Violation> {
    let was_wished = |wish: Wish| {
        let payment = payments.get(&wish_hash(&wish));
        payment.is_some_and(|it| it.trunk == Some(tag) && it.wish(Side::Guest) == wish)
    };
    let mut added = changes.added.iter().filter(|lock| lock.offered_by == Side::Guest);
    require(added.all(|&lock| was_wished(Wish::Add(lock))), "it adds a lock that was not offered")?;
    let is_kept = |hash| mail.behind(tag, hash).is_some();
    require(!changes.returned.iter().any(is_kept), "it takes back a lock that is in use")?;
    let repaid = changes.repaid.iter().filter(|repayment| repayment.by == Side::Guest);
    let is_owed = repaid.clone().is_sorted_by(|a, b| a.hash < b.hash)
        && repaid.copied().map(Wish::Repay).all(was_wished);
    require(is_owed, "it takes what is not owed")
}
