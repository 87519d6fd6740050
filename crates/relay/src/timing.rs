//! How long the relay waits for each thing, and which waits must be shorter than which.
//!
//! The deadlines that phones and relays must agree on are in `tallyfern_wire::deadlines`.

use tallyfern_wire::Height;
use tallyfern_wire::deadlines::{
    BURIED_BLOCKS, DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS, SETTLE_BLOCKS,
};

// Sessions.

/// How long the greeting waits for a quorum of towers, so that the height can ride on it. A greeting
/// without it costs its phone's offers and letters more than a round trip, and busy towers take 300 ms.
pub(crate) const GREETING_WAIT_MS: u64 = 450;
/// What a phone may take over an answer, besides the round trip.
pub(crate) const PHONE_ANSWER_MS: u64 = 250;
/// How long a phone gets no draft after it has refused one. Otherwise a stream of letters that do
/// not open could spoil every draft.
pub(crate) const WARY_MS: u64 = 10_000;
/// On a busy relay, how long a delivered hold waits for an update that it can ride on.
pub(crate) const SETTLE_WAIT_MS: u64 = 60_000;
/// The pace at which a session gets forwarding records: about 55 kB a second.
pub(crate) const LOOKUP_RECORD_MS: u64 = 2;
/// How far it can run ahead of that pace.
pub(crate) const LOOKUP_BURST_MS: u64 = 1000;

// The line for the relay's time.

/// A hello that has waited this long is told so, before its phone turns to TCP.
pub(crate) const SHORT_WAIT_MS: u64 = 80;
/// What a caller is first told to wait. Each later wait is the longest that phones take.
pub(crate) const FIRST_WAIT_MS: u16 = 10_000;
/// What a busy relay tells a session. Its payee may be in mid-claim, and must not sit out a dead link.
pub(crate) const SESSION_BUSY_MS: u16 = 4000;
/// A phone is told again when this much of its wait is left.
pub(crate) const BUSY_AHEAD_MS: u64 = 2000;
/// The bounds on when a phone that finds the lobby full may come back.
pub(crate) const COME_BACK_MS: (u16, u16) = (5000, 15_000);
/// A phone that is still awake has dialled again within this of losing its seat.
pub(crate) const REDIAL_MS: u64 = 20_000;
/// Commits that take this long leave little of the 600 ms that a phone allows for a pong.
pub(crate) const BUSY_COMMIT_MS: u64 = 400;
/// A hello with no business stands in line as if it had come this much later.
pub(crate) const IDLE_BEHIND_MS: u64 = 4000;
/// For this long after its greeting, what a phone starts belongs to its wake, and waits no second time.
pub(crate) const WAKE_MS: u64 = 5000;
/// While the brake is on, it keeps the wake's place for this long after the phone first called.
pub(crate) const BRAKED_WAKE_MS: u64 = 30_000;
/// A claim that has waited this long is next, or a stream of nearer deadlines would keep it waiting
/// for ever (promise 3).
pub(crate) const LINE_OVERDUE_MS: u64 = 8000;
/// Between two greetings of phones whose towers are out. Forty relays then bring a tower 40 dials a second.
pub(crate) const STRANDED_GAP_MS: u64 = 125;
/// The same while the relay reaches no other group either. Such a phone may go on to dial them all.
pub(crate) const HOPELESS_GAP_MS: u64 = 500;
/// How far they may run ahead of that pace.
pub(crate) const STRANDED_BURST_MS: u64 = 1000;
/// Such a phone then stands in line all the same, with half of its 30 s left to go round those towers.
pub(crate) const STRANDED_LONGEST_MS: u64 = 15_000;
/// Overload that has lasted this long is no single stall.
pub(crate) const STRAINED_MS: u64 = 500;
/// For this long after such an overload, another wave may follow.
pub(crate) const WAVE_MS: u64 = 12_000;
/// At this backlog of the towers' next to nothing starts. A second more, and phones dial them (R19).
pub(crate) const LONGEST_BACKLOG_MS: u64 = 3000;
/// All of a wake's work has reached its towers so long after its greeting.
pub(crate) const WAKES_WORK_MS: u64 = 2000;
/// Nothing starts for this long after inputs have been queueing.
pub(crate) const OVERLOAD_PAUSE_US: u64 = 20_000;
/// A new leader's links to towers and relays are up by then. A greeting without them would lack the
/// height and the draft, which costs its phone two round trips.
pub(crate) const TAKEOVER_PAUSE_US: u64 = 60_000;
/// By then idle phones have found a new leader by their pings. Until then it summons those with news.
pub(crate) const SUMMONS_MS: u64 = 30_000;
/// A slower commit counts as this slow, so that one hang does not hold claims up for long.
pub(crate) const LONGEST_COMMIT_MS: u64 = 3000;

