//! A relay says yes only against coins that are set aside: to its own payers, and to peers as credit.
//!
//! Most of what is free is with the peers unasked, so the usual payment waits for no answer, even
//! while this relay is down. A peer asks for more. An offer that needs idle credit has it recalled,
//! and waits until the peers have given it back.

mod floats;
mod payees;

use tallyfern_wire::credit::{Credit, Draws, Grant};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, PaymentHash, RelayId};

use crate::borrows::KeepCoverHandler;
use crate::parts::loans::Headroom;
use crate::parts::mail::{Grants, Mailboxes, summand};
use crate::parts::payments::Offered;
use crate::plan::{Cover, Inflow};

/// Whether the coins allow something.
pub(crate) enum Fit {
    /// With the cover after it.
    Now(Cover),
    /// Once peers have given their idle credit back, which they have been asked to.
    Soon,
    Never,
}

impl KeepCoverHandler<'_> {
    /// Once a block.
    pub fn review_cover(&mut self) {
        self.drop_stale_earmarks();
        for phone in self.loans.take_changed() {
            self.place(phone);
        }
        self.forget_ended_floats();
        for relay in self.settings.other_relays() {
            self.peers.trunks_mut(relay).look_for_pins(self.channels, self.chain.height());
            self.peers.time_absence(relay, self.context.now_ms);
            if self.is_gone(relay) {
                self.mail.grants_mut().void(relay);
            }
        }
        self.read_cover();
        self.place_letters_of_earlier_releases();
        self.keep_openings();
        self.make_floats_good();
    }

    /// Once a block, after trunks have taken their coins.
    pub fn review_credit(&mut self) {
        self.read_cover();
        for relay in self.settings.other_relays() {
            self.tend_credit(relay);
            let report = self.payments.take_report(relay);
            report.inspect(|&it| self.peers.tell(relay, ToPeer::Draws(it.into())));
        }
    }

    /// A retired relay still delivers its notes, however long it is down, and gives its idle credit
    /// back as any peer does.
    fn is_gone(&self, relay: RelayId) -> bool {
        self.settings.directory.status(relay) == RelayStatus::Abandoned
    }

    /// As it was last read, with all that has been promised since.
    pub fn cover(&mut self) -> Cover {
        self.headroom().cover()
    }

    fn headroom(&mut self) -> Headroom {
        self.loans.headroom().unwrap_or_else(|| self.read_cover())
    }

    /// For what has its record.
    pub fn promise(&mut self, cover: Cover) {
        let mut headroom = self.headroom();
        headroom.promise(cover);
        self.loans.set_headroom(headroom);
        if headroom.is_stale() {
            self.read_cover();
        }
    }

    /// Call it when a trunk may have taken coins.
    pub fn read_cover(&mut self) -> Headroom {
        let headroom = Headroom::new(self.position().cover(), self.loans.total());
        self.loans.set_headroom(headroom);
        headroom
    }

    /// `with` gives a cover with one more thing in it, if that is covered.
    pub fn fit(&mut self, with: impl Fn(Cover) -> Option<Cover>) -> Fit {
        let cover = self.cover();
        with(cover).map_or_else(|| self.recall_for(|cover, _| with(cover).is_some()), Fit::Now)
    }

    /// `fits` is given the cover as it would be, and the peers whose credit would be back.
    fn recall_for(&mut self, fits: impl Fn(Cover, &[RelayId]) -> bool) -> Fit {
        let (mut cover, now_ms) = (self.cover(), self.context.now_ms);
        let mut holders = Vec::new();
        for relay in self.settings.other_relays() {
            let inflow = self.position().inflow(relay);
            let answers = !self.peers.is_long_absent(relay, now_ms)
                && !self.mail.grants().ignores_recalls(relay, now_ms);
            if answers && inflow.has_idle_credit() {
                cover = cover.with_inflow([inflow, inflow.recalled()]);
                holders.push(relay);
            }
        }
        if holders.is_empty() || !fits(cover, &holders) {
            self.liquidity.note_rejection(self.chain.height());
            return Fit::Never;
        }
        // Or else a trunk or a loan would take what comes back.
        self.liquidity.note_shortage(self.chain.height());
        self.mail.grants_mut().hold_back(now_ms);
        holders.into_iter().for_each(|relay| self.recall(relay, Credit::NONE));
        Fit::Soon
    }

    /// Whether the coins and the peer's quota allow what `grow` makes of its inflow.
    fn fit_inflow(&mut self, relay: RelayId, grow: impl Fn(Inflow) -> Inflow, cover: Cover) -> Fit {
        let inflow = self.position().inflow(relay);
        if cover.takes([inflow, grow(inflow)]) {
            return Fit::Now(cover.with_inflow([inflow, grow(inflow)]));
        }
        self.recall_for(|recalled, holders| {
            let inflow = if holders.contains(&relay) { inflow.recalled() } else { inflow };
            Cover { wanted: cover.wanted, ..recalled }.takes([inflow, grow(inflow)])
        })
    }

    /// Every change of a peer's credit, or of a letter's cover, goes through here.
    fn change<T>(&mut self, relay: RelayId, change: impl FnOnce(&mut Mailboxes) -> T) -> T {
        let (cover, before) = (self.cover(), self.position().inflow(relay));
        let result = change(self.mail);
        self.promise(cover.with_inflow([before, self.position().inflow(relay)]));
        result
    }

    fn change_grants<T>(&mut self, relay: RelayId, change: impl FnOnce(&mut Grants) -> T) -> T {
        self.change(relay, |mail| change(mail.grants_mut()))
    }

    /// Each link begins with the totals of both directions.
    pub fn on_sync(&mut self, relay: RelayId) {
        if self.peers.take_first_sync(relay) {
            self.tell_grant(relay, None);
            self.report_draws(relay);
            (!self.mail.grants().has_reported(relay)).then(|| self.end_intake(relay));
        }
    }

    /// A peer of 0.9.0 would go on saving against the last intake that it has stored, and no coins are behind that.
    fn end_intake(&mut self, relay: RelayId) {
        let notes = self.payments.open_draws(relay).sum.max(self.payments.largest_note());
        self.peers.tell(relay, ToPeer::Intake([0, self.most(), notes]));
    }

    pub fn report_draws(&mut self, relay: RelayId) {
        self.payments.forget_report(relay);
        self.report_if_low(relay);
    }

    pub fn report_if_low(&mut self, relay: RelayId) {
        let report = self.payments.take_urgent_report(relay);
        report.inspect(|&it| self.peers.tell(relay, ToPeer::Draws(it.into())));
    }

    pub fn on_grant(&mut self, relay: RelayId, grant: Grant) {
        self.payments.on_grant(relay, grant);
        self.report_if_low(relay);
    }

    pub fn on_draws(&mut self, relay: RelayId, draws: Draws) {
        if self.is_gone(relay) {
            return;
        }
        let is_answer = self.mail.grants().is_awaiting_recall(relay);
        let unkept = self.change_grants(relay, |it| it.on_draws(relay, draws));
        let more = self.affordable(relay, unkept);
        self.change_grants(relay, |it| it.keep(relay, more));
        // What an answer to a recall calls for waits for the next block, or the exchange might not end.
        match is_answer {
            true => {}
            false if more != unkept => self.recall(relay, Credit::NONE),
            false => self.tend_credit(relay),
        }
    }

    /// As much of `more` as the coins and the peer's quota allow.
    fn affordable(&mut self, relay: RelayId, more: Credit) -> Credit {
        self.cover().affordable(self.position().inflow(relay), more)
    }

    /// Brings the peer's idle credit back near its share.
    fn tend_credit(&mut self, relay: RelayId) {
        let (grants, now_ms) = (self.mail.grants(), self.context.now_ms);
        if !grants.has_reported(relay) || self.peers.link_to(relay).is_none() || self.is_gone(relay)
        {
            return;
        }
        let (account, has_just_asked) = (grants.of(relay), grants.has_just_asked(relay, now_ms));
        // What the peer has saved already comes first.
        let has_granted = self.grant_up_to(relay, account.overdraft());
        let (share, idle) = (self.share_of(relay), self.mail.grants().of(relay).idle());
        let unasked = if idle.is_well_under(share) { share.minus(idle) } else { Credit::NONE };
        if self.grant_up_to(relay, unasked) || has_granted {
            self.tell_grant(relay, None);
        }
        let account = self.mail.grants().of(relay);
        let ample =
            Credit { sum: share.sum / 4, count: share.count / 4, largest: share.largest / 4 };
        if !has_just_asked && !account.drawn().with(share).plus(ample).holds(account.kept()) {
            self.recall(relay, share);
        }
    }

    /// Tells whether the coins and the peer's quota allowed any.
    fn grant_up_to(&mut self, relay: RelayId, most: Credit) -> bool {
        let more = if most == Credit::NONE { most } else { self.affordable(relay, most) };
        let is_any = more != Credit::NONE;
        is_any.then(|| self.change_grants(relay, |it| it.grant(relay, more))).is_some()
    }

    /// What the peer is to have unasked.
    fn share_of(&mut self, relay: RelayId) -> Credit {
        let status = |relay| self.settings.directory.status(relay);
        let is_wanted_here = self.mail.grants().is_held_back(self.context.now_ms)
            || self.liquidity.is_withdrawal_due();
        if is_wanted_here || status(relay).has_ended() || status(self.settings.id).has_ended() {
            return Credit::NONE;
        }
        self.cover().share(self.position().inflow(relay), self.most())
    }

    /// For more than `max_room` a peer asks each time, as the payee must have the room.
    fn most(&self) -> Amount {
        self.settings.max_room.min(self.settings.most_on_trunk())
    }

    fn recall(&mut self, relay: RelayId, to: Credit) {
        if self.mail.grants_mut().begin_recall(relay, self.context.now_ms) {
            self.tell_grant(relay, Some(to));
        }
    }

    fn tell_grant(&mut self, relay: RelayId, recall_to: Option<Credit>) {
        let grant =
            Grant { totals: self.mail.grants().of(relay).totals(), most: self.most(), recall_to };
        self.peers.tell(relay, ToPeer::Grant(grant.into()));
    }

    pub fn ask(&mut self, relay: RelayId, asker: u64, offer: &Offered, draw: Credit) {
        let notice = offer.address().map(|it| Box::new(it.notice.clone()));
        self.payments.note_ask(relay, draw);
        self.peers.tell(relay, ToPeer::Ask(asker, offer.face, draw, notice));
    }

    /// For an offer that is beyond the peer's credit. With no answer, the peer asks again.
    pub fn on_ask(
        &mut self,
        relay: RelayId,
        (asker, face @ Face { hash, .. }): (u64, Face),
        draw: Credit,
        notice: Option<&Notice>,
    ) {
        let payee = |it: &Self| it.payee_in(notice?, face);
        let has_room =
            || payee(self).is_some_and(|it| self.has_room_for_large(relay, it, draw.sum));
        if draw.sum > self.most() && (draw.sum > self.settings.most_on_trunk() || !has_room()) {
            return self.peers.tell(relay, ToPeer::Allowed(asker, hash, Err(Rejection::Amount)));
        }
        let draw = draw.at_most(Credit::payment(MAX_AMOUNT));
        let cover = self.cover();
        let fit = match self.fit_inflow(relay, |it| it.with_draw(draw), cover) {
            Fit::Never => payee(self).map_or(Fit::Never, |it| self.fit_by_room(relay, it, draw)),
            fit => fit,
        };
        let answer = match fit {
            Fit::Soon => return,
            Fit::Now(_) if !self.is_gone(relay) => {
                let (kept, now_ms) = (self.mail.grants().of(relay).kept(), self.context.now_ms);
                self.change_grants(relay, |it| {
                    it.grant(relay, kept.with(draw).minus(kept));
                    it.on_asked(relay, draw, now_ms);
                });
                self.tell_grant(relay, None);
                Ok(())
            }
            _ => Err(Rejection::RelayFunds),
        };
        self.peers.tell(relay, ToPeer::Allowed(asker, hash, answer));
    }

    /// For the payments that a new phone says will follow it. Its word sets nothing aside, as any
    /// stranger could say so. They are covered as they come, a few blocks later.
    pub fn could_cover(&mut self, payments: Credit) -> bool {
        let change = [Credit::NONE, payments].map(Inflow::promised);
        payments.largest <= self.most()
            && !matches!(self.fit(|it| it.takes(change).then_some(it)), Fit::Never)
    }

    /// For [`Self::on_letter`].
    pub fn before_letter(&mut self, origin: RelayId) -> (Cover, Inflow) {
        (self.cover(), self.position().inflow(origin))
    }

    /// For a letter that has just been posted, as covered if its notice has claimed a draw.
    pub fn on_letter(
        &mut self,
        (origin, hash): (RelayId, PaymentHash),
        (cover, before): (Cover, Inflow),
    ) {
        let Some(mail) = self.mail.get((origin, hash)) else { return };
        let (payee, amount, has_draw) = (mail.payee, summand(mail.letter.face), mail.is_covered());
        if origin != self.settings.id {
            let is_kept = has_draw && self.mail.grants_mut().draw(origin, amount);
            self.mail.set_covered((origin, hash), is_kept);
            self.promise(cover.with_inflow([before, self.position().inflow(origin)]));
            self.cover_letter((origin, hash));
        } else if has_draw {
            self.mail.places_mut().on_letter((payee, hash));
        } else {
            // It was saved before its payee was known to be here, and cannot be refused.
            self.mail.set_covered((origin, hash), true);
            self.promise(cover.with_own(amount));
        }
        self.keep_opening_for(payee);
    }

    /// Tells whether coins are set aside for the letter, as they must be for a ticket. If none are,
    /// it takes some that are free.
    pub fn cover_letter(&mut self, name @ (origin, _): (RelayId, PaymentHash)) -> bool {
        let lacking = self.mail.get(name).filter(|it| it.is_waiting() && !it.is_covered());
        let Some(mail) = lacking.filter(|_| origin != self.settings.id) else { return true };
        let letter = Credit::payment(summand(mail.letter.face));
        // What is wanted is for letters like this one.
        let cover = Cover { wanted: 0, ..self.cover() };
        let fits =
            matches!(self.fit_inflow(origin, |it| it.with_letter(letter), cover), Fit::Now(_));
        if fits {
            self.change(origin, |mail| mail.set_covered(name, true));
        }
        fits
    }
}
