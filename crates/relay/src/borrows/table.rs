//! Every query and handler, lowest first. A handler has the name of its file under `handlers`.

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
    limits: LimitsQuery;
    reads chain, channels, mail, members, payments;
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
    clear_payments: ClearPaymentsHandler;
    changes mail, payments;
    reads channels;
}

handler! {
    keep_books: KeepBooksHandler;
    changes books, mail, payments;
    reads amends, chain, channels, closes, recent, utxos, withdrawals;
    calls clear_payments;
}

handler! {
    withdraw_funds: WithdrawFundsHandler;
    changes liquidity, utxos, withdrawals;
    reads amends, chain, channels, loans, mail, payments, peers, recent, rollback;
    calls position;
}

handler! {
    wish_on_trunk: WishOnTrunkHandler;
    changes peers;
    reads chain, channels, mail, payments, recent;
}

handler! {
    decide_payment: DecidePaymentHandler;
    changes closes, gauges, payments, peers, receipts, sessions;
    reads chain, channels, forwardings, mail, releases, rollback;
}

handler! {
    keep_cover: KeepCoverHandler;
    changes liquidity, loans, mail, payments, peers;
    reads chain, channels, recent, utxos;
    calls position;
}

handler! {
    admit_offer: AdmitOfferHandler;
    changes liquidity, payments;
    lends loans, mail, peers;
    reads chain, channels, members, notes, recent, utxos;
    calls keep_cover, limits, position;
}

handler! {
    back_notes: BackNotesHandler;
    changes notes, payments, peers, sessions;
    lends liquidity, loans, mail;
    reads chain, channels, recent, utxos;
    calls keep_cover;
}

handler! {
    assign_notes: AssignNotesHandler;
    changes notes, peers, sessions;
    lends closes, gauges, payments, receipts;
    reads chain, channels, forwardings, mail, releases, rollback;
    calls decide_payment;
}

handler! {
    wake_payee: WakePayeeHandler;
    changes pace, sessions, wakes;
    reads chain, mail, members;
}

handler! {
    keep_mailbox: KeepMailboxHandler;
    changes closes, gauges, mail, peers, receipts, sessions;
    lends payments;
    reads chain, channels, forwardings, members, notes, recent, releases, rollback;
    calls decide_payment, limits, wish_on_trunk;
}

handler! {
    take_release: TakeReleaseHandler;
    changes chain, payments, peers, releases;
    lends closes, gauges, mail, receipts, sessions;
    reads channels, forwardings, members, notes, recent, rollback;
    calls decide_payment, keep_mailbox, wish_on_trunk;
}

handler! {
    take_reveal: TakeRevealHandler;
    changes closes, liquidity, loans, mail, peers, sessions;
    lends gauges, payments, receipts;
    reads chain, channels, forwardings, members, notes, recent, releases, rollback;
    calls keep_mailbox, wish_on_trunk;
}

handler! {
    claim_letters: ClaimLettersHandler;
    changes gauges, liquidity, mail, pace, peers, sessions;
    lends closes, loans, payments, receipts;
    reads chain, channels, forwardings, members, notes, recent, releases, rollback, utxos;
    calls keep_cover, keep_mailbox, limits, room;
}

handler! {
    watch_claims: WatchClaimsHandler;
    reads channels, mail;
}

handler! {
    count_losses: CountLossesHandler;
    changes loans;
    reads chain, channels, mail, members, payments, peers, recent, utxos;
    calls budget;
}

handler! {
    enter_phase: EnterPhaseHandler;
    changes channels, closes, peers, utxos;
    reads chain, mail;
    calls watch_claims;
}

handler! {
    close_channel: CloseChannelHandler;
    changes channels, closes, loans, sessions;
    lends peers, utxos;
    reads chain, mail, members, payments, recent;
    calls count_losses, enter_phase, wish_on_trunk;
}

handler! {
    sign_in_parallel: SignInParallelHandler;
    changes channels, peers, sessions, signatures;
}

handler! {
    work_ahead: WorkAheadHandler;
    changes signatures;
    reads channels, mail, members, payments, servers, sessions;
}

handler! {
    update_channel: UpdateChannelHandler;
    changes channels, gauges, mail, pace, peers, sessions;
    lends closes, liquidity, loans, payments, receipts, signatures, utxos;
    reads chain, forwardings, members, notes, recent, releases, rollback, servers;
    calls admit_offer, budget, claim_letters, clear_payments, close_channel, decide_payment, keep_mailbox, sign_in_parallel, watch_claims;
}

