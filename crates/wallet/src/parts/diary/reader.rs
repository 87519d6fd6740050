//! The calls that read the diary back. Only one tower sends pages at a time.

use std::collections::BTreeMap;

use tallyfern_wire::TowerId;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::diary::{MAX_PAGE_BYTES, MAX_READ_BYTES, PageId};
use tallyfern_wire::directory::{Directory, TowerEntry};

use crate::context::Context;
use crate::effects::Effects;
use crate::io::{LinkId, Output};
use crate::parts::diary::calls::Load;
use crate::retries::Pauses;
use crate::timing::{GAP_MS, QUICK_READ_MS, READ_PATIENCE, READ_RETRIES};

const AT_ONCE: usize = 12;
const FIRST_BYTES: u32 = 2048;
/// A spell of coverage leaves at most one in so many of its portions unstored.
const UNSTORED_SHARE: u32 = 5;

/// For one spell of coverage.
#[derive(Default)]
pub(crate) struct Reader {
    calls: BTreeMap<LinkId, Call>,
    /// For each tower that has failed: when to try again, and the last pause.
    pauses: Pauses<TowerId>,
    /// 0 until a tower has answered.
    heard_ms: u64,
    /// When the chain first answered.
    networked_ms: Option<u64>,
    /// The pages are to be taken in, and whether they are all.
    recall: Option<bool>,
    doublings: u32,
    portions: u32,
    stored_portions: u32,
}

struct Call {
    tower: TowerId,
    /// As it was dialled.
    link_key: DhPublic,
    greeted_ms: Option<u64>,
    asked_ms: u64,
    stage: Stage,
    /// What `stage` is about. A tower's dockets follow its pages.
    load: Load,
    dockets: Dockets,
}

/// What a tower has said of the dockets that are wanted. That answer is its first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Dockets {
    Unknown,
    From(Option<PageId>),
    /// It has been asked again, as others have given those that it had named.
    AskedAgain,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It has been asked whether it has any page that is wanted.
    Probed,
    /// It has this one, and waits for its turn.
    Has(PageId),
    Sending(PageId),
}

impl Reader {
    pub fn has_link(&self, link: LinkId) -> bool {
        self.calls.contains_key(&link)
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.calls.into_keys()
    }

    pub fn fail(&mut self, link: LinkId, now_ms: u64) {
        let Some(call) = self.calls.remove(&link) else { return };
        self.pauses.on_failure(call.tower, READ_RETRIES, now_ms);
    }

    pub fn portion_bytes(&self) -> u32 {
        (FIRST_BYTES << self.doublings.min(8)).min(MAX_READ_BYTES)
    }

    /// Tells whether to store what has been read. Each write has all the pages so far, so one for
    /// every portion would cost the square of the diary.
    pub fn count_portion(&mut self) -> bool {
        self.portions += 1;
        let is_due = self.portions - self.stored_portions > self.portions / UNSTORED_SHARE;
        if is_due {
            self.stored_portions = self.portions;
        }
        is_due
    }

    /// A portion is allowed 4 kbit/s.
    fn until_ms(&self, call: &Call) -> Option<u64> {
        let transfer_ms = match call.stage {
            Stage::Probed => 0,
            Stage::Has(_) => return None,
            Stage::Sending(_) => 2 * (u64::from(self.portion_bytes()) + MAX_PAGE_BYTES as u64),
        };
        let since_ms = call.asked_ms.max(call.greeted_ms.unwrap_or(0)).max(self.heard_ms);
        Some(since_ms + self.pauses.patience_ms(call.tower, READ_PATIENCE) + transfer_ms)
    }

    /// One that has failed holds nothing up by what it only says.
    pub fn expects_pages(&self) -> bool {
        let has_failed = |call: &Call| self.has_failed(call.tower);
        self.calls.values().any(|call| call.stage != Stage::Probed && !has_failed(call))
    }

    pub fn has_pages_coming(&self) -> bool {
        self.calls.values().any(|call| call.stage != Stage::Probed)
    }

    /// The call whose turn to send pages begins now, unless one is sending.
    pub fn take_turn(
        &mut self,
        context: &Context,
        effects: &mut Effects,
    ) -> Option<(LinkId, TowerId, (Load, PageId))> {
        let is_free = self.calls.values().all(|it| !matches!(it.stage, Stage::Sending(_)));
        let waiting = self.calls.iter().filter_map(|(&link, call)| match call.stage {
            Stage::Has(from) if is_free => Some((link, call, from)),
            _ => None,
        });
        let (link, call, from) = waiting.min_by_key(|(_, call, _)| self.has_failed(call.tower))?;
        effects.is_due(context, call.asked_ms + GAP_MS).then_some(())?;
        let call = self.calls.get_mut(&link).expect("it was just found");
        (call.stage, call.asked_ms) = (Stage::Sending(from), context.now_ms());
        Some((link, call.tower, (call.load, from)))
    }

