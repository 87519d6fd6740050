//! Claiming wallets, and reporting on members: all in a census, and later those that have left.

use tallyfern_wire::pass::{Claim, MAX_PASS_ENTRIES, Report, ToRegistrar, Usage};
use tallyfern_wire::{Height, PhoneId, codec};

use crate::borrows::KeepPassesHandler;
use crate::parts::registrar::Asked;

impl KeepPassesHandler<'_> {
    /// Once in a turn.
    pub fn ask_registrar(&mut self) {
        let link = self.registrar.free_link().filter(|_| self.rollback.is_serving());
        let Some((connection, key)) = link else { return };
        if self.settings.directory.pass_rules().is_none() {
            return;
        }
        let mut waiting = self.registrar.take_claims();
        // A claim dies with its request, or it would take the seat from the relay that she went to instead.
        waiting
            .retain(|(it, _)| self.registrar.holds_request_of(it) || self.signed_at(*it).is_some());
        let unfinished = self.members.passes().census_for(key);
        let census_done_under = unfinished.is_none().then_some(self.settings.directory.serial);
        // A relay that is behind the chain would count a channel that has closed.
        let is_fresh = self.chain.is_fresh(self.context.now_ms);
        let mut reports = if is_fresh { self.report_leavers() } else { Vec::new() };
        let census =
            unfinished.filter(|_| is_fresh && reports.len() < MAX_PASS_ENTRIES).map(|last| {
                let page =
                    Vec::from_iter(self.members.after(last).take(MAX_PASS_ENTRIES - reports.len()));
                reports.extend(page.iter().map(|&it| self.report(it)));
                page.last().copied()
            });
        if waiting.is_empty()
            && reports.is_empty()
            && census.is_none()
            && self.registrar.knows_of_census(census_done_under)
        {
            return;
        }
        let claims = waiting.iter().map(|&(wallet, height)| self.claim(wallet, height)).collect();
        let question = ToRegistrar::Ask { claims, reports: reports.clone(), census_done_under };
        self.registrar.on_asked(Asked { claims: waiting, reports, census }, census_done_under);
        self.effects.send(connection, codec::encode(&question));
    }

    fn claim(&self, wallet: PhoneId, height: Height) -> Claim {
        let earlier = self.sessions.of(&wallet).and_then(|it| it.earlier_channel());
        Claim { wallet, height, has_channel: self.channels.current(&wallet).is_some(), earlier }
    }

    /// Those whose usage has changed. One is looked at again and again, until that can change no more.
    fn report_leavers(&mut self) -> Vec<Report> {
        let all = || self.members.passes().leavers().collect();
        let mut reports = Vec::new();
        for phone in self.registrar.take_leavers(self.chain.height(), all) {
            let report = self.report(phone);
            if report.has_left && !self.registrar.knows(&report) {
                reports.push(report);
            } else if report.channel.is_none()
                && self.payments.of(phone).all(|it| it.outcome().is_some())
            {
                self.members.passes_mut().forget_leaver(phone);
                self.registrar.forget_leaver(&phone);
            }
        }
        reports
    }

    fn report(&self, wallet: PhoneId) -> Report {
        let record = self.members.passes().record(&wallet, &self.settings.directory);
        let channel = self.signed_at(wallet);
        let has_left = record.map_or(channel.is_none(), |it| !it.entry.is_home);
        let leeway = record.map(|it| it.leeway()).filter(|it| has_left && it.heard_at().is_some());
        // The registrar need not know the balance of a wallet that stays.
        let usage = if has_left { self.limits().usage(wallet) } else { Usage::default() };
        Report { wallet, channel, has_left, usage, leeway: leeway.cloned() }
    }

    /// Of its channel, or of the latest funding that can still confirm.
    fn signed_at(&self, phone: PhoneId) -> Option<Height> {
        let attempts = self.channels.attempts_of(phone);
        let attempts = attempts.filter(|(_, it)| it.can_confirm(self.chain.height()));
        let tags = self.channels.current(&phone).into_iter().chain(attempts.map(|(tag, _)| tag));
        tags.filter_map(|tag| Some(self.channels.get(&tag)?.signed_at)).max()
    }
}
