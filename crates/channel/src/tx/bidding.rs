//! What to pay for a transaction now. A function of the chain alone, so that towers agree.

use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::deadlines::{CONFIRM_BLOCKS, SETTLE_BLOCKS};
use tallyfern_wire::{Amount, Height};

use super::ChainView;
use super::scripts::Wait;

/// No report of the going rate makes a node pay more.
const MAX_FEE_RATE: Amount = 1024 * USUAL_FEE_RATE;
/// Where patient bids start.
pub(crate) const PATIENT_FEE_RATE: Amount = 2 * USUAL_FEE_RATE;
/// Where the bids of a race start.
pub(crate) const RACE_FEE_RATE: Amount = 4 * USUAL_FEE_RATE;
/// As far as the passing of time alone raises a bid.
const MAX_BLIND_FEE_RATE: Amount = 64 * USUAL_FEE_RATE;
/// Long enough for a whole relay's breaches to clear. Until then the going rate is likely to be
/// that of other penalties, and following it would only replace them all at every block.
const PATIENCE_BLOCKS: Height = 32;
/// About what a hold has left when the latest preimage comes. Only that part of its window counts
/// where time alone raises a bid.
const HOLD_BLOCKS: Height = 256;
/// With this few blocks left, even a short window is pressing.
const PRESSING_BLOCKS: Height = 8;
/// Without a deadline, the most that is paid doubles this often.
const LEISURE_BLOCKS: Height = 64;

/// The blocks in which a transaction must confirm.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    /// The tip at which it could first be offered.
    pub from: Height,
    /// The last block in which nobody else can take the output.
    pub deadline: Height,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Urgency {
    /// Nobody else can ever take the output.
    None { from: Height },
    /// A penalty, with a long window.
    Patient(Window),
    /// A hold's preimage can come at any time, so the age of its window shows no failed bid.
    Hold(Window),
    /// A claim or trunk lock, which outranks penalties.
    Race(Window),
}

/// A fee, and how much of it has to come from outside the channel.
pub(crate) struct Bid {
    pub fee: Amount,
    pub shortfall: Amount,
}

impl Urgency {
    /// For a transaction of `vbytes`, which can pay up to `funds` by itself.
    pub fn bid(self, vbytes: u64, funds: Amount, chain: &ChainView) -> Bid {
        let (window, floor, patience) = match self {
            Urgency::None { from } => {
                let doublings = (chain.tip.saturating_sub(from) / LEISURE_BLOCKS).min(16);
                let rate = going_rate(chain).min(USUAL_FEE_RATE << doublings);
                let fee = (rate * vbytes).min(funds / 8).max(USUAL_FEE_RATE * vbytes);
                return Bid { fee: fee.min(funds), shortfall: 0 };
            }
            Urgency::Patient(window) | Urgency::Hold(window) => {
                (window, PATIENT_FEE_RATE, PATIENCE_BLOCKS)
            }
            Urgency::Race(window) => (window, RACE_FEE_RATE, 0),
        };
        let length = window.deadline.saturating_sub(window.from).max(1);
        let left = window.deadline.saturating_sub(chain.tip).clamp(1, length);
        let span = if matches!(self, Urgency::Hold(_)) { length.min(HOLD_BLOCKS) } else { length };
        let halvings = (span / left).max(1).ilog2().min(8);
        let mut rate = (floor << (2 * halvings)).min(MAX_BLIND_FEE_RATE);
        if length - left >= patience.min(length / 4) {
            rate = rate.max(going_rate(chain));
        }
        let pressing = left <= (length / 2).max(PRESSING_BLOCKS);
        let priced_out = chain.fee_rate.clamp(USUAL_FEE_RATE, MAX_FEE_RATE) * vbytes > funds;
        let shortfall = if pressing && priced_out { going_rate(chain) * vbytes - funds } else { 0 };
        Bid { fee: (rate * vbytes).min(funds), shortfall }
    }
}

/// Rounded up to a power of two, so that nodes with slightly different reports bid the same.
pub(crate) fn going_rate(chain: &ChainView) -> Amount {
    chain.fee_rate.clamp(USUAL_FEE_RATE, MAX_FEE_RATE).next_power_of_two()
}

impl Window {
    /// Whether a dearer bid can be put off for another block. It must still be final in time, and
    /// nobody can count on being awake at the end of a long window.
    pub fn can_wait(self, tip: Height) -> bool {
        let patience = self.from.saturating_add(PATIENCE_BLOCKS);
        tip < patience.max(self.from.midpoint(self.deadline)) && tip + SETTLE_BLOCKS < self.deadline
    }

    /// Whether it is in the last of so many `parts`, or in its last few blocks.
    pub fn is_in_last(self, parts: Height, tip: Height) -> bool {
        let part = self.deadline.saturating_sub(self.from) / parts;
        self.deadline.saturating_sub(tip) <= part.max(PRESSING_BLOCKS)
    }

    /// For a timeout, which races a late preimage from its first block.
    pub fn at_once(from: Height) -> Self {
        Self { from, deadline: from.saturating_add(CONFIRM_BLOCKS) }
    }
}

impl Wait {
    /// For the side that does not have to wait, on an output that confirmed at `confirmed`.
    pub fn window(self, confirmed: Height) -> Window {
        Window { from: confirmed, deadline: self.first_tip(confirmed) }
    }

    /// The first tip at which the side that waits can offer its spend.
    pub fn first_tip(self, confirmed: Height) -> Height {
        let delayed = confirmed.saturating_add(Height::from(self.blocks).saturating_sub(1));
        delayed.max(self.until)
    }
}

/// Groups the penalties of one breach. They share a transaction, and so a
/// block slot, until half the window has gone. Then each goes alone, so that a cheater who keeps
/// a rival spend of one output in the mempool cannot shield the others with it.
pub(crate) fn together_or_apart<T>(parts: Vec<(T, Window)>, tip: Height) -> Vec<(Vec<T>, Window)> {
    let first = parts.iter().map(|&(_, window)| window).min_by_key(|window| window.deadline);
    let Some(first) = first else { return Vec::new() };
    if tip < first.from.midpoint(first.deadline) {
        return vec![(parts.into_iter().map(|(part, _)| part).collect(), first)];
    }
    parts.into_iter().map(|(part, window)| (vec![part], window)).collect()
}
