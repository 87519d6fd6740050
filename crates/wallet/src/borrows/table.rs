//! Every query and handler, lowest first. A handler has the name of its file under `handlers`.

use tallyfern_borrows::{handler, query};

use super::{Lend, Lent};
use crate::parts::Parts;

query! {
    reorgs: ReorgsQuery;
    reads channels, funds, unburied;
}

query! {
    conversation: ConversationQuery;
    reads channels, funds, link, relays, unburied, visits, wake_token;
    calls reorgs;
}

query! {
    backups: BackupsQuery;
    reads backup_fetch, channels, diary, diary_calls, directory, funds, incoming, link, outgoing,
        ownership, recovery, relays, unburied, visits, wake_token;
    calls conversation;
}

query! {
    heights: HeightsQuery;
    reads channels, directory, link, outgoing, silences, towers;
}

query! {
    anchoring: AnchoringQuery;
    reads chain, channels, unburied;
}

query! {
    claims: ClaimsQuery;
    reads channels, directory, incoming, link, outgoing, silences, towers, unburied;
    calls heights;
}

query! {
    closes: ClosesQuery;
    reads channels, diary, diary_calls, directory, ownership, recovery;
}

query! {
    sales: SalesQuery;
    reads accepted, incoming, link, till;
}

query! {
    takings: TakingsQuery;
    reads accepted, chain, channels, diary, unopened;
}

query! {
    features: FeaturesQuery;
    reads directory, last_height, wake_token;
}

query! {
    money: MoneyQuery;
    reads chain, channels, directory, funds, incoming, outgoing, ownership, recovery, relays;
}

query! {
    payments: PaymentsQuery;
    reads chain, channels, directory, funds, incoming, last_height, link, outgoing, ownership,
        recovery, relays, silences, towers, unburied, visits, wake_token;
    calls conversation, features, heights, money;
}

query! {
    speed: SpeedQuery;
    reads backup_fetch, link, link_history, recovery, relays;
}

query! {
    standing: StandingQuery;
    reads channels, directory, funds, incoming, outgoing, ownership, recovery, relays, unopened,
        visits;
}

handler! {
    close_channel: CloseChannelHandler;
    changes chain, channels, funds, link, outgoing;
    reads ownership, relays, unburied, visits, wake_token;
    calls conversation;
}

handler! {
    acknowledge_end: AcknowledgeEndHandler;
    changes diary_calls, link, unopened;
    reads channels, directory, funds, incoming, outgoing, relays, silences, towers, unburied,
        visits, wake_token;
    calls claims, conversation;
}

handler! {
    offer_payment: OfferPaymentHandler;
    changes last_height, link, offered_early, outgoing, waits;
    reads backup_fetch, chain, channels, diary, directory, funds, incoming, link_history, ownership,
        purses, recovery, relays, silences, towers, unburied, visits, wake_token;
    calls conversation, heights, payments, reorgs, speed;
}

handler! {
    end_claim: EndClaimHandler;
    changes incoming, link, waits;
    lends diary_calls, unopened;
    reads channels, directory, funds, outgoing, recovery, relays, silences, towers, unburied,
        visits, wake_token;
    calls acknowledge_end, conversation;
}

handler! {
    repay_debt: RepayDebtHandler;
    changes channels, diary, funds, incoming, link, waits;
    lends diary_calls, unopened;
    reads chain, directory, outgoing, ownership, recovery, relays, silences, towers,
        unburied, visits, wake_token;
    calls acknowledge_end, conversation, money;
}

handler! {
    end_payment: EndPaymentHandler;
    changes link, outgoing, visits;
    lends diary_calls, incoming, last_height, offered_early, unopened, waits;
    reads backup_fetch, chain, channels, diary, directory, funds, link_history, ownership, purses,
        recovery, relays, silences, towers, unburied, wake_token;
    calls acknowledge_end, conversation, end_claim, heights, offer_payment, payments;
}

handler! {
    renew_order: RenewOrderHandler;
    changes diary, link, outgoing;
    lends diary_calls, incoming, last_height, offered_early, unopened, visits, waits;
    reads backup_fetch, chain, channels, directory, funds, link_history, ownership, purses, recovery,
        relays, silences, towers, unburied, wake_token;
    calls acknowledge_end, end_payment, payments, speed;
}