    /// The calls that wait for their turn with a docket that is no longer wanted. They need no turn
    /// to say that they have no other.
    pub fn take_overtaken(
        &mut self,
        wants: impl Fn(PageId) -> bool,
        now_ms: u64,
    ) -> Vec<(LinkId, TowerId)> {
        let is_overtaken = |call: &Call| {
            (call.load == Load::Docket && call.dockets != Dockets::AskedAgain)
                && matches!(call.stage, Stage::Has(from) if !wants(from))
        };
        let calls = self.calls.iter_mut().filter(|(_, call)| is_overtaken(call));
        let ask = |(&link, call): (_, &mut Call)| {
            (call.stage, call.dockets, call.asked_ms) =
                (Stage::Probed, Dockets::AskedAgain, now_ms);
            (link, call.tower)
        };
        calls.map(ask).collect()
    }

    /// Leaves out the towers that are being called, and puts those that have failed last.
    pub fn order_calls(&self, unread: &mut Vec<&TowerEntry>) {
        unread.retain(|tower| self.calls.values().all(|call| call.tower != tower.id));
        unread.sort_by_key(|tower| self.pauses.of(tower.id));
    }

    /// Tells whether the frame is a greeting.
    pub fn take_greeting(&mut self, link: LinkId, now_ms: u64) -> bool {
        let Some(call) = self.calls.get_mut(&link) else { return false };
        if call.greeted_ms.is_none() {
            call.greeted_ms = Some(now_ms);
            self.heard_ms =
                if self.pauses.of(call.tower).is_some() { self.heard_ms } else { now_ms };
            return true;
        }
        false
    }

    /// Hangs up on the calls that have taken too long.
    pub fn end_overdue(&mut self, context: &Context, effects: &mut Effects) {
        let limits = self.calls.iter().filter_map(|(&link, it)| Some((link, self.until_ms(it)?)));
        for (link, at_ms) in Vec::from_iter(limits) {
            if effects.is_due(context, at_ms) {
                self.fail(link, context.now_ms());
                effects.output(Output::Close { link });
            }
        }
    }

    pub fn has_failed(&self, tower: TowerId) -> bool {
        self.pauses.of(tower).is_some()
    }

    pub fn heard_ms(&self) -> u64 {
        self.heard_ms
    }

    /// Gives since when the phone has been known to have a network.
    pub fn note_network(&mut self, now_ms: u64) -> u64 {
        *self.networked_ms.get_or_insert(now_ms)
    }

    pub fn recall_soon(&mut self, is_whole: bool) {
        self.recall = Some(is_whole);
    }

    pub fn take_recall(&mut self) -> Option<bool> {
        self.recall.take()
    }

    pub fn may_call(&self, tower: TowerId, context: &Context, effects: &mut Effects) -> bool {
        self.calls.len() < AT_ONCE
            && effects.is_due(context, self.pauses.not_before_ms(tower, context))
    }

    pub fn on_dial(&mut self, link: LinkId, tower: TowerId, link_key: DhPublic, asked_ms: u64) {
        let (stage, load, dockets) = (Stage::Probed, Load::Page, Dockets::From(None));
        self.calls.insert(
            link,
            Call { tower, link_key, greeted_ms: None, asked_ms, stage, load, dockets },
        );
    }

    /// The call's first answer will be about dockets.
    pub fn expect_dockets(&mut self, link: LinkId) {
        self.calls.entry(link).and_modify(|it| it.dockets = Dockets::Unknown);
    }

    /// Under a replaced key a tower gives only its directory, which is no failure. Tells whether the
    /// call has ended so.
    pub fn end_if_redirected(&mut self, link: LinkId, directory: &Directory) -> bool {
        let is_stale = |_: &LinkId, call: &mut Call| {
            directory.tower(call.tower).is_some_and(|it| it.link_key != call.link_key)
        };
        self.calls.extract_if(link..=link, is_stale).next().is_some()
    }

    pub fn call_on(&self, link: LinkId) -> Option<(TowerId, (Load, Stage))> {
        self.calls.get(&link).map(|call| (call.tower, (call.load, call.stage)))
    }

    /// Tells whether the call is over, as its tower has no further page or docket.
    pub fn on_excerpt(&mut self, link: LinkId, mut next: Option<PageId>, now_ms: u64) -> bool {
        let Some(call) = self.calls.get_mut(&link) else { return false };
        match call.dockets {
            Dockets::Unknown => {
                call.dockets = Dockets::From(next);
                return false;
            }
            Dockets::From(first) if call.load == Load::Page && next.is_none() => {
                (call.load, next) = (Load::Docket, first);
            }
            Dockets::From(_) | Dockets::AskedAgain => {}
        }
        if call.stage != Stage::Probed && now_ms < call.asked_ms + QUICK_READ_MS {
            self.doublings = (self.doublings + 1).min(8);
        }
        self.heard_ms = now_ms;
        match next {
            Some(next) => call.stage = Stage::Has(next),
            None => _ = self.calls.remove(&link),
        }
        next.is_none()
    }
}
