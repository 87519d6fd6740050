//! Taking what a restore has read into the wallet. A relay's backup then only adds to it.

use std::collections::BTreeMap;

use tallyfern_channel::Channel;
use tallyfern_wire::chain::{OutputStatus, is_commitment};
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::{PaymentHash, StateNumber};

use super::entry::{Begun, ChannelStage, Progress};
use super::keys::DiaryKeys;
use super::reading::{Reading, Recalled, RecalledChannel, RecalledLine};
use crate::account::{Custody, Home, Line};
use crate::opening::payout_secret;
use crate::reading::Facts;
use crate::{Event, Incoming, IncomingStage, Outgoing, OutgoingStage, Wallet};

/// For the history, whose channels the wallet does not keep.
const NO_LINE: Line = Line::MAX;
const SHORT: &str = "some towers have not answered, so the history and its ids may be incomplete. \
                     They are asked at each wake";

/// The wallet's line for each volume's, and the last state that the diary has of it.
type Lines = BTreeMap<(u64, Line), (Line, StateNumber)>;

impl Wallet {
    /// Whether a restore has yet to read a group that is likely to have pages, so that an order's id
    /// may have been used. A diary goes past its first two groups only while both are down.
    pub fn may_lack_ids(&self) -> bool {
        let directory = &self.setup.directory;
        self.account.diary.reading.as_ref().filter(|it| !it.is_for_close()).is_some_and(|reading| {
            let order = DiaryKeys::new(&self.setup.seed).group_order(directory);
            !reading.is_recalled()
                || order.iter().take(2).any(|&it| !reading.has_quorum_of(it, directory))
        })
    }

    pub(crate) fn begin_reading_diary(&mut self) {
        let account = self.account.edit();
        let known_before = (account.diary.writer.volume(), account.next_number);
        account.diary.reading = Some(Box::new(Reading::new(known_before)));
        account.diary.names_all = false;
        account.diary.transfers.forget_closes();
    }

