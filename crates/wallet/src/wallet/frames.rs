//! Where each frame and each of the relay's messages goes.

use tallyfern_channel::Violation;
use tallyfern_wire::PaymentHash;
use tallyfern_wire::frame;
use tallyfern_wire::phone::{ToPhone, Verdict};

use crate::io::{LinkId, Output};
use crate::parts::link::connection::Connection;
use crate::records::incoming::Incoming;
use crate::wallet::Wallet;

impl Wallet {
    pub(super) fn on_diary_frame(&mut self, link: LinkId, bytes: &[u8]) {
        self.parts.write_pages().on_courier_frame(link, bytes);
        self.parts.read_pages().on_reader_frame(link, bytes);
        if let Some(reading) = &self.parts.diary.reading {
            self.parts.profile.recall(reading.profile());
            self.parts.contacts.recall(reading.contacts());
        }
        self.parts.read_pages().on_later_pages(link, bytes);
    }

    pub(super) fn on_relay_frame(&mut self, bytes: &[u8]) {
        let (now_ms, usual) = (self.parts.context.now_ms(), self.parts.link_history.round_trip);
        let link = self.parts.link.relay_link();
        if self.parts.link.take_delay(bytes, now_ms) {
            let left = link.filter(|_| self.parts.link.relay_link().is_none());
            return left
                .into_iter()
                .for_each(|link| self.parts.effects.output(Output::Close { link }));
        }
        self.parts.link.on_frame(bytes, now_ms, usual);
        self.parts.offer_payment().adopt_early_offers();
        let messages = frame::messages(bytes).map_err(|error| error.to_string());
        let outcome = messages.and_then(|all| all.into_iter().try_for_each(|it| self.hear(it)));
        self.remember_round_trip();
        if let Err(cause) = outcome {
            self.parts.flush_link().on_violation(cause);
        }
    }

    fn hear(&mut self, message: ToPhone) -> Result<(), String> {
        if matches!(message, ToPhone::Step(_) | ToPhone::Draft(_) | ToPhone::Invitation) {
            self.parts.move_funds().follow_switch();
        }
        let (now_ms, is_inert) = (self.parts.context.now_ms(), self.parts.ownership.is_inert());
        let Some(connection) = self.parts.link.connection_mut().filter(|_| !is_inert) else {
            return Ok(());
        };
        if message == ToPhone::Pong {
            connection.on_pong(now_ms);
        }
        let ends_greeting = matches!(message, ToPhone::Welcome(_));
        self.on_message(message).map_err(|violation| violation.to_string())?;
        if ends_greeting {
            self.parts.open_channel().weigh_invitation();
        }
        Ok(())
    }

    fn remember_round_trip(&mut self) {
        let measured_ms = self.parts.link.connection().map(Connection::round_trip_ms);
        if let Some(new) =
            measured_ms.and_then(|ms| self.parts.link_history.round_trip.replaced_by(ms))
        {
            self.parts.link_history.note_round_trip(new);
        }
    }

