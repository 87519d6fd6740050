//! What a phone or a peer can do that an honest one would not.

use super::ME;
use crate::Party;
use crate::rogue::dice::{self, Repertoire, moves};

moves! {
    WithholdSignature: "moves: a signature withheld",
    WithholdRevocation: "moves: a revocation withheld",
    Spoil: "moves: a false signature or secret in an update",
    BendOffer: "moves: a payment of an odd size, life or letter",
    Restart: "moves: an honest relay restarts",
    Vanish: "moves: silence until about a deadline",
    Sit: "moves: a preimage kept back until about a deadline",
    Ambush: "moves: silence over a lock until it is too late for the relay",
    Feint: "moves: a close at the relay's deadline, undone by a reorg",
    KeepFunding: "moves: a signed funding or splice kept back",
    Chatter: "moves: any message about any payment",
    ReuseHash: "moves: a payment with a hash that is in use",
    Publish: "moves: a close at any time",
    PublishOdd: "moves: a close in mid-update or mid-claim",
    PublishOld: "moves: a revoked or earlier state published",
    LateSweep: "moves: a lock taken at about its deadline, or after it",
    Gift: "moves: a preimage shown beside a gift",
    Reorg: "moves: a reorg of one block",
    DropMempool: "moves: a reorg whose transactions are dropped",
    Flood: "moves: a flood",
    Pin: "moves: a pin",
    Cycle: "moves: a rival that is replaced in its turn",
    Bribe: "moves: a transaction put straight into a block",
    Overpay: "moves: a claim at its dearest",
    DenySignature: "phone: a state signed with two contents",
    Cancel: "phone: a claim cancelled, and its preimages kept",
    Unreleased: "phone: a letter with no release, or a wrong token",
    KeepSuccesses: "phone: a draft left unsigned, and its successes kept",
    OldSuccesses: "phone: a lock opened with another draft's successes",
    EarlyOffer: "phone: an offer in its hello, and a draft signed ahead",
    Restore: "phone: says that it is restored",
    Splice: "phone: a splice",
    Race: "phone: a splice that beats a close, and is closed at once",
    Crowd: "phone: strangers that leave their openings unfunded",
    KeepLastSecret: "phone: a spliced channel not revoked",
    Leave: "phone: a friendly close that it may not finish",
    Twin: "phone: a channel at each honest relay at once",
    Forward: "phone: a forwarding record",
    AnyWish: "peer: any change to a trunk",
    BendLock: "peer: a lock that does not fit its letter",
    ReturnAndClaim: "peer: a lock given back, and claimed",
    ClaimUnlocked: "peer: a claim with no lock",
    FalseSync: "peer: a trunk called open or closed falsely",
    FalseVerdict: "peer: a paid payment called refunded",
    Mute: "peer: no answer to a restored phone",
    Recall: "peer: a recall of a lock in use",
    Waive: "peer: a waiver for a lock that it may still take",
}

pub(super) type Dice = dice::Dice<Move>;

impl Repertoire for Move {
    const PLAYER: Party = ME;
    const MOVES: &[(Self, &str)] = MOVES;
    const PLOTS: &[&[Self]] = {
        use Move::*;
        &[
            &[Sit, Cancel, LateSweep, PublishOdd, Reorg, DropMempool, Gift, Bribe],
            &[Sit, LateSweep, PublishOdd, Flood, Pin, Cycle, Overpay],
            &[Ambush, Feint, Gift, Bribe],
            &[Ambush, Flood, Pin, Cycle, Crowd],
            &[Splice, Race, Restore],
            &[Unreleased, KeepSuccesses, OldSuccesses, Restore, PublishOdd, Restart],
            &[Unreleased, EarlyOffer, WithholdRevocation, DenySignature, PublishOdd, Vanish, Twin],
            &[Twin, Forward, Sit, Cancel, Ambush, ReuseHash, PublishOdd, LateSweep],
            &[ClaimUnlocked, ReuseHash, WithholdRevocation, PublishOdd, Restart],
            &[Spoil, BendOffer, Ambush, Restart, PublishOdd],
            &[Splice, KeepFunding, KeepLastSecret, Restore, PublishOdd, Reorg, Bribe, Vanish],
            &[WithholdSignature, WithholdRevocation, DenySignature, PublishOdd, Vanish, Cancel],
            &[ReturnAndClaim, ClaimUnlocked, AnyWish, ReuseHash, PublishOdd, WithholdRevocation],
            &[Sit, Forward, Recall, Waive, PublishOdd, LateSweep, FalseSync, Bribe],
        ]
    };
}