handler! {
    leave_old_disks: LeaveOldDisksHandler;
    changes link, outgoing, visits;
    lends chain, channels, diary_calls, funds, incoming, last_height, offered_early, unopened,
        waits;
    reads backup_fetch, diary, directory, link_history, ownership, purses, recovery, relays,
        silences, towers, unburied, wake_token;
    calls close_channel, closes, conversation, end_claim, end_payment, heights;
}

handler! {
    announce_move: AnnounceMoveHandler;
    changes link, relays;
    reads channels, funds, unburied, visits, wake_token;
    calls conversation;
}

handler! {
    ask_chain: AskChainHandler;
    changes chain;
    reads channels, diary, directory, funds, incoming, link, outgoing, ownership, recovery, relays,
        unburied;
    calls anchoring, money, reorgs;
}

handler! {
    take_directory: TakeDirectoryHandler;
    changes directory, recovery, towers;
    reads chain, channels, funds, incoming, outgoing, ownership, relays;
    calls money;
}

handler! {
    refresh_directory: RefreshDirectoryHandler;
    changes link;
    lends directory, recovery, towers;
    reads backup_fetch, chain, channels, funds, incoming, last_height, link_history, outgoing,
        ownership, relays, silences, unburied, visits, wake_token;
    calls payments, speed, take_directory;
}

handler! {
    suspect_close: SuspectCloseHandler;
    changes chain;
    reads channels;
}

handler! {
    find_directory: FindDirectoryHandler;
    changes directory_lookup, patience;
    lends chain, directory, recovery, towers;
    reads backup_fetch, channels, funds, incoming, link, link_history, outgoing, ownership, relays,
        unburied, visits, wake_token;
    calls conversation, speed, suspect_close, take_directory;
}

handler! {
    consult_towers: ConsultTowersHandler;
    changes link, silences, towers;
    lends chain, directory, directory_lookup, patience, recovery;
    reads backup_fetch, channels, funds, incoming, last_height, link_history, outgoing, ownership,
        relays, unburied, visits, wake_token;
    calls claims, conversation, find_directory, heights, payments, speed, suspect_close;
}

handler! {
    count_attestations: CountAttestationsHandler;
    changes channels, diary, silences, towers;
    lends chain, diary_calls, directory, directory_lookup, incoming, last_height, link,
        offered_early, outgoing, patience, recovery, unopened, visits, waits;
    reads backup_fetch, funds, link_history, ownership, purses, relays, unburied, wake_token;
    calls claims, consult_towers, end_claim, end_payment, heights, suspect_close, take_directory;
}

handler! {
    hand_over_wallet: HandOverWalletHandler;
    changes channels, ownership;
    reads directory, link, recovery;
}

handler! {
    flush_link: FlushLinkHandler;
    changes backup_fetch, closed_claims, diary_calls, directory_lookup, link, towers;
    reads link_history, recovery, relays;
    calls speed;
}

handler! {
    visit_old_relays: VisitOldRelaysHandler;
    changes link, relays, visits;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, towers;
    reads channels, directory, funds, incoming, link_history, outgoing, ownership, recovery,
        unburied, unopened, wake_token;
    calls conversation, flush_link, standing;
}

handler! {
    choose_relay: ChooseRelayHandler;
    changes patience, recovery, relays, search;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, link, towers, visits;
    reads chain, channels, directory, funds, incoming, link_history, outgoing, ownership, unburied,
        unopened, wake_token;
    calls conversation, flush_link, money, visit_old_relays;
}

handler! {
    claim_letters: ClaimLettersHandler;
    changes channels, incoming, link, numbers, towers;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup;
    reads accepted, diary, directory, funds, link_history, outgoing, recovery, relays, silences,
        till, unburied, visits, wake_token;
    calls claims, conversation, flush_link, heights, sales;
}

handler! {
    sell_once: SellOnceHandler;
    changes accepted, contests, diary, link;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, towers;
    reads chain, channels, directory, incoming, link_history, recovery, relays, unopened;
    calls flush_link, speed, takings;
}

handler! {
    note_changes: NoteChangesHandler;
    changes diary;
    reads accepted, backup_fetch, chain, channels, diary_calls, directory, funds, incoming, link,
        outgoing, ownership, recovery, relays, unburied, visits, wake_token;
    calls backups, money;
}

handler! {
    scan_coins: ScanCoinsHandler;
    changes chain, channels, funds, recovery;
    reads directory, incoming, outgoing, ownership, relays, unburied;
    calls money;
}