    fn on_message(&mut self, message: ToPhone) -> Result<(), Violation> {
        match message {
            ToPhone::Directory(signed) => return self.parts.take_directory().on_directory(&signed),
            ToPhone::LaterDirectory => self.parts.refresh_directory().on_later_directory(),
            ToPhone::DirectoryDifference(it) => {
                return self.parts.refresh_directory().on_difference(*it);
            }
            ToPhone::BackupPart(_) | ToPhone::BackupResumed => {
                return Err(Violation("a backup that was not asked for"));
            }
            ToPhone::Welcome(status) => self.parts.take_welcome().on_welcome(status),
            ToPhone::Outcome(outcome) => self.parts.end_payment().on_outcome(outcome),
            ToPhone::Deliveries(all) => self.parts.end_payment().on_deliveries(all),
            ToPhone::Verdict(hash, verdict) => self.on_verdict(hash, verdict),
            ToPhone::Revealed(preimage) => self.parts.end_claim().on_revealed(&preimage),
            ToPhone::Unclaimed(hash) => self.on_unclaimed(&hash),
            ToPhone::LockedLetter(hash, letter) => {
                self.parts.claim_after_close().on_locked_letter(hash, letter.as_deref())
            }
            ToPhone::Successes(tag, at, all) => self.parts.channels.keep_successes(tag, at, all),
            ToPhone::Waivers(given) => self.parts.ask_outcomes().on_waivers(given),
            ToPhone::TokenStored(hash) => self.parts.end_payment().on_token_stored(&hash),
            ToPhone::Forgotten(hash) => self.parts.end_payment().on_forgotten(&hash),
            ToPhone::Pong if self.parts.conversation().is_visiting() => {
                self.parts.visit_old_relays().complete_visit()
            }
            ToPhone::Pong | ToPhone::LongFrame(_) | ToPhone::Busy(_) | ToPhone::ComeBack(_) => {}
            ToPhone::PageAttestation { .. } | ToPhone::PageUncarried(_) => self.on_filing(message),
            ToPhone::DocketAttestation { .. } | ToPhone::DocketUncarried(_) => {
                self.on_filing(message)
            }
            ToPhone::Following(it) => self.parts.search.note_following(it),
            ToPhone::Halted => self.parts.leave_old_disks().on_relay_halted(),
            ToPhone::ReportedUnclaimed(by, hash, expiry) => {
                self.parts.leave_old_disks().on_report(by, hash, expiry)
            }
            ToPhone::Superseded(later) => {
                return self.parts.recover_channel().on_later_generation(later);
            }
            ToPhone::Stale(last) => {
                self.parts.attempts.skip(&mut self.parts.reserved_attempts, last);
                self.parts.flush_link().hang_up();
            }
            ToPhone::LookAgain(_) if self.parts.conversation().is_visiting() => {
                self.parts.link.talk().expect_news()
            }
            ToPhone::MoreLetters(more) if self.parts.conversation().is_visiting() => {
                self.parts.visits.note_letters_behind(more)
            }
            // An earlier relay has no say on the current channel.
            _ if self.parts.conversation().is_visiting() => {}
            ToPhone::Features(features) => self.parts.link.talk().waking.on_features(features),
            ToPhone::Pass(allowance) => self.on_allowance(allowance),
            ToPhone::SalesLimit(limit) => self.on_sales_limit(limit),
            ToPhone::SaleWaits(amount) => self.on_sale_waiting(amount),
            ToPhone::WakeTokenStored => self.parts.leave_wake_token().on_wake_token_stored(),
            ToPhone::Promise(hash, it) => _ = self.parts.get_ticket().on_promise(hash, *it),
            ToPhone::Backing(backing) => self.parts.purse().on_backing(*backing),
            ToPhone::BackingWaits(hash) => self.parts.purse().on_backing_put_off(&hash),
            ToPhone::Float(granted, until) => self.parts.purse().on_float(granted, until),
            ToPhone::Assigned(answer) => self.parts.purse().on_assigned(*answer),
            ToPhone::Behind => self.parts.leave_old_disks().on_relay_behind(),
            ToPhone::LastRevoked(at, it) => self.parts.take_welcome().on_last_revoked(at, it),
            ToPhone::Ticket(ticket) => self.parts.link.talk().application.keep_ticket(*ticket),
            ToPhone::Open(message) => return self.parts.open_channel().on_open(*message),
            ToPhone::OpenRefused(reason) => self.parts.open_channel().on_open_refused(&reason),
            ToPhone::Invitation => self.parts.link.talk().application.invite(),
            // Another copy of the wallet has spliced the channel.
            ToPhone::LastSecret(_) if self.parts.channels.next.is_none() => {
                self.parts.suspect_close().suspect_close()
            }
            ToPhone::LastSecret(it) => self.parts.link.talk().application.keep_last_secret(it),
            ToPhone::Farewell(payout, it) => {
                return self.parts.move_funds().on_farewell(payout, it);
            }
            ToPhone::Closing => self.parts.close_channel().begin_closing(false),
            ToPhone::Step(step) => return self.parts.update_channel().on_relays_step(*step),
            ToPhone::Draft(step) => return self.parts.update_channel().on_draft(*step),
            ToPhone::HashAhead(at, it) => self.parts.link.talk().presigning.on_hash_ahead(at, it),
            ToPhone::Saved(state) => self.parts.offer_payment().on_saved(state),
            ToPhone::Rejected(hash, reason) => self.parts.offer_payment().on_rejected(hash, reason),
            ToPhone::Forwarding(record) => return self.parts.link.talk().lookups.keep(*record),
            ToPhone::Bucket(bucket, version) => {
                return self.parts.link.talk().lookups.set_version(bucket, version);
            }
            ToPhone::LookAgain(hash) => drop(self.parts.link.talk().offers.forget(&hash)),
            ToPhone::OffersMissed => self.parts.offer_payment().on_offers_missed(),
            ToPhone::MoveStored => self.parts.announce_move().on_move_stored(),
            ToPhone::Letter(letter) => return self.parts.claim_letters().on_letter(&letter),
            ToPhone::MoreLetters(more) => self.parts.link.talk().inbox.expect_more(more),
            ToPhone::Date(seconds) => self.parts.context.hear_date(seconds),
            ToPhone::MakesWay(it) => self.parts.link.talk().inbox.expect_way(it),
            ToPhone::MoreOutcomes(more) => self.parts.link.talk().offers.expect_more_outcomes(more),
            ToPhone::LetterWithdrawn(hash) => drop(self.parts.link.talk().inbox.withdraw(&hash)),
            ToPhone::Stalled(group) => self.parts.consult_towers().on_group_stalled(group),
            ToPhone::Unreached(request) => {
                self.parts.towers.on_group_unreached(request, &self.parts.context)
            }
            ToPhone::Attestation { request, tower, attestation } => {
                self.parts.count_attestations().on_attestation(request, tower, &attestation)
            }
        }
        Ok(())
    }

