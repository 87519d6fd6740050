//! Whether a channel that has ended left the wallet with a payment that its payer got back (R5).

use bitcoin::Txid;
use tallyfern_channel::closing::Standing;
use tallyfern_wire::{Height, PaymentHash};

use crate::records::home::{Home, Undone};
use crate::records::incoming::{Incoming, awaits_only_verdict};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Debt {
    /// The close has yet to be read.
    Undecided,
    Owed,
    /// The close came before the restore. Only the diary knows whether a lost phone has repaid since.
    OwedAtClose,
    /// The close never paid it, or its channel was forfeited whole.
    NotOwed,
    /// An earlier phone may have handed it back, or may have kept it.
    Unprovable,
}

impl Debt {
    /// `home` has been set aside. `restored_at` is `None` during a restore, and 0 with none.
    pub fn of(got: &Incoming, home: &Home, restored_at: Option<Height>) -> Self {
        let ending = home.report().and_then(|report| report.ending);
        let Some((ending, restored_at)) = ending.zip(restored_at) else { return Self::Undecided };
        let is_forfeit = |it| matches!(it, Standing::Revoked | Standing::Unanswered);
        if home.undone == Undone::Final
            || ending.commitment.is_some_and(|it| is_forfeit(it.standing))
        {
            return Self::NotOwed;
        } else if !(got.settled && got.guarded) {
            return if home.is_closed() { Self::NotOwed } else { Self::Undecided };
        }
        let published = ending.commitment.map(|it| it.state);
        if home.is_restored() {
            let is_kept = published.is_some_and(|number| {
                got.paying_state_up_to(number).is_some_and(|from| from <= number)
                    || is_locked_in(got, home, ending.txid)
            });
            return match is_kept {
                true if ending.height <= restored_at => Self::OwedAtClose,
                true => Self::Owed,
                false => Self::Unprovable,
            };
        }
        let is_repaid = published > Some(home.channel.state().number) && is_repaying(home, got);
        match is_repaid {
            true => Self::NotOwed,
            false if ending.height <= restored_at => Self::OwedAtClose,
            false => Self::Owed,
        }
    }

    /// No phone repays in a later channel before towers have a page that says so. `has_all_pages` is
    /// `None` while some server that could tell is silent, and may yet bring the proof.
    pub fn by_diary(self, has_all_pages: Option<bool>) -> Self {
        match (self, has_all_pages) {
            (Self::OwedAtClose, Some(true)) => Self::Owed,
            (Self::OwedAtClose, Some(false)) => Self::Unprovable,
            (Self::Unprovable, None) => Self::Undecided,
            _ => self,
        }
    }

    /// For a payment that a restore has found pending. The lost phone may have shown it as received,
    /// and only the whole diary proves that it has not. If pages are lost, the money is kept.
    pub fn of_restored_claim(self, has_all_pages: Option<bool>) -> Self {
        match (self.by_diary(has_all_pages), has_all_pages) {
            (_, None) => Self::Undecided,
            (Self::Owed, Some(false)) => Self::Unprovable,
            (debt, _) => debt,
        }
    }
}

/// Whether a restored channel may have paid it by a timely claim on chain, which proves it delivered.
/// Such a channel stays closing until the claim is buried, and the payment is then received.
pub(crate) fn awaits_burial(got: &Incoming, home: &Home) -> bool {
    let ending = home.report().and_then(|report| report.ending);
    let ending = ending.filter(|it| it.height <= got.face.expiry);
    (awaits_only_verdict(got) && home.is_restored() && !home.is_closed())
        && ending.is_some_and(|it| is_locked_in(got, home, it.txid))
}

fn is_locked_in(got: &Incoming, home: &Home, commitment: Txid) -> bool {
    let mut states = home.states().filter(|it| home.is_commitment_of(it, commitment));
    states.any(|state| state.claimed_hashes().any(|it| *it == got.face.hash))
}

/// Whether the phone has signed an update that hands it back.
pub(crate) fn is_repaying(home: &Home, got: &Incoming) -> bool {
    let mut repaid = home.channel.pending_changes().into_iter().flat_map(|it| &it.repaid);
    repaid.any(|it| it.hash == got.face.hash)
}

/// Whether an earlier channel has paid it. Only `HandBack` offers such a debt, once its page is stored.
pub(crate) fn is_carried(hash: &PaymentHash, ended: &[Home]) -> bool {
    ended.iter().any(|home| home.shown.contains(hash))
}
