//! The current channel, the next one, and those that have ended.

pub(crate) mod application;

use std::collections::BTreeSet;

use bitcoin::Transaction;
use tallyfern_channel::closing::{Published, Standing};
use tallyfern_channel::{Channel, State, Violation};
use tallyfern_wire::chain::{self, is_commitment};
use tallyfern_wire::channel::{Changes, Side, Step};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{
    Amount, GroupId, Height, PaymentHash, RelayId, RevocationHash, RevocationSecret, StateNumber,
    Tag,
};

use crate::parts::chain::facts::Facts;
use crate::parts::stored::Stored;
use crate::records::debts::Debt;
use crate::records::home::{Claims, Custody, Home, Line, Next, Undone, was_cheated, was_freed};
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::outgoing::{Outgoing, OutgoingStage};
use crate::records::phase::CloseReport;

pub(crate) type Channels = Stored<ChannelsRecord>;

pub(crate) struct ChannelsRecord {
    /// The index of the next channel.
    pub next_channel: u32,
    pub next: Option<Box<Next>>,
    pub home: Option<Home>,
    /// Channels whose end on chain is final, oldest first.
    pub ended: Vec<Home>,
    /// The last line whose close the user has ordered.
    pub last_closed: Option<Line>,
    /// The relays that have cheated a lost phone, in channels that no restore follows any more.
    pub past_cheats: BTreeSet<RelayId>,
}

impl Channels {
    /// Whether `relay` has yet to close a channel from before a restore.
    pub fn is_stuck_at(&self, relay: RelayId) -> bool {
        self.ended.iter().any(|home| home.is_stuck() && home.ticket.relay == relay)
    }

    /// A phone can be lost before its diary has its leave. A splice would end in a seal.
    pub fn note_lost_phones_leave(&mut self, line: Line, facts: &Facts) {
        let terms = self.line(line).expect("it was just resolved").channel.terms();
        if let Some(spend) = facts.final_spend(&terms.funding).filter(|it| it.is_whole())
            && let ([_], [_, paid]) = (&spend.tx.input[..], &spend.tx.output[..])
            && !is_commitment(&spend.tx)
            && paid.script_pubkey.is_p2tr()
            && chain::coin_script(&terms.keys.guest).as_ref() != Some(&paid.script_pubkey)
        {
            self.keep_farewell(line, (*spend.tx).clone());
        }
    }

    pub fn closes(&self) -> impl Iterator<Item = (&Channel, &CloseReport)> {
        self.homes().filter_map(|home| Some((&home.channel, home.report()?)))
    }

    pub fn exit_height(&self) -> Option<Height> {
        self.closes().filter_map(|(_, report)| report.exit_height).max()
    }

    pub fn close_report(&self) -> Option<&CloseReport> {
        self.closes().last().map(|(_, report)| report)
    }

    pub fn is_closing(&self) -> bool {
        self.homes().any(|home| home.phase.is_closing())
    }

    /// Whether its relay has refunded it, and can give its published hold back at once (R25).
    pub fn wants_waiver(&self, sent: &Outgoing) -> bool {
        let can_waive = |home: &Home| {
            let published = home.report().and_then(|report| report.ending?.commitment);
            home.phase.is_closing()
                && home.channel.terms().kind.waives_holds()
                && published.is_some_and(|it| it.standing == Standing::Live)
                && home.states().any(|state| state.lock(&sent.face.hash).is_some())
        };
        sent.is_undecided()
            && sent.outcome.is_some()
            && sent.delivery().is_none()
            && !sent.safe
            && self.line(sent.line).is_some_and(can_waive)
    }

    /// A penalty also pays a claim that its relay never saw, and that it rightly offers again.
    pub fn is_paid_by_relay(&self, got: &Incoming) -> bool {
        let home = self.line(got.line).filter(|home| !home.is_restored());
        let ending = home.and_then(Home::report).and_then(|report| report.ending);
        // An old commitment of the phone's own can be from before the claim, and pays nothing of it.
        let is_live = |it: Published| it.standing == Standing::Live && !self.is_forfeited(got.line);
        got.settled && got.guarded && ending.is_some_and(|it| it.commitment.is_none_or(is_live))
    }

