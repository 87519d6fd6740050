//! A case in words, for the command and the dashboard alike.

use std::time::Duration;

use tallyfern_wire::currency::shown;
use tallyfern_wire::support::Hints;
use tallyfern_wire::{Amount, Height};

use super::{
    Case, CaseFinding, ChannelStage, Customer, Listed, ListedPayment, Setback, SetbackCause,
};
use crate::{Ending, Incoming, Outgoing};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Explanation {
    pub summary: String,
    /// None is empty.
    pub sections: Vec<Section>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Section {
    pub title: &'static str,
    pub lines: Vec<String>,
}

impl Case {
    pub fn explain(&self) -> Explanation {
        let mut sections = vec![Section { title: "Her phone says", lines: hinted(self.hints) }];
        let summary = match &self.finding {
            CaseFinding::Found(customer) => {
                sections.extend(customer.sections());
                let presence = if customer.is_online { "online" } else { "offline" };
                format!("Her wallet is at {}, and is {presence}.", customer.relay)
            }
            CaseFinding::RelayDown(relay) => format!(
                "The relay that this code names, {relay}, serves nobody just now, so nothing is sent or \
                 collected there until it is back. See `tallyfern status`."
            ),
            CaseFinding::RelayUnlisted => "No relay in this list of nodes has the number in this code. The \
                 code is mistyped, or the list is old, or that relay was removed. After a sync she can \
                 read out a new code."
                .into(),
            CaseFinding::TooManyGuesses => {
                "The relay that this code names has been given too many wrong codes. Try again in a minute.".into()
            }
            CaseFinding::Unknown => {
                sections.clear();
                "No relay knows this code. It is mistyped or some hours old, or her phone's clock is wrong. Or \
                 her relay has never given this wallet a channel: the wallet says why when it asks for one."
                    .into()
            }
        };
        sections.retain(|it| !it.lines.is_empty());
        Explanation { summary, sections }
    }
}

fn hinted(hints: Hints) -> Vec<String> {
    let all = [
        (
            hints.is_read_only,
            "This copy of the wallet is read-only, as another has taken its place. Her money is with that one.",
        ),
        (
            hints.has_unsent_payments,
            "A payment waits in her outbox, and no relay has saved it. A sync with coverage sends it.",
        ),
        (
            hints.has_money_outside,
            "Some of her money lies on chain, outside her channel, as coins or in a close. Once it is free, a sync takes it in, if it is worth the fee and her pass has room.",
        ),
        (
            hints.lacks_channel,
            "It has no open channel, and can neither pay nor collect until it has one.",
        ),
    ];
    all.into_iter().filter(|it| it.0).map(|it| it.1.into()).collect()
}

impl Customer {
    fn sections(&self) -> [Section; 6] {
        [
            ("Her channel", self.channel_lines()),
            ("Her pass", self.pass_lines()),
            ("Payments to her", self.list(&self.incoming, |it| self.incoming_words(it))),
            ("Her own payments", self.list(&self.outgoing, |it| self.outgoing_words(it))),
            ("Her purse", self.purse_lines()),
            ("Latest setbacks", self.setbacks.iter().map(|it| self.setback_line(it)).collect()),
        ]
        .map(|(title, lines)| Section { title, lines })
    }

    fn money(&self, amount: Amount) -> String {
        shown(amount, self.currency.as_ref())
    }

    fn time_between(&self, from: Height, to: Height) -> String {
        let time =
            Duration::from_millis(u64::from(to.saturating_sub(from)).saturating_mul(self.block_ms));
        match time.as_secs() {
            seconds @ ..120 => format!("{seconds} s"),
            seconds @ ..7200 => format!("{} min", seconds / 60),
            seconds @ ..172_800 => format!("{} h", seconds / 3600),
            seconds => format!("{} days", seconds / 86_400),
        }
    }

    fn channel_lines(&self) -> Vec<String> {
        let lines = self.channels.iter().map(|it| {
            let balance = self.money(it.balance);
            match it.stage {
                ChannelStage::Open => format!("It is open, with {balance}."),
                ChannelStage::Opening => format!("One is opening with {balance}. That takes a few blocks, and a sync."),
                ChannelStage::Splicing => format!("It has {balance}, and waits for a deposit, a withdrawal or a top-up to confirm. That takes a few blocks, and a sync."),
                ChannelStage::Closing => format!("One is closing with {balance}. That can take the penalty window. After it, one or two syncs a few blocks apart put that into her channel."),
                ChannelStage::PaidOut => format!("A close has paid out {balance} to her on chain. The relay cannot tell whether she has moved that since. If she has not, a sync takes it in."),
            }
        });
        let none = self.channels.is_empty().then(|| {
            "She has none at this relay. If one has closed, a sync finds what it paid out.".into()
        });
        lines.chain(none).collect()
    }

    fn pass_lines(&self) -> Vec<String> {
        let Some((tier, allowance)) = &self.pass else { return Vec::new() };
        let [payment, day, balance, spent] =
            [tier.payment, tier.day, tier.balance, allowance.spent].map(|it| self.money(it));
        let suspension = allowance.pass.is_suspended.then(|| {
            "She is suspended: she can collect what is held, withdraw and leave, and nothing else.".into()
        });
        let limits = format!(
            "Tier {}: up to {payment} a payment, {day} a day, and a balance of {balance}. She has paid \
             {spent} in the last day.",
            tier.name
        );
        suspension.into_iter().chain([limits]).collect()
    }

    fn purse_lines(&self) -> Vec<String> {
        let (count, sum) = (self.unspent_notes.count, self.money(self.unspent_notes.amount));
        let notes = if count == 1 { "1 note".into() } else { format!("{count} notes") };
        let line = format!("{sum} in {notes}. That includes any that a payee has yet to hand in.");
        Vec::from_iter((count > 0).then_some(line))
    }

    fn list<Stage>(
        &self,
        listed: &Listed<Stage>,
        words: impl Fn(&ListedPayment<Stage>) -> String,
    ) -> Vec<String> {
        let line = |it: &ListedPayment<_>| {
            format!("{} ({}) {}", self.money(it.amount), it.reference, words(it))
        };
        let more = listed.count.saturating_sub(listed.payments.len());
        let more = (more > 0).then(|| format!("And {more} more."));
        listed.payments.iter().map(line).chain(more).collect()
    }

    fn incoming_words(&self, payment: &ListedPayment<Incoming>) -> String {
        let left = self.time_between(self.height, payment.cutoff);
        match payment.stage {
            Incoming::Waiting if self.is_online => "waits though she is online. If that lasts, a relay lacks funds or a link: see `tallyfern status`.".into(),
            Incoming::Waiting => format!("waits for her to sync. In {left} it goes back to its payer."),
            Incoming::Claiming => "is being collected. If that lasts, she must sync again.".into(),
            Incoming::Claimed => "has been collected, and its payer's relay has yet to confirm that.".into(),
            Incoming::Delivered => "was delivered. Her wallet shows that once it has synced.".into(),
            Incoming::Refunded => "went back to its payer. Her wallet shows that once it has synced.".into(),
            Incoming::Declined => "was turned down by her wallet, and goes back to its payer.".into(),
        }
    }

    fn outgoing_words(&self, payment: &ListedPayment<Outgoing>) -> String {
        let left = self.time_between(self.height, payment.cutoff);
        match payment.stage {
            Outgoing::Offered => "is not saved yet. She must sync again.".into(),
            _ if payment.is_unspent_note => "is a note in her purse, or one that its payee has yet to hand in.".into(),
            Outgoing::Unannounced => "is held, and its payee's relay has not taken word of it yet: see `tallyfern status`.".into(),
            Outgoing::Held => format!("is held until its payee syncs. Otherwise she gets it back in {left}."),
            Outgoing::Forwarded => "is being collected by its payee.".into(),
            Outgoing::Ended(ended) => match ended.ending {
                Ending::Delivered => "was delivered.".into(),
                Ending::NeverSaved => "was never saved, and no money moved.".into(),
                Ending::Refunded | Ending::RefundedInDoubt => "was refunded with its fee. She has it back once she has synced.".into(),
            },
        }
    }

    fn setback_line(&self, setback: &Setback) -> String {
        let (ago, amount) =
            (self.time_between(setback.height, self.height), self.money(setback.amount));
        let sum = setback.reference.map_or(amount.clone(), |it| format!("{amount} ({it})"));
        let what = match setback.cause {
            SetbackCause::Rejected(cause) => {
                format!("her payment of {sum} was rejected, and no money moved: {cause}")
            }
            SetbackCause::TurnedBack => {
                format!("her payment of {sum} was refunded, as its payee could not be paid")
            }
            SetbackCause::Barred(cause) => {
                format!("a payment of {sum} to her was turned back: {cause}")
            }
            SetbackCause::Uncollected => format!(
                "a payment of {sum} to her went back to its payer, as she did not collect it in time"
            ),
            SetbackCause::DepositBarred(cause) => {
                format!("her channel could not take in coins for a balance of {sum}: {cause}")
            }
        };
        format!("{ago} ago, {what}.")
    }
}