handler! {
    yield_to_successor: YieldToSuccessorHandler;
    changes backup_fetch, channels, funds, incoming, outgoing, ownership, recovery, relays,
        unburied;
    lends chain, closed_claims, diary_calls, directory_lookup, link, towers, unopened, waits;
    reads directory, link_history, silences, visits, wake_token;
    calls close_channel, end_claim, flush_link, scan_coins;
}

handler! {
    recover_channel: RecoverChannelHandler;
    changes backup_fetch, chain, channels, diary, funds, link, recovery, relays;
    lends closed_claims, diary_calls, directory, directory_lookup, incoming, outgoing, ownership,
        towers, unburied, unopened, visits, waits;
    reads link_history, numbers, silences, wake_token;
    calls backups, flush_link, money, take_directory, visit_old_relays, yield_to_successor;
}

handler! {
    take_backup: TakeBackupHandler;
    changes chain, channels, diary, funds, incoming, numbers, outgoing, recovery, relays;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, last_height,
        link, offered_early, ownership, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls claim_letters, money, offer_payment, payments, recover_channel, visit_old_relays;
}

handler! {
    take_diary: TakeDiaryHandler;
    changes chain, channels, diary, funds, incoming, numbers, outgoing, recovery, relays;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, last_height, link,
        offered_early, ownership, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls money, note_changes, recover_channel, take_backup, visit_old_relays;
}

handler! {
    read_pages: ReadPagesHandler;
    changes chain, diary, diary_calls, directory_lookup;
    lends backup_fetch, channels, closed_claims, directory, funds, incoming, last_height, link,
        numbers, offered_early, outgoing, ownership, recovery, relays, towers, unburied, unopened,
        visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls closes, recover_channel, take_diary, take_directory, yield_to_successor;
}

handler! {
    decline_repeat: DeclineRepeatHandler;
    changes incoming, link, outgoing;
    lends backup_fetch, chain, channels, closed_claims, diary, diary_calls, directory,
        directory_lookup, funds, last_height, numbers, offered_early, ownership, recovery, relays,
        towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls acknowledge_end, claims, read_pages;
}

handler! {
    dial_relay: DialRelayHandler;
    changes attempts, link, reserved_attempts;
    lends backup_fetch, chain, closed_claims, diary_calls, directory, directory_lookup, last_height,
        offered_early, outgoing, patience, recovery, relays, silences, towers, visits, waits;
    reads channels, diary, funds, incoming, link_history, ownership, purses, unburied, unopened,
        wake_token;
    calls backups, claims, consult_towers, conversation, offer_payment, payments, standing, visit_old_relays;
}

handler! {
    fetch_backups: FetchBackupsHandler;
    changes attempts, backup_fetch, backup_starts, recovery, reserved_attempts;
    lends chain, channels, closed_claims, diary, diary_calls, directory, directory_lookup, funds,
        incoming, last_height, link, numbers, offered_early, outgoing, ownership, relays, towers,
        unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls backups, conversation, flush_link, recover_channel, take_backup, take_directory, visit_old_relays;
}

handler! {
    judge_close: JudgeCloseHandler;
    changes channels, incoming, outgoing;
    lends diary_calls, last_height, link, offered_early, unopened, visits, waits;
    reads backup_fetch, chain, diary, directory, funds, link_history, ownership, purses, recovery,
        relays, silences, towers, unburied, wake_token;
    calls end_claim, end_payment, heights, reorgs;
}

handler! {
    guard_claim: GuardClaimHandler;
    changes chain, closed_claims, link;
    lends diary_calls, incoming, unopened, waits;
    reads backup_fetch, channels, directory, funds, link_history, outgoing, recovery, relays,
        silences, towers, unburied, visits, wake_token;
    calls end_claim, speed;
}

handler! {
    claim_after_close: ClaimAfterCloseHandler;
    changes chain, channels, link, towers, unopened;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, incoming, numbers, waits;
    reads accepted, diary, directory, funds, link_history, outgoing, recovery, relays, silences,
        till, unburied, visits, wake_token;
    calls claim_letters, claims, conversation, guard_claim;
}

handler! {
    follow_close: FollowCloseHandler;
    changes chain, channels, diary, funds, recovery, towers, unburied;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, incoming,
        last_height, link, numbers, offered_early, outgoing, ownership, relays, unopened, visits,
        waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls claim_after_close, claims, close_channel, closes, flush_link, judge_close, money, reorgs, scan_coins, suspect_close, take_directory, visit_old_relays, yield_to_successor;
}

