//! Every query and handler, lowest first. The code of `paying` is in `handlers/paying`, and so on.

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
    reads channels, directory, funds, link, relays, unburied, visits, wake_token;
    calls conversation;
}

query! {
    sales: SalesQuery;
    reads accepted, incoming, link, till;
}

query! {
    takings: TakingsQuery;
    reads accepted, chain, channels, unopened;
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
    closing: ClosingHandler;
    changes chain, channels, funds, link, outgoing;
    reads ownership, relays, unburied, visits, wake_token;
    calls conversation;
}

handler! {
    acknowledging: AcknowledgingHandler;
    changes diary_calls, link, unopened;
    reads channels, directory, funds, incoming, outgoing, relays, silences, towers, unburied,
        visits, wake_token;
    calls claims, conversation;
}

handler! {
    offering: OfferingHandler;
    changes last_height, link, offered_early, outgoing, waits;
    reads backup_fetch, chain, channels, diary, directory, funds, incoming, link_history, ownership,
        purses, recovery, relays, silences, towers, unburied, visits, wake_token;
    calls conversation, heights, payments, reorgs, speed;
}

handler! {
    receiving: ReceivingHandler;
    changes incoming, link, waits;
    lends diary_calls, unopened;
    reads channels, directory, funds, outgoing, recovery, relays, silences, towers, unburied,
        visits, wake_token;
    calls acknowledging, conversation;
}

handler! {
    repaying: RepayingHandler;
    changes channels, diary, funds, incoming, link, waits;
    lends diary_calls, unopened;
    reads chain, directory, outgoing, ownership, recovery, relays, silences, towers,
        unburied, visits, wake_token;
    calls acknowledging, conversation, money;
}

handler! {
    paying: PayingHandler;
    changes link, outgoing, visits;
    lends diary_calls, incoming, last_height, offered_early, unopened, waits;
    reads backup_fetch, chain, channels, diary, directory, funds, link_history, ownership, purses,
        recovery, relays, silences, towers, unburied, wake_token;
    calls acknowledging, conversation, heights, offering, payments, receiving;
}

handler! {
    abandoning: AbandoningHandler;
    changes link, outgoing, visits;
    lends chain, channels, diary_calls, funds, incoming, last_height, offered_early, unopened,
        waits;
    reads backup_fetch, diary, directory, link_history, ownership, purses, recovery, relays,
        silences, towers, unburied, wake_token;
    calls closes, closing, conversation, heights, paying, receiving;
}

handler! {
    announcing: AnnouncingHandler;
    changes link, relays;
    reads channels, funds, unburied, visits, wake_token;
    calls conversation;
}

handler! {
    asking: AskingHandler;
    changes chain;
    reads channels, diary, directory, funds, incoming, link, outgoing, ownership, recovery, relays,
        unburied;
    calls anchoring, money, reorgs;
}

handler! {
    learning: LearningHandler;
    changes directory, recovery, towers;
    reads chain, channels, funds, incoming, outgoing, ownership, relays;
    calls money;
}

handler! {
    refreshing: RefreshingHandler;
    changes link;
    lends directory, recovery, towers;
    reads backup_fetch, chain, channels, funds, incoming, last_height, link_history, outgoing,
        ownership, relays, silences, unburied, visits, wake_token;
    calls learning, payments, speed;
}

handler! {
    suspecting: SuspectingHandler;
    changes chain;
    reads channels;
}

handler! {
    locating: LocatingHandler;
    changes directory_lookup, patience;
    lends chain, directory, recovery, towers;
    reads backup_fetch, channels, funds, incoming, link, link_history, outgoing, ownership, relays,
        unburied, visits, wake_token;
    calls conversation, learning, speed, suspecting;
}

handler! {
    consulting: ConsultingHandler;
    changes link, silences, towers;
    lends chain, directory, directory_lookup, patience, recovery;
    reads backup_fetch, channels, funds, incoming, last_height, link_history, outgoing, ownership,
        relays, unburied, visits, wake_token;
    calls claims, conversation, heights, locating, payments, speed, suspecting;
}

handler! {
    attesting: AttestingHandler;
    changes channels, diary, silences, towers;
    lends chain, diary_calls, directory, directory_lookup, incoming, last_height, link,
        offered_early, outgoing, patience, recovery, unopened, visits, waits;
    reads backup_fetch, funds, link_history, ownership, purses, relays, unburied, wake_token;
    calls claims, consulting, heights, learning, paying, receiving, suspecting;
}

