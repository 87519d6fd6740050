//! What a restored channel's close shows of payments that neither the diary nor a backup has.

use tallyfern_channel::closing::{Ending, Standing};
use tallyfern_wire::StateNumber;
use tallyfern_wire::channel::Coin;

use crate::borrows::{FollowingHandler, RecoveringHandler};
use crate::records::home::{Home, Line};

impl FollowingHandler<'_> {
    /// The lost phone has spent this line's payout. If no later channel is known, any relay may have one.
    pub(super) fn suspect_later_channel(&mut self, line: Line) {
        let restored = self.channels.homes().filter(|it| it.is_restored());
        if restored.max_by_key(|it| it.index).is_some_and(|it| it.line == line) {
            let relays = self.directory.relays.iter().filter(|it| !it.status.has_ended());
            relays.for_each(|it| self.diary.await_relay(it.id));
        }
    }
}

impl RecoveringHandler<'_> {
    /// A relay can give an old state in its backup, or no channel at all, and publish the last state.
    pub(super) fn weigh_published_states(&mut self) {
        for home in self.channels.homes().filter(|it| it.is_restored()) {
            if let Some(state) = hidden_state(home) {
                self.diary.weigh_hidden_state(&home.ticket, state);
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
    let has_spent = home.report()?.coins.iter().max_by_key(|it| it.amount).is_some_and(pays_less);
    let unwritten = u64::from(!home.has_had_backup && !known.locks.is_empty() && !has_spent);
    let is_hidden = published > known.number + unwritten
        && home.unheard_published_as(txid).is_none()
        && !home.states().any(|it| home.is_commitment_of(it, txid));
    is_hidden.then_some(published)
}
