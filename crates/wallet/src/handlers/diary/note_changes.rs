//! Telling the diary what has changed in the wallet.

use tallyfern_channel::LiveState;
use tallyfern_channel::tx::MAX_PAYOUT_COINS;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::{Lock, SPLICE_FEE};
use tallyfern_wire::sale::Moment;

use crate::borrows::NoteChangesHandler;
use crate::parts::diary::PaymentNews;
use crate::parts::diary::entry::{
    Begun, ChannelStage, ChannelTerms, Entry, Head, Progress, Standing, Step, Subject,
};
use crate::parts::diary::states::BriefState;
use crate::parts::diary::writer::{Haste, Print, Writer};
use crate::records::home::Home;
use crate::records::outgoing::{Outgoing, OutgoingStage};

const MAX_TOLD_COINS: usize = 8;

/// What the writer has yet to be told. It is gathered first, so that a turn with none writes nothing.
struct News<'a> {
    wallet: &'a NoteChangesHandler<'a>,
    writer: &'a Writer,
    payments: Vec<PaymentNews>,
    others: Vec<(Entry, Option<Print>, Haste)>,
    /// The orders that are back in the outbox before any page has had them.
    unsaid: Vec<u64>,
}

impl News<'_> {
    fn add_payment(
        &mut self,
        number: u64,
        progress: Progress,
        ordered: Option<Moment>,
        begun: impl FnOnce() -> Begun,
    ) {
        // The history that a restore has just read is in the diary already.
        if !progress.is_open && self.wallet.effects.is_old_news(number) {
            return;
        }
        let (known, print) = (self.writer.print(Subject::Progress(number)), Print::of(&progress));
        let is_withdrawn = matches!(progress.step, Step::Withdrawn);
        let is_unsent = is_withdrawn
            || matches!(progress.step, Step::Sent { stage: OutgoingStage::Rejected(_), .. });
        let haste = match known {
            Some(known) if known == print => return,
            // Its next offer waits for the page.
            _ if is_withdrawn => Haste::Now,
            // It has moved no money, but a restored wallet that lacked its id would pay its repeat.
            None if is_unsent => Haste::Soon,
            None => Haste::Now,
            Some(_) if progress.step.has_outcome() || !progress.is_open => Haste::Soon,
            Some(_) => Haste::None,
        };
        // The writer knows which payments' terms are unstored, and a cancel waits for that.
        let begun = (known.is_none() || is_unsent).then(begun);
        self.payments.push(PaymentNews { number, begun, ordered, progress, print, haste });
    }

    fn add_sent(&mut self, number: u64, sent: &Outgoing, is_open: bool) {
        if is_open && sent.is_withdrawn() && self.writer.is_on_no_page(number) {
            let is_told = self.writer.print(Subject::Progress(number)).is_some();
            return self.unsaid.extend(is_told.then_some(number));
        }
        let progress = Progress::of_sent(sent, is_open);
        self.add_payment(number, progress, sent.purchase.slip.sold(), || Begun::of_sent(sent));
        let is_untold = || progress.is_open && self.writer.print(Subject::Ticket(number)).is_none();
        if let Some(ticket) = sent.handling.ticket().filter(|_| is_untold()) {
            let entry = Entry::Ticket(number, ticket.clone().into());
            self.others.push((entry, Some(Print::of(&number)), Haste::Soon));
        }
    }

    /// `is_all` if those that have not changed in this turn count too.
    fn add_payments(&mut self, is_all: bool) {
        let NoteChangesHandler { outgoing, incoming, .. } = self.wallet;
        // An order is told with the first complete state that holds it, in that envelope's flight.
        let is_due = |sent: &Outgoing| {
            sent.stage != OutgoingStage::Queued
                || (sent.payee.is_none() && !sent.is_note())
                || sent.is_withdrawn()
        };
        for (number, sent, is_open) in outgoing.changes(is_all) {
            let state = self.wallet.channels.line(sent.line).map(|home| home.channel.state());
            if is_due(sent) || state.is_some_and(|it| it.lock(&sent.face.hash).is_some()) {
                self.add_sent(number, sent, is_open);
            }
        }
        for (number, sent) in outgoing.cancelling(is_all) {
            if self.wallet.channels.is_own_cancel(sent) {
                self.add_sent(number, sent, false);
            }
        }
        for (number, got, is_open) in incoming.changes(is_all) {
            let progress = Progress { line: got.line, is_open, step: Step::of_claimed(got) };
            self.add_payment(number, progress, None, || Begun::of_claimed(got));
        }
    }

    fn brief(&mut self, live: &LiveState, is_publishing: bool) -> BriefState {
        let NoteChangesHandler { outgoing, incoming, .. } = self.wallet;
        let held =
            |hold: &Lock| outgoing.numbered(&hold.hash).filter(|(_, sent)| sent.hold() == *hold);
        let claimed = |hash: &PaymentHash| incoming.numbered(hash).map(|it| it.0);
        let brief = BriefState::new(live, is_publishing, |it| Some(held(it)?.0), claimed);
        let is_untold = |it: &(u64, _)| self.writer.print(Subject::Progress(it.0)).is_none();
        let untold: Vec<_> = live.state.locks.iter().filter_map(held).filter(is_untold).collect();
        untold.into_iter().for_each(|(number, sent)| self.add_sent(number, sent, true));
        brief
    }

    /// A withdrawal's line has its splice's fee.
    fn add_intake(&mut self, new: &Home, stage: ChannelStage) {
        let has = |home: &Home| home.channel.state().balances.guest;
        let signed = self.wallet.channels.next.as_ref().map(|next| next.fee);
        let fee = signed.or_else(|| self.wallet.link.session()?.application.fee());
        if let Some(old) = &self.wallet.channels.home
            && fee != Some(0)
            && stage == ChannelStage::Possible
            && old.line == new.line
            && old.index < new.index
            && has(old) < has(new)
        {
            let intake = Entry::Intake((new.line, new.index), has(new) - has(old) + SPLICE_FEE);
            self.others.push((intake, None, Haste::None));
        }
    }

    fn add_channel(&mut self, home: &Home, stage: ChannelStage) {
        let (name, channel) = ((home.line, home.index), &home.channel);
        let is_new = self.writer.print(Subject::Channel(name)).is_none();
        if is_new {
            self.add_intake(home, stage);
            let terms = ChannelTerms {
                terms: channel.terms().clone(),
                ticket: home.ticket,
                exit: channel.exit(),
            };
            self.others.push((
                Entry::Channel(name, terms.into()),
                Some(Print::of(&name)),
                Haste::Now,
            ));
        }
        // A restored wallet cannot tell whether the lost phone had published.
        let is_publishing = home.phase.will_publish() || home.is_restored();
        let first = if is_publishing { channel.publishable() } else { channel.current() };
        let print_at = |stage: ChannelStage| Print::of(&(stage, first.state.number, is_publishing));
        let known = self.writer.print(Subject::Standing(name));
        if known == Some(print_at(stage)) {
            return;
        }
        let others = channel.live_states().filter(|it| is_publishing && it.state != first.state);
        let states = [first].into_iter().chain(others).map(|it| self.brief(it, is_publishing));
        let standing = Standing { stage, states: states.collect() };
        // The chain shows which of a line's channels has the money.
        let has_same_state =
            [ChannelStage::Possible, ChannelStage::Withdrawing, ChannelStage::Funded]
                .map(|it| Some(print_at(it)))
                .contains(&known);
        // Only delivered holds have gone. An earlier page of this wake shows an old image up (R8).
        let is_needless = known.is_some()
            && !is_publishing
            && self.payments.is_empty()
            && first.state.locks.len() + first.state.claims.len() == 0
            && self.wallet.diary_calls.courier.has_sent();
        let haste = if has_same_state || is_needless { Haste::None } else { Haste::Now };
        self.others.push((Entry::Standing(name, standing), Some(print_at(stage)), haste));
    }

    fn add_channels(&mut self) {
        let wallet = self.wallet;
        let is_open = |home: &&Home| !home.is_closed() || wallet.money().has_payments(home.line);
        let funded =
            wallet.channels.homes().filter(is_open).map(|home| (home, ChannelStage::Funded));
        let next = wallet.channels.next.iter().map(|next| (&next.home, next.withdrawn));
        let drafted = wallet.link.session().and_then(|session| session.application.drafted());
        let possible = wallet.unburied.spare_homes().chain(wallet.diary.possible_homes());
        let possible =
            possible.map(|it| (it, 0)).chain(next).chain(drafted).map(|(it, withdrawn)| {
                (it, if withdrawn > 0 { ChannelStage::Withdrawing } else { ChannelStage::Possible })
            });
        let mut open = Vec::new();
        for (home, stage) in funded.chain(possible) {
            open.push((home.line, home.index));
            self.add_channel(home, stage);
        }
        for name in self.writer.open_channels().filter(|name| !open.contains(name)) {
            let standing = Standing { stage: ChannelStage::Over, states: Vec::new() };
            self.others.push((Entry::Standing(name, standing), None, Haste::None));
        }
    }

    /// A restore takes any other coin at the address for a new deposit.
    fn add_coins(&mut self) {
        let NoteChangesHandler { funds, channels, .. } = self.wallet;
        let coins = funds.plain_coins().into_iter().filter(|own| own.channel.is_none());
        let coins = Vec::from_iter(coins.map(|own| own.coin.outpoint));
        // A payout makes change, and so does calling a first funding off.
        let may_change = !coins.is_empty() && channels.home.is_none();
        let coins = Some(coins).filter(|it| it.len() <= MAX_TOLD_COINS && !may_change);
        let print = Some(Print::of(&coins));
        if self.writer.print(Subject::Coins) != print {
            self.others.push((Entry::Coins(coins), print, Haste::None));
        }
    }

    /// They ride on the page of the line that has brought them. The chain shows when they are gone.
    fn add_plain_coins(&mut self) {
        let mut coins = self.wallet.funds.plain_coins();
        coins.truncate(MAX_PAYOUT_COINS);
        let print = Some(Print::of(&coins));
        if !coins.is_empty() && self.writer.print(Subject::PlainCoins) != print {
            self.others.push((Entry::PlainCoins(coins), print, Haste::None));
        }
    }

    /// Notes are left out, as a restored wallet lacks the signatures that claim them.
    fn add_tickets(&mut self) {
        let (accepted, writer) = (&self.wallet.accepted, self.writer);
        let tickets = accepted.iter().filter(|it| it.slip.details().part_of.is_none());
        for new in tickets.filter(|it| writer.print(Subject::Awaited(it.face.hash)).is_none()) {
            let entry = Entry::Awaited(new.face.hash, Some(new.clone().into()));
            self.others.push((entry, Some(Print::of(&())), Haste::Soon));
        }
        for ended in writer.awaited().filter(|hash| accepted.get(hash).is_none()) {
            self.others.push((Entry::Awaited(ended, None), None, Haste::Soon));
        }
    }

    /// It rides on the page that calls the channel over.
    fn add_cheats(&mut self) {
        let cheats = self.wallet.channels.cheats(Home::is_closed);
        for relay in cheats.filter(|&it| self.writer.print(Subject::Cheat(it)).is_none()) {
            self.others.push((Entry::Cheat(relay), Some(Print::of(&())), Haste::None));
        }
    }

    fn add_head(&mut self) {
        let head = Head::of(
            self.wallet.channels,
            self.wallet.funds,
            self.wallet.relays,
            self.wallet.recovery,
            self.wallet.diary,
        );
        let (known, print) = (self.writer.print(Subject::Head), Print::of(&head));
        if known != Some(print) {
            // A later change comes with a channel, and so with a page.
            let haste = if known.is_none() { Haste::Soon } else { Haste::None };
            self.others.push((Entry::Head(head), Some(print), haste));
        }
    }
}

