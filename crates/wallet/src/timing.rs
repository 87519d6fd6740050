//! How long the wallet waits for each thing.

use crate::backoff::Backoff;
use crate::retries::Retries;

// The link to the relay

/// What a healthy relay may add to a round trip.
pub(crate) const SERVICE_MS: u64 = 600;
/// The least that a dial takes at 8 kbit/s.
pub(crate) const NARROW_DIAL_MS: u64 = 900;
/// An earlier relay is passed over after this much talk, since it could talk for ever.
pub(crate) const PASSING_MS: u64 = 10_000;
/// An idle link is pinged ever more rarely, within these bounds. A new leader makes itself known
/// sooner, and the longest still leaves a payee its 30 s where that news is lost.
pub(crate) const IDLE_PING_MS: (u64, u64) = (500, 20_000);
/// The first ping of a phone that has paid, and awaits nothing.
pub(crate) const PAYERS_PING_MS: u64 = 7000;
/// What a link that may carry only 8 kbit/s is given for the next frame, and for what is ahead of it.
pub(crate) const SLOW_FRAME_MS: u64 = 3000;
/// There the dial's further hellos, by both ways and to all replicas, are still queued when it is answered.
pub(crate) const DIAL_REST_MS: u64 = 5000;
/// There the longest first answer to a hello takes this long.
pub(crate) const FIRST_ANSWER_MS: u64 = 15_000;
/// On a narrow link, a ping and its pong with their headers take a quarter of a second.
pub(crate) const NARROW_PING_MS: u64 = 2500;
/// A relay that was busy so lately may still be. It covers the longest pause between pings.
pub(crate) const BUSY_MEMORY_MS: u64 = IDLE_PING_MS.1;
/// What such a relay may add to a pong, and what any may on a quiet connection.
pub(crate) const BUSY_PONG_MS: u64 = 3000;
/// So that no relay can keep a phone dialling without a pause.
pub(crate) const SOONEST_RETURN_MS: u16 = 1000;
/// A connection that has lasted this long shows that earlier silences had another cause.
pub(crate) const STEADY_MS: u64 = 5000;
/// A failover takes about a second, so the first pauses before another dial do not grow.
pub(crate) const DIAL_RETRIES: Retries = Retries::after(10, (150, 7500));
/// For a phone that had nothing to do. Its hellos are then no further apart than its pings were.
pub(crate) const IDLE_DIAL_RETRIES: Retries = Retries::after(10, (150, 12_000));
/// A failover is over by then. A relay that is silent for longer is more likely swamped.
pub(crate) const EAGER_MS: u64 = 4000;
/// A claim with less time left cannot wait out the pauses of a few sparing dials.
pub(crate) const NEAR_DEADLINE_MS: u64 = 120_000;
/// A connection that has carried only pings for this long has nothing under way.
pub(crate) const QUIET_MS: u64 = 4000;
/// For a wallet that has never reached its relay.
pub(crate) const GUESS_MS: u64 = 500;
/// The longest that promise 3 covers. A longer one was more likely an outage than the link.
pub(crate) const LONGEST_ROUND_TRIP_MS: u64 = 3000;

// Choosing, visiting and looking up relays

/// For a relay to sign a funding, or to close a restored wallet's channel: five round trips on the
/// slowest link, and as long again.
pub(crate) const CHANNEL_PATIENCE_MS: u64 = 20_000;
/// A relay that has neither answered nor refused by then is compared with the chain.
pub(crate) const DOUBT_MS: u64 = 1000;
/// The network may have been gone for most of a longer gap between two answers of the chain.
pub(crate) const MAX_GAP_MS: u64 = 4000;
/// Beside its round trips, what a sound opening may take.
pub(crate) const OPENING_MS: u64 = 2000;
/// Between two writes of how long a relay that answers has given no channel.
pub(crate) const COUNT_MS: u64 = 1000;
/// A relay that had no channel to give may have one soon.
pub(crate) const SHORT_SHUN_MS: u64 = 60_000;
/// Each stuck funding costs the phone a transaction.
pub(crate) const LONG_SHUN_MS: u64 = 3_600_000;
/// A relay's silence before the first call, beside its dial. And a call's before the next, beside two
/// round trips. A failover takes less.
pub(crate) const SILENCE_MS: u64 = 2000;
/// Two round trips of the slowest link, whatever the last one was like. A call would clog a narrow one.
pub(crate) const SLOW_DIAL_MS: u64 = 6000;
/// A wake's silence is stored early, as the wake may end at any moment. Two round trips come on top
/// of the first bound.
pub(crate) const GLANCE_MS: (u64, u64) = (200, 800);
/// What such a wake stores as its wait, if nothing else has. After any wait the next wake asks at once.
pub(crate) const SILENT_WAKE_MS: u64 = 1;
/// What an idle phone adds to a server's silence, before it troubles others: from one to five minutes.
/// It differs by `lot`, as all of a server's phones lose it together.
pub(crate) fn idle_silence_ms(lot: u8) -> u64 {
    60_000 + 240_000 * u64::from(lot) / 256
}
/// Between a round's calls. If so many sources are silent too, the network is more likely at fault.
pub(crate) const LOOKUP_RETRIES: Retries = Retries::after(8, (10_000, 80_000));
/// After a round's last call.
pub(crate) const ROUND_RETRIES: Retries = Retries::after(1, (10_000, 80_000));
/// What that pause gains when a tower has said that there is no later directory.
pub(crate) const TOWERS_WORD_MS: u64 = 40_000;
/// The pause between visits in one coverage doubles within these bounds.
pub(crate) const VISIT_BACKOFF: Backoff = Backoff::between(2000, 64_000);

// Paying and receiving

