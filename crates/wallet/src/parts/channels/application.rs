//! One session's dealings over a new channel or a splice, from asking for it to switching to it.

use tallyfern_channel::{Draft, Stake};
use tallyfern_wire::channel::{ChannelKind, Coin, Open};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Amount, RevocationSecret};

use crate::records::home::{Custody, Home};
use crate::timing::REFUSAL_PAUSE_MS;

/// A request that the phone has not signed for yet. Dropping it costs nothing.
pub(crate) struct Applying {
    pub stage: Stage,
    pub kind: ChannelKind,
    pub uploader: DhPublic,
    /// `Some` for a splice.
    pub fee: Option<Amount>,
    pub withdrawn: Amount,
    pub ticket: Option<Ticket>,
    pub index: u32,
    pub custody: Custody,
    /// A `Commit` that waits for the channel's page.
    pub unsent: Option<Box<Open>>,
    pub unseen: UnseenCoins,
}

/// The relay's coins in a funding, while the phone has yet to find them on chain.
#[derive(Default)]
pub(crate) struct UnseenCoins {
    coins: Vec<Coin>,
    look_at_ms: u64,
    misses: u32,
}

impl UnseenCoins {
    pub fn new(coins: &[Coin]) -> Self {
        Self { coins: coins.to_vec(), ..Self::default() }
    }
}

pub(crate) enum Stage {
    Requested(Box<Stake>),
    /// With the channel as the diary is told of it, and the relay's answer if that has come first.
    Committed(Box<Draft>, Box<Home>, Option<Box<Open>>),
}

#[derive(Default)]
pub(crate) struct Application {
    applying: Option<Box<Applying>>,
    not_before_ms: u64,
    has_asked_for_splice: bool,
    /// For a splice that only this session knows to be due.
    awaits_invitation: bool,
    is_invited: bool,
    /// A splice of this channel.
    was_refused: bool,
    /// The relay proposed before the phone had seen the funding, and repeats that only in a greeting.
    has_missed_step: bool,
    /// The relay's, which revokes the spliced channel.
    last_secret: Option<RevocationSecret>,
}

impl Application {
    /// Of the splice that is under way.
    pub fn fee(&self) -> Option<Amount> {
        self.applying.as_ref()?.fee
    }

    pub fn unseen_coins(&self) -> &[Coin] {
        self.applying.as_ref().map_or(&[], |it| &it.unseen.coins)
    }

    /// `None` if no coin is unseen.
    pub fn look_at_ms(&self) -> Option<u64> {
        let unseen = &self.applying.as_ref()?.unseen;
        (!unseen.coins.is_empty()).then_some(unseen.look_at_ms)
    }

    pub fn look_again_at(&mut self, at_ms: u64) {
        self.applying.iter_mut().for_each(|it| it.unseen.look_at_ms = at_ms);
    }

    /// Gives how many answers have lacked a coin.
    pub fn see_coins(&mut self, found: &[Coin]) -> u32 {
        let Some(Applying { unseen, .. }) = self.applying.as_deref_mut() else { return 0 };
        unseen.coins.retain(|coin| !found.contains(coin));
        unseen.misses += u32::from(!unseen.coins.is_empty());
        unseen.misses
    }

    pub fn is_idle(&self) -> bool {
        !self.awaits_invitation && !self.is_invited && !self.is_under_way()
    }

    pub fn is_under_way(&self) -> bool {
        self.applying.is_some()
    }

    pub fn is_committed(&self) -> bool {
        self.drafted().is_some()
    }

    /// A relay knows a new phone from its `Commit` on.
    pub fn has_sent_commit(&self) -> bool {
        self.is_committed() && self.applying.as_ref().is_some_and(|it| it.unsent.is_none())
    }

    /// With what its funding withdraws.
    pub fn drafted(&self) -> Option<(&Home, Amount)> {
        let applying = self.applying.as_ref()?;
        match &applying.stage {
            Stage::Requested(_) => None,
            Stage::Committed(_, home, _) => Some((home, applying.withdrawn)),
        }
    }

    pub fn take_early_answer(&mut self) -> Option<Open> {
        match &mut self.applying.as_mut()?.stage {
            Stage::Requested(_) => None,
            Stage::Committed(.., answer) => answer.take().map(|it| *it),
        }
    }

    pub fn take_unsent(&mut self) -> Option<Box<Open>> {
        self.applying.as_mut()?.unsent.take()
    }

    /// Tells whether this is the first time for the channel.
    pub fn ask_for_splice(&mut self) -> bool {
        !std::mem::replace(&mut self.has_asked_for_splice, true)
    }

    pub fn await_invitation(&mut self) {
        self.awaits_invitation = true;
    }

    pub fn invite(&mut self) {
        (self.awaits_invitation, self.is_invited) = (false, true);
    }

    pub fn is_invited(&self) -> bool {
        self.is_invited
    }

    /// It is taken up, or declined.
    pub fn end_invitation(&mut self) {
        self.is_invited = false;
    }

    pub fn not_before_ms(&self) -> u64 {
        self.not_before_ms
    }

    pub fn await_answer(&mut self, applying: Box<Applying>) {
        self.applying = Some(applying);
    }

    pub fn keep_ticket(&mut self, ticket: Ticket) {
        self.applying.iter_mut().for_each(|applying| applying.ticket = Some(ticket));
    }

    /// Gives the request that is answered, if there is one.
    pub fn on_answer(&mut self) -> Option<Box<Applying>> {
        self.applying.take()
    }

    /// Likewise, and the next request must wait.
    pub fn on_refusal(&mut self, now_ms: u64) -> Option<Box<Applying>> {
        self.applying.take().inspect(|applying| {
            self.not_before_ms = now_ms + REFUSAL_PAUSE_MS;
            self.was_refused = applying.fee.is_some();
        })
    }

    /// At any time in this session.
    pub fn has_met_refusal(&self) -> bool {
        self.not_before_ms > 0
    }

    pub fn was_refused(&self) -> bool {
        self.was_refused
    }

    pub fn miss_step(&mut self) {
        self.has_missed_step = true;
    }

    pub fn has_missed_step(&self) -> bool {
        self.has_missed_step
    }

    pub fn keep_last_secret(&mut self, secret: RevocationSecret) {
        self.last_secret = Some(secret);
    }

    pub fn has_last_secret(&self) -> bool {
        self.last_secret.is_some()
    }

    pub fn take_last_secret(&mut self) -> Option<RevocationSecret> {
        self.last_secret.take()
    }

    pub fn switch_channel(&mut self) {
        (self.has_asked_for_splice, self.is_invited, self.last_secret) = (false, false, None);
        self.was_refused = false;
    }
}