    /// What has become of a page or a docket that the relay was to carry.
    fn on_filing(&mut self, message: ToPhone) {
        match message {
            ToPhone::PageAttestation { request, tower, attestation } => {
                self.parts.write_pages().on_page_attestation(request, tower, &attestation)
            }
            ToPhone::PageUncarried(request) => {
                self.parts.diary_calls.on_page_uncarried(request, &self.parts.context)
            }
            ToPhone::DocketAttestation { request, tower, attestation } => {
                self.parts.write_pages().on_docket_attestation(request, tower, &attestation)
            }
            ToPhone::DocketUncarried(request) => {
                let now_ms = self.parts.context.now_ms();
                self.parts.diary_calls.filing.on_dropped(request, now_ms)
            }
            _ => unreachable!("the caller has matched it"),
        }
    }

    pub(super) fn retry_verdicts(&mut self) {
        let put_off = self.parts.link.session_mut().map(|it| it.inquiries.take_put_off_verdicts());
        put_off.into_iter().flatten().for_each(|(hash, verdict)| self.on_verdict(hash, verdict));
    }

    fn on_unclaimed(&mut self, hash: &PaymentHash) {
        let has_all_pages = self.parts.diary.has_all_pages();
        self.parts.ask_outcomes().on_unclaimed(hash, has_all_pages)
    }

    fn on_verdict(&mut self, hash: PaymentHash, verdict: Verdict) {
        let has_all_pages = self.parts.diary.has_all_pages();
        let had_lapsed = self.parts.incoming.get(&hash).is_none_or(Incoming::has_failed);
        self.parts.end_claim().on_verdict(hash, verdict, has_all_pages);
        if !had_lapsed && self.parts.incoming.get(&hash).is_some_and(Incoming::has_failed) {
            self.parts.diary.note_debt(hash);
        }
    }
}
