//! The messages that open or splice a phone's channel, and what trunks share with them.

use bitcoin::OutPoint;
use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost, splice_cost};
use tallyfern_channel::{Basis, ChannelKeys, Draft, Stake, Violation, require};
use tallyfern_wire::chain::DUST_LIMIT;
use tallyfern_wire::channel::{ChannelKind, Contribution, Open, SPLICE_FEE};
use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{HAS_CHANNEL, ToPhone};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::upgrade::Dropped;
use tallyfern_wire::{Amount, ConnectionId, Tag, codec};

use crate::Relay;
use crate::channels::Party;
use crate::splicing::Splice;

/// Each attempt that the relay has signed must be kept, as the phone could still complete it.
const MAX_ATTEMPTS: usize = 32;
const OFFER_LIFETIME_MS: u64 = 30_000;
const NO_FUNDS: &str = "the relay has no funds free just now";

/// The keys that spend a relay's side of the channel whose funding spends `first_input` as the
/// relay's first. They follow from the chain, so they outlast its records (R24). They cannot revoke.
pub fn channel_keys(seed: &Secret, first_input: OutPoint) -> ChannelKeys {
    let root = seed.derive("channel seed", &[&codec::encode(&first_input)]);
    ChannelKeys::without_seed(ChannelKeys::new(root).signing_secret())
}

/// A channel that the relay has answered for and not yet signed. Dropping it costs nothing.
pub(crate) struct Offered {
    pub draft: Draft,
    pub party: Party,
    pub replaces: Option<Tag>,
    /// A phone that has not answered by then loses its session, and the coins are free again.
    pub until_ms: u64,
}

