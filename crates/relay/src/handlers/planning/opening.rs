//! The messages that open a trunk, on the guest and on the host.

use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost};
use tallyfern_channel::{Basis, Draft, Stake, Violation, require};
use tallyfern_wire::channel::{ChannelKind, Contribution, Open, Side};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{Amount, RelayId};

use super::MAX_TRUNKS;
use crate::borrows::PlanningHandler;
use crate::parts::channels::{Offered, Party, drop_offered};
use crate::parts::peers::{Applying, TRUNK_RESERVE, cap_for};

impl PlanningHandler<'_> {
    pub(super) fn drop_stalled_opening(&mut self, relay: RelayId) {
        if self.peers.opening(relay).is_under_way()
            && self.peers.trunks_mut(relay).on_opening_unfinished(self.chain.height())
        {
            self.peers.opening_mut(relay).on_given_up();
            self.drop_opening(relay);
        }
    }

    /// A host answers each step, and in order. So a guest can count off the answers that it has given up on.
    fn is_late_answer(&mut self, relay: RelayId) -> bool {
        self.settings.own_side(relay) == Side::Guest
            && self.peers.opening_mut(relay).count_off_answer()
    }

    /// Each trunk ties up the host's reserve, so the guest brings as much, unless the host wants the trunk.
    fn has_place_for(&mut self, relay: RelayId, guest_balance: Amount) -> bool {
        self.peers.trunks(relay).tags().len() < 8 * MAX_TRUNKS
            && self.unclosed_trunks(relay).count() < MAX_TRUNKS
            && (guest_balance >= TRUNK_RESERVE || self.wanted_trunk(relay).is_some())
    }

    /// Each side brings what it wants to send, and at least the cap (R11).
    fn trunk_stake(
        &mut self,
        relay: RelayId,
        cap: Amount,
        cost: impl Fn(Amount, usize) -> Amount,
    ) -> Option<Stake> {
        let wanted =
            self.wanted_trunk(relay).map(|(balance, _)| balance).filter(|&balance| balance > cap);
        if cap > self.settings.in_flight_cap()
            || self.peers.trunks(relay).is_resting(self.chain.height())
        {
            return None;
        } else if self.utxos.total() == 0 && self.channels.len() == 0 {
            // A new relay's first coins are on their way, and a shortage would outlast them.
            return None;
        } else if wanted.is_none() && cost(cap, 1) >= self.utxos.funds() / 4 * 3 {
            self.liquidity.note_shortage(self.chain.height());
            return None;
        }
        let balance = wanted.unwrap_or(cap + 1);
        let stake = self.staking().stake(balance, None, |coins| cost(balance, coins))?;
        tracing::info!(%relay, balance, cap, funds = self.utxos.funds(), "funding a trunk");
        Some(stake)
    }

    /// Whichever relay asks first names the cap, and the other may have far more to send. One that
    /// has been refused often takes what it is offered.
    fn larger_cap(&mut self, relay: RelayId, asked: Amount) -> Option<Amount> {
        let (_, cap) = self.wanted_trunk(relay)?;
        let is_too_small =
            asked < (cap / 2).max(cap_for(self.peers.trunks(relay).unmet())).min(cap);
        (is_too_small && self.peers.trunks(relay).cap_halvings() == 0).then_some(cap)
    }

    pub fn on_want_trunk(&mut self, relay: RelayId, cap: Amount) {
        if self.settings.own_side(relay) == Side::Guest && !self.is_opening_trunk(relay) {
            self.peers.trunks_mut(relay).on_asked();
            let cap = self.larger_cap(relay, cap).unwrap_or(cap);
            self.request_trunk(relay, cap);
            if !self.peers.opening(relay).is_under_way() {
                self.peers.tell(relay, ToPeer::OpenRefused);
            }
        }
    }

    pub(super) fn request_trunk(&mut self, relay: RelayId, in_flight_cap: Amount) {
        let Some(stake) = self.trunk_stake(relay, in_flight_cap, |balance, _| balance) else {
            return;
        };
        let (kind, guest) = (
            ChannelKind::trunk(in_flight_cap, self.settings.margins()),
            stake.contribution.clone(),
        );
        let request =
            Open::Request { kind, guest, host_balance: in_flight_cap + 1, splice_fee: None };
        self.peers.tell(relay, ToPeer::Open(Box::new(request)));
        self.peers.opening_mut(relay).apply(Applying::Requested(kind, Box::new(stake)));
    }

    fn drop_applying(&mut self, relay: RelayId) -> Option<Applying> {
        let applying = self.peers.opening_mut(relay).take_application()?;
        self.utxos.release_stake(applying.stake());
        Some(applying)
    }

    pub fn on_trunk_refused(&mut self, relay: RelayId) {
        if !self.is_late_answer(relay) {
            self.drop_applying(relay);
        }
        self.peers.trunks_mut(relay).on_refused();
    }

    pub fn on_trunk_open(&mut self, relay: RelayId, message: Open) -> Result<(), Violation> {
        if self.is_late_answer(relay) {
            return Ok(());
        }
        let (party, penalty_window) = (Party::Relay(relay), self.settings.directory.penalty_window);
        let offered = self.peers.opening_mut(relay).take_offer();
        let answer = match (self.settings.own_side(relay), self.drop_applying(relay), message) {
            (Side::Host, _, Open::Request { kind, guest, .. }) => {
                drop_offered(offered, self.utxos);
                self.accept_trunk(relay, kind, guest).unwrap_or(ToPeer::OpenRefused)
            }
            (Side::Host, _, Open::Signed(tx)) => {
                drop_offered(offered, self.utxos);
                let trunks: Vec<_> = self.peers.trunks(relay).tags().copied().collect();
                self.enrolling().on_funding_signed(trunks, tx);
                return Ok(());
            }
            (Side::Host, ..) if offered.is_none() && self.peers.opening(relay).has_given_up() => {
                self.peers.opening_mut(relay).forget_given_up();
                ToPeer::OpenRefused
            }
            (Side::Host, _, commit) => {
                ToPeer::Open(Box::new(self.enrolling().fund(offered, commit)?.1))
            }
            (_, Some(Applying::Requested(kind, stake)), accept) => {
                let names_own =
                    matches!(&accept, Open::Accept { host, .. } if self.utxos.has_any(&host.coins));
                require(!names_own, "a trunk's host names this relay's coins")?;
                let drafted =
                    Draft::commit(Basis { kind, penalty_window, splice: None }, *stake, accept);
                let (draft, commit) =
                    drafted.or(Err(Violation("the trunk offered is not valid")))?;
                draft.stake().coins().for_each(|coin| self.utxos.reserve(coin));
                self.peers.opening_mut(relay).apply(Applying::Committed(Box::new(draft)));
                ToPeer::Open(Box::new(commit))
            }
            (_, Some(Applying::Committed(draft)), fund) => {
                require(self.channels.get(&draft.tag()).is_none(), "a trunk is opened twice")?;
                let (funded, tx) = draft.sign(fund)?;
                let tag = self.enrolling().add_channel(party, funded, None);
                self.enrolling().on_funding_signed([tag], tx.clone());
                ToPeer::Open(Box::new(Open::Signed(tx)))
            }
            (_, None, _) => return Err(Violation("an opening message out of turn")),
        };
        self.peers.tell(relay, answer);
        Ok(())
    }

    fn accept_trunk(
        &mut self,
        relay: RelayId,
        kind: ChannelKind,
        guest: Contribution,
    ) -> Option<ToPeer> {
        let in_flight_cap = kind
            .in_flight_cap()
            .filter(|&cap| kind == ChannelKind::trunk(cap, self.settings.margins()))?;
        (self.has_place_for(relay, guest.balance) && !self.utxos.has_any(&guest.coins))
            .then_some(())?;
        if let Some(cap) = self.larger_cap(relay, in_flight_cap) {
            self.peers.tell(relay, ToPeer::OpenRefused);
            return Some(ToPeer::WantTrunk(cap));
        }
        let guest_coins = guest.coins.len().min(MAX_FUNDING_COINS);
        let stake = self.trunk_stake(relay, in_flight_cap, |balance, coins| {
            host_cost(kind, balance, coins + guest_coins)
        })?;
        let basis =
            Basis { kind, penalty_window: self.settings.directory.penalty_window, splice: None };
        let Ok((draft, answer)) = Draft::accept(basis, stake.clone(), guest) else {
            self.utxos.release_stake(&stake);
            return None;
        };
        let offered =
            Offered { draft, party: Party::Relay(relay), replaces: None, until_ms: u64::MAX };
        self.peers.opening_mut(relay).offer(offered);
        Some(ToPeer::Open(Box::new(answer)))
    }

    /// Frees the coins of the trunk that is being opened, if one is.
    pub fn drop_opening(&mut self, relay: RelayId) {
        drop_offered(self.peers.opening_mut(relay).take_offer(), self.utxos);
        self.drop_applying(relay);
    }
}
