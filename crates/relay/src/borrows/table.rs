//! Every query and handler, lowest first. The code of `paying` is in `handlers/paying`, and so on.

use super::{Lend, Lent};
use crate::parts::Parts;

query! {
    position: PositionQuery;
    reads chain, channels, loans, mail, payments, peers, recent, utxos;
}

query! {
    budget: BudgetQuery;
    reads chain, channels, loans, mail, members, payments, peers, recent, utxos;
    calls position;
}

query! {
    room: RoomQuery;
    reads chain, channels, liquidity, loans, mail, members, payments, peers, recent, sessions, utxos;
    calls budget, position;
}

query! {
    resolution: ResolutionQuery;
    reads chain, channels, closes, mail, payments, recent, rollback;
}

query! {
    invariants: InvariantsQuery;
    reads channels, forwardings, liquidity, loans, mail, members, notes, payments, peers, sessions,
        utxos;
}

handler! {
    clearing: ClearingHandler;
    changes mail, payments;
    reads channels;
}

handler! {
    booking: BookingHandler;
    changes books, mail, payments;
    reads amends, chain, channels, closes, recent, utxos, withdrawals;
    calls clearing;
}

handler! {
    withdrawing: WithdrawingHandler;
    changes utxos, withdrawals;
    reads amends, chain, channels, loans, mail, payments, peers, recent, rollback;
    calls position;
}

handler! {
    wishing: WishingHandler;
    changes peers;
    reads chain, channels, mail, payments, recent;
}

handler! {
    paying: PayingHandler;
    changes closes, gauges, payments, peers, receipts, sessions;
    reads chain, channels, forwardings, mail, releases, rollback;
}

handler! {
    covering: CoveringHandler;
    changes liquidity, loans, mail, payments, peers;
    reads chain, channels, recent, utxos;
    calls position;
}

handler! {
    admitting: AdmittingHandler;
    changes liquidity, payments;
    lends loans, mail, peers;
    reads chain, channels, notes, recent, utxos;
    calls covering, position;
}

handler! {
    backing: BackingHandler;
    changes notes, payments, peers, sessions;
    lends liquidity, loans, mail;
    reads chain, channels, recent, utxos;
    calls covering;
}

handler! {
    assigning: AssigningHandler;
    changes notes, peers, sessions;
    lends closes, gauges, payments, receipts;
    reads chain, channels, forwardings, mail, releases, rollback;
    calls paying;
}

handler! {
    waking: WakingHandler;
    changes pace, sessions, wakes;
    reads mail, members;
}

handler! {
    mailing: MailingHandler;
    changes closes, gauges, mail, peers, receipts, sessions;
    lends payments;
    reads chain, channels, forwardings, members, notes, recent, releases, rollback;
    calls paying, wishing;
}

handler! {
    releasing: ReleasingHandler;
    changes chain, payments, peers, releases;
    lends closes, gauges, mail, receipts, sessions;
    reads channels, forwardings, members, notes, recent, rollback;
    calls mailing, paying, wishing;
}

handler! {
    revealing: RevealingHandler;
    changes closes, liquidity, loans, mail, peers, sessions;
    lends gauges, payments, receipts;
    reads chain, channels, forwardings, members, notes, recent, releases, rollback;
    calls mailing, wishing;
}

handler! {
    claiming: ClaimingHandler;
    changes gauges, liquidity, mail, pace, peers, sessions;
    lends closes, payments, receipts;
    reads chain, channels, forwardings, loans, members, notes, recent, releases, rollback, utxos;
    calls mailing, room;
}

handler! {
    watching: WatchingHandler;
    reads channels, mail;
}

handler! {
    lending: LendingHandler;
    changes loans;
    reads chain, channels, mail, members, payments, peers, recent, utxos;
    calls budget;
}

handler! {
    phasing: PhasingHandler;
    changes channels, closes, peers, utxos;
    reads chain, mail;
    calls watching;
}

