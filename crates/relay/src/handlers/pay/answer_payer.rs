//! Answering a phone's questions about its payments, and taking its receipts for them.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::backup::Receipt;
use tallyfern_wire::phone::{MAX_WAIVERS, ToPhone};
use tallyfern_wire::{ConnectionId, PaymentHash, PhoneId, StateNumber, Tag};

use crate::borrows::AnswerPayerHandler;
use crate::parts::mail::Mail;
use crate::parts::payments::Payment;

impl AnswerPayerHandler<'_> {
    /// A phone may see its channel end before the relay does, and would take silence for the last word.
    pub fn ask_visitor_back(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        if session.tag().is_some() {
            return;
        }
        let (phone, is_heeded) = (
            session.phone(),
            self.sessions[&connection].is_newest_copy(self.channels, self.recent),
        );
        let stays = |it: &&Payment| it.is_unshown() && (it.outcome().is_none() || !is_heeded);
        let sent = self.payments.of(phone).filter(stays).map(|it| it.face.hash);
        let stays =
            |it: &&Mail| (it.claim.is_some() && it.is_waiting()) || (it.is_pending() && !is_heeded);
        let got = self.mail.of(phone).filter(stays).map(|it| it.letter.face.hash);
        let unfinished = sent.chain(got).next();
        unfinished.inspect(|&hash| self.sessions[&connection].tell(&ToPhone::LookAgain(hash)));
    }

    pub fn on_claim_receipts(
        &mut self,
        phone: PhoneId,
        (tag, number): (Tag, StateNumber),
        macs: &[[u8; 8]],
    ) {
        let state = self.channels.get(&tag).map(|record| record.channel.state());
        let claimed = state.filter(|it| it.number == number).into_iter();
        let hashes: Vec<_> = claimed.flat_map(|it| it.claimed_hashes()).copied().collect();
        for (hash, &mac) in hashes.into_iter().zip(macs) {
            self.on_receipt(phone, hash, Receipt { state: number + 1, mac });
        }
    }

    pub fn on_receipt(&mut self, phone: PhoneId, hash: PaymentHash, receipt: Receipt) {
        let is_returned = |it: &Payment| it.payer == phone && it.outcome().is_some();
        let is_claimed = |it: &Mail| it.claim.is_some() || it.is_pending();
        if self.payments.get(&hash).is_some_and(is_returned)
            || self.mail.get((phone, hash)).is_some_and(is_claimed)
        {
            let payer = self.payments.get(&hash).map(|it| it.payer);
            let parties = Vec::from_iter(
                payer.into_iter().chain(self.mail.with_hash(hash).map(|it| it.payee)),
            );
            self.receipts.keep(phone, hash, receipt, &parties);
        }
    }

    /// With it the payee can claim on chain. Nothing else can pay it while the lock stands (R2).
    pub fn answer_letter(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.sessions[&connection].phone();
        let locked = self.mail.get((phone, hash)).filter(|it| it.claim.is_some());
        let letter = locked.map(|mail| Box::new(mail.letter.clone()));
        let successes = locked.and_then(|mail| self.published_successes(mail.claim?, &hash));
        successes.inspect(|it| self.sessions[&connection].tell(it));
        self.sessions[&connection].tell(&ToPhone::LockedLetter(hash, letter));
    }

    /// If `first` begins the claim locks of the channel's published state.
    fn published_successes(&self, tag: Tag, first: &PaymentHash) -> Option<ToPhone> {
        let (number, channel) =
            (self.channels.published_state(&tag)?, &self.channels.get(&tag)?.channel);
        let published = channel.live_states().find(|live| live.state.number == number)?;
        let locks = published.backed_claims();
        // R2: past its timeout a lock may have none upstream, and no honest payee begins to claim it.
        let is_in_time = locks.iter().all(|lock| self.chain.height() < lock.timeout);
        (is_in_time && locks.first()?.hashes.first() == Some(first))
            .then(|| ToPhone::Successes(tag, number, channel.successes(number)))
    }

    pub fn answer_outcome(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.sessions[&connection].phone();
        let answer = match self.payments.get(&hash).filter(|it| it.payer == phone) {
            Some(payment) => payment.outcome().map(ToPhone::Outcome),
            None => Some(ToPhone::Forgotten(hash)),
        };
        answer.inspect(|answer| self.sessions[&connection].tell(answer));
    }

    pub fn answer_verdict(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.sessions[&connection].phone();
        let mail = self.mail.get((phone, hash));
        if mail.is_none_or(|mail| mail.preimage.is_none() && mail.claim.is_none()) {
            self.sessions[&connection].tell(&ToPhone::Unclaimed(hash));
        }
    }

    pub fn answer_waivers(
        &mut self,
        connection: ConnectionId,
        hashes: &[PaymentHash],
    ) -> Result<(), Violation> {
        require(hashes.len() <= MAX_WAIVERS, "it asks for too many waivers")?;
        let session = &mut self.sessions[&connection];
        let (phone, is_due) = (session.phone(), session.take_turn_for_waivers(self.chain.height()));
        let waivers =
            if is_due { self.resolution().waive_holds(phone, hashes) } else { Vec::new() };
        self.sessions[&connection].tell(&ToPhone::Waivers(waivers));
        Ok(())
    }
}
