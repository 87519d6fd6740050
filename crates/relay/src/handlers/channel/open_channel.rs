//! The messages that open or splice a phone's channel.

use tallyfern_admin::{Setback, SetbackCause};
use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost, splice_cost};
use tallyfern_channel::{Basis, Draft, Stake, Violation, require};
use tallyfern_wire::chain::DUST_LIMIT;
use tallyfern_wire::channel::{ChannelKind, Contribution, MAX_RETURNED_COINS, Open, SPLICE_FEE};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::pass::Barrier;
use tallyfern_wire::phone::{AWAIT_CLOSE, HAS_CHANNEL, ToPhone};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::upgrade::Dropped;
use tallyfern_wire::{Amount, ConnectionId, PhoneId, Tag};

use crate::borrows::OpenChannelHandler;
use crate::parts::channels::{Offered, Party, drop_offered};
use crate::parts::registrar::ChannelRequest;
use crate::parts::sessions::Splice;
use crate::timing::OFFER_LIFETIME_MS;

/// Each attempt that the relay has signed must be kept, as the phone could still complete it.
const MAX_ATTEMPTS: usize = 32;
const NO_PHONES_CHANNEL: &str = "a request that is not for a phone's channel";
const NO_FUNDS: &str = "the relay has no funds free just now";

