//! The messages that open a trunk, on the guest and on the host.

use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost};
use tallyfern_channel::{Basis, Draft, Stake, Violation, require};
use tallyfern_wire::channel::{ChannelKind, Contribution, Open, Side};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{Amount, RelayId};

use crate::borrows::FollowPlanHandler;
use crate::parts::channels::{Offered, Party, drop_offered};
use crate::parts::peers::Applying;
use crate::plan::{Bid, MAX_TRUNKS, SMALL, Size, TRUNK_RESERVE};

impl FollowPlanHandler<'_> {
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
    fn has_place_for(&self, relay: RelayId, guest_balance: Amount) -> bool {
        self.peers.trunks(relay).tags().len() < 8 * MAX_TRUNKS
            && self.position().unclosed_trunks(relay).count() < MAX_TRUNKS
            && (guest_balance >= TRUNK_RESERVE || self.plan().to_open(relay).is_some())
    }

    fn trunk_stake(
        &mut self,
        relay: RelayId,
        Size { balance, cap }: Size,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Stake> {
        (!self.peers.trunks(relay).is_resting(self.chain.height())).then_some(())?;
        let stake = self.stake_coins().stake_on_trunk(balance, cost)?;
        tracing::info!(%relay, balance, cap, funds = self.utxos.funds(), "funding a trunk");
        Some(stake)
    }

    /// Gives what to fund if the relay takes the peer's `cap`. If not it refuses, and may name another.
    fn haggle(&mut self, relay: RelayId, cap: Amount) -> Option<Size> {
        let (plan, height) = (self.plan(), self.chain.height());
        let trunks = self.peers.trunks_mut(relay);
        if let Some(size) = trunks.haggle().agreed(cap, height) {
            trunks.on_cap_granted(cap);
            return Some(size);
        }
        let bid = trunks.haggle().on_bid(self.context.now_ms);
        let answer = plan.answer(relay, cap, bid);
        if answer.is_some_and(|it| it.cap == cap) {
            trunks.on_cap_granted(cap);
            return answer;
        } else if bid.insists() {
            trunks.on_cap_denied(cap, height);
        } else if bid == Bid::First && answer.is_none() {
            // With no coins the relay can name no cap, so the peer cannot insist.
            [cap, cap.min(SMALL.cap)].into_iter().for_each(|it| trunks.on_cap_denied(it, height));
        }
        let haggle = trunks.haggle();
        let counter = match (answer, bid) {
            (None, Bid::Counter | Bid::Lowered) => plan
                .to_insist_on(relay, haggle.insisted_on())
                .inspect(|it| haggle.on_insisted(it.cap)),
            (_, Bid::Last | Bid::Repeated) => None,
            _ => answer.inspect(|it| haggle.on_countered(cap, it.cap)),
        };
        self.peers.tell(relay, ToPeer::OpenRefused);
        counter.into_iter().for_each(|size| self.ask_for_trunk(relay, size));
        None
    }

    pub fn on_want_trunk(&mut self, relay: RelayId, cap: Amount) {
        if self.peers.opening(relay).is_under_way() {
            self.peers.trunks_mut(relay).haggle().on_crossed(self.chain.height());
        }
        if self.settings.own_side(relay) == Side::Guest
            && !self.is_opening_trunk(relay)
            && let Some(size) = self.haggle(relay, cap)
        {
            self.request_trunk(relay, size);
        }
    }

    pub(super) fn ask_for_trunk(&mut self, relay: RelayId, size: Size) {
        match self.settings.own_side(relay) {
            Side::Host => {
                self.peers.trunks_mut(relay).haggle().on_wanted(size, self.chain.height());
                self.peers.tell(relay, ToPeer::WantTrunk(size.cap))
            }
            Side::Guest => self.request_trunk(relay, size),
        }
    }

    fn request_trunk(&mut self, relay: RelayId, size: Size) {
        let Some(stake) = self.trunk_stake(relay, size, |_| size.balance) else { return };
        let (kind, guest) =
            (ChannelKind::trunk(size.cap, self.settings.margins()), stake.contribution.clone());
        let request = Open::Request { kind, guest, host_balance: size.cap + 1, splice_fee: None };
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
        self.peers.trunks_mut(relay).haggle().on_refused(self.context.now_ms);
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
                match self.requested_cap(relay, kind, &guest).map(|cap| self.haggle(relay, cap)) {
                    Some(None) => return Ok(()),
                    Some(Some(size)) => self.accept_trunk(relay, (kind, size), guest),
                    None => None,
                }
                .unwrap_or(ToPeer::OpenRefused)
            }
            (Side::Host, _, Open::Signed(tx)) => {
                drop_offered(offered, self.utxos);
                let trunks: Vec<_> = self.peers.trunks(relay).tags().copied().collect();
                self.enrol_channel().on_funding_signed(trunks, tx);
                return Ok(());
            }
            (Side::Host, ..) if offered.is_none() && self.peers.opening(relay).has_given_up() => {
                self.peers.opening_mut(relay).forget_given_up();
                ToPeer::OpenRefused
            }
            (Side::Host, _, commit) => {
                ToPeer::Open(Box::new(self.enrol_channel().fund(offered, commit)?.1))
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
                let tag = self.enrol_channel().add_channel(party, funded, None);
                self.enrol_channel().on_funding_signed([tag], tx.clone());
                ToPeer::Open(Box::new(Open::Signed(tx)))
            }
            (_, None, _) => return Err(Violation("an opening message out of turn")),
        };
        self.peers.tell(relay, answer);
        Ok(())
    }

    /// `None` if the host would refuse whatever the cap.
    fn requested_cap(
        &self,
        relay: RelayId,
        kind: ChannelKind,
        guest: &Contribution,
    ) -> Option<Amount> {
        kind.in_flight_cap().filter(|&cap| {
            kind == ChannelKind::trunk(cap, self.settings.margins())
                && self.has_place_for(relay, guest.balance)
                && !self.utxos.has_any(&guest.coins)
        })
    }

    fn accept_trunk(
        &mut self,
        relay: RelayId,
        (kind, size): (ChannelKind, Size),
        guest: Contribution,
    ) -> Option<ToPeer> {
        let guest_coins = guest.coins.len().min(MAX_FUNDING_COINS);
        let cost = |coins| host_cost(kind, size.balance, coins + guest_coins);
        let stake = self.trunk_stake(relay, size, cost)?;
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