handler! {
    closing: ClosingHandler;
    changes channels, closes, loans, sessions;
    lends peers, utxos;
    reads chain, mail, members, payments, recent;
    calls lending, phasing, wishing;
}

handler! {
    signing: SigningHandler;
    changes channels, peers, sessions, signatures;
    reads servers;
}

handler! {
    updating: UpdatingHandler;
    changes channels, mail, pace, peers, sessions;
    lends closes, gauges, liquidity, loans, payments, receipts, signatures, utxos;
    reads chain, forwardings, members, notes, recent, releases, rollback, servers;
    calls admitting, claiming, clearing, closing, mailing, paying, signing, watching;
}

handler! {
    parting: PartingHandler;
    changes gauges, pace, sessions, utxos;
    lends closes, mail, payments, peers, receipts;
    reads chain, channels, forwardings, members, notes, recent, releases, rollback;
    calls mailing;
}

handler! {
    answering: AnsweringHandler;
    changes receipts, sessions;
    reads chain, channels, closes, mail, payments, recent, rollback;
    calls resolution;
}

handler! {
    inviting: InvitingHandler;
    changes liquidity, sessions;
    reads chain, channels, loans, mail, members, pace, payments, peers, recent, utxos;
    calls room;
}

handler! {
    restoring: RestoringHandler;
    changes sessions;
    reads channels, forwardings, mail, members, payments, receipts;
}

handler! {
    greeting: GreetingHandler;
    changes sessions;
    lends channels, closes, gauges, liquidity, loans, mail, pace, payments, peers, receipts,
        signatures, utxos;
    reads chain, forwardings, members, notes, recent, releases, rollback, servers;
    calls answering, claiming, inviting, restoring, updating;
}

handler! {
    carrying: CarryingHandler;
    changes channels, rollback, sessions, towers;
    lends closes, gauges, liquidity, loans, mail, payments, peers, receipts;
    reads chain, forwardings, members, notes, recent, releases;
    calls revealing;
}

handler! {
    calling: CallingHandler;
    changes gauges, members, pace, sessions;
    lends channels, closes, liquidity, loans, mail, payments, peers, receipts, rollback, towers,
        utxos;
    reads chain, forwardings, notes, recent, releases;
    calls carrying, closing, mailing, parting, phasing;
}

handler! {
    staking: StakingHandler;
    changes liquidity, seeds, utxos;
    reads chain, channels, loans, mail, members, payments, peers, recent;
    calls budget, position;
}

handler! {
    enrolling: EnrollingHandler;
    changes channels, loans, members, utxos;
    lends closes, peers;
    reads chain, mail, recent, sessions;
    calls phasing;
}

handler! {
    deleting: DeletingHandler;
    changes channels, loans, peers, towers;
    reads recent;
}

handler! {
    funding: FundingHandler;
    changes channels, loans, payments, peers, sessions, utxos;
    lends closes, gauges, mail, pace, receipts, towers;
    reads chain, forwardings, members, notes, recent, releases, rollback;
    calls closing, deleting, lending, parting, paying, phasing, wishing;
}

handler! {
    opening: OpeningHandler;
    changes members, seeds, sessions, utxos;
    lends channels, closes, gauges, liquidity, loans, mail, pace, payments, peers, receipts, towers;
    reads chain, forwardings, notes, recent, releases, rollback;
    calls budget, claiming, closing, enrolling, funding, room, staking;
}

handler! {
    linking: LinkingHandler;
    changes peers, servers;
    reads mail, pace, payments;
}

handler! {
    moving: MovingHandler;
    changes forwardings, members, peers, sessions;
    lends closes, gauges, payments, receipts;
    reads chain, channels, mail, releases, rollback;
    calls paying;
}

handler! {
    tending: TendingHandler;
    changes liquidity, loans, sunset, utxos;
    lends channels, closes, peers, sessions;
    reads chain, mail, members, payments, recent;
    calls closing, position;
}

handler! {
    planning: PlanningHandler;
    changes liquidity, peers, utxos;
    lends channels, closes, loans, members, seeds, sessions;
    reads chain, mail, payments, recent;
    calls closing, enrolling, position, staking;
}