handler! {
    move_funds: MoveFundsHandler;
    changes channels, funds, incoming, link, towers, unburied;
    lends backup_fetch, chain, closed_claims, diary_calls, directory, directory_lookup, last_height,
        offered_early, outgoing, patience, recovery, relays, search, silences, unopened, visits,
        waits;
    reads accepted, diary, link_history, ownership, purses, wake_token;
    calls choose_relay, close_channel, consult_towers, conversation, end_payment, flush_link, money;
}

handler! {
    ask_outcomes: AskOutcomesHandler;
    changes chain, link;
    lends backup_fetch, channels, closed_claims, diary_calls, directory_lookup, incoming, numbers,
        towers, unopened, waits;
    reads accepted, diary, directory, funds, link_history, outgoing, recovery, relays, silences,
        till, unburied, visits, wake_token;
    calls claim_after_close, conversation, end_claim;
}

handler! {
    vouch_for_state: VouchForStateHandler;
    changes diary, incoming, link, outgoing;
    reads chain, channels, directory, funds, last_height, ownership, recovery, relays, silences,
        towers, unburied, visits, wake_token;
    calls conversation, payments;
}

handler! {
    take_welcome: TakeWelcomeHandler;
    changes link, towers;
    lends backup_fetch, chain, channels, closed_claims, diary, diary_calls, directory_lookup, funds,
        incoming, last_height, numbers, offered_early, outgoing, ownership, recovery, relays,
        unburied, unopened, visits, waits;
    reads accepted, directory, link_history, purses, silences, till, wake_token;
    calls ask_outcomes, close_channel, conversation, end_payment, offer_payment, suspect_close, vouch_for_state, yield_to_successor;
}

handler! {
    open_channel: OpenChannelHandler;
    changes channels, funds, link, patience, unburied;
    lends backup_fetch, chain, closed_claims, diary, diary_calls, directory, directory_lookup,
        incoming, last_height, numbers, offered_early, outgoing, ownership, recovery, relays,
        search, silences, towers, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls ask_chain, choose_relay, conversation, flush_link, follow_close, money, move_funds, payments, scan_coins, vouch_for_state, yield_to_successor;
}

handler! {
    recheck_blocks: RecheckBlocksHandler;
    changes chain, channels, funds, recovery, unburied;
    lends backup_fetch, closed_claims, diary, diary_calls, directory, directory_lookup, incoming,
        last_height, link, numbers, offered_early, outgoing, ownership, patience, relays, search,
        silences, towers, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls close_channel, follow_close, move_funds, reorgs, scan_coins;
}

handler! {
    spend_coins: SpendCoinsHandler;
    changes chain, channels, diary, funds, patience, unburied;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, incoming,
        last_height, link, numbers, offered_early, outgoing, ownership, recovery, relays, search,
        silences, towers, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls backups, choose_relay, close_channel, flush_link, money, recheck_blocks, scan_coins;
}

handler! {
    take_order: TakeOrderHandler;
    changes funds, numbers, outgoing;
    lends backup_fetch, chain, channels, closed_claims, diary, diary_calls, directory,
        directory_lookup, incoming, last_height, link, offered_early, ownership, patience, recovery,
        relays, search, silences, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls backups, flush_link, money, payments, scan_coins, spend_coins;
}

handler! {
    overrule_checks: OverruleChecksHandler;
    changes chain, channels, ownership, purses;
    lends backup_fetch, closed_claims, diary, diary_calls, directory, directory_lookup, funds,
        incoming, link, outgoing, recovery, relays, towers, unburied, unopened, visits, waits;
    reads link_history, numbers, silences, wake_token;
    calls close_channel, recover_channel, yield_to_successor;
}

handler! {
    presign_update: PresignUpdateHandler;
    changes link;
    reads chain, channels, directory, funds, incoming, last_height, outgoing, ownership, recovery,
        relays, silences, towers, unburied, visits, wake_token;
    calls conversation, payments;
}

handler! {
    update_channel: UpdateChannelHandler;
    changes channels, incoming, link, patience;
    lends backup_fetch, closed_claims, diary, diary_calls, directory_lookup, last_height, numbers,
        offered_early, outgoing, towers, unopened, visits, waits;
    reads accepted, chain, directory, funds, link_history, ownership, purses, recovery, relays,
        silences, till, unburied, wake_token;
    calls claim_letters, claims, conversation, end_claim, end_payment, flush_link, heights, offer_payment, speed, vouch_for_state;
}