handler! {
    bequeathing: BequeathingHandler;
    changes channels, ownership;
    reads directory, link, recovery;
}

handler! {
    redialling: RediallingHandler;
    changes backup_fetch, closed_claims, diary_calls, directory_lookup, link, towers;
    reads link_history, recovery, relays;
    calls speed;
}

handler! {
    visiting: VisitingHandler;
    changes link, relays, visits;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, towers;
    reads channels, directory, funds, incoming, link_history, outgoing, ownership, recovery,
        unburied, unopened, wake_token;
    calls conversation, redialling, standing;
}

handler! {
    choosing: ChoosingHandler;
    changes patience, recovery, relays, search;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, link, towers, visits;
    reads chain, channels, directory, funds, incoming, link_history, outgoing, ownership, unburied,
        unopened, wake_token;
    calls conversation, money, redialling, visiting;
}

handler! {
    claiming: ClaimingHandler;
    changes channels, incoming, link, numbers, towers;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup;
    reads accepted, directory, funds, link_history, outgoing, recovery, relays, silences, till,
        unburied, visits, wake_token;
    calls claims, conversation, heights, redialling, sales;
}

handler! {
    selling: SellingHandler;
    changes accepted, contests, link;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, towers;
    reads chain, channels, directory, incoming, link_history, recovery, relays, unopened;
    calls redialling, speed, takings;
}

handler! {
    noting: NotingHandler;
    changes diary;
    reads backup_fetch, chain, channels, diary_calls, directory, funds, incoming, link, outgoing,
        ownership, recovery, relays, unburied, visits, wake_token;
    calls backups, money;
}

handler! {
    scanning: ScanningHandler;
    changes chain, channels, funds, recovery;
    reads directory, incoming, outgoing, ownership, relays, unburied;
    calls money;
}

handler! {
    yielding: YieldingHandler;
    changes backup_fetch, channels, funds, incoming, outgoing, ownership, recovery, relays,
        unburied;
    lends chain, closed_claims, diary_calls, directory_lookup, link, towers, unopened, waits;
    reads directory, link_history, silences, visits, wake_token;
    calls closing, receiving, redialling, scanning;
}

handler! {
    recovering: RecoveringHandler;
    changes backup_fetch, chain, channels, diary, funds, link, recovery, relays;
    lends closed_claims, diary_calls, directory, directory_lookup, incoming, outgoing, ownership,
        towers, unburied, unopened, visits, waits;
    reads link_history, numbers, silences, wake_token;
    calls backups, learning, money, redialling, visiting, yielding;
}

handler! {
    restoring: RestoringHandler;
    changes chain, channels, diary, funds, incoming, numbers, outgoing, recovery, relays;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, last_height,
        link, offered_early, ownership, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls claiming, money, offering, payments, recovering, visiting;
}

handler! {
    recalling: RecallingHandler;
    changes chain, channels, diary, funds, incoming, numbers, outgoing, recovery, relays;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, last_height, link,
        offered_early, ownership, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls money, noting, recovering, restoring, visiting;
}

handler! {
    reading: ReadingHandler;
    changes channels, diary, diary_calls, directory_lookup;
    lends backup_fetch, chain, closed_claims, directory, funds, incoming, last_height, link,
        numbers, offered_early, outgoing, ownership, recovery, relays, towers, unburied, unopened,
        visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls closes, learning, recalling, recovering, yielding;
}

handler! {
    declining: DecliningHandler;
    changes incoming, link, outgoing;
    lends backup_fetch, chain, channels, closed_claims, diary, diary_calls, directory,
        directory_lookup, funds, last_height, numbers, offered_early, ownership, recovery, relays,
        towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls acknowledging, claims, reading;
}

handler! {
    dialling: DiallingHandler;
    changes attempts, link, reserved_attempts;
    lends backup_fetch, chain, closed_claims, diary_calls, directory, directory_lookup, last_height,
        offered_early, outgoing, patience, recovery, relays, silences, towers, visits, waits;
    reads channels, diary, funds, incoming, link_history, ownership, purses, unburied, unopened,
        wake_token;
    calls backups, claims, consulting, conversation, offering, payments, standing, visiting;
}

handler! {
    fetching: FetchingHandler;
    changes attempts, backup_fetch, backup_starts, recovery, reserved_attempts;
    lends chain, channels, closed_claims, diary, diary_calls, directory, directory_lookup, funds,
        incoming, last_height, link, numbers, offered_early, outgoing, ownership, relays, towers,
        unburied, unopened, visits, waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls backups, conversation, learning, recovering, redialling, restoring, visiting;
}