impl OpenChannelHandler<'_> {
    pub fn on_phone_request(
        &mut self,
        ChannelRequest { connection, request, keys: (uploader, index), barrier }: ChannelRequest,
    ) -> Result<(), Violation> {
        let session = &mut self.sessions[&connection];
        let (id, earlier, invited) =
            (session.phone(), session.take_offer(), session.splice() == Splice::Invited);
        let replaces = session.tag().filter(|_| invited);
        drop_offered(earlier, self.utxos);
        self.follow_funding().abandon_unsigned(id);
        let Open::Request { kind, guest, host_balance, splice_fee } = request else {
            return Err(Violation(NO_PHONES_CHANNEL));
        };
        require(matches!(kind, ChannelKind::Phone | ChannelKind::PrepaidPhone), NO_PHONES_CHANNEL)?;
        require(splice_fee.is_some() == replaces.is_some(), "a request out of turn")?;
        require(!self.utxos.has_any(&guest.coins), "a request names the relay's coins")?;
        let tip = self.chain.height();
        let unfinished = self.channels.attempts_of(id).filter(|it| it.1.can_confirm(tip)).count();
        let drafted = match replaces.zip(splice_fee) {
            _ if unfinished >= MAX_ATTEMPTS => {
                // They keep the channel at rest (R12), and only a spend of its funding ends them all.
                if let Some(old) = replaces.filter(|old| self.channels.open(old).is_none()) {
                    self.close_channel()
                        .force_close(old, "its phone has left too many splices unsigned");
                    return Ok(());
                }
                Err("too many attempts are unfinished".into())
            }
            splice => {
                self.check_pass(connection, barrier, replaces, guest.balance).and_then(|()| {
                    match splice {
                        Some((old, fee)) => self.draft_splice(connection, kind, old, guest, fee),
                        None => self.draft_channel(connection, kind, guest, host_balance),
                    }
                })
            }
        };
        match drafted {
            Ok((draft, answer)) => {
                let ticket = Ticket::new(
                    self.settings.id,
                    &self.context.identity_key,
                    draft.tag(),
                    uploader,
                );
                let until_ms = self.context.now_ms + OFFER_LIFETIME_MS;
                let party = Party::Phone { id, ticket, index, salt: Dropped::default() };
                let session = &mut self.sessions[&connection];
                session.offer(Offered { draft, party, replaces, until_ms }, ticket);
                session.tell(&ToPhone::Ticket(Box::new(ticket)));
                session.tell(&ToPhone::Open(Box::new(answer)));
            }
            Err(reason) => {
                self.sessions[&connection].put_splice_off(self.context.now_ms);
                self.sessions[&connection].tell(&ToPhone::OpenRefused(reason));
            }
        }
        Ok(())
    }

    /// `barrier` is the registrar's, and `balance` what the phone is to have in the channel.
    fn check_pass(
        &mut self,
        connection: ConnectionId,
        barrier: Option<Barrier>,
        old: Option<Tag>,
        balance: Amount,
    ) -> Result<(), String> {
        let phone = self.sessions[&connection].phone();
        let is_stranger =
            self.settings.directory.pass_rules().is_some() && !self.members.has(&phone);
        if is_stranger && let Some(barrier) = barrier {
            return Err(barrier.to_string());
        } else if is_stranger && self.limits().allowance(phone).is_none() {
            return Err("the registrar of passes does not answer".into());
        }
        let Some(barrier) = self.limits().check_deposit(phone, old, balance) else { return Ok(()) };
        if self.members.has(&phone) {
            let (height, cause) = (self.chain.height(), SetbackCause::DepositBarred(barrier));
            let setback = Setback { height, amount: balance, reference: None, cause };
            self.gauges.setbacks_mut().note(phone, setback);
        }
        let allowance = self.limits().exact_allowance(phone);
        allowance.inspect(|&it| self.sessions[&connection].tell(&ToPhone::Pass(it)));
        Err(barrier.to_string())
    }

    fn draft_channel(
        &mut self,
        connection: ConnectionId,
        kind: ChannelKind,
        guest: Contribution,
        room: Amount,
    ) -> Result<(Draft, Open), String> {
        let phone = self.sessions[&connection].phone();

        // Two fundings with no coins of the phone's do not conflict, so both could confirm.
        let is_coming = self.channels.attempts_of(phone).any(|(_, it)| {
            it.tx.is_some()
                && it.replaces.is_none()
                && !it.abandoned
                && it.can_confirm(self.chain.height())
        });
        if is_coming || self.channels.current(&phone).is_some() {
            return Err(HAS_CHANNEL.into());
        } else if self.settings.own_status() != RelayStatus::Serving {
            return Err("the relay is being retired".into());
        }
        self.budget().check_opening(phone)?;
        let guest_coins = guest.coins.len().min(MAX_FUNDING_COINS);
        let cost = host_cost(kind, 0, guest_coins + 1);
        let room = self.stake_coins().opening_room(phone, (room, guest.balance), cost);
        let room = room.ok_or_else(|| self.lack_of_funds_for(phone))?;
        let stake = self
            .stake_coins()
            .stake(room, None, |coins| host_cost(kind, room, coins + guest_coins));
        let basis =
            Basis { kind, penalty_window: self.settings.directory.penalty_window, splice: None };
        let stake = stake.ok_or_else(|| self.lack_of_funds_for(phone))?;
        let drafted = Draft::accept(basis, stake.clone(), guest);
        drafted.inspect_err(|_| self.utxos.release_stake(&stake)).map_err(|error| error.to_string())
    }

    fn lack_of_funds_for(&self, phone: PhoneId) -> &'static str {
        if self.budget().is_safer_here(phone) { AWAIT_CLOSE } else { NO_FUNDS }
    }

    fn draft_splice(
        &mut self,
        connection: ConnectionId,
        kind: ChannelKind,
        old: Tag,
        guest: Contribution,
        fee: Amount,
    ) -> Result<(Draft, Open), String> {
        let channel = self.channels.get(&old).filter(|_| self.channels.can_splice(&old));
        let channel =
            channel.map(|record| record.channel.clone()).ok_or("the channel is closing")?;
        let (balances, terms) = (channel.state().balances, channel.terms());
        let is_free = guest.coins.is_empty() && guest.balance == balances.guest;
        // The relay cannot tell the payout of refunded holds from another coin. It pays for this as
        // for any splice that a phone asks for.
        let is_return = terms.kind.has_bell()
            && guest.coins.len() <= MAX_RETURNED_COINS
            && guest.balance
                == guest.coins.iter().fold(balances.guest, |sum, it| sum.saturating_add(it.amount));
        if fee != if is_free || (is_return && fee == 0) { 0 } else { SPLICE_FEE } {
            return Err(format!(
                "a deposit or a withdrawal costs {SPLICE_FEE}, and nothing else does"
            ));
        }
        let guest_coins = guest.coins.len().min(MAX_FUNDING_COINS);
        let must_renew = self.sessions[&connection].must_renew();
        if ((fee == 0 && !must_renew) || guest_coins > 1)
            && !self.budget().pays_for_splice(self.sessions[&connection].phone(), &old)
        {
            return Err("the relay pays for no more of this phone's splices today".into());
        }
        let cost = |room| {
            move |coins| splice_cost(terms.kind, balances.host, fee, room, coins + guest_coins)
        };
        let room =
            self.room().wanted_room(connection).or_else(|| self.room().room_ahead(connection));
        let room = room
            .or_else(|| self.room().room_of_lost_top_up(self.sessions[&connection].phone(), old));
        let room = room.unwrap_or(balances.host);
        // What the old channel and the fee leave over joins the room, if as change it would be dust.
        let is_covered = cost(room)(0) == 0 && cost(room + DUST_LIMIT)(0) > 0;
        let room = if is_covered { room + DUST_LIMIT - cost(room + DUST_LIMIT)(0) } else { room };
        // With no coin to be had, a splice that the phone needs is paid for out of its room,
        // or else the reserve.
        let least = balances.host.saturating_sub(cost(balances.host)(0));
        let stake = self.stake_coins().stake(room, Some(terms.funding), cost(room)).or_else(|| {
            let is_needed = must_renew
                || self.sessions[&connection].wants_splice()
                || self.channels.open(&old).is_none();
            is_needed.then_some(())?;
            self.stake_coins().stake(least, Some(terms.funding), cost(least)).or_else(|| {
                let coins = self.stake_coins().take_from_reserve(cost(least))?;
                let keys = self.seeds.draw_keys(terms.funding, self.settings);
                Some(Stake::new(keys, least, coins, self.utxos.change_key()))
            })
        });
        let (penalty_window, stake) = (terms.penalty_window, stake.ok_or(NO_FUNDS)?);
        let drafted = Draft::accept(
            Basis { kind, penalty_window, splice: Some((&channel, fee)) },
            stake.clone(),
            guest,
        );
        drafted.inspect_err(|_| self.utxos.release_stake(&stake)).map_err(|error| error.to_string())
    }

    pub fn on_phone_open(
        &mut self,
        connection: ConnectionId,
        message: Open,
    ) -> Result<(), Violation> {
        let phone = self.sessions[&connection].phone();
        if let Open::Signed(tx) = message {
            let attempts = Vec::from_iter(self.channels.attempts(phone));
            self.enrol_channel().on_funding_signed(attempts, tx);
            return Ok(());
        }
        let offered = self.sessions[&connection].take_offer();
        // Neither is the phone's fault: a close may have begun, or an abandoned funding has
        // confirmed with the same coin.
        let is_void = |it: &Offered| {
            it.replaces.is_some_and(|old| !self.channels.can_splice(&old))
                || it.draft.stake().coins().any(|coin| self.utxos.spendable(coin).is_none())
        };
        if offered.as_deref().is_some_and(is_void) {
            drop_offered(offered, self.utxos);
            self.sessions[&connection].put_splice_off(self.context.now_ms);
            self.sessions[&connection]
                .tell(&ToPhone::OpenRefused("the channel has changed meanwhile".into()));
            return Ok(());
        }
        let is_splice = offered.as_ref().is_some_and(|offered| offered.replaces.is_some());
        let generation = self.sessions[&connection].generation();
        self.members.enrol_generation(phone, generation.filter(|_| offered.is_some()));
        let (tag, answer) = self.enrol_channel().fund(offered, message)?;
        self.sessions[&connection].tell(&ToPhone::Open(Box::new(answer)));
        if !is_splice {
            self.sessions[&connection].on_channel_signed(tag);
            self.claim_letters().show_mailbox(connection);
        }
        Ok(())
    }
}