    /// Whether the channel has ended in a commitment of the phone's own that it had revoked.
    pub fn is_forfeited(&self, line: Line) -> bool {
        let Some(home) = self.line(line).filter(|home| !home.is_restored()) else { return false };
        let published = home.report().and_then(|report| report.ending?.commitment);
        published.is_some_and(|it| it.by == Side::Guest && it.state < home.channel.state().number)
    }

    /// The same for the restored channel of a claim. A penalty or a receipt proves it, and no backup.
    pub fn was_forfeited_by_lost_phone(&self, got: &Incoming) -> bool {
        let home = self.line(got.line).filter(|home| home.is_restored());
        let published = home.and_then(Home::report).and_then(|report| report.ending?.commitment);
        published.is_some_and(|it| {
            it.by == Side::Guest && (it.standing == Standing::Revoked || got.has_outlived(it.state))
        })
    }

    /// No backup then reopens it, and no close takes its hold back.
    pub fn note_shown_by_lost_phone(&mut self, hash: PaymentHash) {
        let restored = self.edit().ended.iter_mut().filter(|home| home.is_restored());
        restored.for_each(|home| _ = home.shown.insert(hash));
    }

    pub fn is_restored_line(&self, line: Line) -> bool {
        self.line(line).is_some_and(Home::is_restored)
    }

    /// Pages that are read late can be from before a splice that a backup has told of.
    pub fn is_before(&self, line: Line, other: Line) -> bool {
        let index = |line| self.line(line).map(|home| home.index);
        index(line) < index(other)
    }

    /// Whether this file has never signed for the payment's hold.
    pub fn is_unsigned(&self, sent: &Outgoing) -> bool {
        sent.stage == OutgoingStage::Queued
            && sent.returned_after.is_none()
            && sent.back_from.is_none()
            && !self.is_locked(&sent.face.hash)
    }

    /// Whether only its page keeps it from ending. After a restore, the diary and the relays decide.
    pub fn is_own_cancel(&self, sent: &Outgoing) -> bool {
        sent.is_cancelling() && !self.is_restored_line(sent.line)
    }

    /// Whether a state that either side could publish, unrevoked, has this hold.
    pub fn is_locked(&self, hash: &PaymentHash) -> bool {
        let mut states = self.homes().flat_map(|home| home.channel.live_states());
        states.any(|live| live.state.lock(hash).is_some())
    }

    pub fn has_found_money(&self) -> bool {
        // A file's own channel may be long gone, and an empty one an earlier restore's stopgap.
        let is_found = |home: &Home| {
            let state = home.channel.state();
            let is_empty = state.balances.guest == 0 && state.locks.is_empty();
            home.is_restored() && (home.has_had_backup || home.channel.is_recalled()) && !is_empty
        };
        self.ended.iter().any(is_found)
    }

    /// What a final splice has taken in, until the wallet has moved to its channel.
    pub fn spliced_in(&self) -> Amount {
        let next = self.next.as_ref().filter(|next| next.confirmed.is_some());
        let has = |home: &Home| home.channel.state().balances.guest;
        next.zip(self.home.as_ref()).map_or(0, |(next, old)| {
            (has(&next.home) + next.withdrawn + next.fee).saturating_sub(has(old))
        })
    }

    pub fn is_open(&self, line: Line) -> bool {
        self.usable_home().is_some_and(|home| home.line == line)
    }

    /// A claim that lapsed in an earlier channel may have been made again in this one.
    pub fn has_shown(&self, home: &Home, hash: &PaymentHash) -> bool {
        self.homes().any(|it| it.index >= home.index && it.shown.contains(hash))
    }

    /// The phone has gone on without this channel, and its relay may not know.
    pub fn publish_returned(&mut self, line: Line) {
        close(self.edit_line(line));
    }