/// A newer height is worth a write when the stored one is this old.
pub(crate) const HEIGHT_KEPT_MS: u64 = 600_000;
/// What the offers that stand may take on the link.
pub(crate) const OFFER_BATCH_MS: u64 = 4000;
/// A shorter time is mostly the error in the round trip.
pub(crate) const LEAST_TOOK_MS: u64 = 250;
/// Promise 3. A sync waits this long after its own claims, and leaves later verdicts to the next.
pub(crate) const VERDICT_WAIT_MS: u64 = 30_000;

// Opening, closing and the chain

/// While the chain fails, the pause between questions that can wait doubles within these bounds.
pub(crate) const CHAIN_BACKOFF: Backoff = Backoff::between(1000, 64_000);
/// The least of them after a question that timed out, which has cost every replica a connection.
pub(crate) const SILENT_CHAIN_MS: u64 = 32_000;
/// Promise 3. Letters that are still there after it may never be claimed.
pub(crate) const LETTERS_FIRST_MS: u64 = 30_000;
/// Before a relay that has refused a channel is asked again.
pub(crate) const REFUSAL_PAUSE_MS: u64 = 3000;
/// For the relay to store a funding and broadcast it.
pub(crate) const BROADCAST_MS: u64 = 100;

// Towers

/// A claim tries its next route after this, or two blocks. A late quorum still counts.
pub(crate) const CLAIM_WAIT_MS: u64 = 2000;
/// Between answers the phone counts blocks by its clock. Towers enforce the deadline themselves.
pub(crate) const HEIGHT_LIFETIME_MS: u64 = 60_000;
/// An answer that took longer was held up, and would shorten a payment's life by as much.
pub(crate) const NEWS_MS: u64 = 15_000;
/// A phone with no use for the height asks only to hear of a close.
pub(crate) const IDLE_QUESTION_MS: u64 = 600_000;
/// A phone that has had no word from its towers for this long after it was due reads the chain.
pub(crate) const UNHEARD_MS: u64 = 20_000;
/// Records that stay owed this long go directly.
pub(crate) const OWED_PATIENCE_MS: u64 = 4000;
/// Honest towers' heights differ by no more than the blocks of this long, and one on its way.
pub(crate) const TOWER_SKEW_MS: u64 = 5000;
/// Between tries to leave records with towers. The budget takes four groups both ways.
pub(crate) const ROUTE_RETRIES: Retries = Retries::after(8, (2000, 8000));
/// The same for a mere question. The budget gets a phone past three dead groups, and the longest pause
/// leaves its answer time before the phone reads the chain.
pub(crate) const QUESTION_RETRIES: Retries = Retries::after(4, (4000, 16_000));
/// From a question's failure through the relay to the first dial of towers for one.
pub(crate) const FIRST_CALL_MS: u64 = 4000;
/// Between later such dials, each of which costs towers more than a whole wake. It doubles twice each time.
pub(crate) const CALL_RETRIES: Retries = Retries::after(0, (16_000, 256_000));
/// The most that an envelope's size adds to the wait for the relay (R19). An honest relay shows no
/// more letters than the link carries in this time, and their record is smaller.
pub(crate) const RELAYED_TRANSFER_MS: u64 = 4000;
/// After this the phone dials the group again, beside its payments.
pub(crate) const SILENCE_RECHECK_MS: u64 = 600_000;
/// In case its wakes are all too short for that.
pub(crate) const SILENCE_LAPSE_MS: u64 = 7 * 24 * 3_600_000;

// Restoring

/// What a first call for a backup may take, beside the time for its bytes.
pub(crate) const BACKUP_PATIENCE_MS: u64 = 10_000;
/// It doubles with each failure.
pub(crate) const BACKUP_PATIENCE: Backoff = Backoff::between(BACKUP_PATIENCE_MS, 40_000);
/// Between calls to one relay.
pub(crate) const BACKUP_RETRIES: Retries = Retries::after(1, (1000, 16_000));
/// Once one relay has known the phone, the silent ones are waited for only this long.
pub(crate) const BACKUP_STRAGGLERS_MS: u64 = 3000;

// The diary

/// Between tries to store a page. Once the budget is spent, a sync waits no longer.
pub(crate) const PAGE_RETRIES: Retries = Retries::after(4, (1000, 16_000));
/// From the last answer of any tower, as all of them share the phone's link. It doubles with each
/// failure. The first covers a greeting, which takes two round trips of the slowest link.
pub(crate) const READ_PATIENCE: Backoff = Backoff::between(SLOW_DIAL_MS + 1000, 28_000);
/// Once every group has a quorum. The last tower has more only if one of those lies or has lost pages.
pub(crate) const READ_STRAGGLERS_MS: u64 = 500;
/// A tower is as near as the chain. If none has answered so long after that, a restore goes on.
pub(crate) const ALL_SILENT_MS: u64 = 1500;
/// Between calls to one tower.
pub(crate) const READ_RETRIES: Retries = Retries::after(1, (1000, 64_000));
/// A portion that comes within this time is followed by one of twice its size.
pub(crate) const QUICK_READ_MS: u64 = 2500;
/// A phone that stays online asks each group that has its records this often.
pub(crate) const RECOUNT_MS: u64 = 3_600_000;
/// A tower closes the link of a phone that asks 64 times in a second.
pub(crate) const GAP_MS: u64 = 20;
/// What earlier pages have already is told over many spells, so that it holds no sync up for long.
pub(crate) const SPELL_MS: u64 = 60_000;
/// With no session for so long at most, pages go directly. All of a relay's phones lose theirs together.
pub(crate) const SESSION_PATIENCE_MS: u64 = 8000;
/// However long the relay's stalls have made the link's patience (R19).
pub(crate) const MAX_ROUND_TRIP_MS: u64 = 4000;
