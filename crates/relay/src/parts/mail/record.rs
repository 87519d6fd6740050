//! What the payee's relay stores of one payment.

use serde::{Deserialize, Serialize};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::{Face, Letter};
use tallyfern_wire::peer::Marks;
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{Amount, Height, PaymentHash, PhoneId, Preimage, RelayId, Tag, upgrade};

use super::{LetterKey, summand};
use crate::effects::Due;
use crate::plan::{SMALL, Size};
use crate::timing::REVEAL_BLOCKS;

/// The last height at which a claim lock for this payment leaves its payee time to reveal.
pub(crate) fn last_chance(face: Face, margins: Margins) -> Height {
    margins.last_deadline(face.expiry).saturating_sub(REVEAL_BLOCKS)
}

/// All may read it, and only `Mailboxes` can change it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mail {
    pub payee: PhoneId,
    pub origin: RelayId,
    pub letter: Letter,
    /// Its payer has many payments held, so it goes behind the others.
    pub crowded: bool,
    /// An irrevocable lock that the relay has not given up.
    pub upstream: Option<Upstream>,
    /// The channel in which a live state, or the chain, has it in a claim lock.
    pub claim: Option<Tag>,
    pub preimage: Option<Preimage>,
    pub verdict: Option<Verdict>,
    /// The payee needs to hear no more of it.
    pub(super) payee_done: bool,
    /// What has come in for it, less what has gone out. It should end at 0.
    #[serde(with = "upgrade::added")]
    pub uncleared: i64,
    /// Its payee has another payment for its order, and its payer's relay has yet to say that it knows.
    #[serde(with = "upgrade::added")]
    pub owes_decline: bool,
    /// It was locked as one of a sale's notes, and only the session that named it knows the others.
    /// 0.7.0 marked a ticket's letter here, which then only has to be released again too.
    #[serde(with = "upgrade::added")]
    pub is_note: bool,
    /// What 0.9.0 kept for it, if it is a large one from a peer.
    #[serde(with = "upgrade::added_since_0_7")]
    pub(super) stake: Amount,
    /// Its key, if that is not its hash.
    #[serde(with = "upgrade::added_since_0_7")]
    pub(super) alias: Option<LetterKey>,
    /// If it is a note whose sale has yet to pass its payee's limits: when it was first backed.
    #[serde(with = "upgrade::added_since_0_9")]
    pub unjudged: Option<Height>,
    /// Whether coins are set aside for it. `None` in a letter of an earlier release.
    #[serde(with = "upgrade::added_since_0_9")]
    pub(super) has_coins: Option<bool>,
    /// Its payee has declined it as paid by an earlier channel, and has given this. It opens no lock here.
    #[serde(with = "upgrade::added_since_0_9")]
    pub kept: Option<Preimage>,
}

/// The order in which letters are shown: crowded ones last, and then nearest expiry first.
pub(crate) type LetterRank = (bool, Height, PaymentHash);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Upstream {
    /// The payer is this relay's own phone.
    Hold,
    Trunk(Tag),
}

impl Mail {
    pub fn new(payee: PhoneId, origin: RelayId, letter: Letter, marks: Marks) -> Self {
        let (upstream, claim, preimage, verdict, payee_done) = (None, None, None, None, false);
        Self {
            payee,
            origin,
            letter,
            crowded: marks.crowded,
            upstream,
            claim,
            preimage,
            verdict,
            payee_done,
            uncleared: 0,
            owes_decline: false,
            is_note: false,
            stake: 0,
            alias: None,
            unjudged: None,
            has_coins: Some(marks.has_draw),
            kept: None,
        }
    }

    /// For a note. One that was never backed is as new as any.
    pub fn awaiting_judgement(self, backed_at: Option<Height>) -> Self {
        Self { unjudged: Some(backed_at.unwrap_or(Height::MAX)), ..self }
    }

    pub fn key(&self) -> LetterKey {
        self.alias.unwrap_or(LetterKey(self.letter.face.hash))
    }

    /// Earlier releases kept coins for every small letter, and for no large one that was beyond them.
    pub fn is_covered(&self) -> bool {
        let is_small = || Size::bare(summand(self.letter.face)).cap <= SMALL.cap;
        self.has_coins.unwrap_or_else(|| self.stake > 0 || is_small())
    }

    /// Whether it was declined or withdrawn, and no claim rests on it.
    pub(super) fn is_declined(&self) -> bool {
        self.payee_done && self.claim.is_none() && self.preimage.is_none()
    }

    /// Whether the payee has yet to reveal, and could.
    pub fn is_waiting(&self) -> bool {
        self.preimage.is_none() && !self.payee_done
    }

    /// Whether it waits, and no lock rests on it.
    pub fn is_idle(&self) -> bool {
        self.is_waiting() && self.claim.is_none() && self.upstream.is_none()
    }

    /// Whether a new claim lock could still be made for it. A lock on chain outlasts the cutoff.
    pub fn is_claimable(&self, height: Height, margins: Margins) -> bool {
        self.is_waiting() && self.claim.is_none() && height < self.past_cutoff(margins).0
    }

    /// Whether the payee has revealed, and has yet to store the verdict.
    pub fn is_pending(&self) -> bool {
        self.preimage.is_some() && !self.payee_done
    }

    /// Whether its payee may still be paid, and has yet to hear of that.
    pub fn is_open(&self) -> bool {
        !self.payee_done && self.verdict.is_none()
    }

    pub fn rank(&self) -> LetterRank {
        // The phone must have the letters of a claim lock to reveal.
        let expiry = if self.claim.is_some() { 0 } else { self.letter.face.expiry };
        (self.crowded && self.claim.is_none(), expiry, self.letter.face.hash)
    }

    /// A refund matters to the payee only if it has been paid. While the claim lock stands it is in
    /// the backup, and so a restored wallet may need to hear it.
    pub fn untold_verdict(&self) -> Option<Verdict> {
        self.verdict
            .filter(|_| self.preimage.is_some() && (!self.payee_done || self.claim.is_some()))
    }

    /// Whether it only waits for its payee.
    pub fn is_resting(&self) -> bool {
        self.upstream.is_none()
            && (self.preimage.is_none() || self.verdict.is_some())
            && !self.owes_decline
    }

    pub fn past_cutoff(&self, margins: Margins) -> (Height, Due) {
        (margins.cutoff(self.letter.face.expiry) + 1, Due::Mail(self.key()))
    }
}