    pub fn follow_close_again(&mut self, line: Line) {
        if self.line(line).is_some() {
            let home = self.edit_line(line);
            home.note_undone(Undone::Final);
            home.phase.follow_again();
        }
    }

    pub fn home(&self) -> &Home {
        self.home.as_ref().expect("the caller has seen the channel")
    }

    pub fn channel(&self) -> Option<&Channel> {
        self.home.as_ref().map(|home| &home.channel)
    }

    /// A backup may list payments as pending that were spent long ago, so those of a restored
    /// channel count once its close has proved them.
    pub fn may_go_back(&self, got: &Incoming, restored_at: Option<Height>) -> bool {
        match got.stage {
            IncomingStage::Received => false,
            IncomingStage::Lapsed => true,
            _ if !self.is_restored_line(got.line) => true,
            _ => matches!(self.debt(got, restored_at), Debt::Owed | Debt::OwedAtClose),
        }
    }

    /// What the wallet owes for a payment, if its payer was refunded.
    pub fn debt(&self, got: &Incoming, restored_at: Option<Height>) -> Debt {
        match self.ended.iter().find(|home| home.line == got.line) {
            Some(home) => Debt::of(got, home, restored_at),
            None if self.is_open(got.line) => Debt::Owed,
            None => Debt::Undecided,
        }
    }

    pub fn has_channel_work(&self) -> bool {
        self.home.as_ref().is_some_and(|home| {
            let is_moving =
                home.channel.pending_changes().is_some() || !home.channel.state().claims.is_empty();
            (home.is_usable() && is_moving) || (home.is_exposed() && !home.owed.is_empty())
        })
    }

    pub fn edit_home(&mut self) -> &mut Home {
        self.edit().home.as_mut().expect("the caller has seen the channel")
    }

    /// Oldest first.
    pub fn homes(&self) -> impl Iterator<Item = &Home> {
        self.ended.iter().chain(&self.home)
    }

    pub fn line(&self, line: Line) -> Option<&Home> {
        self.homes().find(|home| home.line == line)
    }

    pub fn edit_line(&mut self, line: Line) -> &mut Home {
        let ChannelsRecord { ended, home, .. } = self.edit();
        ended.iter_mut().chain(home).find(|home| home.line == line).expect("the caller has seen it")
    }

    pub fn usable_home(&self) -> Option<&Home> {
        self.home.as_ref().filter(|home| home.is_usable())
    }

    pub fn on_unfinal_close_undone(&mut self, line: Line) {
        self.edit_line(line).note_undone(Undone::Unfinal);
    }

    pub fn note_checked(&mut self, line: Line) {
        if self.line(line).is_some_and(|home| home.is_unchecked) {
            self.edit_line(line).is_unchecked = false;
        }
    }

    /// Tells whether that is news.
    pub fn finish_close(&mut self, line: Line, latest: CloseReport) -> bool {
        self.edit_line(line).phase.finish(latest)
    }

    pub fn record_close(&mut self, line: Line, latest: CloseReport) {
        self.edit_line(line).phase.record(latest);
    }

    pub fn keep_farewell(&mut self, line: Line, tx: Transaction) {
        self.edit_line(line).farewell = Some(tx);
    }

    pub fn follow_again(&mut self, line: Line) {
        self.edit_line(line).phase.follow_again();
    }

    /// Gives the chain fees of its close.
    pub fn forget_ended(&mut self, at: usize) -> Amount {
        self.edit().ended.remove(at).report().map_or(0, |it| it.chain_fees)
    }

    /// Gives its relay.
    pub fn set_home_aside(&mut self) -> RelayId {
        let home = self.edit().home.take().expect("it has just ended");
        let relay = home.ticket.relay;
        self.edit().ended.push(home);
        relay
    }

    pub fn note_ordered_close(&mut self) {
        let record = self.edit();
        record.last_closed = record.home.as_ref().map(|home| home.line);
    }

