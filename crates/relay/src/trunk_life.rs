//! Opening trunks ahead of need, beside the old ones, and retiring those whose funds lie idle.

use bitcoin::TxIn;
use tallyfern_channel::tx::{Farewell, MAX_FUNDING_COINS, host_cost, lock_cost, reserve};
use tallyfern_channel::{Basis, Channel, Draft, Stake, Violation, require};
use tallyfern_wire::channel::{ChannelKind, Contribution, Open, Side, Sides};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{Amount, Height, RelayId, Tag};

use crate::Relay;
use crate::channels::{ChannelRecord, Party, Phase};
use crate::opening::Offered;
use crate::trunks::{Trunk, in_flight_cap};

/// A trunk that has not confirmed in this long is asked for again.
const RETRY_BLOCKS: Height = 10;
/// A retiring trunk carries on for this long, while its successor opens.
const HANDOVER_BLOCKS: Height = 3;
/// A younger trunk is not retired: its funds were wanted there a moment ago.
const MIN_AGE_BLOCKS: Height = 5;
/// Trunks with one peer that are open or opening.
const MAX_TRUNKS: usize = 32;
/// With more open trunks than this, a drained one is retired even if funds are plentiful.
const USUAL_TRUNKS: usize = 3;
const MIN_BALANCE: Amount = 100_000;

/// A cap is this part of a trunk's balance. A smaller one ties less up, and lets less through at once.
const CAP_PART: Amount = 5;
const SHORT_CAP_PART: Amount = 7;
const ANY_TRUNK: ChannelKind = ChannelKind::trunk(0, Margins::LONG);
pub(crate) const TRUNK_RESERVE: Amount = reserve(ANY_TRUNK);

/// Each direction has half of a cap, and a large payment must fit beside the small ones.
pub(crate) fn cap_for(payment: Amount) -> Amount {
    if payment == 0 { 0 } else { (3 * payment).max(2 * (payment + lock_cost(ANY_TRUNK))) }
}

/// The guest's part in opening a trunk.
pub(crate) enum Applying {
    Requested(ChannelKind, Box<Stake>),
    Committed(Box<Draft>),
}

impl Applying {
    fn stake(&self) -> &Stake {
        match self {
            Applying::Requested(_, stake) => stake,
            Applying::Committed(draft) => draft.stake(),
        }
    }
}

impl Relay {
    fn own_side(&self, relay: RelayId) -> Side {
        if self.settings.id < relay { Side::Host } else { Side::Guest }
    }

    /// The trunks that are open or about to be, and not retiring.
    fn lasting_trunks(&self, relay: RelayId) -> impl Iterator<Item = (Tag, &Trunk, &Channel)> {
        self.peers[relay].trunks.iter().filter_map(|(tag, trunk)| {
            let record = self.channels.get(tag)?;
            let lasts = match &record.phase {
                Phase::Funding(funding) => {
                    !funding.abandoned && self.height() < record.signed_at + RETRY_BLOCKS
                }
                _ => record.is_open() && !trunk.is_retiring() && !self.is_unfunded(tag),
            };
            lasts.then_some((*tag, trunk, &*record.channel))
        })
    }

    /// Those of them beside which this relay needs no other. One of an outdated kind is used
    /// only until it has a successor.
    fn serving_trunks(&self, relay: RelayId) -> impl Iterator<Item = Tag> {
        let unmet = self.peers[relay].trunks.unmet();
        self.lasting_trunks(relay).filter_map(move |(tag, trunk, channel)| {
            let cap = in_flight_cap(channel);
            let serves = Trunk::spare(channel, channel.side()) >= cap / 2
                && cap >= cap_for(unmet)
                && !trunk.is_jammed(channel)
                && !channel.terms().kind.is_outdated_trunk();
            serves.then_some(tag)
        })
    }

    /// The trunks that are funded and in use, or whose money will be back at once.
    fn counted_trunks(&self, relay: RelayId) -> impl Iterator<Item = &Channel> {
        self.peers[relay].trunks.tags().filter_map(|tag| {
            let is_live = |it: &&ChannelRecord| it.is_alive() || self.agreed_payout(tag).is_some();
            let record = self.channels.get(tag).filter(is_live)?;
            (!self.is_still_in_purse(tag) && !self.is_unfunded(tag)).then_some(&*record.channel)
        })
    }