query! {
    notes: PurseQuery;
    reads accepted, chain, channels, directory, funds, incoming, last_height, link, outgoing,
        ownership, purses, recovery, relays, silences, till, towers, unburied, visits, wake_token;
    calls conversation, money, payments;
}

handler! {
    purse: PurseHandler;
    changes accepted, link, numbers, outgoing, purses, till;
    reads backup_fetch, chain, channels, directory, funds, incoming, last_height, link_history,
        ownership, recovery, relays, silences, towers, unburied, visits, wake_token;
    calls conversation, heights, money, notes, payments, speed;
}

handler! {
    accept_proof: AcceptProofHandler;
    changes accepted, till;
    reads chain, channels, diary, directory, funds, incoming, last_height, link, outgoing,
        ownership, recovery, relays, silences, towers, unopened;
    calls heights, money, takings;
}

handler! {
    cancel_payment: CancelPaymentHandler;
    changes outgoing;
    reads channels, diary, funds, link, ownership, relays, unburied, visits, wake_token;
    calls conversation;
}

handler! {
    get_ticket: GetTicketHandler;
    changes link, outgoing;
    reads backup_fetch, chain, channels, directory, funds, incoming, last_height, link_history,
        ownership, recovery, relays, silences, towers, unburied, visits, wake_token;
    calls conversation, payments, speed;
}

handler! {
    leave_wake_token: LeaveWakeTokenHandler;
    changes link, wake_token;
    reads channels, funds, ownership, relays, unburied, visits;
    calls conversation;
}

handler! {
    watch_chain: WatchChainHandler;
    changes chain, funds, incoming;
    lends backup_fetch, channels, closed_claims, diary, diary_calls, directory, directory_lookup,
        last_height, link, numbers, offered_early, outgoing, ownership, patience, recovery, relays,
        search, silences, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls anchoring, ask_chain, choose_relay, follow_close, money, offer_payment, open_channel, recheck_blocks, recover_channel, scan_coins, spend_coins, suspect_close, take_diary;
}

handler! {
    write_pages: WritePagesHandler;
    changes diary, diary_calls, link, towers;
    lends backup_fetch, chain, channels, closed_claims, directory, directory_lookup, funds,
        incoming, last_height, numbers, offered_early, outgoing, ownership, patience, recovery,
        relays, search, silences, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls backups, closes, conversation, end_claim, end_payment, heights, note_changes, open_channel, read_pages, speed, take_directory;
}

/// Those that the root calls.
impl Parts {
    reorgs!(pub);
    conversation!(pub);
    backups!(pub);
    closes!(pub);
    heights!(pub);
    features!(pub);
    money!(pub);
    payments!(pub);
    speed!(pub);
    standing!(pub);
    close_channel!(pub);
    judge_close!(pub);
    offer_payment!(pub);
    end_claim!(pub);
    end_payment!(pub);
    leave_old_disks!(pub);
    announce_move!(pub);
    take_directory!(pub);
    refresh_directory!(pub);
    renew_order!(pub);
    repay_debt!(pub);
    suspect_close!(pub);
    find_directory!(pub);
    consult_towers!(pub);
    count_attestations!(pub);
    hand_over_wallet!(pub);
    flush_link!(pub);
    visit_old_relays!(pub);
    choose_relay!(pub);
    claim_letters!(pub);
    note_changes!(pub);
    scan_coins!(pub);
    yield_to_successor!(pub);
    recover_channel!(pub);
    read_pages!(pub);
    anchoring!(pub);
    decline_repeat!(pub);
    sell_once!(pub);
    dial_relay!(pub);
    fetch_backups!(pub);
    guard_claim!(pub);
    claim_after_close!(pub);
    move_funds!(pub);
    ask_outcomes!(pub);
    vouch_for_state!(pub);
    take_welcome!(pub);
    open_channel!(pub);
    take_order!(pub);
    overrule_checks!(pub);
    presign_update!(pub);
    update_channel!(pub);
    accept_proof!(pub);
    notes!(pub);
    purse!(pub);
    cancel_payment!(pub);
    get_ticket!(pub);
    leave_wake_token!(pub);
    watch_chain!(pub);
    write_pages!(pub);
}

#[cfg(test)]
impl Parts {
    ask_chain!(pub);
    take_diary!(pub);
}
