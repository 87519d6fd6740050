//! What the wallet shows its user.

use std::ops::Range;
use std::time::Duration;

use tallyfern_channel::Channel;
use tallyfern_net::datagram::{Experience, Outlook, Urgency};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::{Amount, RelayId};

use crate::io::LinkId;
use crate::parts::profile::Profile;
use crate::records::address::Address;
use crate::records::balance::{Balance, Holdings};
use crate::records::custody::ReadOnly;
use crate::records::doubt::Doubt;
use crate::records::home::{Custody, Home, is_candidate};
use crate::records::orders::CloseError;
use crate::records::outgoing::OutgoingStage;
use crate::records::status::{Obstacle, Status};
use crate::wallet::Wallet;

/// Keys past the last known channel, for a look that the user has asked for if no relay has named a channel.
const FAR_KEYS: u32 = 1024;

impl Wallet {
    /// A last resort that is given again must not close the sound channel that has opened since.
    pub fn check_last_resort(&self) -> Result<(), CloseError> {
        if self.parts.channels.homes().any(Home::needs_vouching) {
            return Ok(());
        }
        let is_sound = |home: &Home| home.custody != Custody::Shared && !home.phase.will_publish();
        let is_needless = self.parts.ownership.read_only().is_none()
            && self.parts.channels.home.as_ref().is_some_and(is_sound)
            && !self.parts.channels.ended.iter().any(is_candidate);
        let has_exit = |home: &Home| home.is_stuck() && home.channel.exit().is_some();
        let ended = &self.parts.channels.ended;
        match ended.iter().any(has_exit) && !ended.iter().any(is_candidate) {
            true => Err(CloseError::HasExit),
            false if is_needless => Err(CloseError::Sound),
            false => Ok(()),
        }
    }

    /// Whether there has been a close, and every close has paid out in full.
    pub fn is_closed(&self) -> bool {
        self.parts.channels.close_report().is_some() && !self.parts.channels.is_closing()
    }

    /// All that deposits, withdrawals and closes have cost this wallet.
    pub fn chain_fees(&self) -> Amount {
        let closes = self.parts.channels.homes().filter_map(|home| home.report());
        self.parts.funds.past_fees + closes.map(|report| report.chain_fees).sum::<Amount>()
    }

    /// What the transport should expect of a dial.
    pub fn outlook(&self) -> Outlook {
        let round_trip = Duration::from_millis(self.parts.link_history.round_trip_ms());
        let calls_towers =
            self.parts.towers.has_tower_links() || self.parts.diary_calls.courier.has_links();
        let is_shared = self.parts.speed().is_link_unmeasured()
            || (self.parts.link.seemed_narrow() && calls_towers);
        // The first hello of each dial still leaves at once, so no try of R19 comes later.
        let spares_towers =
            self.parts.towers.routing.may_spare() && !self.parts.channels.is_closing();
        let is_sparing =
            spares_towers || self.parts.link.effort().is_sparing(self.parts.context.now_ms());
        let (urgency, experience) =
            (self.parts.link.effort().urgency(), self.parts.link_history.experience());
        // R19: the first direct tries of an owed record take both ways at once.
        let routing = &self.parts.towers.routing;
        // A restore waits until each relay has answered or failed, and only TCP fails at once.
        let is_pressed = urgency == Urgency::Deadline
            || self.is_fetching_backups()
            || (routing.owed_since_ms().is_some() && !routing.is_lost());
        // After a wake in vain the network may block them, and this wake be too short for a late TCP.
        let is_in_doubt = self.parts.directory_lookup.follows_silence();
        let trusts_datagrams = experience.clean_run.has_begun() && !is_pressed && !is_in_doubt;
        Outlook { round_trip, is_shared, is_sparing, trusts_datagrams, urgency, experience }
    }

    /// What the transport has seen of `link`, for the next [`Self::outlook`].
    pub fn note_experience(&mut self, link: LinkId, seen: Experience) {
        if self.parts.link.is_relay_link(link) {
            self.parts.link_history.note_experience(seen);
        }
    }

    /// It never changes.
    pub fn address(&self) -> Address {
        Address(self.parts.settings.seed.coin_key().public())
    }

    /// Whether the address has coins that the balance lacks, as there were too many to keep at
    /// once. A sync looks again once its channel has taken the others in.
    pub fn has_unlisted_coins(&self) -> bool {
        self.parts.funds.has_unlisted_coins
    }

    pub(crate) fn knows_coin(&self, coin: &Coin) -> bool {
        self.parts.unburied.is_young(coin.outpoint)
            || self.parts.funds.coins().any(|it| it.outpoint == coin.outpoint)
    }