handler! {
    end_session: EndSessionHandler;
    changes gauges, pace, sessions, utxos;
    lends closes, mail, payments, peers, receipts;
    reads chain, channels, forwardings, members, notes, recent, releases, rollback;
    calls keep_mailbox;
}

handler! {
    keep_passes: KeepPassesHandler;
    changes gauges, members, payments, registrar, sessions;
    lends closes, mail, pace, peers, receipts, utxos;
    reads chain, channels, forwardings, notes, recent, releases, rollback;
    calls decide_payment, end_session, limits;
}

handler! {
    answer_payer: AnswerPayerHandler;
    changes receipts, sessions;
    reads chain, channels, closes, mail, payments, recent, rollback;
    calls resolution;
}

handler! {
    invite_splice: InviteSpliceHandler;
    changes liquidity, sessions;
    reads chain, channels, loans, mail, members, pace, payments, peers, recent, utxos;
    calls room;
}

handler! {
    send_backup: SendBackupHandler;
    changes sessions;
    reads channels, forwardings, mail, members, payments, receipts;
}

handler! {
    greet_phone: GreetPhoneHandler;
    changes gauges, sessions;
    lends channels, closes, liquidity, loans, mail, pace, payments, peers, receipts,
        signatures, utxos;
    reads chain, forwardings, members, notes, recent, releases, rollback, servers;
    calls answer_payer, claim_letters, invite_splice, send_backup, update_channel;
}

handler! {
    grant_room: GrantRoomHandler;
    changes channels, towers;
}

handler! {
    carry_to_towers: CarryToTowersHandler;
    changes gauges, rollback, sessions, towers;
    lends channels, closes, liquidity, loans, mail, payments, peers, receipts;
    reads chain, forwardings, members, notes, recent, releases;
    calls grant_room, take_reveal;
}

handler! {
    admit_hello: AdmitHelloHandler;
    changes gauges, members, pace, sessions;
    lends channels, closes, liquidity, loans, mail, payments, peers, receipts, rollback, towers,
        utxos;
    reads chain, forwardings, notes, recent, releases;
    calls carry_to_towers, close_channel, end_session, enter_phase, keep_mailbox;
}

handler! {
    stake_coins: StakeCoinsHandler;
    changes liquidity, seeds, utxos;
    reads chain, channels, loans, mail, members, payments, peers, recent;
    calls budget, position;
}

handler! {
    enrol_channel: EnrolChannelHandler;
    changes channels, loans, members, utxos;
    lends closes, peers;
    reads chain, mail, recent, sessions;
    calls enter_phase;
}

handler! {
    forget_channel: ForgetChannelHandler;
    changes channels, loans, peers, towers;
    reads recent;
}

handler! {
    follow_funding: FollowFundingHandler;
    changes channels, loans, payments, peers, sessions, utxos;
    lends closes, gauges, mail, pace, receipts, towers;
    reads chain, forwardings, members, notes, recent, releases, rollback;
    calls close_channel, count_losses, decide_payment, end_session, enter_phase, forget_channel, grant_room,
        wish_on_trunk;
}

handler! {
    open_channel: OpenChannelHandler;
    changes gauges, members, seeds, sessions, utxos;
    lends channels, closes, liquidity, loans, mail, pace, payments, peers, receipts, towers;
    reads chain, forwardings, notes, recent, releases, rollback;
    calls budget, claim_letters, close_channel, enrol_channel, follow_funding, limits, room, stake_coins;
}

handler! {
    link_peer: LinkPeerHandler;
    changes peers, servers;
    reads mail, pace, payments;
}

handler! {
    forward_moved: ForwardMovedHandler;
    changes forwardings, members, peers, sessions;
    lends closes, gauges, payments, receipts;
    reads chain, channels, mail, releases, rollback;
    calls decide_payment;
}

handler! {
    tend_funds: TendFundsHandler;
    changes liquidity, loans, sunset, utxos;
    lends channels, closes, peers, sessions;
    reads chain, mail, members, payments, recent;
    calls budget, close_channel, position;
}

handler! {
    follow_plan: FollowPlanHandler;
    changes liquidity, peers, utxos;
    lends channels, closes, loans, members, seeds, sessions;
    reads chain, mail, payments, recent;
    calls close_channel, enrol_channel, position, stake_coins;
}

handler! {
    settle_abandoned: SettleAbandonedHandler;
    changes closes, peers, rollback;
    lends channels, loans, sessions, utxos;
    reads chain, mail, members, payments, recent;
    calls close_channel;
}