handler! {
    judging: JudgingHandler;
    changes channels, incoming, outgoing;
    lends diary_calls, last_height, link, offered_early, unopened, visits, waits;
    reads backup_fetch, chain, diary, directory, funds, link_history, ownership, purses, recovery,
        relays, silences, towers, unburied, wake_token;
    calls heights, paying, receiving, reorgs;
}

handler! {
    guarding: GuardingHandler;
    changes chain, closed_claims, link;
    lends diary_calls, incoming, unopened, waits;
    reads backup_fetch, channels, directory, funds, link_history, outgoing, recovery, relays,
        silences, towers, unburied, visits, wake_token;
    calls receiving, speed;
}

handler! {
    unlocking: UnlockingHandler;
    changes chain, channels, link, towers, unopened;
    lends backup_fetch, closed_claims, diary_calls, directory_lookup, incoming, numbers, waits;
    reads accepted, directory, funds, link_history, outgoing, recovery, relays, silences, till,
        unburied, visits, wake_token;
    calls claiming, claims, conversation, guarding;
}

handler! {
    following: FollowingHandler;
    changes chain, channels, diary, funds, recovery, towers, unburied;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, incoming,
        last_height, link, numbers, offered_early, outgoing, ownership, relays, unopened, visits,
        waits;
    reads accepted, link_history, purses, silences, till, wake_token;
    calls claims, closes, closing, judging, learning, money, redialling, reorgs, scanning,
        suspecting, unlocking, visiting, yielding;
}

handler! {
    funding: FundingHandler;
    changes channels, funds, incoming, link, towers, unburied;
    lends backup_fetch, chain, closed_claims, diary_calls, directory, directory_lookup, last_height,
        offered_early, outgoing, patience, recovery, relays, search, silences, unopened, visits,
        waits;
    reads accepted, diary, link_history, ownership, purses, wake_token;
    calls choosing, closing, consulting, conversation, money, paying, redialling;
}

handler! {
    inquiring: InquiringHandler;
    changes chain, link;
    lends backup_fetch, channels, closed_claims, diary_calls, directory_lookup, incoming, numbers,
        towers, unopened, waits;
    reads accepted, directory, funds, link_history, outgoing, recovery, relays, silences, till,
        unburied, visits, wake_token;
    calls conversation, receiving, unlocking;
}

handler! {
    vouching: VouchingHandler;
    changes diary, incoming, link, outgoing;
    reads chain, channels, directory, funds, last_height, ownership, recovery, relays, silences,
        towers, unburied, visits, wake_token;
    calls conversation, payments;
}

handler! {
    greeting: GreetingHandler;
    changes link, towers;
    lends backup_fetch, chain, channels, closed_claims, diary, diary_calls, directory_lookup, funds,
        incoming, last_height, numbers, offered_early, outgoing, ownership, recovery, relays,
        unburied, unopened, visits, waits;
    reads accepted, directory, link_history, purses, silences, till, wake_token;
    calls closing, conversation, inquiring, offering, paying, suspecting, vouching, yielding;
}

handler! {
    opening: OpeningHandler;
    changes channels, funds, link, patience, unburied;
    lends backup_fetch, chain, closed_claims, diary, diary_calls, directory, directory_lookup,
        incoming, last_height, numbers, offered_early, outgoing, ownership, recovery, relays,
        search, silences, towers, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls asking, choosing, conversation, following, funding, money, payments, redialling, scanning,
        vouching, yielding;
}

handler! {
    rechecking: RecheckingHandler;
    changes chain, channels, funds, recovery, unburied;
    lends backup_fetch, closed_claims, diary, diary_calls, directory, directory_lookup, incoming,
        last_height, link, numbers, offered_early, outgoing, ownership, patience, relays, search,
        silences, towers, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls closing, following, funding, reorgs, scanning;
}

handler! {
    spending: SpendingHandler;
    changes chain, channels, diary, funds, patience, unburied;
    lends backup_fetch, closed_claims, diary_calls, directory, directory_lookup, incoming,
        last_height, link, numbers, offered_early, outgoing, ownership, recovery, relays, search,
        silences, towers, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls backups, choosing, closing, money, rechecking, redialling, scanning;
}

handler! {
    ordering: OrderingHandler;
    changes funds, numbers, outgoing;
    lends backup_fetch, chain, channels, closed_claims, diary, diary_calls, directory,
        directory_lookup, incoming, last_height, link, offered_early, ownership, patience, recovery,
        relays, search, silences, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls money, payments, scanning, spending;
}