    /// What the relay can send `relay` as its trunks stand.
    pub(crate) fn spare_on_trunks(&self, relay: RelayId) -> Amount {
        self.counted_trunks(relay).map(|channel| Trunk::spare(channel, channel.side())).sum()
    }

    /// What it would have back from them.
    pub(crate) fn own_on_trunks(&self, relay: RelayId) -> Amount {
        let own = |it: &Channel| {
            let reserve = if it.side() == Side::Host { reserve(it.terms().kind) } else { 0 };
            it.state().balances[it.side()] + reserve
        };
        self.counted_trunks(relay).map(own).sum()
    }

    /// Until a funding confirms, its coins count as the purse's.
    fn is_still_in_purse(&self, tag: &Tag) -> bool {
        let is_own = |input: &TxIn| self.purse.spendable(input.previous_output).is_some();
        self.funding(tag)
            .is_some_and(|it| it.tx.as_ref().is_none_or(|tx| tx.input.iter().any(is_own)))
    }

    /// What the relay has yet to send `relay`: undecided payments, and debts that no trunk has taken.
    pub(crate) fn need(&self, relay: RelayId) -> Amount {
        let debts = self.payments.debts_to(relay).filter_map(|hash| self.payments.get(&hash));
        // What is held for a retired relay's phones waits for them to move.
        let is_retired = self.settings.directory.status(relay).has_ended();
        let held = if is_retired { 0 } else { self.payments.held_for(relay) };
        held + debts.map(|payment| payment.face.amount).sum::<Amount>()
    }

    /// The balance and the cap of the trunk that this relay lacks, if it lacks one and can pay.
    fn wanted_trunk(&mut self, relay: RelayId) -> Option<(Amount, Amount)> {
        let (peer, side) = (&self.peers[relay], self.own_side(relay));
        let (need, unmet, halvings) =
            (self.need(relay), peer.trunks.unmet(), peer.trunks.cap_halvings());
        let spare: Amount = self.lasting_trunks(relay).map(|(.., it)| Trunk::spare(it, side)).sum();
        let is_served = self.serving_trunks(relay).next().is_some();
        let directory = &self.settings.directory;
        let is_leaving =
            [relay, self.settings.id].iter().any(|&it| directory.status(it).has_ended());
        if (is_served && spare >= need) || (need == 0 && (is_leaving || self.is_short())) {
            return None;
        }
        let funds = self.funds().saturating_sub(TRUNK_RESERVE);
        let even_share = funds / (4 * self.other_relays().count() as Amount);
        let wanted = even_share.max(need.saturating_sub(spare) * 2).max(2 * cap_for(unmet));
        let balance = wanted.min(self.settings.trunk_balance).min(funds / 4 * 3);
        if balance < wanted.min(self.settings.trunk_balance) {
            self.note_shortage();
        }
        let host_extra = host_cost(ANY_TRUNK, 0, 2 * MAX_FUNDING_COINS);
        let balance = balance.min(self.purse.reach().saturating_sub(host_extra));
        let part = if self.is_short() { SHORT_CAP_PART } else { CAP_PART };
        let cap =
            ((balance / part) >> halvings).max(cap_for(unmet)).min(self.settings.in_flight_cap());
        let least =
            MIN_BALANCE.min(self.settings.trunk_balance).max(if is_served { spare / 2 } else { 0 });
        let is_worth = balance >= least && balance > cap + unmet;
        if !is_worth && unmet > 0 {
            self.note_shortage();
        }
        is_worth.then_some((balance, cap))
    }

    /// Once a block, and when a link comes up.
    pub(crate) fn plan_trunks(&mut self, relay: RelayId) {
        if self.link_to(relay).is_none() {
            return;
        }
        self.drop_stalled_opening(relay);
        self.retire_trunks(relay);
        if let Some((_, cap)) = self.wanted_trunk(relay).filter(|_| !self.is_opening_trunk(relay)) {
            match self.own_side(relay) {
                Side::Host => self.tell_peer(relay, ToPeer::WantTrunk(cap)),
                Side::Guest => self.request_trunk(relay, cap),
            }
        }
    }

