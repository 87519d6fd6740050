//! Getting dockets onto a claim's quorum of towers, and showing their payments as received (R5).
//!
//! Usually the relay files them, which costs the phone no round trip. Otherwise the phone sends its own.

use std::collections::BTreeMap;

use tallyfern_wire::diary::{DiaryPage, PageUpload};
use tallyfern_wire::docket::{Docket, DocketPage, GatedPage, NO_UPLOAD};
use tallyfern_wire::envelope::Attestation;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{GroupId, PaymentHash, TowerId};

use crate::borrows::WritePagesHandler;
use crate::io::{LinkId, Output};
use crate::parts::diary::calls::Load;
use crate::parts::diary::courier::{Errand, Result};
use crate::parts::diary::dockets::filing::{AT_ONCE, Filing, Sealed};
use crate::parts::diary::dockets::{DocketEntry, Docketed, Terms, herald};
use crate::parts::diary::entry::Entry;
use crate::parts::towers::SentReveal;
use crate::parts::towers::route::Route;
use crate::records::coins::Wish;
use crate::records::incoming::Incoming;
use crate::timing::OWED_PATIENCE_MS;

impl WritePagesHandler<'_> {
    pub fn file_dockets(&mut self) {
        let (reveal, awaiting) =
            (self.towers.take_sent_reveal(), self.incoming.select(Incoming::awaits_docket));
        if self.needs_no_docket() {
            return awaiting.iter().for_each(|hash| self.end_claim().show_received(hash));
        } else if !self.backups().keeps_diary() || self.diary.writer.ticket().is_none() {
            return;
        }
        let (session, now_ms) = (self.carrying_session(), self.context.now_ms());
        let patience_ms = self.relayed_page_patience_ms();
        self.diary_calls.filing.courier.tend(now_ms, session);
        if self.diary_calls.filing.courier.lacks_room() {
            self.turn_to_diary();
        }
        let filing = &mut self.diary_calls.filing;
        filing.follow(&self.incoming, now_ms, patience_ms);
        if let Some((reveal, session)) = reveal.zip(session).filter(|_| !filing.is_in_diary()) {
            self.hand_dockets_over(reveal, session);
        }
        if !awaiting.is_empty() {
            self.seal_own_dockets(&awaiting);
            self.send_own_dockets(session);
        }
        let courier = &mut self.diary_calls.filing.courier;
        courier.tend(now_ms, session).inspect(|&ms| _ = self.effects.is_due(self.context, ms));
        let idle = courier.take_idle_links();
        idle.into_iter().for_each(|link| self.effects.output(Output::Close { link }));
    }

    /// No restore goes by what a read-only file has shown. And a wallet whose towers take no page
    /// must still be able to leave with all its money.
    fn needs_no_docket(&self) -> bool {
        let is_refused = self.diary_calls.courier.is_stuck() && self.backups().is_diary_full();
        self.ownership.read_only().is_some()
            || (is_refused && matches!(self.funds.wish, Some(Wish::Leave { .. })))
    }

    fn hand_dockets_over(&mut self, reveal: SentReveal, session: LinkId) {
        let SentReveal { request: upload, group, key, payments } = reveal;
        // A wake on a slow or narrow link may not last until a reveal behind other pages. A herald
        // proves no delivery, so the dockets go first too, but the relay would open those of a
        // reveal with no gate with the last such reveal.
        let goes_first = self.link.is_quick()
            && self.send_heralds(&payments, (group, session))
            && upload != NO_UPLOAD;
        let mut end = 0;
        for part in self.split(&payments).into_iter().take(AT_ONCE) {
            let places = (end, end + part.0.len() as u16);
            let (page, payments) = self.seal_docket(part);
            let (request, signed) = self.entrust(&page, (group, session), false);
            self.diary_calls.filing.add_held((page, payments), request, self.context.now_ms());
            let page = DocketPage::Gated(GatedPage::seal((upload, key), places, &signed));
            let docket = ToRelay::Docket(Docket { request, group, page }.into());
            match goes_first {
                true => self.link.talk().say_wrapped_first(&docket),
                false => self.link.talk().say_wrapped(&docket),
            }
            end = places.1;
        }
    }

    /// They go ahead of the reveal and to its towers, so each tower that opens that has had them.
    /// Only one wake tries that, or wakes that are too short for both would never bring the reveal.
    /// Tells whether it has sent any.
    fn send_heralds(
        &mut self,
        payments: &[PaymentHash],
        to @ (group, _): (GroupId, LinkId),
    ) -> bool {
        let is_trying = self.diary_calls.filing.awaits_heralds();
        let claims = payments.iter().filter_map(|hash| self.incoming.numbered(hash));
        let claims = Vec::from_iter(claims.filter(|it| is_trying || !self.diary.is_heralded(it.0)));
        let Some(last) = claims.iter().map(|it| it.0).max() else { return false };
        let mut sent = Vec::new();
        for entries in herald::all_of(claims.into_iter(), &self.docket_entry(Vec::new())) {
            let ids = self.diary.take_docket_ids(self.diary_calls.filing.open_ids());
            let keys = self.diary_calls.keys_of(Load::Docket, &self.settings.seed);
            let page = keys.seal(ids, &entries, self.effects.draw_bytes());
            self.diary.keep_docket(page.id);
            sent.push(page.id);
            let (request, signed) = self.entrust(&page, to, true);
            let herald = Docket { request, group, page: DocketPage::Open(signed) };
            self.link.talk().say_wrapped_first(&ToRelay::Docket(herald.into()));
        }
        let has_sent = !sent.is_empty();
        if has_sent {
            self.diary.note_heralded(last);
        }
        self.diary_calls.filing.await_heralds(sent);
        has_sent
    }

    /// For a page that the relay files with no limit of time. Gives its request.
    fn entrust(
        &mut self,
        page: &DiaryPage,
        (group, session): (GroupId, LinkId),
        is_notice: bool,
    ) -> (u32, PageUpload) {
        let errand = Errand {
            page: page.id,
            subject: page.subject(),
            group,
            route: Route::default(),
            through: Some(session),
            is_notice,
            until_ms: None,
            findings: BTreeMap::new(),
        };
        let request = self.diary_calls.filing.courier.add(errand, self.context.now_ms());
        let keys = self.diary_calls.keys_of(Load::Docket, &self.settings.seed);
        (request, keys.upload(page.clone(), self.directory.group(group)))
    }

    fn seal_own_dockets(&mut self, awaiting: &[PaymentHash]) {
        let filing = &self.diary_calls.filing;
        let ((covered, until_ms), places) =
            (filing.covered(self.context.now_ms()), filing.free_places());
        until_ms.inspect(|&at_ms| _ = self.effects.is_due(self.context, at_ms));
        let can_name = |number| !filing.is_in_diary() || self.diary.writer.can_name(number);
        let is_bare = |hash: &&_| {
            self.incoming
                .numbered(hash)
                .is_some_and(|it| !covered.contains(&it.0) && can_name(it.0))
        };
        let bare = Vec::from_iter(awaiting.iter().filter(is_bare).copied());
        if bare.is_empty() || !self.effects.is_due(self.context, filing.next_sealing_ms()) {
            return;
        }
        for part in self.split(&bare).into_iter().take(places) {
            let sealed = self.seal_docket(part);
            self.diary_calls.filing.add_own(sealed, self.context.now_ms());
        }
    }

    fn send_own_dockets(&mut self, session: Option<LinkId>) {
        let (unsent, courier) =
            (self.diary_calls.filing.unsent(), &self.diary_calls.filing.courier);
        if unsent.is_empty()
            || !self.effects.is_due(self.context, courier.not_before_ms(self.context))
        {
            return;
        }
        let (order, courier) = (self.docket_groups(), &mut self.diary_calls.filing.courier);
        courier.skip_turned_down(&order);
        // A relay carries no docket for a phone that has no channel.
        let route =
            if self.channels.home.is_some() { courier.route() } else { courier.route().directly() };
        // A failover cuts all of a relay's payees off together. They wait for it as their records do.
        if session.is_none()
            && !route.is_direct()
            && courier.has_failed()
            && self.link.failures() <= 2
        {
            let until_ms = courier.wait_for_session(self.context.now_ms()) + OWED_PATIENCE_MS;
            if !self.effects.is_due(self.context, until_ms) {
                return;
            }
        }
        let group = route.group(&order);
        let ahead = unsent.iter().map(|it| it.sealed.len()).sum();
        for page in unsent {
            self.send_load((Load::Docket, page), (group, route), session, Some(ahead));
        }
    }

    /// The group that has taken the claim comes first, as it has just had a quorum.
    fn docket_groups(&mut self) -> Vec<GroupId> {
        if self.diary_calls.filing.is_in_diary() || self.channels.home.is_none() {
            let order = self.diary_groups();
            return self.diary.writer.groups_in_turn(order);
        }
        let mut order = self.heights().group_order();
        let offset = self.towers.routing.route().offset() % order.len();
        order.rotate_left(offset);
        order
    }

    /// Gives each docket's payments, also by their hashes.
    fn split<'a>(&self, mut hashes: &'a [PaymentHash]) -> Vec<(Vec<Docketed>, &'a [PaymentHash])> {
        let has_terms = !self.diary_calls.filing.is_in_diary();
        let claims = hashes.iter().map(|it| self.incoming.numbered(it).expect("it is open"));
        let claims = claims
            .map(|(number, got)| Docketed { number, terms: has_terms.then(|| Terms::of(got)) });
        let parts = DocketEntry::split(claims.collect(), self.link.slow_round_trip_ms().is_some());
        let with_hashes = |part: Vec<_>| {
            let own = hashes.split_off(..part.len()).expect("each has its hash");
            (part, own)
        };
        parts.into_iter().map(with_hashes).collect()
    }

    fn docket_entry(&self, payments: Vec<Docketed>) -> DocketEntry {
        DocketEntry {
            page: self.diary.writer.next_page().number,
            first_unstored: self.diary.writer.first_unstored().number,
            began_s: self.context.date_ms() / 1000,
            payments,
        }
    }

    fn seal_docket(&mut self, (payments, hashes): (Vec<Docketed>, &[PaymentHash])) -> Sealed {
        let named = payments.iter().map(|it| it.number).zip(hashes.iter().copied()).collect();
        let (entry, filing) =
            (Entry::Docket(self.docket_entry(payments)), &self.diary_calls.filing);
        let ids = (!filing.is_in_diary()).then(|| self.diary.take_docket_ids(filing.open_ids()));
        let (keys, nonce) = (
            self.diary_calls.keys_of(Load::Docket, &self.settings.seed),
            self.effects.draw_bytes(),
        );
        let page = match ids {
            Some(ids) => keys.seal(ids, &[entry], nonce),
            None => self.diary.seal_ahead(keys, nonce, entry),
        };
        (page, named)
    }

    pub fn on_docket_attestation(&mut self, number: u32, tower: TowerId, answer: &Attestation) {
        let result = self.count_answer(Load::Docket, number, tower, answer);
        let filing = &mut self.diary_calls.filing;
        match result {
            Some(Result::Stored(page, ..)) if filing.is_herald(page) => {
                filing.on_herald_stored(page);
            }
            Some(Result::Stored(page, ..)) => {
                if !filing.is_in_diary() {
                    self.diary.keep_docket(page);
                }
                for (number, hash) in filing.take(page) {
                    self.end_claim().on_docketed(number, &hash);
                }
            }
            Some(Result::Full) => self.turn_to_diary(),
            // Another copy of the wallet has used its id, so its payments get a new one.
            Some(Result::Taken) => {
                filing.courier.errand(number).map(|it| it.page).inspect(|&it| _ = filing.take(it));
            }
            None => {}
        }
    }

    /// Dockets have no grant, and the diary has.
    fn turn_to_diary(&mut self) {
        let filing = &mut self.diary_calls.filing;
        if !filing.is_in_diary() {
            let links = std::mem::replace(filing, Filing::in_diary()).courier.into_links();
            links.for_each(|link| self.effects.output(Output::Close { link }));
        }
    }
}
