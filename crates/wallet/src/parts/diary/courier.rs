//! Getting pages onto two towers of a group: through the relay, and failing that directly.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::diary::{DiaryPage, PageId, Room};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, Subject};
use tallyfern_wire::{GroupId, TowerId};

use crate::context::Context;
use crate::io::LinkId;
use crate::parts::towers::route::Route;
use crate::retries::Pause;
use crate::timing::{GAP_MS, PAGE_RETRIES};

/// A payee waits for a docket, and slow towers may answer its first try after every way has had one.
const KEPT_DOCKET_TRIES: usize = 8;

const PROBE_PAUSE_MS: u64 = 20_000;

/// For one spell of coverage.
#[derive(Default)]
pub(crate) struct Courier {
    /// Then a page counts as stored only with as many towers as a claim needs.
    is_for_dockets: bool,
    route: Route,
    /// The index of the channel for which that was chosen.
    channel: Option<u32>,
    /// Where the relay has just said that it carries no docket.
    turned_down: Option<GroupId>,
    has_pages: bool,
    failures: u32,
    pause: Pause,
    /// When the pages that have gone directly have had their gaps.
    paced_until_ms: u64,
    /// Since when a page has been waiting for a session.
    waiting_since_ms: Option<u64>,
    /// Since when a cut has been waiting for an update or a verdict.
    put_off_since_ms: Option<u64>,
    last_request: u32,
    errands: BTreeMap<u32, Errand>,
    /// The groups that have had their notice in this coverage.
    noticed: BTreeSet<GroupId>,
    /// When towers are next asked whether they have room again.
    probe_ms: u64,
    /// Each with whether its first frame has come.
    links: BTreeMap<LinkId, (TowerId, bool)>,
}

pub(crate) struct Errand {
    pub page: PageId,
    pub subject: Subject,
    pub group: GroupId,
    pub route: Route,
    /// The session that carries it, unless it goes directly.
    pub through: Option<LinkId>,
    /// Nothing waits for it: it tells a group which pages may go, asks for its room, or is a herald.
    pub is_notice: bool,
    /// `None` once it has been given up. A late quorum still counts.
    pub until_ms: Option<u64>,
    pub findings: BTreeMap<TowerId, (Finding, Room)>,
}

pub(crate) enum Result {
    /// With the most room that a tower of the quorum has named, so that no single one can stop the wallet.
    Stored(PageId, GroupId, Room),
    /// So many towers have no room for a new page that no quorum is left.
    Full,
    /// Another copy of the wallet has written a page with this id.
    Taken,
}

impl Courier {
    pub fn for_dockets() -> Self {
        Self { is_for_dockets: true, ..Self::default() }
    }

    pub fn route(&self) -> Route {
        self.route
    }

    /// A relay that carried no pages for want of a funded channel is tried again.
    pub fn follow_channel(&mut self, channel: Option<u32>) {
        if std::mem::replace(&mut self.channel, channel) != channel {
            self.route = Route::default();
        }
    }

    pub fn has_sent(&self) -> bool {
        self.last_request > 0
    }

    pub fn has_failed(&self) -> bool {
        self.failures > 0
    }

    pub fn has_failed_again(&self) -> bool {
        self.failures > 1
    }

    /// Whether a try has failed, and some tower has had no room. The others may be too few.
    pub fn lacks_room(&self) -> bool {
        let mut findings = self.errands.values().flat_map(|it| it.findings.values());
        self.has_failed() && findings.any(|it| it.0 == Finding::Full)
    }

    pub fn is_stuck(&self) -> bool {
        self.failures >= PAGE_RETRIES.budget()
    }

    pub fn not_before_ms(&self, context: &Context) -> u64 {
        self.pause.ends_ms(context).max(self.paced_until_ms)
    }

    pub fn wait_for_session(&mut self, now_ms: u64) -> u64 {
        *self.waiting_since_ms.get_or_insert(now_ms)
    }

    pub fn put_cut_off(&mut self, now_ms: u64) -> u64 {
        *self.put_off_since_ms.get_or_insert(now_ms)
    }