    fn drop_stalled_opening(&mut self, relay: RelayId) {
        let (height, peer) = (self.height(), self.peer(relay));
        let has_coins = peer.applying.is_some() || peer.offered.is_some();
        if has_coins && peer.trunks.on_opening_unfinished(height) {
            peer.given_up += 1;
            let offered = peer.offered.take();
            self.drop_offered(offered);
            self.drop_applying(relay);
        }
    }

    /// A host answers each step, and in order. So a guest can count off the answers that it has given up on.
    fn is_late_answer(&mut self, relay: RelayId) -> bool {
        let is_late = self.own_side(relay) == Side::Guest && self.peers[relay].given_up > 0;
        self.peer(relay).given_up -= u32::from(is_late);
        is_late
    }

    fn unclosed_trunks(&self, relay: RelayId) -> impl Iterator<Item = &ChannelRecord> {
        let records = self.peers[relay].trunks.tags().filter_map(|tag| self.channels.get(tag));
        records.filter(|it| it.is_alive())
    }

    /// Each trunk ties up the host's reserve, so the guest brings as much, unless the host wants the trunk.
    fn has_place_for(&mut self, relay: RelayId, guest_balance: Amount) -> bool {
        self.peers[relay].trunks.tags().len() < 8 * MAX_TRUNKS
            && self.unclosed_trunks(relay).count() < MAX_TRUNKS
            && (guest_balance >= TRUNK_RESERVE || self.wanted_trunk(relay).is_some())
    }

    fn is_opening_trunk(&self, relay: RelayId) -> bool {
        let peer = &self.peers[relay];
        peer.applying.is_some()
            || peer.offered.is_some()
            || self.unclosed_trunks(relay).count() >= MAX_TRUNKS
            || self.lasting_trunks(relay).any(|(tag, ..)| self.funding(&tag).is_some())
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
        if cap > self.settings.in_flight_cap() || self.peers[relay].trunks.is_resting(self.height())
        {
            return None;
        } else if self.purse.total() == 0 && self.channels.len() == 0 {
            // A new relay's first coins are on their way, and a shortage would outlast them.
            return None;
        } else if wanted.is_none() && cost(cap, 1) >= self.funds() / 4 * 3 {
            self.note_shortage();
            return None;
        }
        let balance = wanted.unwrap_or(cap + 1);
        let stake = self.stake(balance, None, |coins| cost(balance, coins))?;
        tracing::info!(%relay, balance, cap, funds = self.funds(), "funding a trunk");
        Some(stake)
    }

    /// Whichever relay asks first names the cap, and the other may have far more to send. One that
    /// has been refused often takes what it is offered.
    fn larger_cap(&mut self, relay: RelayId, asked: Amount) -> Option<Amount> {
        let (_, cap) = self.wanted_trunk(relay)?;
        let is_too_small = asked < (cap / 2).max(cap_for(self.peer(relay).trunks.unmet())).min(cap);
        (is_too_small && self.peer(relay).trunks.cap_halvings() == 0).then_some(cap)
    }

    pub(crate) fn on_want_trunk(&mut self, relay: RelayId, cap: Amount) {
        if self.own_side(relay) == Side::Guest && !self.is_opening_trunk(relay) {
            self.peer(relay).trunks.on_asked();
            let cap = self.larger_cap(relay, cap).unwrap_or(cap);
            self.request_trunk(relay, cap);
            if self.peer(relay).applying.is_none() {
                self.tell_peer(relay, ToPeer::OpenRefused);
            }
        }
    }

    fn request_trunk(&mut self, relay: RelayId, in_flight_cap: Amount) {
        let Some(stake) = self.trunk_stake(relay, in_flight_cap, |balance, _| balance) else {
            return;
        };
        let (kind, guest) =
            (ChannelKind::trunk(in_flight_cap, self.margins()), stake.contribution.clone());
        let request =
            Open::Request { kind, guest, host_balance: in_flight_cap + 1, splice_fee: None };
        self.tell_peer(relay, ToPeer::Open(Box::new(request)));
        self.peer(relay).applying = Some(Box::new(Applying::Requested(kind, Box::new(stake))));
    }

    pub(crate) fn drop_applying(&mut self, relay: RelayId) -> Option<Applying> {
        let applying = *self.peer(relay).applying.take()?;
        self.release_stake(applying.stake());
        Some(applying)
    }