handler! {
    abandoning: AbandoningHandler;
    changes closes, peers, rollback;
    lends channels, loans, sessions, utxos;
    reads chain, mail, members, payments, recent;
    calls closing;
}

handler! {
    halting: HaltingHandler;
    changes rollback, utxos;
    lends channels, closes, gauges, loans, mail, pace, payments, peers, receipts, sessions;
    reads chain, forwardings, members, notes, recent, releases;
    calls closing, parting;
}

handler! {
    witnessing: WitnessingHandler;
    changes peers, rollback;
    lends channels, closes, gauges, loans, mail, pace, payments, receipts, sessions, utxos;
    reads chain, forwardings, members, notes, recent, releases, servers;
    calls abandoning, halting;
}

query! {
    report: ReportQuery;
    reads chain, channels, gauges, liquidity, loans, mail, members, pace, payments, peers, recent,
        rollback, sessions, sunset, towers, utxos;
    calls budget, position;
}

handler! {
    bidding: BiddingHandler;
    changes closes, utxos;
    reads chain, channels, mail, payments, recent, rollback;
    calls resolution;
}

handler! {
    trunking: TrunkingHandler;
    changes channels, closes, payments, peers;
    lends gauges, liquidity, loans, mail, members, receipts, seeds, sessions, signatures, utxos;
    reads chain, forwardings, notes, recent, releases, rollback, servers;
    calls clearing, closing, mailing, paying, planning, signing, wishing;
}

handler! {
    resolving: ResolvingHandler;
    changes books, closes, gauges, loans, members, peers, utxos;
    lends channels, liquidity, mail, pace, payments, receipts, seeds, sessions, signatures,
        towers;
    reads amends, chain, forwardings, notes, recent, releases, rollback, servers, withdrawals;
    calls bidding, booking, closing, deleting, funding, lending, paying, phasing, revealing,
        trunking, watching;
}

handler! {
    amending: AmendingHandler;
    changes amends, liquidity, recent, utxos;
    reads chain, channels;
}

handler! {
    undoing: UndoingHandler;
    changes amends, closes, payments, recent, sessions, utxos;
    lends channels, gauges, liquidity, loans, mail, pace, peers, receipts, towers;
    reads chain, forwardings, members, notes, releases, rollback;
    calls amending, closing, funding;
}

handler! {
    refusing: RefusingHandler;
    changes rollback;
    lends channels, closes, gauges, loans, mail, pace, payments, peers, receipts, sessions, utxos;
    reads chain, forwardings, members, notes, recent, releases;
    calls halting;
}

handler! {
    switching: SwitchingHandler;
    changes sessions;
    lends channels, closes, gauges, liquidity, loans, mail, pace, payments, peers, receipts,
        signatures, utxos;
    reads chain, forwardings, members, notes, recent, releases, rollback, servers;
    calls parting, phasing, updating;
}

/// Those that the root calls.
impl Parts {
    invariants!(pub);
    booking!(pub);
    withdrawing!(pub);
    wishing!(pub);
    paying!(pub);
    covering!(pub);
    mailing!(pub);
    releasing!(pub);
    revealing!(pub);
    claiming!(pub);
    phasing!(pub);
    closing!(pub);
    signing!(pub);
    updating!(pub);
    parting!(pub);
    answering!(pub);
    assigning!(pub);
    backing!(pub);
    inviting!(pub);
    greeting!(pub);
    carrying!(pub);
    calling!(pub);
    deleting!(pub);
    funding!(pub);
    opening!(pub);
    linking!(pub);
    moving!(pub);
    tending!(pub);
    planning!(pub);
    abandoning!(pub);
    halting!(pub);
    witnessing!(pub);
    report!(pub);
    waking!(pub);
    bidding!(pub);
    trunking!(pub);
    resolving!(pub);
    undoing!(pub);
    refusing!(pub);
    switching!(pub);
}

#[cfg(test)]
impl Parts {
    admitting!(pub);
    enrolling!(pub);
}