    pub fn on_cut(&mut self) {
        self.put_off_since_ms = None;
    }

    /// With no page left to send, the next goes through the relay again.
    pub fn follow_work(&mut self, has_pages: bool) {
        self.has_pages = has_pages;
        if !has_pages {
            (self.route, self.turned_down) = Default::default();
        }
    }

    pub fn is_busy(&self) -> bool {
        self.has_pages && !self.is_stuck()
    }

    /// Towers have taken a record, so a page that has failed gets another try at once, beside
    /// any that is under way.
    pub fn on_towers_heard(&mut self) {
        self.failures = self.failures.min(PAGE_RETRIES.budget() - 2);
        self.pause = Pause::default();
    }

    pub fn is_carrying(&self, page: &DiaryPage) -> bool {
        self.errands.values().any(|it| it.page == page.id && !it.is_notice && it.until_ms.is_some())
    }

    /// Tells whether the group has yet to be sent its notice in this coverage.
    pub fn lacks_notice(&self, group: GroupId) -> bool {
        !self.noticed.contains(&group)
    }

    pub fn probe_ms(&self) -> u64 {
        self.probe_ms
    }

    /// Earlier probes have had their time.
    pub fn on_probe(&mut self, now_ms: u64) {
        self.errands.retain(|_, it| !it.is_notice || it.until_ms.is_some());
        self.probe_ms = now_ms + PROBE_PAUSE_MS;
    }

    pub fn awaits_notice(&self) -> bool {
        self.errands.values().any(|it| it.is_notice && it.until_ms.is_some())
    }

    pub fn add(&mut self, errand: Errand, now_ms: u64) -> u32 {
        if errand.through.is_none() {
            self.paced_until_ms = self.paced_until_ms.max(now_ms) + GAP_MS;
        }
        self.noticed.extend(errand.is_notice.then_some(errand.group));
        self.waiting_since_ms = self.waiting_since_ms.filter(|_| errand.through.is_none());
        // Only the last tries that were given up are kept.
        let kept = if self.is_for_dockets { KEPT_DOCKET_TRIES } else { 1 };
        let mut earlier = self.errands.iter().rev().filter(|(_, it)| it.page == errand.page);
        if let Some((&number, _)) = earlier.nth(kept).filter(|_| !errand.is_notice) {
            self.errands.remove(&number);
        }
        self.last_request += 1;
        self.errands.insert(self.last_request, errand);
        self.last_request
    }

    pub fn errand(&self, number: u32) -> Option<&Errand> {
        self.errands.get(&number)
    }

    /// For one that the relay was to keep until now.
    pub fn set_limit(&mut self, number: u32, until_ms: u64) {
        self.errands.entry(number).and_modify(|it| it.until_ms = Some(until_ms));
    }

    pub fn forget(&mut self, page: PageId) {
        self.errands.retain(|_, it| it.page != page);
    }

    /// The relay carries none of `pages` to `group`, whether or not the phone was waiting for that yet.
    pub fn on_dropped(&mut self, pages: &[PageId], group: GroupId, now_ms: u64) {
        let is_dropped =
            |it: &Errand| it.through.is_some() && it.group == group && pages.contains(&it.page);
        let dropped = self.errands.iter().filter(|it| is_dropped(it.1)).map(|(&number, _)| number);
        for number in Vec::from_iter(dropped) {
            self.set_limit(number, now_ms);
            self.give_up(number, now_ms);
            self.errands.remove(&number);
        }
        self.turned_down = Some(group);
    }

    /// With one group, the next route through the relay would lead to the same towers.
    pub fn skip_turned_down(&mut self, order: &[GroupId]) {
        if self.turned_down.take() == Some(self.route.group(order)) {
            while !self.route.is_direct() {
                self.route = self.route.next();
            }
        }
    }