// Letters and claims.

/// A phone gets twice as many places as it has claimed payments in this long.
pub(crate) const APPETITE_MS: u64 = 5000;
/// This often, refused letters change places with those that were set aside.
pub(crate) const ROTATION_MS: u64 = 4000;
/// How often releases are looked over for a payer's relay that has come back.
pub(crate) const RELEASE_POLL_MS: u64 = 100;
/// The pause before a release that failed is tried again.
pub(crate) const RELEASE_RETRY_MS: u64 = 500;
/// A payer's relay that works has locked a payment or refused it by then.
pub(crate) const RELEASE_OVERDUE_MS: u64 = 2000;
/// How long a batch waits for the locks of its releases: the phone's round trip, which a second batch
/// would cost, within these bounds. Between sites 20 ms apart a lock takes up to 200 ms.
pub(crate) const GATHER_MS: (u64, u64) = (120, 300);
/// On a slow link it waits a quarter of a round trip, up to this.
pub(crate) const SLOW_GATHER_MS: u64 = 750;
/// A wake's first batch also waits for so many usual locks' time, up to the bound. Otherwise busy
/// relays would split most wakes in two, and become busier.
pub(crate) const GATHERED_LOCK_TIMES: u64 = 3;
pub(crate) const LONGEST_GATHER_MS: u64 = 1800;
/// The release, and three steps on the trunk.
pub(crate) const COMMITS_IN_A_LOCK: u64 = 4;
/// A batch waits no longer for the next release of a flight of letters.
pub(crate) const LONGEST_RELEASE_GAP_MS: u64 = 2500;
/// A claim's own margin has room for quicker commits than this, unless the relay is overloaded.
pub(crate) const SLOW_COMMIT_MS: u64 = 800;
/// Blocks that the payee gets to sign and reveal.
pub(crate) const REVEAL_BLOCKS: Height = 2;
/// And on the slowest link. It is less than the cutoff leaves, as one late answer can mislead.
pub(crate) const SLOW_REVEAL_BLOCKS: Height = 5;
/// Expiries this close to the first in line count as just as urgent.
pub(crate) const SAME_URGENCY_BLOCKS: Height = 100;
/// Further than this from its cutoff, a release need not wait for a read of the tip.
pub(crate) const NEAR_CUTOFF_BLOCKS: Height = 100;

// The chain.

/// A read of the tip with no answer by then has failed, unless the chain has proved to be far.
pub(crate) const TIP_READ_MS: u64 = 2000;
/// However far it is. A payee could hardly be paid in time over a longer one.
pub(crate) const LONGEST_TIP_READ_MS: u64 = 20_000;
/// The tip is read about each second. Past this, the relay's height may be old.
pub(crate) const TIP_FRESH_MS: u64 = 4000;
/// A new leader keeps a lock for so many blocks, in which its payee dials again.
pub(crate) const KEPT_LOCK_BLOCKS: Height = 3;
/// The rush after a takeover is over once this many blocks have come.
pub(crate) const STEADY_BLOCKS: Height = 30;
/// For this many blocks the relay sends no rival of a transaction that was final.
pub(crate) const RESTRAINT_BLOCKS: Height = 2 * SETTLE_BLOCKS;

// Towers, peers and witnesses.