handler! {
    overruling: OverrulingHandler;
    changes chain, channels, ownership, purses;
    lends backup_fetch, closed_claims, diary, diary_calls, directory, directory_lookup, funds,
        incoming, link, outgoing, recovery, relays, towers, unburied, unopened, visits, waits;
    reads link_history, numbers, silences, wake_token;
    calls closing, recovering, yielding;
}

handler! {
    presigning: PresigningHandler;
    changes link;
    reads chain, channels, directory, funds, incoming, last_height, outgoing, ownership, recovery,
        relays, silences, towers, unburied, visits, wake_token;
    calls conversation, payments;
}

handler! {
    updating: UpdatingHandler;
    changes channels, incoming, link, patience;
    lends backup_fetch, closed_claims, diary, diary_calls, directory_lookup, last_height, numbers,
        offered_early, outgoing, towers, unopened, visits, waits;
    reads accepted, chain, directory, funds, link_history, ownership, purses, recovery, relays,
        silences, till, unburied, wake_token;
    calls claiming, claims, conversation, heights, offering, paying, receiving, redialling, speed,
        vouching;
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
    accepting: AcceptingHandler;
    changes accepted, till;
    reads chain, channels, diary, directory, funds, incoming, last_height, link, outgoing,
        ownership, recovery, relays, silences, towers, unopened;
    calls heights, takings;
}

handler! {
    cancelling: CancellingHandler;
    changes outgoing;
    reads channels, funds, link, ownership, relays, unburied, visits, wake_token;
    calls conversation;
}

handler! {
    ticketing: TicketingHandler;
    changes link, outgoing;
    reads backup_fetch, chain, channels, directory, funds, incoming, last_height, link_history,
        ownership, recovery, relays, silences, towers, unburied, visits, wake_token;
    calls conversation, payments, speed;
}

handler! {
    waking: WakingHandler;
    changes link, wake_token;
    reads channels, funds, ownership, relays, unburied, visits;
    calls conversation;
}

handler! {
    watching: WatchingHandler;
    changes chain, funds, incoming;
    lends backup_fetch, channels, closed_claims, diary, diary_calls, directory, directory_lookup,
        last_height, link, numbers, offered_early, outgoing, ownership, patience, recovery, relays,
        search, silences, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls anchoring, asking, choosing, closes, following, money, offering, opening, recalling,
        rechecking, recovering, scanning, spending, suspecting;
}

handler! {
    writing: WritingHandler;
    changes diary, diary_calls, link;
    lends backup_fetch, chain, channels, closed_claims, directory, directory_lookup, funds,
        incoming, last_height, numbers, offered_early, outgoing, ownership, patience, recovery,
        relays, search, silences, towers, unburied, unopened, visits, waits;
    reads accepted, link_history, purses, till, wake_token;
    calls backups, conversation, heights, learning, noting, opening, paying, reading, speed;
}

/// Those that the root calls.
impl Parts {
    reorgs!(pub);
    conversation!(pub);
    backups!(pub);
    heights!(pub);
    features!(pub);
    money!(pub);
    payments!(pub);
    speed!(pub);
    standing!(pub);
    closing!(pub);
    judging!(pub);
    offering!(pub);
    receiving!(pub);
    paying!(pub);
    abandoning!(pub);
    announcing!(pub);
    learning!(pub);
    refreshing!(pub);
    repaying!(pub);
    suspecting!(pub);
    locating!(pub);
    consulting!(pub);
    attesting!(pub);
    bequeathing!(pub);
    redialling!(pub);
    visiting!(pub);
    choosing!(pub);
    claiming!(pub);
    noting!(pub);
    scanning!(pub);
    yielding!(pub);
    recovering!(pub);
    reading!(pub);
    anchoring!(pub);
    declining!(pub);
    selling!(pub);
    dialling!(pub);
    fetching!(pub);
    guarding!(pub);
    unlocking!(pub);
    funding!(pub);
    inquiring!(pub);
    vouching!(pub);
    greeting!(pub);
    opening!(pub);
    ordering!(pub);
    overruling!(pub);
    presigning!(pub);
    updating!(pub);
    accepting!(pub);
    notes!(pub);
    purse!(pub);
    cancelling!(pub);
    ticketing!(pub);
    waking!(pub);
    watching!(pub);
    writing!(pub);
}

#[cfg(test)]
impl Parts {
    asking!(pub);
    recalling!(pub);
}
