//! Taking what a restore has read into the wallet. A relay's backup then only adds to it.

mod outbox;
mod payments;
mod transfers;

use std::collections::BTreeMap;

use tallyfern_channel::{Channel, LiveState, State};
use tallyfern_wire::chain::{OutputStatus, is_commitment};
use tallyfern_wire::channel::Sides;
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::{RevocationHash, StateNumber};

use crate::borrows::TakeDiaryHandler;
use crate::io::{Event, StoredLines};
use crate::parts::chain::facts::Facts;
use crate::parts::diary::entry::ChannelStage;
use crate::parts::diary::reading::{Reading, RecalledChannel};
use crate::records::coins::payout_secret;
use crate::records::home::{BORROWED_LINES, Custody, Home, Line};
use crate::records::ids::OrderId;
use crate::records::joining::Reach;

const SHORT: &str = "some towers have not answered, so the history and its ids may be incomplete. \
                     They are asked at each wake";

/// The wallet's line for each volume's, and the last state that the diary has of it.
type Lines = BTreeMap<(u64, Line), (Line, StateNumber)>;

/// It fits no commitment, and promises no money.
fn unknown_state() -> LiveState {
    LiveState::unsigned(State {
        number: 0,
        balances: Sides::from_fn(|_| 0),
        locks: Vec::new(),
        claims: Vec::new(),
        revocation_hashes: Sides::from_fn(|_| RevocationHash([0; 32])),
    })
}