    pub(crate) fn on_trunk_refused(&mut self, relay: RelayId) {
        if !self.is_late_answer(relay) {
            self.drop_applying(relay);
        }
        self.peer(relay).trunks.on_refused();
    }

    pub(crate) fn on_trunk_open(&mut self, relay: RelayId, message: Open) -> Result<(), Violation> {
        if self.is_late_answer(relay) {
            return Ok(());
        }
        let (party, penalty_window) = (Party::Relay(relay), self.settings.directory.penalty_window);
        let offered = self.peer(relay).offered.take();
        let answer = match (self.own_side(relay), self.drop_applying(relay), message) {
            (Side::Host, _, Open::Request { kind, guest, .. }) => {
                self.drop_offered(offered);
                self.accept_trunk(relay, kind, guest).unwrap_or(ToPeer::OpenRefused)
            }
            (Side::Host, _, Open::Signed(tx)) => {
                self.drop_offered(offered);
                let trunks: Vec<_> = self.peer(relay).trunks.tags().copied().collect();
                self.on_funding_signed(trunks, tx);
                return Ok(());
            }
            (Side::Host, ..) if offered.is_none() && self.peers[relay].given_up > 0 => {
                self.peer(relay).given_up = 0;
                ToPeer::OpenRefused
            }
            (Side::Host, _, commit) => ToPeer::Open(Box::new(self.fund(offered, commit)?.1)),
            (_, Some(Applying::Requested(kind, stake)), accept) => {
                let names_own =
                    matches!(&accept, Open::Accept { host, .. } if self.purse.has_any(&host.coins));
                require(!names_own, "a trunk's host names this relay's coins")?;
                let drafted =
                    Draft::commit(Basis { kind, penalty_window, splice: None }, *stake, accept);
                let (draft, commit) =
                    drafted.or(Err(Violation("the trunk offered is not valid")))?;
                draft.stake().coins().for_each(|coin| self.purse.reserve(coin));
                self.peer(relay).applying = Some(Box::new(Applying::Committed(Box::new(draft))));
                ToPeer::Open(Box::new(commit))
            }
            (_, Some(Applying::Committed(draft)), fund) => {
                require(self.channels.get(&draft.tag()).is_none(), "a trunk is opened twice")?;
                let (funded, tx) = draft.sign(fund)?;
                let tag = self.add_channel(party, funded, None);
                self.on_funding_signed([tag], tx.clone());
                ToPeer::Open(Box::new(Open::Signed(tx)))
            }
            (_, None, _) => return Err(Violation("an opening message out of turn")),
        };
        self.tell_peer(relay, answer);
        Ok(())
    }

    fn accept_trunk(
        &mut self,
        relay: RelayId,
        kind: ChannelKind,
        guest: Contribution,
    ) -> Option<ToPeer> {
        let in_flight_cap =
            kind.in_flight_cap().filter(|&cap| kind == ChannelKind::trunk(cap, self.margins()))?;
        (self.has_place_for(relay, guest.balance) && !self.purse.has_any(&guest.coins))
            .then_some(())?;
        if let Some(cap) = self.larger_cap(relay, in_flight_cap) {
            self.tell_peer(relay, ToPeer::OpenRefused);
            return Some(ToPeer::WantTrunk(cap));
        }
        let guest_coins = guest.coins.len().min(MAX_FUNDING_COINS);
        let stake = self.trunk_stake(relay, in_flight_cap, |balance, coins| {
            host_cost(kind, balance, coins + guest_coins)
        })?;
        let basis =
            Basis { kind, penalty_window: self.settings.directory.penalty_window, splice: None };
        let Ok((draft, answer)) = Draft::accept(basis, stake.clone(), guest) else {
            self.release_stake(&stake);
            return None;
        };
        let offered =
            Offered { draft, party: Party::Relay(relay), replaces: None, until_ms: u64::MAX };
        self.peer(relay).offered = Some(Box::new(offered));
        Some(ToPeer::Open(Box::new(answer)))
    }

