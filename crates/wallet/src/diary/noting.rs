//! Telling the diary what has changed in the wallet.

use tallyfern_channel::LiveState;
use tallyfern_wire::channel::Lock;
use tallyfern_wire::{PaymentHash, Tag};

use super::entry::{
    Begun, ChannelStage, ChannelTerms, Entry, Head, Progress, Standing, Step, Subject,
};
use super::states::BriefState;
use super::writer::{Haste, Print, Writer};
use crate::OutgoingStage::Rejected;
use crate::account::Home;
use crate::phone::{Transfer, TransferStatus};
use crate::{Outgoing, OutgoingStage, Payment, Wallet};

/// What the writer has yet to be told. It is gathered first, so that a turn with none writes nothing.
struct News<'a> {
    wallet: &'a Wallet,
    writer: &'a Writer,
    payments: Vec<PaymentNews>,
    others: Vec<(Entry, Option<Print>, Haste)>,
}

struct PaymentNews {
    number: u64,
    begun: Option<Begun>,
    progress: Progress,
    print: Print,
    haste: Haste,
}

impl News<'_> {
    fn add_payment(&mut self, number: u64, progress: Progress, begun: impl FnOnce() -> Begun) {
        // The history that a restore has just read is in the diary already.
        if !progress.is_open && self.wallet.turn.recalled_ms.contains_key(&number) {
            return;
        }
        let (known, print) = (self.writer.print(Subject::Progress(number)), Print::of(&progress));
        let haste = match known {
            Some(known) if known == print => return,
            // It has moved no money, but a restored wallet that lacked its id would pay its repeat.
            None if matches!(progress.step, Step::Sent { stage: Rejected(_), .. }) => Haste::Soon,
            None => Haste::Now,
            Some(_) if progress.step.has_outcome() || !progress.is_open => Haste::Soon,
            Some(_) => Haste::None,
        };
        let begun = known.is_none().then(begun);
        self.payments.push(PaymentNews { number, begun, progress, print, haste });
    }

    fn add_sent(&mut self, number: u64, sent: &Outgoing, is_open: bool) {
        // A restore needs nothing more of one that is delivered.
        let is_open = is_open && sent.delivery().is_none();
        let progress = Progress { line: sent.line, is_open, step: Step::of_sent(sent) };
        self.add_payment(number, progress, || Begun::of_sent(sent));
    }

    /// `is_all` if those that have not changed in this turn count too.
    fn add_payments(&mut self, is_all: bool) {
        let Wallet { outgoing, incoming, .. } = self.wallet;
        // An order is told with the first complete state that holds it, in that envelope's flight.
        let is_due = |sent: &Outgoing| sent.stage != OutgoingStage::Queued || sent.payee.is_none();
        for (number, sent, is_open) in outgoing.changes(is_all) {
            let state = self.wallet.account.line(sent.line).map(|home| home.channel.state());
            if is_due(sent) || state.is_some_and(|it| it.lock(&sent.face.hash).is_some()) {
                self.add_sent(number, sent, is_open);
            }
        }
        for (number, got, is_open) in incoming.changes(is_all) {
            let progress = Progress { line: got.line, is_open, step: Step::of_claimed(got) };
            self.add_payment(number, progress, || Begun::of_claimed(got));
        }
    }

    fn brief(&mut self, live: &LiveState, is_publishing: bool) -> BriefState {
        let Wallet { outgoing, incoming, .. } = self.wallet;
        let held =
            |hold: &Lock| outgoing.numbered(&hold.hash).filter(|(_, sent)| sent.hold() == *hold);
        let claimed = |hash: &PaymentHash| incoming.numbered(hash).map(|it| it.0);
        let brief = BriefState::new(live, is_publishing, |it| Some(held(it)?.0), claimed);
        let is_untold = |it: &(u64, _)| self.writer.print(Subject::Progress(it.0)).is_none();
        let untold: Vec<_> = live.state.locks.iter().filter_map(held).filter(is_untold).collect();
        untold.into_iter().for_each(|(number, sent)| self.add_sent(number, sent, true));
        brief
    }

    fn add_channel(&mut self, home: &Home, stage: ChannelStage) {
        let (name, channel) = ((home.line, home.index), &home.channel);
        let is_new = self.writer.print(Subject::Channel(name)).is_none();
        if is_new {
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
            && self.wallet.coverage.as_ref().is_some_and(|it| it.diary.courier.has_sent());
        let haste = if has_same_state || is_needless { Haste::None } else { Haste::Now };
        self.others.push((Entry::Standing(name, standing), Some(print_at(stage)), haste));
    }

    fn add_channels(&mut self) {
        let (wallet, account) = (self.wallet, &self.wallet.account);
        let is_open = |home: &&Home| !home.is_closed() || wallet.has_payments(home.line);
        let funded = account.homes().filter(is_open).map(|home| (home, ChannelStage::Funded));
        let next = account.next.iter().map(|next| (&next.home, next.withdrawn));
        let drafted = wallet.session().and_then(|session| session.application.drafted());
        let possible = account.unburied.spare_homes().chain(account.diary.possible_homes());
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

    fn add_head(&mut self) {
        let head = Head::of(&self.wallet.account);
        let (known, print) = (self.writer.print(Subject::Head), Print::of(&head));
        if known != Some(print) {
            // A later change comes with a channel, and so with a page.
            let haste = if known.is_none() { Haste::Soon } else { Haste::None };
            self.others.push((Entry::Head(head), Some(print), haste));
        }
    }
}

/// The books of a restored wallet work the other kinds out again.
pub(super) fn is_told(transfer: &Transfer) -> bool {
    use TransferStatus::*;
    match transfer.status {
        Deposited | ChainFee | Withdrawing | Withdrawn | Cancelled | Left | Closed | Penalized => {
            true
        }
        Elsewhere => transfer.id.is_some(),
        BroughtForward | Closing | Reversed | Corrected => false,
    }
}

impl Wallet {
    /// It can be called more than once in a turn, but not after the turn's payments have been taken.
    pub(crate) fn note_in_diary(&mut self) {
        let writer = &self.account.diary.writer;
        let is_first = !writer.has_told_all();
        let has_changed = self.account.is_unsaved()
            || self.outgoing.changes(false).next().is_some()
            || self.incoming.changes(false).next().is_some();
        // A wallet that is only looked at has no clock, and stores nothing.
        if !self.keeps_diary() || !(has_changed || (is_first && self.coverage.is_some())) {
            return;
        }
        let mut news = News { wallet: self, writer, payments: Vec::new(), others: Vec::new() };
        news.add_head();
        news.add_payments(is_first);
        news.add_channels();
        let News { payments, others, .. } = news;
        if payments.is_empty() && others.is_empty() {
            return;
        }
        let (now_s, writer) = (self.now_ms / 1000, &mut self.account.edit().diary.writer);
        for PaymentNews { number, begun, progress, print, haste } in payments {
            if let Some(begun) = begun {
                let began_s = writer.begin(number, now_s);
                writer.tell(Entry::Payment(number, began_s, begun), None, haste);
            }
            writer.tell(Entry::Progress(number, progress), Some(print), haste);
        }
        for (entry, print, haste) in others {
            if let (Entry::Standing(name, _), None) = (&entry, print) {
                writer.forget_channel(*name);
            }
            writer.tell(entry, print, haste);
        }
    }

    /// The turn's finished payments have been noted for the last time.
    pub(crate) fn end_in_diary(&mut self, payments: &[Payment]) {
        let ended = payments.iter().filter(|it| !it.is_open()).map(|it| it.number);
        let writer = &self.account.diary.writer;
        let ended: Vec<_> =
            ended.filter(|&it| writer.print(Subject::Progress(it)).is_some()).collect();
        ended.into_iter().for_each(|number| self.account.edit().diary.writer.end(number));
    }

    /// `closed` is the channel whose close it is. Tells whether the diary takes it.
    pub(crate) fn note_transfer(&mut self, transfer: Transfer, closed: Option<Tag>) -> bool {
        if !is_told(&transfer) || !self.keeps_diary() {
            return false;
        }
        let (now_s, writer) = (self.now_ms / 1000, &mut self.account.edit().diary.writer);
        let began_s = writer.begin(transfer.number, now_s);
        writer.tell(Entry::Transfer(began_s, transfer, closed), None, Haste::Soon);
        if transfer.status != TransferStatus::Withdrawing {
            writer.end(transfer.number);
        }
        true
    }
}
