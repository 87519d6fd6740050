//! What a restored channel's close shows of payments that neither the diary nor a backup has.

use tallyfern_channel::closing::{Ending, Standing};
use tallyfern_wire::StateNumber;
use tallyfern_wire::channel::Coin;

use crate::borrows::RecoverChannelHandler;
use crate::records::home::{Home, funding_txid};

impl RecoverChannelHandler<'_> {
    /// If the lost phone has spent the payout of a channel that the diary has open, and no later one
    /// is known, any relay may have that.
    pub(super) fn suspect_later_channel(&mut self) {
        let restored = self.channels.homes().filter(|it| it.is_restored());
        let latest = restored.max_by_key(|it| it.index).filter(|_| self.recovery.restore.is_none());
        if latest.is_some_and(|it| self.diary.is_outlived(&it.ticket.tag)) {
            let relays = self.directory.relays.iter().filter(|it| !it.status.has_ended());
            relays.for_each(|it| self.diary.await_relay(it.id));
        }
    }

    /// A relay can give an old state in its backup, or no channel at all, and publish the last state.
    pub(super) fn weigh_published_states(&mut self) {
        for home in self.channels.homes().filter(|it| it.is_restored()) {
            if let Some(state) = hidden_state(home) {
                self.diary.weigh_hidden_state(&home.ticket, state);
            }
        }
    }

    /// A relay that is out of service may never answer. It has no payment to add if it has closed
    /// each channel in the state that the wallet knows.
    pub(super) fn excuse_ended_relays(&mut self) {
        let homes = || self.channels.homes();
        let is_explained = |home: &Home| match home.report().and_then(|it| it.ending) {
            Some(Ending { commitment: Some(published), .. }) => {
                // Only its payout shows that an unknown state has added no hold.
                let is_read = published.standing == Standing::Unknown && home.is_closed();
                (published.standing == Standing::Live || is_read)
                    && published.state >= home.channel.state().number
                    && hidden_state(home).is_none()
            }
            Some(splice) => homes()
                .any(|it| it.ticket.relay == home.ticket.relay && funding_txid(it) == splice.txid),
            None => false,
        };
        for relay in homes().filter(|it| it.is_restored()).map(|it| it.ticket.relay) {
            if self.directory.status(relay).has_ended()
                && self.diary.may_excuse(relay)
                && homes().filter(|it| it.ticket.relay == relay).all(is_explained)
            {
                self.diary.weigh_backup(relay, None, None);
            }
        }
    }
}

fn hidden_state(home: &Home) -> Option<StateNumber> {
    let Ending { txid, commitment, .. } = home.report()?.ending?;
    let published = commitment.filter(|it| it.standing == Standing::Unknown)?.state;
    // An update that only ends delivered holds gets no page, and a relay forgets a closed channel.
    let known = home.channel.state();
    let pays_less = |it: &Coin| it.outpoint.txid == txid && it.amount < known.balances.guest;
    let payout = home.report()?.coins.iter().max_by_key(|it| it.amount);
    let has_spent = payout.map_or(home.is_closed() && known.balances.guest > 0, pays_less);
    let unwritten = u64::from(!home.has_had_backup && !known.locks.is_empty() && !has_spent);
    let is_hidden = published > known.number + unwritten
        && home.unheard_published_as(txid).is_none()
        && !home.states().any(|it| home.is_commitment_of(it, txid));
    is_hidden.then_some(published)
}