    fn retire_trunks(&mut self, relay: RelayId) {
        let (peer, side, height) = (&self.peers[relay], self.own_side(relay), self.height());
        let is_empty = |(tag, trunk): &(&Tag, &Trunk)| {
            side == Side::Host && trunk.has_retired(height) && trunk.is_idle() && self.can_part(tag)
        };
        for tag in peer.trunks.iter().filter(is_empty).map(|(tag, _)| *tag).collect::<Vec<_>>() {
            let payout = self.seen_channel(&tag).channel.terms().keys.guest;
            self.close_as_friends(tag, payout, None);
        }
        if let Some(tag) = self.idlest_trunk(relay) {
            tracing::info!(%relay, %tag, "retiring a trunk");
            self.on_retire(relay, tag);
            self.tell_peer(relay, ToPeer::Retire(tag));
        }
    }

    /// One at a time, so that the others carry on.
    fn idlest_trunk(&self, relay: RelayId) -> Option<Tag> {
        let (peer, side) = (&self.peers[relay], self.own_side(relay));
        let held = self.payments.held_for(relay);
        let is_handing_over =
            peer.trunks.iter().any(|(_, it)| it.is_retiring() && !it.has_retired(self.height()));
        let is_leaving = self.own_status() == RelayStatus::Retired && held == 0;
        let is_crowded = self.lasting_trunks(relay).count() > USUAL_TRUNKS;
        let idle = self.lasting_trunks(relay).filter(|(tag, _, channel)| {
            let (spare, cap) =
                (Sides::from_fn(|side| Trunk::spare(channel, side)), in_flight_cap(channel));
            let is_settled = self
                .channels
                .get(tag)
                .is_some_and(|it| it.is_open() && self.height() >= it.signed_at + MIN_AGE_BLOCKS);
            let is_surplus = self.is_short() && spare[side] >= cap.max(2 * held).max(MIN_BALANCE);
            let is_too_small = self.is_short()
                && cap < cap_for(peer.trunks.unmet())
                && !self.is_opening_trunk(relay);
            let is_drained = is_crowded && spare[side.other()] < cap / 2 && spare[side] >= 2 * held;
            // Its cap and its reserve are wanted for the next.
            let is_spent = self.is_short() && spare[side] < (cap / 2).min(held);
            let is_outdated = channel.terms().kind.is_outdated_trunk()
                && self.serving_trunks(relay).any(|it| self.open_channel(&it).is_some());
            is_settled
                && !is_handing_over
                && (is_leaving
                    || is_surplus
                    || is_too_small
                    || is_drained
                    || is_spent
                    || is_outdated)
        });
        idle.max_by_key(|(.., channel)| Trunk::spare(channel, side)).map(|(tag, ..)| tag)
    }

    pub(crate) fn on_retire(&mut self, relay: RelayId, tag: Tag) {
        if self.peer(relay).trunks.get(&tag).is_none() {
            return;
        }
        let is_drained = self.open_channel(&tag).is_some_and(|it| {
            Trunk::spare(it, Side::Host).min(Trunk::spare(it, Side::Guest)) < in_flight_cap(it) / 2
        });
        let has_successor = self
            .lasting_trunks(relay)
            .any(|(other, ..)| other != tag && self.open_channel(&other).is_some());
        let at = self.height() + if is_drained && has_successor { 0 } else { HANDOVER_BLOCKS };
        self.trunk(relay, &tag).retire(at);
    }

    /// A friendly close of the current state is always safe to finish.
    pub(crate) fn on_trunk_farewell(
        &mut self,
        relay: RelayId,
        tag: Tag,
        host: Signature,
    ) -> Result<(), Violation> {
        let is_theirs =
            self.own_side(relay) == Side::Guest && self.peer(relay).trunks.get(&tag).is_some();
        let Some(channel) = self.open_channel(&tag).filter(|_| is_theirs && self.can_part(&tag))
        else {
            return Ok(());
        };
        let (keys, signer) = (channel.terms().keys, channel.keys().signer());
        let farewell =
            Farewell::new(channel.terms(), channel.state(), &keys.guest).expect("it has no locks");
        require(
            keys.host.verifies(farewell.digest(), &host),
            "a friendly close's signature is wrong",
        )?;
        let guest = signer.sign(farewell.digest());
        let tx = farewell.signed(Sides { host, guest });
        self.close_as_friends(tag, keys.guest, Some(tx));
        Ok(())
    }
}
