//! Lies and omissions that a relay can add to its real logic, for all its phones at once.

use std::collections::BTreeSet;

use tallyfern_wire::channel::{ClaimEnd, Step};
use tallyfern_wire::envelope::{Finding, PairKey, Subject};
use tallyfern_wire::phone::{ChannelStatus, Ending, ToPhone, ToRelay, Verdict};
use tallyfern_wire::{RefundToken, StateNumber};

use super::{edit, say};
use crate::{Action, Env, Frame, Party, World};

/// Longer than a phone waits for its towers.
const UPLOAD_DELAY_MS: u64 = 3000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Takes the preimages, and neither settles nor gives a verdict.
    Stall,
    /// And says that it is closing.
    StallAndSayClosing,
    /// Takes the phone's signature on a draft of the settlement, and never gives its own.
    StallBeforeSigning,
    /// Signs the settlement, but never revokes the state with the claim locks.
    StallBeforeRevoking,
    DropUploads,
    DelayUploads,
    HangUpOnUploads,
    DropUploadsAndSayClosing,
    /// Hangs up on an upload, and from then on denies that it knows the channel.
    DropUploadsAndDisown,
    /// Drops uploads, and answers for the towers.
    ForgeAcknowledgements,
    /// Moves every tower's answer back in time.
    ForgeHeights,
    /// Drops a claim's upload, and says that its payments are delivered.
    SayDeliveredEarly,
    /// Says that each delivered payment was refunded, with a made-up token.
    ForgeRefundTokens,
    /// Tells each payer that its payment was refunded in doubt, to get the token.
    AskForRefundTokens,
}

impl Trick {
    pub const ALL: [Trick; 14] = [
        Trick::Stall,
        Trick::StallAndSayClosing,
        Trick::StallBeforeSigning,
        Trick::StallBeforeRevoking,
        Trick::DropUploads,
        Trick::DelayUploads,
        Trick::HangUpOnUploads,
        Trick::DropUploadsAndSayClosing,
        Trick::DropUploadsAndDisown,
        Trick::ForgeAcknowledgements,
        Trick::ForgeHeights,
        Trick::SayDeliveredEarly,
        Trick::ForgeRefundTokens,
        Trick::AskForRefundTokens,
    ];
}

struct Trickster {
    trick: Trick,
    /// The phones that it has turned on, with the state that it will not finish.
    marked: BTreeSet<(Party, StateNumber)>,
}

impl World {
    /// `relay` plays `trick` until `remove_taps`.
    pub fn play(&mut self, relay: u16, trick: Trick) {
        self.distrust(Party::Replica(relay, 0));
        let mut trickster = Trickster { trick, marked: BTreeSet::new() };
        self.tap(move |frame, env| match (frame.from, frame.to) {
            (Party::Phone(_), Party::Replica(to, _)) if to == relay => trickster.hear(frame, env),
            (Party::Replica(from, _), Party::Phone(_)) if from == relay => {
                let phone = frame.to;
                edit(frame, |all: &mut Vec<_>| all.retain_mut(|it| trickster.tell(phone, it)));
                Action::Pass
            }
            _ => Action::Pass,
        });
    }
}

impl Trickster {
    fn hear(&mut self, frame: &mut Frame, env: &mut Env) -> Action {
        let (phone, relay) = (frame.from, frame.to);
        let is_upload = |message: &ToRelay| matches!(message, ToRelay::Upload(_));
        let Some(ToRelay::Upload(upload)) = frame.messages().into_iter().find(is_upload) else {
            return Action::Pass;
        };
        match self.trick {
            Trick::DelayUploads => return Action::Delay(UPLOAD_DELAY_MS),
            Trick::HangUpOnUploads | Trick::DropUploadsAndDisown => {
                self.marked.insert((phone, 0));
                return Action::Cut;
            }
            Trick::DropUploads | Trick::SayDeliveredEarly => {}
            Trick::DropUploadsAndSayClosing => drop(say(env, relay, phone, &ToPhone::Closing)),
            Trick::ForgeAcknowledgements => {
                let (directory, own) = (env.directory.clone(), env.shape.seed_of(relay).link_key());
                let subject = Subject::of_body(&upload.envelope.body);
                for tower in directory.group(upload.group) {
                    let key = PairKey::new(&own, &tower.link_key, &tallyfern_wire::Tag([0; 16]));
                    let attestation =
                        key.expect("a proper key").attest(&subject, env.height(), Finding::Good, 0);
                    let (request, tower) = (upload.request, tower.id);
                    say(env, relay, phone, &ToPhone::Attestation { request, tower, attestation });
                }
            }
            _ => return Action::Pass,
        }
        if let (Trick::SayDeliveredEarly, Party::Phone(number)) = (self.trick, phone) {
            for hash in pending_hashes(env, number) {
                say(env, relay, phone, &ToPhone::Verdict(hash, Verdict::Delivered));
            }
        }
        edit(frame, |all| all.retain(|message| !is_upload(message)));
        Action::Pass
    }

    /// Tells whether the message, as it is now, goes out.
    fn tell(&mut self, phone: Party, message: &mut ToPhone) -> bool {
        use Trick::{Stall, StallAndSayClosing, StallBeforeRevoking, StallBeforeSigning};
        let settles = |step: &Step| {
            step.changes.as_ref().is_some_and(|it| it.claim_end == Some(ClaimEnd::Settled))
        };
        match (self.trick, &mut *message) {
            // A draft comes before the reveal, which that word would prevent.
            (StallAndSayClosing, ToPhone::Verdict(..)) => *message = ToPhone::Closing,
            (Stall | StallBeforeSigning | StallBeforeRevoking, ToPhone::Verdict(..)) => {
                return false;
            }
            (Stall | StallAndSayClosing, ToPhone::Step(step) | ToPhone::Draft(step)) => {
                return !settles(step);
            }
            (StallBeforeSigning | StallBeforeRevoking, ToPhone::Draft(step)) => {
                self.marked.extend(settles(step).then_some((phone, step.state)));
            }
            (StallBeforeSigning | StallBeforeRevoking, ToPhone::Step(step)) => {
                self.marked.extend(settles(step).then_some((phone, step.state)));
                if self.marked.contains(&(phone, step.state)) {
                    step.revocation = None;
                    return self.trick == StallBeforeRevoking;
                }
            }
            (Trick::DropUploadsAndDisown, _) if self.marked.contains(&(phone, 0)) => {
                let ToPhone::Welcome(status) = message else { return *message == ToPhone::Pong };
                *status = ChannelStatus::Unknown;
            }
            (Trick::ForgeHeights, ToPhone::Attestation { attestation, .. }) => {
                attestation.height = 1
            }
            (Trick::ForgeRefundTokens, ToPhone::Verdict(_, verdict)) => {
                *verdict = Verdict::Refunded(RefundToken([7; 32]));
            }
            (Trick::AskForRefundTokens, ToPhone::Outcome(outcome)) => {
                outcome.ending = Ending::RefundedInDoubt(outcome.ending.hash());
            }
            _ => {}
        }
        true
    }
}

/// Read from the phone's store, though the relay knows them as well.
fn pending_hashes(env: &Env, phone: usize) -> Vec<tallyfern_wire::PaymentHash> {
    let open = env.phone_stores[phone].payments.values().filter(|payment| payment.is_open());
    open.filter_map(|payment| match &payment.direction {
        tallyfern_wallet::Direction::Incoming(got) => Some(got.face.hash),
        tallyfern_wallet::Direction::Outgoing(_) => None,
    })
    .collect()
}