impl Relay {
    /// Reserves coins for `cost`, which depends on their number.
    pub(crate) fn stake(
        &mut self,
        balance: Amount,
        old_funding: Option<OutPoint>,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Stake> {
        let coins = if cost(0) == 0 { Vec::new() } else { self.take_coins(cost)? };
        let first_input = old_funding.or(coins.first().map(|coin| coin.0))?;
        Some(Stake::new(self.draw_keys(first_input), balance, coins, self.purse.change_key()))
    }

    /// A coin can go into many attempts, and after a reorg into a second channel. So each has a
    /// revocation seed of its own, which comes from chance: old disks would repeat a counter.
    fn draw_keys(&mut self, first_input: OutPoint) -> ChannelKeys {
        self.chance = self.chance.derive("next attempt", &[]);
        let seed = &self.settings.seed;
        let signing_secret = channel_keys(seed, first_input).signing_secret();
        let context: [&[u8]; 2] = [&self.chance.0, &signing_secret.0];
        ChannelKeys::with_signer(seed.derive("revocation seed", &context), signing_secret)
    }

    pub(crate) fn release_stake(&mut self, stake: &Stake) {
        stake.coins().for_each(|coin| self.purse.release(coin));
    }

    pub(crate) fn drop_offered(&mut self, offered: Option<Box<Offered>>) {
        offered.inspect(|offered| self.release_stake(offered.draft.stake()));
    }

    /// The host signs, and from then on keeps the channel's record.
    pub(crate) fn fund(
        &mut self,
        offered: Option<Box<Offered>>,
        commit: Open,
    ) -> Result<(Tag, Open), Violation> {
        let Offered { draft, party, replaces, .. } =
            *offered.ok_or(Violation("an opening message out of turn"))?;
        self.release_stake(draft.stake());
        // A record must never be replaced.
        require(self.channels.get(&draft.tag()).is_none(), "a channel is opened twice")?;
        require(replaces.is_none_or(|old| self.can_splice(&old)), "the channel is closing")?;
        let (funded, answer) = draft.fund(commit)?;
        Ok((self.add_channel(party, funded, replaces), answer))
    }

    pub(crate) fn on_phone_request(
        &mut self,
        connection: ConnectionId,
        request: Open,
        (uploader, index): (DhPublic, u32),
    ) -> Result<(), Violation> {
        let session = self.session(connection);
        let (id, earlier, invited) =
            (session.phone, session.offered.take(), session.splice == Splice::Invited);
        let replaces = session.tag.filter(|_| invited);
        self.drop_offered(earlier);
        self.abandon_unsigned(id);
        let Open::Request { kind: ChannelKind::Phone, guest, host_balance, splice_fee } = request
        else {
            return Err(Violation("a request that is not for a phone's channel"));
        };
        require(splice_fee.is_some() == replaces.is_some(), "a request out of turn")?;
        require(!self.purse.has_any(&guest.coins), "a request names the relay's coins")?;
        let drafted = match replaces.zip(splice_fee) {
            _ if self.channels.attempts(id).count() >= MAX_ATTEMPTS => {
                Err("too many attempts are unfinished".into())
            }
            Some((old, fee)) => self.draft_splice(connection, old, guest, fee),
            None => self.draft_channel(connection, guest, host_balance),
        };
        match drafted {
            Ok((draft, answer)) => {
                let ticket =
                    Ticket::new(self.settings.id, &self.identity_key, draft.tag(), uploader);
                let until_ms = self.now_ms + OFFER_LIFETIME_MS;
                let (session, party) = (
                    self.session(connection),
                    Party::Phone { id, ticket, index, salt: Dropped::default() },
                );
                session.offered = Some(Box::new(Offered { draft, party, replaces, until_ms }));
                session.pages.ticket = Some(ticket);
                session.tell(&ToPhone::Ticket(Box::new(ticket)));
                session.tell(&ToPhone::Open(Box::new(answer)));
            }
            Err(reason) => {
                self.put_splice_off(connection);
                self.session(connection).tell(&ToPhone::OpenRefused(reason));
            }
        }
        Ok(())
    }

    fn draft_channel(
        &mut self,
        connection: ConnectionId,
        guest: Contribution,
        room: Amount,
    ) -> Result<(Draft, Open), String> {
        let phone = self.session(connection).phone;

        // Two fundings with no coins of the phone's do not conflict, so both could confirm.
        let is_coming = self.attempts_of(phone).any(|(_, it)| {
            it.tx.is_some()
                && it.replaces.is_none()
                && !it.abandoned
                && it.can_confirm(self.height())
        });
        if is_coming || self.channels.current(&phone).is_some() {
            return Err(HAS_CHANNEL.into());
        } else if self.own_status() != RelayStatus::Serving {
            return Err("the relay is being retired".into());
        }
        self.check_opening(phone)?;
        let (kind, guest_coins) = (ChannelKind::Phone, guest.coins.len().min(MAX_FUNDING_COINS));
        let cost = host_cost(kind, 0, guest_coins + 1);
        let room = self.opening_room(phone, (room, guest.balance), cost).ok_or(NO_FUNDS)?;
        let stake = self.stake(room, None, |coins| host_cost(kind, room, coins + guest_coins));
        let basis =
            Basis { kind, penalty_window: self.settings.directory.penalty_window, splice: None };
        let stake = stake.ok_or(NO_FUNDS)?;
        let drafted = Draft::accept(basis, stake.clone(), guest);
        drafted.inspect_err(|_| self.release_stake(&stake)).map_err(|error| error.to_string())
    }

    fn draft_splice(
        &mut self,
        connection: ConnectionId,
        old: Tag,
        guest: Contribution,
        fee: Amount,
    ) -> Result<(Draft, Open), String> {
        let channel = self.channels.get(&old).filter(|_| self.can_splice(&old));
        let channel =
            channel.map(|record| record.channel.clone()).ok_or("the channel is closing")?;
        let (balances, terms) = (channel.state().balances, channel.terms());
        let is_free = guest.coins.is_empty() && guest.balance == balances.guest;
        if fee != if is_free { 0 } else { SPLICE_FEE } {
            return Err(format!(
                "a deposit or a withdrawal costs {SPLICE_FEE}, and nothing else does"
            ));
        }
        let guest_coins = guest.coins.len().min(MAX_FUNDING_COINS);
        if (is_free || guest_coins > 1)
            && !self.pays_for_splice(self.sessions[&connection].phone, &old)
        {
            return Err("the relay pays for no more of this phone's splices today".into());
        }
        let cost = |room| {
            move |coins| splice_cost(terms.kind, balances.host, fee, room, coins + guest_coins)
        };
        let room = self.wanted_room(connection).or_else(|| self.room_ahead(connection));
        let room = room.or_else(|| self.room_of_lost_top_up(self.sessions[&connection].phone, old));
        let room = room.unwrap_or(balances.host);
        // What the old channel and the fee leave over joins the room, if as change it would be dust.
        let is_covered = cost(room)(0) == 0 && cost(room + DUST_LIMIT)(0) > 0;
        let room = if is_covered { room + DUST_LIMIT - cost(room + DUST_LIMIT)(0) } else { room };
        // With no coin to be had, a splice that the phone needs is paid for out of its room,
        // or else the reserve.
        let least = balances.host.saturating_sub(cost(balances.host)(0));
        let stake = self.stake(room, Some(terms.funding), cost(room)).or_else(|| {
            let is_needed =
                self.session(connection).wants_splice || self.open_channel(&old).is_none();
            is_needed.then_some(())?;
            self.stake(least, Some(terms.funding), cost(least)).or_else(|| {
                let coins = self.take_from_reserve(cost(least))?;
                let keys = self.draw_keys(terms.funding);
                Some(Stake::new(keys, least, coins, self.purse.change_key()))
            })
        });
        let (kind, penalty_window, stake) =
            (terms.kind, terms.penalty_window, stake.ok_or(NO_FUNDS)?);
        let drafted = Draft::accept(
            Basis { kind, penalty_window, splice: Some((&channel, fee)) },
            stake.clone(),
            guest,
        );
        drafted.inspect_err(|_| self.release_stake(&stake)).map_err(|error| error.to_string())
    }

    pub(crate) fn on_phone_open(
        &mut self,
        connection: ConnectionId,
        message: Open,
    ) -> Result<(), Violation> {
        let phone = self.session(connection).phone;
        if let Open::Signed(tx) = message {
            let attempts = Vec::from_iter(self.channels.attempts(phone));
            self.on_funding_signed(attempts, tx);
            return Ok(());
        }
        let offered = self.session(connection).offered.take();
        // Neither is the phone's fault: a close may have begun, or an abandoned funding has
        // confirmed with the same coin.
        let is_void = |it: &Offered| {
            it.replaces.is_some_and(|old| !self.can_splice(&old))
                || it.draft.stake().coins().any(|coin| self.purse.spendable(coin).is_none())
        };
        if offered.as_deref().is_some_and(is_void) {
            self.drop_offered(offered);
            self.put_splice_off(connection);
            self.session(connection)
                .tell(&ToPhone::OpenRefused("the channel has changed meanwhile".into()));
            return Ok(());
        }
        let is_splice = offered.as_ref().is_some_and(|offered| offered.replaces.is_some());
        let generation = self.session(connection).generation;
        self.enrol_generation(phone, generation.filter(|_| offered.is_some()));
        let (tag, answer) = self.fund(offered, message)?;
        self.session(connection).tell(&ToPhone::Open(Box::new(answer)));
        if !is_splice {
            self.session(connection).tag = Some(tag);
            self.forget_last_channels_states(connection);
            self.show_mailbox(connection);
        }
        Ok(())
    }
}