impl NoteChangesHandler<'_> {
    /// It can be called more than once in a turn, but not after the turn's payments have been taken.
    /// `is_unsaved` tells whether any stored part has changed.
    pub fn note_in_diary(&mut self, is_unsaved: bool) {
        let writer = &self.diary.writer;
        let is_first = !writer.has_told_all();
        let has_changed = is_unsaved
            || self.diary.is_changed()
            || self.outgoing.changes(false).next().is_some()
            || self.outgoing.cancelling(false).next().is_some()
            || self.incoming.changes(false).next().is_some();
        // A wallet that is only looked at has no clock, and stores nothing.
        if !self.backups().keeps_diary() || !(has_changed || (is_first && self.context.is_online()))
        {
            return;
        }
        let (payments, others, unsaid) = Default::default();
        let mut news = News { wallet: self, writer, payments, others, unsaid };
        news.add_head();
        news.add_coins();
        news.add_plain_coins();
        news.add_payments(is_first);
        news.add_channels();
        news.add_cheats();
        if is_first || self.accepted.is_changed() {
            news.add_tickets();
        }
        let News { payments, others, unsaid, .. } = news;
        unsaid.into_iter().for_each(|number| self.diary.forget_line(number));
        if payments.is_empty() && others.is_empty() {
            return;
        }
        self.diary.tell(payments, others, self.context.date_ms() / 1000);
    }
}