    /// A lost phone that turns up can still close. Only then does it write the keys of its own commitment.
    pub(crate) fn read_diary_for_close(&mut self) {
        self.account.edit().diary.reading.get_or_insert_with(|| Box::new(Reading::for_close()));
        self.turn.wake_at_ms = Some(self.now_ms);
    }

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
            let Some(line) = self.account.homes().find(lacks_it).map(|it| it.line) else {
                continue;
            };
            let home = self.account.edit_line(line);
            home.channel = later.channel;
            home.phase.follow_again();
            self.covered().chain.up_to_date = false;
        }
    }

    /// Unless it `is_whole`, the reading goes on, and this is called again at its end.
    pub(super) fn recall_diary(&mut self, is_whole: bool) {
        let Some(mut reading) = self.account.edit().diary.reading.take() else { return };
        self.turn.recalled_ids = reading.take_ids();
        let channels = reading.channels();
        self.recall_published_states(&channels);
        if reading.is_for_close() {
            return;
        }
        let ticket = channels.last().map(|it| it.channel.ticket);
        self.account.edit().diary.writer.resume(ticket, reading.groups());
        self.account.edit().diary.transfers.note_ended(&channels);
        let lines = self.recall_channels(&channels);
        let history = reading.lines();
        for line in &history {
            match line.line {
                Recalled::Payment(begun, progress) => {
                    let home = lines.get(&(line.place.0, progress.line)).copied();
                    self.recall_payment(line, begun, progress, home);
                }
                Recalled::Transfer(it, closed) => self.recall_transfer(line, it, closed, &channels),
            }
        }
        // The wallet may have followed a close to its end without these payments.
        for &(line, _) in lines.values() {
            if self.has_payments(line) {
                self.account.edit_line(line).phase.follow_again();
            }
        }
        let last_index = channels.last().map(|it| it.index);
        for head in reading.heads() {
            let account = self.account.edit();
            (account.room, account.moves) =
                (account.room.max(head.room), account.moves.max(head.moves));
            account.last_closed = account.last_closed.max(head.last_closed);
            let last_index = last_index.max(head.next_channel.checked_sub(1));
            let relays = head.past_relays.iter().rev().copied();
            self.recall_whereabouts(head.relay, relays, last_index);
        }
        self.account.edit().diary.names_all =
            is_whole && reading.heads().last().is_some_and(|it| it.names_all);
        self.count_generations_from(reading.last_volume());
        if !is_whole {
            let places = Vec::from_iter(history.iter().map(|it| it.place));
            reading.note_recalled(places);
            self.account.edit().diary.reading = Some(reading);
            self.emit(Event::Delayed(SHORT.into()));
        }
        self.covered().chain.up_to_date = false;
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
                self.keep_restored(home).map(|line| (line, state))
            } else {
                home.line = kin.map_or(home.line, |it| it.0);
                let (tag, possible) =
                    (home.ticket.tag, &mut self.account.edit().diary.possible_homes);
                possible.retain(|it| it.ticket.tag != tag);
                possible.push(home);
                kin
            };
            lines.extend(
                line.iter().flat_map(|&line| recalled.lines.iter().map(move |&it| (it, line))),
            );
        }
        lines
    }

    fn home_of(&self, recalled: &RecalledChannel) -> Option<Home> {
        let RecalledChannel { channel, index, states, .. } = recalled;
        self.setup.directory.relay(channel.ticket.relay)?;
        let (first, others) = states.split_first()?;
        let secret = payout_secret(&self.setup.seed, *index);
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
    ) {
        let is_open = progress.is_open && home.is_some();
        progress.line = home.filter(|_| is_open).map_or(NO_LINE, |it| it.0);
        let number = match (begun.sent(progress), begun.claimed(progress)) {
            (Some(sent), _) => self.recall_sent(sent, is_open, line.is_known),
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
        self.turn.recalled_ms.insert(number, line.began_s.saturating_mul(1000));
        if is_open {
            self.account.edit().diary.writer.begin(number, line.began_s);
        }
    }

    /// Gives its number, if it is new to the wallet.
    fn recall_sent(&mut self, mut sent: Outgoing, is_open: bool, is_known: bool) -> Option<u64> {
        let Outgoing { id, face, fee, line, back_from, .. } = sent;
        let is_open = is_open && !matches!(sent.stage, OutgoingStage::Delivered { .. });
        if !is_open && sent.is_undecided() {
            sent.stage = OutgoingStage::Elsewhere;
        }
        let has_hold = |home: &Home| home.states().any(|it| it.lock(&face.hash).is_some());
        if sent.delivery().is_some() && self.account.homes().any(has_hold) {
            self.note_shown_by_lost_phone(face.hash);
        }
        if let Some(own) = self.outgoing.get(&face.hash) {
            if is_open && self.is_restored_line(own.line) && !self.is_before(line, own.line) {
                self.outgoing.rejoin(&face.hash, line, back_from);
            } else if !is_open && own.is_undecided() && sent.stage != OutgoingStage::Elsewhere {
                self.turn.events.extend(self.outgoing.end_as(sent));
            }
            return None;
        }
        // The history itself shows whether it has a delivery or a refund.
        if is_known && matches!(sent.stage, OutgoingStage::Rejected(_) | OutgoingStage::Elsewhere) {
            return None;
        }
        if sent.stage == OutgoingStage::Saved {
            let (hash, expiry) = (face.hash, face.expiry);
            self.emit(Event::Saved {
                id,
                hash,
                expiry,
                cutoff: self.margins().cutoff(expiry),
                fee,
            });
        }
        let number = self.account.take_number();
        self.outgoing.recall(number, sent, is_open);
        Some(number)
    }

    /// Likewise.
    fn recall_claimed(&mut self, mut got: Incoming, is_open: bool, is_known: bool) -> Option<u64> {
        let Incoming { face, line, paid_from, paid_until, .. } = got;
        if !is_open && got.stage == IncomingStage::Pending {
            got.stage = IncomingStage::Elsewhere;
        }
        if !is_open && got.stage == IncomingStage::Lapsed && got.settled {
            self.note_shown_by_lost_phone(face.hash);
        }
        if let Some(own) = self.incoming.get(&face.hash) {
            // A claim that lapsed unpaid may have been made again since.
            let is_proved = got.stage == IncomingStage::Received
                || (got.stage == IncomingStage::Lapsed && got.settled);
            if own.face.amount != face.amount || !self.is_restored_line(own.line) {
            } else if is_open && !self.is_before(line, own.line) {
                self.incoming.rejoin(&face.hash, line, paid_from);
                paid_until.inspect(|&state| self.incoming.note_kept(&face.hash, state));
            } else if !is_open && is_proved {
                self.turn.events.extend(self.incoming.end_as(got));
            }
            return None;
        }
        if is_known {
            return None;
        }
        if got.stage == IncomingStage::Pending {
            self.emit(Event::Pending {
                hash: face.hash,
                amount: face.amount,
                memo: got.memo.clone(),
            });
        }
        let number = self.account.take_number();
        self.incoming.recall(number, got, is_open);
        Some(number)
    }

    /// No backup then reopens it, and no close takes its hold back.
    fn note_shown_by_lost_phone(&mut self, hash: PaymentHash) {
        let restored = self.account.edit().ended.iter_mut().filter(|home| home.is_restored());
        restored.for_each(|home| _ = home.shown.insert(hash));
    }

    fn is_restored_line(&self, line: Line) -> bool {
        self.account.line(line).is_some_and(Home::is_restored)
    }

    /// Pages that are read late can be from before a splice that a backup has told of.
    fn is_before(&self, line: Line, other: Line) -> bool {
        let index = |line| self.account.line(line).map(|home| home.index);
        index(line) < index(other)
    }

    /// Follows each possible channel whose funding the chain has, in place of its line's last.
    pub(crate) fn follow_possible_homes(&mut self, facts: &Facts) {
        self.follow_recalled_withdrawals(facts);
        let status = |home: &Home| facts.status(&home.channel.terms().funding);
        let has_money = |home: &Home| match status(home) {
            Some(&OutputStatus::Unspent { height, .. }) => is_final(height, facts.tip),
            Some(OutputStatus::Spent(spend)) => is_commitment(&spend.tx),
            Some(OutputStatus::Unknown) | None => false,
        };
        let is_followed =
            |home: &Home| self.account.homes().any(|it| it.ticket.tag == home.ticket.tag);
        // Every coin that could fund one has then been spent.
        let is_past =
            self.account.home.is_some() && !self.account.ended.iter().any(|it| !it.is_closed());
        let possible = &self.account.diary.possible_homes;
        let is_decided =
            |it: &Home| has_money(it) || (is_past && status(it).is_some()) || is_followed(it);
        let Some(at) = possible.iter().rposition(is_decided) else { return };
        let is_new = has_money(&possible[at]) && !is_followed(&possible[at]);
        let home = self.account.edit().diary.possible_homes.remove(at);
        if is_new {
            self.follow_possible_home(home);
        }
        self.follow_possible_homes(facts);
    }

    fn follow_possible_home(&mut self, home: Home) {
        let (line, relay) = (home.line, home.ticket.relay);
        let is_spliced = |old: &Home| old.custody == Custody::Restored && old.index < home.index;
        if self.account.line(line).is_some_and(is_spliced) {
            let old = std::mem::replace(self.account.edit_line(line), home);
            self.account.edit_line(line).shown = old.shown.clone();
            self.account.edit().diary.possible_homes.push(old);
            self.outgoing.count_states_afresh(line);
            self.incoming.count_states_afresh(line);
        } else {
            self.keep_restored(home);
        }
        self.owe_visit(relay);
    }
}
