//! The bounds that both ends of a link enforce.

use crate::Amount;

/// Sent in every handshake. Nodes with different versions refuse each other, so it rises only in a
/// release that changes messages. Others add [optional features](crate::features).
pub const PROTOCOL_VERSION: u8 = 8;

/// The largest frame between a phone and a server.
pub const MAX_PHONE_FRAME_BYTES: usize = 256 * 1024;
/// The largest frame between two servers.
pub const MAX_SERVER_FRAME_BYTES: usize = 4 * 1024 * 1024;

/// A relay ends a frame to a phone once it is this long. It then takes about a second at 8 kbit/s.
pub const SMALL_FRAME_BYTES: usize = 1024;
/// A batch's letters may take this long. Claiming them takes about as long again.
pub const LETTER_BATCH_MS: u64 = 4000;
/// What a link has shown holds over a nap this long. After a longer one the phone may be on another.
pub const NAP_MS: u64 = 60_000;
/// From this round trip on, a link is slow.
pub const SLOW_LINK_MS: u64 = 700;
/// On a slower link a channel is not spliced for its kind alone. If that splice were cut short, the
/// next wake's payments would take over 30 s.
pub const MAX_RENEWAL_ROUND_TRIP_MS: u64 = 1600;

/// Messages in one frame.
pub const MAX_FRAME_MESSAGES: usize = 4096;

/// All the money that the chain can hold.
pub const MAX_AMOUNT: Amount = 21_000_000 * 100_000_000;
pub const MAX_MEMO_BYTES: usize = 140;

/// In one claim lock. Script's stack limit makes a lock of about twice this size unclaimable.
pub const MAX_CLAIM_HASHES: usize = 500;
/// Payments of different urgency need different windows, and so different locks.
pub const MAX_CLAIM_LOCKS: usize = 4;
/// In all the claim locks of one state.
pub const MAX_CLAIMED_PAYMENTS: usize = MAX_CLAIM_LOCKS * MAX_CLAIM_HASHES;
/// Payments that one phone can have held at once.
pub const MAX_HOLDS: usize = 8192;
/// Locks in flight on one trunk, in each direction.
pub const MAX_TRUNK_LOCKS: usize = 2048;
/// Entries in any one list of a message.
pub const MAX_BATCH: usize = 500;
/// Unclaimed letters that a relay shows its phone at once. The rest follow as these are claimed.
pub const MAX_ANNOUNCED_LETTERS: usize = 2 * MAX_CLAIMED_PAYMENTS;
/// Payments waiting for one phone.
pub const MAX_MAILBOX: usize = 100_000;