handler! {
    halt_if_old: HaltIfOldHandler;
    changes rollback, utxos;
    lends channels, closes, gauges, loans, mail, pace, payments, peers, receipts, sessions;
    reads chain, forwardings, members, notes, recent, releases;
    calls close_channel, end_session;
}

handler! {
    check_witnesses: CheckWitnessesHandler;
    changes peers, rollback, towers;
    lends channels, closes, gauges, loans, mail, pace, payments, receipts, sessions, utxos;
    reads chain, forwardings, members, notes, recent, releases, servers;
    calls halt_if_old, settle_abandoned;
}

query! {
    report: ReportQuery;
    reads chain, channels, gauges, liquidity, loans, mail, members, pace, payments, peers, recent,
        rollback, sessions, sunset, towers, utxos;
    calls budget, limits, position;
}

handler! {
    time_waits: TimeWaitsHandler;
    changes gauges;
    reads channels, mail, pace, payments, sessions, towers;
}

handler! {
    bid_for_close: BidForCloseHandler;
    changes closes, utxos;
    reads chain, channels, mail, payments, recent, rollback;
    calls resolution;
}

handler! {
    update_trunk: UpdateTrunkHandler;
    changes channels, closes, payments, peers;
    lends gauges, liquidity, loans, mail, members, receipts, seeds, sessions, signatures, utxos;
    reads chain, forwardings, notes, recent, releases, rollback, servers;
    calls clear_payments, close_channel, decide_payment, follow_plan, keep_mailbox, sign_in_parallel, wish_on_trunk;
}

handler! {
    resolve_close: ResolveCloseHandler;
    changes books, closes, gauges, loans, members, peers, utxos;
    lends channels, liquidity, mail, pace, payments, receipts, seeds, sessions, signatures,
        towers;
    reads amends, chain, forwardings, notes, recent, releases, rollback, servers, withdrawals;
    calls bid_for_close, close_channel, count_losses, decide_payment, enter_phase, follow_funding, forget_channel, keep_books, take_reveal, update_trunk, watch_claims;
}

handler! {
    make_amends: MakeAmendsHandler;
    changes amends, liquidity, recent, utxos;
    reads chain, channels;
}

handler! {
    undo_reorg: UndoReorgHandler;
    changes amends, closes, payments, recent, sessions, utxos;
    lends channels, gauges, liquidity, loans, mail, pace, peers, receipts, towers;
    reads chain, forwardings, members, notes, releases, rollback;
    calls close_channel, follow_funding, make_amends;
}

handler! {
    refuse_phone: RefusePhoneHandler;
    changes rollback;
    lends channels, closes, gauges, loans, mail, pace, payments, peers, receipts, sessions, utxos;
    reads chain, forwardings, members, notes, recent, releases;
    calls halt_if_old, send_backup;
}

handler! {
    switch_channel: SwitchChannelHandler;
    changes sessions;
    lends channels, closes, gauges, liquidity, loans, mail, pace, payments, peers, receipts,
        signatures, utxos;
    reads chain, forwardings, members, notes, recent, releases, rollback, servers;
    calls end_session, enter_phase, update_channel;
}

/// Those that the root calls.
impl Parts {
    invariants!(pub);
    keep_books!(pub);
    withdraw_funds!(pub);
    wish_on_trunk!(pub);
    decide_payment!(pub);
    keep_cover!(pub);
    keep_mailbox!(pub);
    take_release!(pub);
    take_reveal!(pub);
    claim_letters!(pub);
    enter_phase!(pub);
    close_channel!(pub);
    sign_in_parallel!(pub);
    work_ahead!(pub);
    update_channel!(pub);
    end_session!(pub);
    keep_passes!(pub);
    answer_payer!(pub);
    assign_notes!(pub);
    back_notes!(pub);
    invite_splice!(pub);
    greet_phone!(pub);
    grant_room!(pub);
    carry_to_towers!(pub);
    admit_hello!(pub);
    forget_channel!(pub);
    follow_funding!(pub);
    open_channel!(pub);
    link_peer!(pub);
    forward_moved!(pub);
    tend_funds!(pub);
    follow_plan!(pub);
    settle_abandoned!(pub);
    halt_if_old!(pub);
    check_witnesses!(pub);
    report!(pub);
    time_waits!(pub);
    wake_payee!(pub);
    bid_for_close!(pub);
    update_trunk!(pub);
    resolve_close!(pub);
    undo_reorg!(pub);
    refuse_phone!(pub);
    switch_channel!(pub);
}

#[cfg(test)]
impl Parts {
    admit_offer!(pub);
    enrol_channel!(pub);
}