    /// Gives up those that are overdue, and forgets those whose session has ended. Gives the next limit.
    pub fn tend(&mut self, now_ms: u64, session: Option<LinkId>) -> Option<u64> {
        let is_cut = |it: &Errand| it.through.is_some() && it.through != session;
        let is_over = |it: &Errand| it.until_ms.is_some_and(|ms| ms <= now_ms || is_cut(it));
        let over = self.errands.iter().filter(|(_, it)| is_over(it)).map(|(&number, _)| number);
        Vec::from_iter(over).into_iter().for_each(|number| self.give_up(number, now_ms));
        self.errands.retain(|_, it| !is_cut(it));
        self.errands.values().filter_map(|it| it.until_ms).min()
    }

    pub fn give_up(&mut self, number: u32, now_ms: u64) {
        let Some(errand) = self.errands.get_mut(&number) else { return };
        if errand.until_ms.take().is_some() && !errand.is_notice && errand.route >= self.route {
            (self.route, self.failures) = (errand.route.next(), self.failures + 1);
            self.pause = PAGE_RETRIES.pause(self.failures, now_ms);
        }
    }

    /// For an answer that is genuine, or for a link that has ended without one.
    pub fn count(
        &mut self,
        number: u32,
        (tower, finding, room): (TowerId, Finding, Room),
        (directory, now_ms): (&Directory, u64),
    ) -> Option<Result> {
        let errand = self.errands.get_mut(&number)?;
        errand.findings.entry(tower).or_insert((finding, room));
        let count = |of| errand.findings.values().filter(|it| it.0 == of).count();
        let quorum = if self.is_for_dockets { Directory::claim_quorum } else { Directory::quorum };
        let (size, quorum) =
            (directory.group(errand.group).count(), quorum(directory, errand.group));
        if count(Finding::Good) >= quorum {
            let rooms = errand.findings.values().filter(|it| it.0 == Finding::Good);
            let room = rooms.map(|it| it.1).max().unwrap_or_default();
            let Errand { page, group, is_notice, route, .. } = self.errands.remove(&number)?;
            if !is_notice {
                self.errands.retain(|_, it| it.page != page);
                (self.route, self.failures, self.pause) = (route.restarted(), 0, Pause::default());
            }
            return Some(Result::Stored(page, group, room));
        }
        // A relay can have a page denied, by giving it a bad ticket.
        let is_taken = errand.through.is_none() && count(Finding::Denied) > size - quorum;
        let is_full = !errand.is_notice && count(Finding::Full) > size - quorum;
        if errand.findings.len() - count(Finding::Good) > size - quorum {
            self.give_up(number, now_ms);
        }
        is_taken.then_some(Result::Taken).or(is_full.then_some(Result::Full))
    }

    pub fn link_to(&self, tower: TowerId) -> Option<LinkId> {
        self.links.iter().find(|(_, it)| it.0 == tower).map(|(&link, _)| link)
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.links.contains_key(&link)
    }

    pub fn on_dial(&mut self, link: LinkId, tower: TowerId) {
        self.links.insert(link, (tower, false));
    }

    /// Gives the tower, and whether this is the link's first frame.
    pub fn on_frame(&mut self, link: LinkId) -> Option<(TowerId, bool)> {
        let (tower, is_heard) = self.links.get_mut(&link)?;
        Some((*tower, !std::mem::replace(is_heard, true)))
    }

    pub fn on_closed(&mut self, link: LinkId, (directory, now_ms): (&Directory, u64)) {
        let Some(tower) = self.links.remove(&link).and_then(|it| directory.tower(it.0)) else {
            return;
        };
        let is_asked = |it: &Errand| it.through.is_none() && it.group == tower.group;
        let asked = self.errands.iter().filter(|(_, it)| is_asked(it)).map(|(&number, _)| number);
        for number in Vec::from_iter(asked) {
            self.count(number, (tower.id, Finding::Behind, Room::Ample), (directory, now_ms));
        }
    }

    /// All of them once no page goes directly, as a tower has few places for phones.
    pub fn take_idle_links(&mut self) -> Vec<LinkId> {
        if self.errands.values().any(|it| it.through.is_none()) {
            return Vec::new();
        }
        std::mem::take(&mut self.links).into_keys().collect()
    }

    pub fn has_links(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.links.into_keys()
    }
}