    /// Whether a restore has yet to find the old channel, have it closed, or open the next.
    pub fn is_restoring(&self) -> bool {
        let (ended, status) = (&self.parts.channels.ended, self.parts.standing().status());
        status == Status::Restoring
            || self.silent_relay().is_some()
            || ended.iter().any(Home::is_stuck)
            || (status == Status::Reopening && ended.last().is_none_or(Home::is_restored))
    }

    /// Whether a restore has yet to tell anyone of itself. Its next coverage turns every other copy
    /// read-only, unless it finds that one has been restored since.
    pub fn is_about_to_take_over(&self) -> bool {
        self.parts.recovery.awaits_generation()
    }

    /// One that has yet to close a restored wallet's channel, or may have the channel of one that has
    /// found no money.
    pub fn silent_relay(&self) -> Option<RelayId> {
        let stuck = self
            .parts
            .recovery
            .unasked
            .keys()
            .copied()
            .find(|&relay| self.parts.channels.is_stuck_at(relay));
        stuck.or(self.hoped_for_relays().find(|&it| !self.parts.directory.status(it).has_ended()))
    }

    /// One that has not answered since the restore, and whose channel the diary does not rule out.
    pub fn unanswered_relay(&self) -> Option<RelayId> {
        self.relays_that_may_have_more().next()
    }

    fn relays_that_may_have_more(&self) -> impl Iterator<Item = RelayId> {
        let (diary, channels) = (&self.parts.diary, &self.parts.channels);
        let unanswered = self.parts.recovery.unanswered().into_iter();
        unanswered.filter(|&relay| !diary.names_all() || channels.is_stuck_at(relay))
    }

    /// One that is still called, and may have the channel of a wallet that has found no money.
    fn hoped_for_relays(&self) -> impl Iterator<Item = RelayId> {
        let has_found_money = self.parts.channels.has_found_money();
        self.relays_that_may_have_more()
            .filter(move |it| !has_found_money && self.parts.recovery.unasked.contains_key(it))
    }

    /// One that had the lost phone's channel, and without whose backup the wallet cannot tell what it
    /// has paid. One that has ended, or whose channel has ended without it, may be gone for good.
    fn relay_whose_backup_is_missed(&self) -> Option<RelayId> {
        self.parts.recovery.unasked_relays().find(|&relay| {
            let homes = || self.parts.channels.homes().filter(|it| it.ticket.relay == relay);
            (homes().any(Home::is_restored) && !homes().any(Home::has_ended_alone))
                && !self.parts.directory.status(relay).has_ended()
                && self.doubts_of_history().has(Doubt::SilentRelay(relay))
        })
    }

    /// Those that are retired or abandoned, and have not answered since the restore. Nothing waits
    /// for them, as they may be gone for good. But one that is only down may have the channel.
    pub fn unanswered_ended_relays(&self) -> impl Iterator<Item = RelayId> {
        let has_ended = |relay: &RelayId| self.parts.directory.status(*relay).has_ended();
        self.parts.recovery.unanswered().into_iter().filter(has_ended)
    }

    /// Whether a close that this wallet has resolved on has yet to confirm.
    pub fn is_publishing(&self) -> bool {
        let is_unconfirmed = |home: &Home| home.phase.will_publish() && home.phase.is_unconfirmed();
        let is_ending = self.parts.channels.channel().is_some()
            && self.parts.standing().status() != Status::Open;
        is_ending || self.parts.channels.ended.iter().any(is_unconfirmed)
    }

    /// The ids of the payments that no relay has saved yet.
    pub fn outbox(&self) -> impl Iterator<Item = u64> {
        self.parts.outgoing.iter().filter(|it| it.stage == OutgoingStage::Queued).map(|it| it.id)
    }

    /// How many more payments can be unfinished at once.
    pub fn free_places(&self) -> usize {
        self.parts.outgoing.free_places()
    }

    /// Until its relay knows the phone, what is paid to its invoice is refunded. A restore may have
    /// yet to learn which relay that is.
    pub fn knows_its_relay(&self) -> bool {
        let is_known = self.parts.channels.homes().next().is_some()
            || self.parts.recovery.named_indexes.contains_key(&self.parts.relays.relay);
        is_known
            && self.parts.recovery.restore.is_none()
            && self.parts.ownership.read_only() != Some(ReadOnly::Awaiting)
    }

    pub fn obstacle(&self) -> Option<Obstacle> {
        let close = self.parts.closes().is_any_waiting().then_some(Obstacle::Close);
        (self.full_diary().or(close)).or(self.session_obstacle()).or(self.lasting_obstacle())
    }

