//! What the relay can do that an honest one would not. A seed picks a few, which then go deep.

use super::ME;
use crate::Party;
use crate::rogue::dice::{self, Repertoire, moves};

moves! {
    BendLock: "moves: a claim lock with another amount or time",
    ExtraLock: "moves: a claim lock for any letter",
    TwinLock: "moves: a claim lock's payments locked again, for 1",
    PadLock: "moves: a claim lock padded with its own letters",
    EndClaims: "moves: claim locks ended either way",
    AddHold: "moves: any hold that was ever offered",
    ReturnHold: "moves: any hold returned",
    Repay: "moves: any repayment",
    KeepHold: "moves: a hold left standing",
    WithholdRevocation: "moves: a revocation withheld",
    WithholdSignature: "moves: a signature withheld",
    Stall: "moves: no update for a session",
    HideLetters: "moves: no letter for a session",
    HideNews: "moves: no outcome or verdict for a session",
    FalseNews: "moves: the opposite outcome or verdict",
    EarlyLetter: "moves: a letter with no hold behind it",
    OwnLetter: "moves: a letter of its own",
    LateLetter: "moves: a locked letter just before its timeout",
    Chatter: "moves: any word on any payment",
    FalseStatus: "moves: a false word on the channel",
    DropUpload: "moves: an upload dropped",
    HideAnswers: "moves: towers' answers hidden",
    Publish: "moves: a close at any time",
    PublishOdd: "moves: a close after a twisted update",
    PublishOld: "moves: an old state published",
    LateSweep: "moves: its own outputs left for a while",
    ForgeBackup: "moves: a forged backup",
    Flood: "moves: a flood",
    Reorg: "moves: a reorg of one block",
    LateStep: "moves: what it withheld, sent near a deadline",
    LateUpload: "moves: an upload passed on near a deadline",
    Invite: "moves: a splice that nobody asked for",
    BreakOpening: "moves: an opening broken off",
    Respend: "moves: its coin in a funding spent elsewhere",
    KeepLastSecret: "moves: a spliced channel left unrevoked",
    Farewell: "moves: a friendly close",
    SpoilSuccess: "moves: a success's signature withheld or wrong",
    DraftBlank: "moves: a blank draft, of any letters",
    DraftAhead: "moves: a blank draft behind a withheld revocation",
    SignBlank: "moves: a state signed blank",
    HalfBack: "moves: a lock backed without its second stages, or its successes",
    HideSuccesses: "moves: no successes for a published lock",
    LateSuccesses: "moves: successes for a lock that it had signed blank",
    Deluge: "moves: a flood that a claim must outbid",
    MineAnyOffer: "moves: any offer to the chain mined",
    OlderKind: "moves: a channel from before 0.6.0",
    Collude: "moves: a tower on its side",
    FavourColluder: "moves: a reveal passed on only to that tower, or to one more",
    CutPayee: "moves: the payee's coverage ended with that reveal",
    EarlyOffer: "moves: a claim record offered to a mate before a close",
    LateOffer: "moves: a claim record offered to a mate late in its window",
    BareOffer: "moves: a claim record offered without its penalty records",
    ReadRecord: "claim records that its tower has read for it",
}

const PLOTS: [&[Move]; 16] = {
    use Move::*;
    [
        &[Collude, FavourColluder, CutPayee, LateOffer, PublishOdd, HideAnswers, Stall, Deluge],
        &[Collude, FavourColluder, CutPayee, EarlyOffer, BareOffer, PublishOdd, PublishOld, Reorg],
        &[Collude, WithholdRevocation, PublishOdd, LateLetter, LateOffer, ForgeBackup, Deluge],
        &[WithholdSignature, PublishOdd, ForgeBackup, FalseNews, OwnLetter],
        &[DraftBlank, WithholdSignature, HideSuccesses, HalfBack, PublishOdd, ForgeBackup, Collude],
        &[DraftBlank, SignBlank, LateSuccesses, FalseStatus, PublishOdd, ForgeBackup, Collude],
        &[
            DraftAhead,
            WithholdRevocation,
            ReturnHold,
            PublishOdd,
            PublishOld,
            ForgeBackup,
            FalseNews,
        ],
        &[WithholdRevocation, PublishOdd, LateLetter, Deluge, Reorg],
        &[TwinLock, HideNews, HideLetters, WithholdRevocation, PublishOdd],
        &[BendLock, ExtraLock, EndClaims, HideLetters, WithholdRevocation, PublishOdd, ForgeBackup],
        &[ExtraLock, PadLock, BendLock, HideLetters, LateLetter, PublishOdd, Flood, Reorg],
        &[
            LateUpload,
            DropUpload,
            HideAnswers,
            LateStep,
            WithholdRevocation,
            PublishOdd,
            PublishOld,
            Flood,
            Reorg,
        ],
        &[
            SpoilSuccess,
            Deluge,
            MineAnyOffer,
            OlderKind,
            DropUpload,
            WithholdRevocation,
            PublishOdd,
        ],
        &[AddHold, KeepHold, HideNews, Chatter, PublishOdd, Publish, ForgeBackup],
        &[
            ReturnHold,
            Repay,
            FalseNews,
            OwnLetter,
            WithholdRevocation,
            WithholdSignature,
            FalseStatus,
            PublishOdd,
            ForgeBackup,
        ],
        &[
            Invite,
            OlderKind,
            BreakOpening,
            Respend,
            KeepLastSecret,
            Farewell,
            PublishOdd,
            PublishOld,
            Reorg,
            ForgeBackup,
        ],
    ]
};

pub(super) type Dice = dice::Dice<Move>;

impl Repertoire for Move {
    const PLAYER: Party = ME;
    const MOVES: &[(Self, &str)] = MOVES;
    const PLOTS: &[&[Self]] = &PLOTS;
}