impl TakeDiaryHandler<'_> {
    fn recall_published_states(&mut self, channels: &[RecalledChannel]) {
        let homes = Vec::from_iter(channels.iter().filter_map(|it| self.home_of(it)));
        for later in homes {
            let lacks_it = |home: &&Home| {
                let ending = home.report().and_then(|report| report.ending);
                home.ticket.tag == later.ticket.tag
                    && home.is_restored()
                    && home.channel.is_recalled()
                    && ending.is_some_and(|it| {
                        it.is_unknown_of_guest()
                            && later.is_commitment_of(later.channel.state(), it.txid)
                    })
            };
            let Some(line) = self.channels.homes().find(lacks_it).map(|it| it.line) else {
                continue;
            };
            self.channels.take_published_state(line, later.channel);
            self.chain.outdate();
        }
    }

    /// Unless it `is_whole`, the reading goes on, and this is called again at its end.
    pub fn recall_diary(&mut self, is_whole: bool, stored: StoredLines) {
        let Some(mut reading) = self.diary.take_reading() else { return };
        self.effects.recall_ids(reading.ids());
        let mut channels = reading.channels();
        self.recall_published_states(&channels);
        if reading.is_for_close() {
            return;
        }
        let own = Some(self.diary.writer.volume()).filter(|_| !self.recovery.awaits_generation());
        // The wallet may have written a backup's later state before it could read.
        let as_left = reading.channels_without(own);
        self.diary.weigh_reading(&reading, own, &self.directory);
        self.diary.resume(&reading, &channels);
        self.reopen_own_closes(&mut channels, &as_left);
        let lines = self.recall_channels(&channels, own);
        self.recall_history((&reading, is_whole, own), &lines, &as_left, stored);
        // The wallet may have followed a close to its end without these payments.
        for &(line, _) in lines.values() {
            if self.money().has_payments(line) {
                self.channels.follow_again(line);
            }
        }
        reading.cheats().for_each(|relay| self.channels.recall_cheat(relay));
        let last_index = channels.last().map(|it| it.index);
        for head in reading.heads() {
            self.funds.raise_room(head.room);
            self.relays.raise_moves(head.moves);
            self.channels.recall_ordered_close(head.last_closed);
            let last_index = last_index.max(head.next_channel.checked_sub(1));
            let relays = head.past_relays.iter().rev().copied();
            self.recover_channel().recall_whereabouts(head.relay, relays, last_index);
        }
        self.diary.on_recalled(is_whole && reading.heads().last().is_some_and(|it| it.names_all));
        self.recovery.count_generations_from(reading.last_volume());
        if is_whole {
            self.diary.recall_coins(reading.known_coins(own), reading.has_let_go());
            self.end_forgotten_orders(reading.ids());
        } else {
            reading.note_recalled();
            self.diary.read_on(reading);
            self.effects.emit(Event::Delayed(SHORT.into()));
        }
        self.chain.outdate();
    }

    /// The wallet may have called a channel over before it could read of that channel's payments.
    fn reopen_own_closes(&self, channels: &mut [RecalledChannel], as_left: &[RecalledChannel]) {
        let open = as_left.iter().filter(|it| it.stage == ChannelStage::Funded);
        for tag in open.map(|it| it.channel.ticket.tag) {
            if self.channels.homes().any(|it| it.ticket.tag == tag && it.is_restored()) {
                let same = channels.iter_mut().filter(|it| it.channel.ticket.tag == tag);
                same.for_each(|it| it.stage = ChannelStage::Funded);
            }
        }
    }

    /// New lines are numbered in the diary's order.
    fn recall_history(
        &mut self,
        (reading, is_whole, own): (&Reading, bool, Option<u64>),
        lines: &Lines,
        as_left: &[RecalledChannel],
        stored: StoredLines,
    ) {
        let (mut history, mut transfers) = (self.history(stored), reading.transfers().peekable());
        let (is_broken_off, mut ids) = (reading.is_broken_off(&self.directory), Vec::new());
        for (place, mut told) in reading.payments_before(own) {
            while let Some(transfer) = transfers.next_if(|it| it.place < place) {
                self.recall_transfer(transfer);
            }
            let home = lines.get(&(told.volume, told.payment.line())).copied();
            // A state's number counts only in its own channel, which may have been spliced since.
            let followed = home.and_then(|it| self.channels.line(it.0)).map(|it| it.index);
            let counted = reading.funded_index(told.volume, told.payment.line());
            if counted.is_some() && counted < followed {
                told.payment.count_states_afresh();
            }
            // An unread page may have its end. If not, its relay's backup has it.
            let is_undecided = matches!(told.payment.reach(), Reach::Offered | Reach::Locked);
            if is_undecided && !is_whole && (is_broken_off || home.is_none()) {
                ids.extend(told.payment.order_id().map(OrderId::Payment));
            } else {
                let told = (told.payment, told.dating, told.is_docketed);
                self.recall_payment(told, (place.1, home), as_left, &mut history);
            }
        }
        transfers.for_each(|it| self.recall_transfer(it));
        reading.in_flight(own).into_iter().for_each(|it| self.diary.leave_to_chain(it));
        self.effects.recall_tickets(reading.awaited());
        self.diary.watch_coins(reading.plain_coins(own));
        self.effects.recall_ids(&ids.into_iter().collect());
    }

    /// One that no volume before the wallet's `own` names is its own, or a later restore's.
    fn recall_channels(&mut self, channels: &[RecalledChannel], own: Option<u64>) -> Lines {
        let mut lines = Lines::new();
        let open = channels.iter().filter(|it| it.stage != ChannelStage::Over);
        let open = open.filter(|it| it.lines.iter().any(|it| own.is_none_or(|own| it.0 < own)));
        let (funded, possible): (Vec<_>, _) = open.partition(|it| it.stage == ChannelStage::Funded);
        for recalled in funded.into_iter().rev().chain(possible) {
            let Some(mut home) = self.home_of(recalled) else { continue };
            let (state, kin) = (home.channel.state().number, recalled.lines.iter());
            let kin = kin.filter_map(|name| lines.get(name)).next().copied();
            let line = if recalled.stage == ChannelStage::Funded && kin.is_none() {
                // A backup that came first has given the channel already.
                let is_it = |it: &&Home| it.ticket.tag == home.ticket.tag && it.is_restored();
                let known = self.channels.homes().find(is_it).map(|it| it.line);
                self.take_backup().keep_restored(home).or(known).map(|line| (line, state))
            } else {
                home.line = kin.map_or_else(|| self.free_line(&home), |it| it.0);
                self.diary.keep_possible_home(home);
                kin
            };
            lines.extend(
                line.iter().flat_map(|&line| recalled.lines.iter().map(move |&it| (it, line))),
            );
        }
        lines
    }

    /// Two phones with these words may have given two channels the same index.
    fn free_line(&self, home: &Home) -> Line {
        let all = || self.channels.homes().chain(self.diary.possible_homes());
        let is_free =
            |&line: &Line| all().all(|it| it.line != line || it.ticket.tag == home.ticket.tag);
        let mut lines = [home.line].into_iter().chain((BORROWED_LINES..Line::MAX).rev());
        lines.find(is_free).expect("a wallet has few channels")
    }

    fn home_of(&self, recalled: &RecalledChannel) -> Option<Home> {
        let RecalledChannel { channel, index, states, .. } = recalled;
        self.directory.relay(channel.ticket.relay)?;
        // 0.7.0 signed a funding before towers had its state. The exit needs none.
        let unknown = unknown_state();
        let (first, others) = states.split_first().unwrap_or((&unknown, &[]));
        let secret = payout_secret(&self.settings.seed, *index);
        let own = Channel::recalled(channel.terms.clone(), channel.exit, secret, first.clone());
        let mut home = Home::restored(own, channel.ticket, *index);
        home.uncovered.extend(others.iter().map(|it| it.state.clone()));
        Some(home)
    }

    /// Follows each possible channel whose funding the chain has, in place of its line's last.
    pub fn follow_possible_homes(&mut self, facts: &Facts) {
        self.follow_recalled_withdrawals(facts);
        let status = |home: &Home| facts.status(&home.channel.terms().funding);
        let has_money = |home: &Home| match status(home) {
            Some(&OutputStatus::Unspent { height, .. }) => is_final(height, facts.tip),
            Some(OutputStatus::Spent(spend)) => is_commitment(&spend.tx),
            Some(OutputStatus::Unknown) | None => false,
        };
        let is_followed =
            |home: &Home| self.channels.homes().any(|it| it.ticket.tag == home.ticket.tag);
        // Every coin that could fund one has then been spent.
        let is_past =
            self.channels.home.is_some() && !self.channels.ended.iter().any(|it| !it.is_closed());
        let possible = &self.diary.possible_homes;
        let is_decided =
            |it: &Home| has_money(it) || (is_past && status(it).is_some()) || is_followed(it);
        let Some(at) = possible.iter().rposition(is_decided) else { return };
        let is_new = has_money(&possible[at]) && !is_followed(&possible[at]);
        let home = self.diary.take_possible_home(at);
        if is_new {
            self.follow_possible_home(home);
        }
        self.follow_possible_homes(facts);
    }

    fn follow_possible_home(&mut self, home: Home) {
        let (line, relay) = (home.line, home.ticket.relay);
        let is_spliced = |old: &Home| old.custody == Custody::Restored && old.index < home.index;
        if self.channels.line(line).is_some_and(is_spliced) {
            let old = self.channels.replace_restored(line, home);
            self.diary.keep_spliced_home(old);
            self.outgoing.count_states_afresh(line);
            self.incoming.count_states_afresh(line);
        } else {
            self.take_backup().keep_restored(home);
        }
        self.visit_old_relays().owe_visit(relay);
    }
}