    fn full_diary(&self) -> Option<Obstacle> {
        let has_channel = self.parts.channels.home.is_some() || self.parts.funds.stays;
        let is_held_up = has_channel || !self.parts.diary.writer.is_written();
        (is_held_up && self.parts.backups().is_diary_full()).then_some(Obstacle::DiaryFull)
    }

    /// What leaves a sync unfinished, though it has done all that it can.
    pub fn lasting_obstacle(&self) -> Option<Obstacle> {
        let shut_in = Some(self.parts.unopened.shut_in()).filter(|&count| count > 0);
        let silent = self.silent_relay().or_else(|| self.hoped_for_relays().next());
        let silent = silent.or_else(|| self.relay_whose_backup_is_missed());
        (silent.map(Obstacle::Unanswered).or(shut_in.map(Obstacle::Locked)))
            .or(self.full_diary())
            .or(self.parts.backups().withdrawal_awaits_page().then_some(Obstacle::Withdrawal))
            .or(self.parts.backups().do_towers_hold_dockets_up().then_some(Obstacle::Towers))
            .or(self.parts.backups().owes_history().then_some(Obstacle::History))
            .filter(|_| self.parts.ownership.read_only().is_none())
    }

    fn session_obstacle(&self) -> Option<Obstacle> {
        let Some(session) = self.parts.conversation().trading_session() else {
            let is_held =
                self.has_unshown_letters() || !self.parts.link.session()?.inbox.is_empty();
            return is_held.then_some(Obstacle::Channel);
        };
        let letters = session.inbox.faces().len();
        let lacks_height =
            self.parts.heights().height().is_none() && self.parts.heights().wants_height();
        if lacks_height || !self.parts.channels.usable_home()?.owed.is_empty() {
            return Some(self.parts.towers.refusal().map_or(Obstacle::Towers, Obstacle::Refused));
        }
        if session.inbox.has_bids() && self.doubts_of_history().has(Doubt::UnreadTowers) {
            return Some(Obstacle::Unread);
        }
        (letters > 0).then_some(Obstacle::Uncollected(letters))
    }

    pub fn directory(&self) -> &Directory {
        &self.parts.directory
    }

    /// What closed channels have yet to pay out.
    pub fn awaited_from_closes(&self) -> Amount {
        let homes = self.parts.channels.homes().filter(|_| !self.parts.ownership.is_inert());
        homes.filter(|home| !home.is_unchecked).map(|home| self.awaited_from(home)).sum()
    }

    fn awaited_from(&self, home: &Home) -> Amount {
        let Some(report) = home.report().filter(|_| !home.is_closed()) else { return 0 };
        // A restored wallet can find a payout before it has read the close.
        let found = self.parts.funds.plain_money(|own| own.channel == Some(home.index));
        let paid = self.paid_by_close(home).max(found) + report.chain_fees;
        self.parts.incoming.due_from_close(home).saturating_sub(paid)
    }

    /// A withdrawal that has not confirmed, with its fee. One that is signed can outrun a close.
    pub fn awaited_withdrawal(&self) -> Amount {
        let signed = self.parts.channels.next.as_ref().filter(|next| next.withdrawn > 0);
        signed.map_or_else(|| self.parts.funds.withdrawing(), |next| next.withdrawn + next.fee)
    }

    /// Whether the relay holds payments that it has yet to show.
    pub(crate) fn has_unshown_letters(&self) -> bool {
        self.parts.link.session().is_some_and(|session| session.inbox.has_more())
            || (self.parts.visits.has_letters_behind()
                && self.parts.standing().has_left_in_mid_move())
    }

    /// Whether a sync has nothing left to send or to collect. A wallet that has left can still be
    /// paid, so it needs its relay's word too, unless that is retired or abandoned.
    pub fn is_up_to_date(&self) -> bool {
        let is_cut_off =
            matches!(self.parts.standing().status(), Status::Closed | Status::NoChannel)
                && self.parts.directory.status(self.parts.relays.relay()).has_ended();
        let is_all_done = !self.has_unshown_letters() && !self.parts.backups().has_pages_to_store();
        (self.is_synced() && is_all_done) || (is_cut_off && self.has_nothing_open())
    }

    pub fn holdings(&self) -> Holdings {
        self.count_holdings().0
    }