/// A tower with no link for this long is down. A new leader has its links by then, and sending all
/// its phones to the towers directly would swamp them.
pub(crate) const TOWER_DOWN_MS: u64 = 1000;
/// A tower that is silent for this long after a mate's answer is passed over, where another group can
/// take the claim. A wrong guess costs that claim one upload more.
pub(crate) const TOWER_LAG_MS: u64 = 240;
/// It is then tried again, as it may be asked nothing meanwhile. A dead tower's link has ended by then.
pub(crate) const TOWER_LAG_KEPT_MS: u64 = 10_000;
/// A phone renews its channel when it finds its records gone. One that is in use does so by then.
pub(crate) const LOST_RECORDS_BLOCKS: Height = MAX_EXPIRY_BLOCKS;
/// With a backlog this long, a group gets no new claim that the channel's second could take sooner.
pub(crate) const SHUNNED_BACKLOG_MS: u64 = 300;
/// A phone's request is late after this, and makes way for its later ones. Its answers still count.
pub(crate) const TOWER_REQUEST_MS: u64 = 3000;
/// A phone's own page usually follows its revocation sooner, and spares the towers a bulletin. The
/// second is for a busy relay, whose phones' pages are late, and whose towers have enough to do.
pub(crate) const BULLETIN_WAIT_MS: (u64, u64) = (2000, 10_000);
/// The first and the longest pause between tries.
pub(crate) const BULLETIN_RETRY_MS: (u64, u64) = (2000, 60_000);
/// On a busy relay, what no payee waits for waits this long for a frame to the same tower or peer.
pub(crate) const RIDE_MS: u64 = 250;
/// That wait and the towers' usual answer together, of the 600 ms that a phone allows them.
pub(crate) const RIDE_AND_ANSWER_MS: u64 = 350;
/// With this little of that time left, it takes any ride.
pub(crate) const LAST_RIDE_MS: u64 = 75;
/// A server that owes an answer for this long does not work. Even in a storm it takes far less.
pub(crate) const SILENT_MS: u64 = 20_000;
/// Witnesses are handed an edition at most this often.
pub(crate) const EDITION_MS: u64 = 1000;
/// How long a start waits for the rest once a witness has answered. A peer dials again within 300 ms.
pub(crate) const STRAGGLER_MS: u64 = 1000;
/// For this long a start keeps the hellos that come meanwhile.
pub(crate) const EARLY_HELLOS_MS: u64 = 2 * STRAGGLER_MS;

// Fundings and room.

/// How long a phone has to answer for a channel that the relay has set coins aside for.
pub(crate) const OFFER_LIFETIME_MS: u64 = 30_000;
/// The pause after a splice that was refused. Coins come free at the next block or two.
pub(crate) const SPLICE_RETRY_MS: u64 = 1000;
/// If the guest has not signed a funding by then, the relay's coins may fund something else.
pub(crate) const UNSIGNED_FUNDING_BLOCKS: Height = 30;
/// A top-up on the slowest link takes less.
pub(crate) const TOP_UP_BLOCKS: Height = 15;
/// A top-up confirms and is used well within this.
pub(crate) const FRESH_TOP_UP_BLOCKS: Height = 30;
/// Unused room may be taken back after this. Its payee has had two more of its hourly wakes.
pub(crate) const UNUSED_TOP_UP_BLOCKS: Height = DEFAULT_EXPIRY_BLOCKS / 12;
/// Room that has not been drawn on for this long is idle.
pub(crate) const IDLE_ROOM_BLOCKS: Height = MAX_EXPIRY_BLOCKS;
/// How long a phone that closes unused channels waits for the next. Each further close doubles it.
pub(crate) const IDLE_WAIT_BLOCKS: Height = 30;
/// How long the relay goes on gathering funds after it has lacked some.
pub(crate) const SHORTAGE_BLOCKS: Height = 15;
/// And after it has rejected a payment, whose payer may try again in a minute.
pub(crate) const REJECTION_BLOCKS: Height = 35;
/// Long enough for an offer that waits for credit to be looked at again, and for a peer to answer.
pub(crate) const CREDIT_HELD_MS: u64 = 3 * INQUIRY_MS;
/// So long an offer waits for a peer's word on credit. That outlasts a failover and a lost site.
pub(crate) const CREDIT_PATIENCE_MS: u64 = 20_000;
/// A payee's relay that has not answered for an offer in this long is asked again.
pub(crate) const INQUIRY_MS: u64 = 1000;
/// How long a coin is kept for the transaction that splits it.
pub(crate) const COIN_SPLIT_BLOCKS: Height = 3;

// Trunks.

