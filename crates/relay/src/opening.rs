//! The messages that open a phone's channel or a trunk.

use bitcoin::OutPoint;
use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost};
use tallyfern_channel::{Acceptor, Applicant, ChannelKeys, Stake, Violation, require};
use tallyfern_wire::channel::{ChannelKind, Contribution, Open};
use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Amount, ConnectionId, RelayId, codec};

use crate::Relay;
use crate::channels::Party;

/// A guest asks again for a trunk that has not confirmed in this long.
pub(crate) const TRUNK_RETRY_BLOCKS: u32 = 10;
/// Trunks with one peer, in any phase.
pub(crate) const MAX_TRUNKS: usize = 32;

/// A relay's keys in the channel that `first_coin` is the first of its coins to fund.
/// A coin can fund only one channel, so the keys serve only one.
pub fn channel_keys(seed: &Secret, first_coin: OutPoint) -> ChannelKeys {
    ChannelKeys::new(seed.derive("channel seed", &[&codec::encode(&first_coin)]))
}

impl Relay {
    fn stake(&mut self, balance: Amount, cost: impl Fn(usize) -> Amount) -> Option<Stake> {
        let coins = self.purse.take(cost)?;
        let keys = channel_keys(&self.settings.seed, coins[0].0);
        Some(Stake::new(keys, balance, coins, self.purse.change_key()))
    }

    fn accept(
        &mut self,
        kind: ChannelKind,
        guest: Contribution,
        balance: Amount,
    ) -> Result<(Box<Acceptor>, Open), String> {
        let guest_coins = guest.coins.len().min(MAX_FUNDING_COINS);
        let stake = self.stake(balance, |coins| host_cost(kind, balance, coins + guest_coins));
        let stake = stake.ok_or("the relay has no funds free for a new channel")?;
        let coins: Vec<_> = stake.coins().collect();
        let accepted = Acceptor::new(kind, self.settings.directory.penalty_window, stake, guest);
        let (acceptor, answer) = accepted.map_err(|error| {
            coins.into_iter().for_each(|coin| self.purse.release(coin));
            error.to_string()
        })?;
        Ok((Box::new(acceptor), answer))
    }

    pub(crate) fn drop_acceptor(&mut self, acceptor: Option<Box<Acceptor>>) {
        acceptor.iter().flat_map(|it| it.own_coins()).for_each(|coin| self.purse.release(coin));
    }

    fn finish_opening(
        &mut self,
        acceptor: Option<Box<Acceptor>>,
        message: Open,
        party: impl FnOnce(&Self, &Acceptor) -> Party,
    ) -> Result<tallyfern_wire::Tag, Violation> {
        let signed = match (&acceptor, message) {
            // The same coins and keys give the same channel, which must not replace its record.
            (Some(acceptor), Open::Fund { commitment, coins })
                if self.channels.get(&acceptor.tag()).is_none() =>
            {
                acceptor.finish(commitment, coins).map(|signed| (signed, party(self, acceptor)))
            }
            _ => Err(Violation("an opening message out of turn")),
        };
        self.drop_acceptor(acceptor);
        let ((funded, tx), party) = signed?;
        Ok(self.add_channel(party, funded, Some(tx)))
    }

    pub(crate) fn on_phone_open(
        &mut self,
        connection: ConnectionId,
        message: Open,
        uploader: DhPublic,
    ) -> Result<(), Violation> {
        let session = self.session(connection);
        let (id, acceptor) = (session.phone, session.acceptor.take());
        let ticket = |relay: &Self, acceptor: &Acceptor| {
            Ticket::new(relay.settings.id, &relay.identity_key, acceptor.tag(), uploader)
        };
        let Open::Request { kind, guest, host_balance } = message else {
            let party =
                |relay: &Self, it: &Acceptor| Party::Phone { id, ticket: ticket(relay, it) };
            let tag = self.finish_opening(acceptor, message, party)?;
            self.members.insert(id, ());
            self.session(connection).tag = Some(tag);
            self.show_mailbox(connection);
            return Ok(());
        };
        self.drop_acceptor(acceptor);
        require(kind == ChannelKind::Phone, "a phone asks for a trunk")?;
        let accepted = if self.accounts.get(&id).is_some_and(|account| account.channel.is_some()) {
            Err("this phone has a channel with the relay already".to_owned())
        } else if host_balance > self.settings.max_room {
            Err(format!("the relay gives at most {} of room to receive", self.settings.max_room))
        } else {
            self.accept(kind, guest, host_balance)
        };
        let answer = accepted.map_or_else(ToPhone::OpenRefused, |(acceptor, answer)| {
            let ticket = Box::new(ticket(self, &acceptor));
            self.session(connection).acceptor = Some(acceptor);
            ToPhone::Open { message: Box::new(answer), ticket }
        });
        self.session(connection).tell(&answer);
        Ok(())
    }

    /// On the guest, once a block, while no trunk with `relay` has room both ways.
    pub(crate) fn request_trunk(&mut self, relay: RelayId) {
        if self.peer(relay).applicant.is_none() {
            let host_balance = self.settings.trunk_balance;
            let Some(stake) = self.stake(host_balance, |_| host_balance) else { return };
            let kind = ChannelKind::Trunk { in_flight_cap: self.settings.in_flight_cap() };
            let applicant = Applicant { kind, stake, host_balance };
            self.tell_peer(relay, ToPeer::Open(Box::new(applicant.request())));
            self.peer(relay).applicant = Some(Box::new(applicant));
        }
    }

    pub(crate) fn drop_applicant(&mut self, relay: RelayId) -> Option<Box<Applicant>> {
        let applicant = self.peer(relay).applicant.take()?;
        applicant.stake.coins().for_each(|coin| self.purse.release(coin));
        Some(applicant)
    }

    pub(crate) fn on_trunk_open(&mut self, relay: RelayId, message: Open) -> Result<(), Violation> {
        let party = Party::Relay(relay);
        let acceptor = self.peer(relay).acceptor.take();
        match message {
            Open::Request { kind, guest, host_balance } => {
                self.drop_acceptor(acceptor);
                let is_trunk = matches!(kind, ChannelKind::Trunk { .. });
                require(is_trunk && self.settings.id < relay, "a request for a trunk out of turn")?;
                let is_fair = host_balance <= self.settings.trunk_balance.min(guest.balance);
                let wanted = is_fair && self.peer(relay).trunks.len() < MAX_TRUNKS;
                let answer = match wanted.then(|| self.accept(kind, guest, host_balance)) {
                    Some(Ok((acceptor, answer))) => {
                        self.peer(relay).acceptor = Some(acceptor);
                        ToPeer::Open(Box::new(answer))
                    }
                    _ => ToPeer::OpenRefused,
                };
                self.tell_peer(relay, answer);
            }
            Open::Accept { .. } => {
                let applicant =
                    self.drop_applicant(relay).ok_or(Violation("an answer to no request"))?;
                let signed = applicant.fund(self.settings.directory.penalty_window, message);
                let (funded, fund) = signed.or(Err(Violation("the trunk offered is not valid")))?;
                let is_new = self.channels.get(&funded.channel.terms().tag()).is_none();
                if is_new {
                    self.add_channel(party, funded, None);
                }
                self.tell_peer(relay, ToPeer::Open(Box::new(fund)));
            }
            Open::Fund { .. } => drop(self.finish_opening(acceptor, message, |_, _| party)?),
        }
        Ok(())
    }
}