    /// With how much of the pending money is nowhere in the wallet, as `leave` has sent it on.
    pub(crate) fn count_holdings(&self) -> (Holdings, Amount) {
        let Balance { spendable, sending, purse, pending, channel, stuck, .. } =
            self.parts.money().balance();
        let (status, withdrawing) = (self.parts.standing().status(), self.awaited_withdrawal());
        let mut closing = self.awaited_from_closes();
        // The restored wallet spends these coins, and this file no longer looks at them.
        let is_written_off = status == Status::Superseded && !self.parts.channels.is_closing();
        let mut on_chain = if is_written_off {
            0
        } else {
            self.parts.funds.plain_money(|_| true) + self.parts.channels.spliced_in()
        };
        // Pending money and a withdrawal are shown apart, wherever they lie.
        let has_channel = self.parts.channels.home.is_some();
        let is_beside_channel = has_channel && self.parts.funds.is_paying_out();
        let from_coins = if is_beside_channel { withdrawing.min(on_chain) } else { 0 };
        on_chain -= from_coins;
        let mut apart = (self.parts.money().held_back() + withdrawing - from_coins)
            .saturating_sub(channel + self.parts.money().coming());
        let mut pots = [&mut on_chain, &mut closing];
        pots.rotate_left(has_channel.into());
        for pot in pots {
            let taken = apart.min(*pot);
            (*pot, apart) = (*pot - taken, apart - taken);
        }
        let stuck = stuck.min(closing);
        let holdings = Holdings {
            status,
            incomplete: self.is_balance_incomplete(),
            spendable,
            sending,
            pending,
            withdrawing,
            closing,
            stuck,
            on_chain,
            purse,
            accepted: self.parts.accepted.awaited(&self.parts.incoming, true),
            unconfirmed: self.parts.accepted.awaited(&self.parts.incoming, false),
            exit_height: self.parts.channels.exit_height(),
        };
        (holdings, if self.parts.ownership.read_only().is_some() { 0 } else { apart })
    }

    fn is_balance_incomplete(&self) -> bool {
        let has_no_word = self.parts.diary.awaits_groups()
            && self.parts.backups().awaits_backups()
            && !self.parts.channels.ended.iter().any(Home::is_restored);
        self.parts.ownership.read_only().is_none()
            && (has_no_word || self.parts.channels.homes().any(|home| home.is_unchecked))
    }

    pub(crate) fn paid_by_close(&self, home: &Home) -> Amount {
        home.report()
            .map_or(0, |it| it.on_chain() + self.parts.reorgs().unlisted_payouts(home, &it.coins))
    }

    /// Whether anything that the wallet had seen in a block is now in none.
    pub(crate) fn is_in_reorg(&self) -> bool {
        self.parts.unburied.has_absent() || self.parts.unburied.misses_coins()
    }

    /// Each splice takes a key, and only a relay that is silent or gone may know how many there were.
    pub(crate) fn far_page(&self) -> Option<Range<u32>> {
        let relays = &self.parts.directory.relays;
        let is_any_unheard = !self.parts.recovery.unasked.is_empty()
            || relays.iter().any(|it| it.status.has_ended());
        let is_lost = self.parts.recovery.generation > 0
            && !self.parts.channels.ended.iter().any(|it| it.has_had_backup);
        let first = self.parts.channels.next_channel;
        (self.parts.recovery.scans && is_lost && is_any_unheard)
            .then(|| first..first.saturating_add(FAR_KEYS))
    }

    pub fn margins(&self) -> Margins {
        self.parts.directory.margins
    }

    /// In mid-move it names the relay of the last channel, as the next does not know this phone yet.
    pub fn invoice(&self) -> Invoice {
        let is_moving = self.parts.channels.home.is_none() && !self.parts.relays.move_is_stored;
        let last = self.parts.channels.ended.last().map(|home| home.ticket.relay);
        let past = last.filter(|relay| is_moving && self.parts.relays.past_relays.contains(relay));
        let (relay, seed) = (past.unwrap_or(self.parts.relays.relay), &self.parts.settings.seed);
        let bare = Invoice::new(&self.parts.directory, relay, seed);
        let Profile { card, blocks_to_collect, .. } = self.profile();
        let named = card.iter().cloned().fold(bare, |it, card| it.with_card(seed, card));
        blocks_to_collect.iter().fold(named, |it, &blocks| it.with_blocks_to_collect(seed, blocks))
    }

    pub fn profile(&self) -> &Profile {
        &self.parts.profile.profile
    }

    /// A channel whose funding the phone has signed, until it becomes [`Self::channel`].
    pub fn next_channel(&self) -> Option<&Channel> {
        self.parts.channels.next.as_ref().map(|next| &next.home.channel)
    }
}