/// An opening may keep its coins for this long. They are then free for as long.
pub(crate) const TRUNK_OPENING_BLOCKS: Height = 10;
/// A trunk that has not confirmed in this long is asked for again.
pub(crate) const TRUNK_RETRY_BLOCKS: Height = 10;
/// A retiring trunk carries on for this long, while its successor opens.
pub(crate) const TRUNK_HANDOVER_BLOCKS: Height = 3;
/// A retired trunk that has not closed in this long is pinned.
pub(crate) const TRUNK_PARTING_BLOCKS: Height = 4;
/// A refused payment, cap or top-up counts for this long after it was last asked for.
pub(crate) const WAIT_BLOCKS: Height = 15;
/// A payment that is refused for this long is not just behind others.
pub(crate) const OVERDUE_WAIT_BLOCKS: Height = 2;
/// What a peer was sent in this span of blocks and the last may be sent again.
pub(crate) const FLOW_BLOCKS: Height = 8;
/// A younger trunk is not retired: its funds were wanted there a moment ago.
pub(crate) const YOUNG_TRUNK_BLOCKS: Height = 5;

// Closes.

/// How long a mutual close may take: with a peer, which finishes it at once, and with a phone,
/// which may sleep first.
pub(crate) const MUTUAL_CLOSE_BLOCKS: (Height, Height) =
    (DEFAULT_EXPIRY_BLOCKS / 24, DEFAULT_EXPIRY_BLOCKS);
/// How long a leader waits for the other side's commitment.
pub(crate) const AWAIT_COMMITMENT_BLOCKS: Height = DEFAULT_EXPIRY_BLOCKS / 24;
/// For this long a package that is no longer offered is still known as the close's own.
pub(crate) const OWN_PACKAGE_BLOCKS: Height = 8;
/// How long an ended channel is kept for a phone that may be lost and still needs it.
pub(crate) const BACKUP_BLOCKS: Height = 2 * MAX_EXPIRY_BLOCKS;

const _: () = {
    // A batch looks at its releases again before it stops waiting, and does not wait for a retry.
    assert!(RELEASE_POLL_MS < GATHER_MS.0 && GATHER_MS.1 < RELEASE_RETRY_MS);
    // No batch waits for a relay that is doubted for sitting on a release.
    assert!(GATHER_MS.1 <= SLOW_GATHER_MS && SLOW_GATHER_MS <= LONGEST_GATHER_MS);
    assert!(LONGEST_GATHER_MS < RELEASE_OVERDUE_MS);
    // A letter has had its answer, or its relay is doubted, before it loses its place.
    assert!(RELEASE_RETRY_MS < RELEASE_OVERDUE_MS && RELEASE_OVERDUE_MS < ROTATION_MS);
    assert!(APPETITE_MS < tallyfern_wire::limits::NAP_MS);
    assert!(REVEAL_BLOCKS <= SLOW_REVEAL_BLOCKS);
    // A caller that is dismissed can dial again and take up its old wait.
    assert!((COME_BACK_MS.1 as u64) < REDIAL_MS);
    assert!(BUSY_AHEAD_MS < SESSION_BUSY_MS as u64 && SESSION_BUSY_MS < FIRST_WAIT_MS);
    // A new leader's pause costs no phone a datagram.
    assert!(TAKEOVER_PAUSE_US / 1000 < SHORT_WAIT_MS);
    // A read that is answered in time gives a fresh height.
    assert!(TIP_READ_MS < TIP_FRESH_MS);
    // A greeting does not outwait its question, and one missed answer condemns no tower.
    assert!(GREETING_WAIT_MS < TOWER_REQUEST_MS && TOWER_REQUEST_MS < SILENT_MS);
    // A new leader's first greetings send no phone to its towers.
    assert!(TAKEOVER_PAUSE_US / 1000 + GREETING_WAIT_MS < TOWER_DOWN_MS);
    // Unused room is taken back only after it could have been used, and by a splice before a close.
    assert!(TOP_UP_BLOCKS < FRESH_TOP_UP_BLOCKS && FRESH_TOP_UP_BLOCKS <= UNUSED_TOP_UP_BLOCKS / 2);
    // An ended channel is kept for its phone at least until no reorg can bring it back.
    assert!(BURIED_BLOCKS <= BACKUP_BLOCKS);
};