    pub fn publish(&mut self, line: Line) {
        self.edit_line(line).phase.begin(true);
    }

    /// Tells whether the current channel was open until now.
    pub fn begin_close(&mut self, resolved: bool) -> bool {
        self.edit_home().phase.begin(resolved)
    }

    /// Ends every channel. Gives the line of a confirmed splice that has taken its channel's place.
    pub fn forswear(&mut self, is_known_old: bool) -> Option<Line> {
        let record = self.edit();
        let spliced = record.next.take().filter(|next| next.confirmed.is_some());
        let spliced = spliced.map(|next| next.home);
        let spliced_line = spliced.as_ref().map(|home| home.line);
        record.ended.extend(spliced.or(record.home.take()));
        record.home = None;
        record.ended.iter_mut().for_each(|home| home.forswear(is_known_old));
        spliced_line
    }

    /// Every close that has been resolved on goes ahead without the towers' word.
    pub fn force_closes(&mut self) {
        let due = self.homes().filter(|home| home.needs_vouching()).map(|home| home.line);
        Vec::from_iter(due).into_iter().for_each(|line| self.edit_line(line).is_forced = true);
    }

    /// Gives the channel that `home` is a splice of.
    pub fn replace_restored(&mut self, line: Line, home: Home) -> Home {
        let old = std::mem::replace(self.edit_line(line), home);
        self.edit_line(line).shown = old.shown.clone();
        old
    }

    pub fn take_published_state(&mut self, line: Line, channel: Channel) {
        self.edit_line(line).channel = channel;
        self.follow_again(line);
    }

    /// The relays that have cheated in a channel that passes `test`, or in a lost phone's.
    pub fn cheats(&self, test: fn(&Home) -> bool) -> impl Iterator<Item = RelayId> {
        let homes =
            self.ended.iter().filter(move |it| was_cheated(it) && !was_freed(it) && test(it));
        homes.map(|it| it.ticket.relay).chain(self.past_cheats.iter().copied())
    }

    pub fn recall_cheat(&mut self, relay: RelayId) {
        self.edit().past_cheats.insert(relay);
    }

    pub fn recall_ordered_close(&mut self, line: Option<Line>) {
        self.edit().last_closed = self.last_closed.max(line);
    }

    /// Takes the relay's last secret and gives the phone's, unless the relay's is wrong.
    pub fn revoke_spliced(&mut self, secret: RevocationSecret) -> Option<RevocationSecret> {
        let home = self.edit_home();
        home.channel.take_last_secret(secret).ok()?;
        if !std::mem::replace(&mut home.replaced, true) {
            home.owe_penalty(&home.channel.state().clone(), &secret);
        }
        Some(home.channel.last_secret())
    }

    /// Makes the final splice the current channel. Gives the old one, the fee, and what was withdrawn.
    pub fn move_to_next(&mut self) -> (Home, Amount, Amount) {
        let record = self.edit();
        let (next, old) =
            (record.next.take().expect("it is final"), record.home.take().expect("it is spliced"));
        let Next { mut home, fee, withdrawn, .. } = *next;
        // The relay has revoked the old channel, so it has seen the new one too.
        home.phase = old.phase.clone();
        // A reorg has let the splice outrun a commitment, so the relay knows of no close.
        if old.was_undone() || old.report().is_some_and(|it| it.ending.is_some()) {
            // The relay may have forgotten the holds that it saw end with that commitment.
            home.undone = old.undone;
            home.note_undone(Undone::Unfinal);
            let publish = home.custody == Custody::Own;
            home.phase.begin_afresh(publish);
        }
        record.home = Some(home);
        (old, fee, withdrawn)
    }

    pub fn sign_farewell(&mut self, tx: Transaction) {
        self.edit_home().farewell = Some(tx);
    }

    pub fn use_indexes_below(&mut self, end: u32) {
        self.edit().next_channel = self.next_channel.max(end);
    }

