//! Taking what a restore has read into the wallet. A relay's backup then only adds to it.

mod transfers;

use std::collections::BTreeMap;

use tallyfern_channel::Channel;
use tallyfern_wire::StateNumber;
use tallyfern_wire::chain::{OutputStatus, is_commitment};
use tallyfern_wire::deadlines::is_final;

use crate::borrows::RecallingHandler;
use crate::io::Event;
use crate::parts::chain::facts::Facts;
use crate::parts::diary::entry::{Begun, ChannelStage, Progress};
use crate::parts::diary::reading::{Recalled, RecalledChannel, RecalledLine};
use crate::records::coins::payout_secret;
use crate::records::home::{BORROWED_LINES, Custody, Home, Line};
use crate::records::incoming::{Incoming, IncomingStage, is_owed_back};
use crate::records::outgoing::{Outgoing, OutgoingStage};
use crate::records::payment::Direction;

/// For the history, whose channels the wallet does not keep.
const NO_LINE: Line = Line::MAX;
const SHORT: &str = "some towers have not answered, so the history and its ids may be incomplete. \
                     They are asked at each wake";

/// The wallet's line for each volume's, and the last state that the diary has of it.
type Lines = BTreeMap<(u64, Line), (Line, StateNumber)>;

impl RecallingHandler<'_> {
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
    pub fn recall_diary(&mut self, is_whole: bool) {
        let Some(mut reading) = self.diary.take_reading() else { return };
        self.effects.recall_ids(reading.take_ids());
        let channels = reading.channels();
        self.recall_published_states(&channels);
        if reading.is_for_close() {
            return;
        }
        let own = Some(self.diary.writer.volume()).filter(|_| !self.recovery.awaits_generation());
        // The wallet may have written a backup's later state before it could read.
        let as_left = reading.channels_without(own);
        self.diary.weigh_reading(&reading, own, &self.directory);
        self.diary.resume(&reading, &channels);
        let lines = self.recall_channels(&channels);
        let history = reading.lines();
        for line in &history {
            match line.line {
                Recalled::Payment(begun, progress) => {
                    let home = lines.get(&(line.place.0, progress.line)).copied();
                    self.recall_payment(line, begun, progress, home, &as_left);
                    if reading.is_recalled() {
                        self.tell_late(line, begun, progress);
                    }
                }
                Recalled::Transfer(it, closed) => self.recall_transfer(line, it, closed, &channels),
            }
        }
        // The wallet may have followed a close to its end without these payments.
        for &(line, _) in lines.values() {
            if self.money().has_payments(line) {
                self.channels.follow_again(line);
            }
        }
        let last_index = channels.last().map(|it| it.index);
        for head in reading.heads() {
            self.funds.raise_room(head.room);
            self.relays.raise_moves(head.moves);
            self.channels.recall_ordered_close(head.last_closed);
            let last_index = last_index.max(head.next_channel.checked_sub(1));
            let relays = head.past_relays.iter().rev().copied();
            self.recovering().recall_whereabouts(head.relay, relays, last_index);
        }
        self.diary.on_recalled(is_whole && reading.heads().last().is_some_and(|it| it.names_all));
        self.recovery.count_generations_from(reading.last_volume());
        if !is_whole {
            let places = Vec::from_iter(history.iter().map(|it| it.place));
            reading.note_recalled(places);
            self.diary.read_on(reading);
            self.effects.emit(Event::Delayed(SHORT.into()));
        }
        self.chain.outdate();
    }

    fn recall_channels(&mut self, channels: &[RecalledChannel]) -> Lines {
        let mut lines = Lines::new();
        let open = channels.iter().filter(|it| it.stage != ChannelStage::Over);
        let (funded, possible): (Vec<_>, _) = open.partition(|it| it.stage == ChannelStage::Funded);
        for recalled in funded.into_iter().rev().chain(possible) {
            let Some(mut home) = self.home_of(recalled) else { continue };
            let (state, kin) = (home.channel.state().number, recalled.lines.iter());
            let kin = kin.filter_map(|name| lines.get(name)).next().copied();
            let line = if recalled.stage == ChannelStage::Funded && kin.is_none() {
                // A backup that came first has given the channel already.
                let is_it = |it: &&Home| it.ticket.tag == home.ticket.tag && it.is_restored();
                let known = self.channels.homes().find(is_it).map(|it| it.line);
                self.restoring().keep_restored(home).or(known).map(|line| (line, state))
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
        let (first, others) = states.split_first()?;
        let secret = payout_secret(&self.settings.seed, *index);
        let own = Channel::recalled(channel.terms.clone(), channel.exit, secret, first.clone());
        let mut home = Home::restored(own, channel.ticket, *index);
        home.uncovered.extend(others.iter().map(|it| it.state.clone()));
        Some(home)
    }

    /// `home` is its line here, and the last state that the diary has of that.
    fn recall_payment(
        &mut self,
        line: &RecalledLine,
        begun: &Begun,
        mut progress: Progress,
        home: Option<(Line, StateNumber)>,
        channels: &[RecalledChannel],
    ) {
        let is_open = progress.is_open && home.is_some();
        progress.line = home.filter(|_| is_open).map_or(NO_LINE, |it| it.0);
        let number = match (begun.sent(progress), begun.claimed(progress)) {
            (Some(sent), _) => self.recall_sent(sent, is_open, line.is_known, channels),
            (_, Some(mut got)) => {
                // The page with that state would have told of a repayment.
                got.paid_until = home.map(|it| it.1).filter(|_| is_open && got.settled);
                // A later one may have been dropped, so the channel's end must prove the money afresh.
                got.guarded &= !(is_open && got.stage == IncomingStage::Pending);
                self.recall_claimed(got, is_open, line.is_known)
            }
            (None, None) => None,
        };
        let Some(number) = number else { return };
        let revisions = if line.is_known { &[][..] } else { &line.revisions };
        self.effects.recall_line(number, line.began_s.saturating_mul(1000), revisions);
        if is_open {
            self.diary.reopen_line(number, line.began_s);
        }
    }

    fn tell_late(&mut self, line: &RecalledLine, begun: &Begun, progress: Progress) {
        let sent = begun
            .sent(progress)
            .filter(|_| !begun.is_in_purse())
            .map(|it| Direction::Outgoing(it.into()));
        if let Some(payment) = sent.or_else(|| begun.claimed(progress).map(Direction::Incoming)) {
            self.effects.tell_late(line.shown_from_ms(), payment);
        }
    }

    /// Gives the number of its line.
    fn recall_sale(&mut self, sold: &Outgoing) -> u64 {
        let (mut note, number) = (self.outgoing.take_note(&sold.face.hash), self.numbers.take());
        note.take_sale(sold);
        self.outgoing.add_part(number, note);
        number
    }

    /// Gives its number, if it is new to the wallet.
    fn recall_sent(
        &mut self,
        mut sent: Outgoing,
        is_open: bool,
        is_known: bool,
        channels: &[RecalledChannel],
    ) -> Option<u64> {
        let Outgoing { id, face, fee, line, back_from, .. } = sent;
        let is_open = is_open && !matches!(sent.stage, OutgoingStage::Delivered { .. });
        if !is_open && sent.is_undecided() {
            sent.stage = OutgoingStage::Elsewhere;
        }
        // A backup that came first may have a later state than the lost phone ever saw complete.
        let told = channels.iter().flat_map(|it| &it.states).map(|it| &it.state);
        let mut states = self.channels.homes().flat_map(Home::states).chain(told);
        let held_delivery =
            sent.delivery().filter(move |_| states.any(|it| it.lock(&face.hash).is_some()));
        if held_delivery.is_some() {
            self.channels.note_shown_by_lost_phone(face.hash);
        }
        // A backup that came first has a sold note as it was locked, and so as unspent.
        let is_sale = !is_known
            && !sent.is_unspent_note()
            && self.outgoing.get(&face.hash).is_some_and(Outgoing::is_unspent_note);
        let sale = is_sale.then(|| self.recall_sale(&sent));
        self.outgoing.name_delivered_note(&sent);
        if let Some(own) = self.outgoing.get(&face.hash) {
            if is_open
                && self.channels.is_restored_line(own.line)
                && !self.channels.is_before(line, own.line)
            {
                self.outgoing.rejoin(&face.hash, line, back_from);
            } else if !is_open && own.is_undecided() && sent.stage != OutgoingStage::Elsewhere {
                self.effects.emit_all(self.outgoing.end_as(sent));
            }
            return sale;
        }
        if !is_open && sent.is_unspent_note() {
            return None;
        }
        // A history that the restore began with has its line, but not the doubt about its sale.
        if is_known && !is_open && sent.is_note() {
            self.diary.judge_notes([&sent].into_iter());
        }
        // The history itself shows whether it has a delivery or a refund.
        if is_known && matches!(sent.stage, OutgoingStage::Rejected(_) | OutgoingStage::Elsewhere) {
            return None;
        }
        if sent.stage == OutgoingStage::Saved {
            let (hash, expiry) = (face.hash, face.expiry);
            self.effects.emit(Event::Saved {
                id,
                hash,
                expiry,
                cutoff: self.directory.margins.cutoff(expiry),
                fee,
            });
        }
        // While its hold stands, it is written before it is shown. The phone may be lost in between.
        if let Some((_, decided)) = held_delivery.filter(|_| !is_known) {
            self.effects.emit(Event::Delivered { id, decided });
        }
        let number = self.numbers.take();
        self.outgoing.recall(number, sent, is_open);
        Some(number)
    }

    /// Likewise.
    fn recall_claimed(&mut self, mut got: Incoming, is_open: bool, is_known: bool) -> Option<u64> {
        // The lost phone may have handed it back after its last page.
        let is_open = is_open && !is_owed_back(&got);
        let Incoming { face, line, paid_from, paid_until, .. } = got;
        if !is_open && got.stage == IncomingStage::Pending {
            got.stage = IncomingStage::Elsewhere;
        }
        if !is_open && got.stage == IncomingStage::Lapsed && got.settled {
            self.channels.note_shown_by_lost_phone(face.hash);
        }
        if let Some(own) = self.incoming.get(&face.hash) {
            // A claim that lapsed unpaid may have been made again since.
            let is_proved = got.stage == IncomingStage::Received
                || (got.stage == IncomingStage::Lapsed && got.settled);
            if own.face.amount != face.amount || !self.channels.is_restored_line(own.line) {
            } else if is_open && !self.channels.is_before(line, own.line) {
                self.incoming.rejoin(&face.hash, line, paid_from);
                paid_until.inspect(|&state| self.incoming.note_kept(&face.hash, state));
            } else if !is_open && is_proved {
                self.effects.emit_all(self.incoming.end_as(got));
            }
            return None;
        }
        // The history itself shows whether it has a received one.
        if is_known && (is_open || got.stage != IncomingStage::Received) {
            return None;
        }
        if got.stage == IncomingStage::Pending {
            self.effects.emit(Event::Pending {
                hash: face.hash,
                amount: face.amount,
                memo: got.memo.clone(),
            });
        }
        let number = self.numbers.take();
        self.incoming.recall(number, got, is_open);
        Some(number)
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
            self.restoring().keep_restored(home);
        }
        self.visiting().owe_visit(relay);
    }
}
