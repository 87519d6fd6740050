//! What lasts as long as one conversation. Each concern owns its part.

use tallyfern_wire::Amount;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::phone::{ChannelStatus, MAX_EARLY_OFFERS, ToRelay};

use crate::invariants::{Broken, holds};
use crate::parts::channels::application::Application;
use crate::parts::link::announcement::Announcement;
use crate::parts::link::drafts::Drafts;
use crate::parts::link::inquiries::Inquiries;
use crate::parts::link::presigning::Presigning;
use crate::parts::link::refresh::Refresh;
use crate::parts::link::waking::Waking;
use crate::parts::payee::answers::ClaimAnswers;
use crate::parts::payee::inbox::Inbox;
use crate::parts::payer::lookups::Lookups;
use crate::parts::payer::offers::Offers;
use crate::parts::payer::promises::Promises;
use crate::parts::purse::float_ask::FloatAsk;

/// Each stage allows all that those before it do.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Greeting,
    Welcomed,
    /// The relay has the channel that the hello named, and so can reach its towers.
    Named,
    /// The relay will take updates on the phone's channel.
    Trading,
}

#[derive(Default)]
pub(crate) struct Session {
    frames: Frames,
    /// They leave before all else that the turn has said.
    first_frames: Frames,
    stage: Stage,
    owes_ready: bool,
    /// The relay may have news later that this session cannot have acknowledged.
    expects_news: bool,
    /// What the day's sum of the relay's last `Allowance` lacks.
    pub saved_since_allowance: Amount,
    pub offers: Offers,
    pub promises: Promises,
    pub lookups: Lookups,
    pub inbox: Inbox,
    pub answers: ClaimAnswers,
    pub drafts: Drafts,
    pub presigning: Presigning,
    pub application: Application,
    pub announcement: Announcement,
    pub inquiries: Inquiries,
    pub waking: Waking,
    pub float: FloatAsk,
    pub refresh: Refresh,
}

impl Session {
    pub fn is_welcomed(&self) -> bool {
        self.stage >= Stage::Welcomed
    }

    pub fn is_named(&self) -> bool {
        self.stage >= Stage::Named
    }

    pub fn is_trading(&self) -> bool {
        self.stage == Stage::Trading
    }

    pub fn is_idle(&self) -> bool {
        self.is_welcomed()
            && self.inbox.is_empty()
            && self.application.is_idle()
            && !self.inquiries.awaits_waivers()
            && !self.refresh.is_pending()
    }

    /// Tells whether this welcome is the first. A visit gets no further.
    pub fn welcome(&mut self) -> bool {
        let is_first = self.stage == Stage::Greeting;
        self.stage = self.stage.max(Stage::Welcomed);
        is_first
    }

    /// The welcome was from the phone's own relay.
    pub fn enter(&mut self, status: &ChannelStatus) {
        self.owes_ready = true;
        self.stage = match status {
            ChannelStatus::Unknown | ChannelStatus::Closing => Stage::Welcomed,
            ChannelStatus::Splicing => Stage::Named,
            ChannelStatus::Funding | ChannelStatus::Open(_) => Stage::Trading,
        };
    }

    /// A splice stops all updates until the switch.
    pub fn on_channel_signed(&mut self, is_splice: bool) {
        self.stage = if is_splice { Stage::Named } else { Stage::Trading };
    }

    /// Letters and their releases carry over a splice. Offers are made again.
    pub fn switch_channel(&mut self) {
        self.stage = Stage::Trading;
        self.offers.forget_all();
        self.answers.switch_channel();
        self.drafts = Drafts::default();
        self.application.switch_channel();
        self.inquiries.switch_channel();
    }

    pub fn expect_news(&mut self) {
        self.expects_news = true;
    }

    pub fn expects_news(&self) -> bool {
        self.expects_news
    }

    pub fn say(&mut self, message: &ToRelay) {
        self.frames.push(message);
        // On a narrow link, the offers, pages and dockets behind it would hold it up for seconds.
        if matches!(message, ToRelay::Upload(_) | ToRelay::Reveal(_)) {
            self.frames.end_frame();
        }
    }

    /// For a message that a relay of an earlier release must skip.
    pub fn say_wrapped(&mut self, message: &ToRelay) {
        self.frames.push_wrapped(message);
    }

    /// Likewise, for one that must reach the relay if the turn's reveal does.
    pub fn say_wrapped_first(&mut self, message: &ToRelay) {
        self.first_frames.push_wrapped(message);
    }

    /// The relay proposes what a frame has brought, so a batch and the guess behind it share one. What
    /// has been said before a long batch does not wait for it.
    pub fn say_offers(&mut self, offers: &[ToRelay]) {
        if offers.len() > MAX_EARLY_OFFERS {
            self.frames.end_frame();
        }
        offers.iter().for_each(|offer| self.frames.push_in_batch(offer));
    }

    pub fn is_answering_greeting(&self) -> bool {
        self.owes_ready
    }

    /// `Ready` goes last, so that the relay's first update takes in all that the phone wants.
    pub fn take_frames(&mut self) -> Vec<Vec<u8>> {
        if std::mem::take(&mut self.owes_ready) {
            self.frames.push(&ToRelay::Ready);
        }
        self.first_frames.take().chain(self.frames.take()).collect()
    }

    pub fn check(&self) -> Result<(), Broken> {
        holds(!self.owes_ready, "a welcome is answered in its turn")?;
        holds(
            self.is_welcomed() || !self.application.is_under_way(),
            "a request follows the welcome",
        )
    }
}