    pub fn await_funding(&mut self, next: Next) {
        self.edit().next = Some(Box::new(next));
    }

    pub fn confirm_next(&mut self, height: Height) -> &Next {
        let next = self.edit().next.as_mut().expect("the caller has seen it");
        next.confirmed = Some(height);
        next
    }

    /// For a channel that is no splice.
    pub fn open_next(&mut self) {
        self.edit().home = self.take_next().map(|next| next.home);
    }

    pub fn take_next(&mut self) -> Option<Box<Next>> {
        self.edit().next.take()
    }

    pub fn learn(&mut self, home: &Home) {
        self.edit_line(home.line).learn(home.clone());
    }

    pub fn add_restored(&mut self, home: &Home) {
        self.edit().ended.push(home.clone());
    }

    pub fn note_shown(&mut self, line: Line, hash: PaymentHash) {
        self.edit_line(line).shown.insert(hash);
    }

    pub fn on_backup(&mut self, line: Line) {
        self.edit_line(line).has_had_backup = true;
    }

    /// The chain has `chosen`, and not the ended channel of its line. Gives that one.
    pub fn close_instead(&mut self, mut chosen: Home) -> Option<Home> {
        let ended = &mut self.edit().ended;
        let left = ended.extract_if(.., |home| home.line == chosen.line).next();
        close(&mut chosen);
        ended.push(chosen);
        left
    }

    /// The towers are owed a record of the state that an update has revoked.
    pub fn on_revoked(
        &mut self,
        revoked: &State,
        secret: &RevocationSecret,
        directory: &Directory,
    ) {
        let home = self.edit_home();
        home.owe_penalty(revoked, secret);
        home.cover.on_update(directory);
        home.uncovered.extend((!revoked.locks.is_empty()).then(|| revoked.clone()));
        home.claims = Claims::Untouched;
    }

    pub fn receive(
        &mut self,
        step: Step,
        may_sign: impl FnOnce(&Changes) -> Result<(), Violation>,
    ) -> Result<tallyfern_channel::Progress, Violation> {
        self.edit_home().channel.receive(step, may_sign)
    }

    pub fn sign_ahead(
        &mut self,
        step: Step,
        relays_hash: RevocationHash,
    ) -> Result<Step, Violation> {
        self.edit_home().channel.sign_ahead(step, relays_hash)
    }

    /// For a channel that has stopped. Wrong ones count as none.
    pub fn keep_successes(&mut self, tag: Tag, state: StateNumber, given: Vec<Signature>) {
        let lacks_them = |home: &&Home| {
            let (mut live, kind) = (home.channel.live_states(), home.channel.terms().kind);
            (home.ticket.tag == tag && !home.is_usable())
                && live.any(|it| it.state.number == state && it.lacks_successes(kind))
        };
        let line = self.homes().find(lacks_them).map(|home| home.line);
        _ = line.map(|line| self.edit_line(line).channel.keep_successes(state, given));
    }

    pub fn note_claims(&mut self, claims: Claims) {
        self.edit_home().claims = claims;
    }

    pub fn note_lost_records(&mut self) {
        self.edit_home().cover.note_gap();
    }

    /// A quorum of `group` has the penalty records up to `last`.
    pub fn on_covered(&mut self, group: GroupId, last: StateNumber) {
        let home = self.edit_home();
        let covered: Vec<_> = home.owed.extract_if(.., |it| it.state <= last).collect();
        home.cover.add(group, covered.len());
        home.uncovered.retain(|state| state.number > last);
        home.covered_hash = home.covered_hash.then_all(&home.ticket.tag, &covered);
    }

    pub fn erase_ended_seeds(&mut self) {
        self.edit().ended.iter_mut().for_each(|home| home.channel.erase_seed());
    }
}

/// Only its relay may publish a spliced channel whose last state is revoked.
fn close(home: &mut Home) {
    home.note_undone(Undone::Final);
    let publish = !home.is_old && !home.is_restored();
    home.phase.begin_afresh(publish);
}
