//! How long a user gives a payee, and the expiry that follows from that.

use std::fmt;
use std::str::FromStr;

use tallyfern_wire::Height;
use tallyfern_wire::deadlines::{DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS, Margins};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;

use crate::records::outgoing::Expiry;

/// For the payment to be saved, and for a payee that is awake to be paid: 30 s.
const LEAST_BLOCKS_TO_COLLECT: Height = 15;
const UNITS: [(char, u64); 4] = [('d', 86_400), ('h', 3600), ('m', 60), ('s', 1)];

/// How many blocks later than its locking a payment's life may start: 1% of its time to collect.
pub(crate) fn leeway(life: Height, margins: Margins) -> Height {
    (margins.blocks_to_collect(life) / 100).min(MAX_EXPIRY_BLOCKS.saturating_sub(life))
}

/// A life starts so many blocks after its offer, so that a payer who is soon back need only sign.
pub(crate) fn head_start(life: Height, margins: Margins) -> Height {
    leeway(life, margins) / 2
}

/// Whole seconds, written like `2h` or `1d12h`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(u64);

impl Span {
    pub fn from_seconds(seconds: u64) -> Self {
        Self(seconds)
    }

    /// Rounded down.
    pub fn of_blocks(blocks: Height, block_ms: u64) -> Self {
        Self(u64::from(blocks).saturating_mul(block_ms) / 1000)
    }

    pub fn duration(self) -> std::time::Duration {
        std::time::Duration::from_secs(self.0)
    }

    pub fn seconds(self) -> u64 {
        self.0
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error, PartialEq, Eq)]
#[error("give a time in days, hours, minutes or seconds, such as 2h, 45m or 1d12h")]
pub struct SpanError;

impl FromStr for Span {
    type Err = SpanError;

    fn from_str(text: &str) -> Result<Self, SpanError> {
        let (mut rest, mut seconds) = (text, None::<u64>);
        for (unit, unit_seconds) in UNITS {
            let Some((digits, after)) = rest.split_once(unit) else { continue };
            if digits.is_empty() || !digits.bytes().all(|it| it.is_ascii_digit()) {
                return Err(SpanError);
            }
            // Too many digits make a time that is too long, which has its own error.
            let part = digits.parse().unwrap_or(u64::MAX).saturating_mul(unit_seconds);
            (rest, seconds) = (after, Some(part.saturating_add(seconds.unwrap_or(0))));
        }
        seconds.filter(|_| rest.is_empty()).map(Self).ok_or(SpanError)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut left = self.0;
        for (unit, unit_seconds) in UNITS {
            if left >= unit_seconds || (self.0 == 0 && unit_seconds == 1) {
                write!(f, "{}{unit}", left / unit_seconds)?;
            }
            left %= unit_seconds;
        }
        Ok(())
    }
}

/// What a user asks of a payment's life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Life {
    /// The payee has 43,200 blocks to collect it: a day.
    #[default]
    Usual,
    /// From the locking to the cutoff.
    CollectWithin(Span),
    /// From the locking to the expiry.
    Blocks(Height),
}

#[derive(Clone, Copy, Debug, thiserror::Error, PartialEq, Eq)]
pub enum LifeError {
    #[error("the time to collect must be from {least} to {most}")]
    Span { least: Span, most: Span },
    #[error(
        "the expiry must be from {least} to {MAX_EXPIRY_BLOCKS} blocks, as the payee cannot \
         collect in the last {cutoff_blocks}"
    )]
    Blocks { least: Height, cutoff_blocks: Height },
}

/// A [`Life`] on one network, counted from the payment's locking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lifetime {
    blocks: Height,
    to_collect: Span,
    to_expiry: Span,
}

impl Lifetime {
    fn of(blocks: Height, directory: &Directory) -> Self {
        let [to_collect, to_expiry] = [directory.margins.blocks_to_collect(blocks), blocks]
            .map(|it| Span::of_blocks(it, directory.block_ms.max(1)));
        Self { blocks, to_collect, to_expiry }
    }

    /// What a payment of `invoice` gets, whose payee may ask for more.
    #[must_use]
    pub fn for_payee(self, invoice: &Invoice, directory: &Directory) -> Self {
        Self::of(lengthened(self.blocks, invoice, directory), directory)
    }

    /// For an [`Order`](crate::Order).
    pub fn expiry(self) -> Expiry {
        Expiry::After(self.blocks)
    }

    pub fn blocks(self) -> Height {
        self.blocks
    }

    /// A payment that is still held is then refunded.
    pub fn to_collect(self) -> Span {
        self.to_collect
    }

    /// One that was in mid-claim is decided by then too.
    pub fn to_expiry(self) -> Span {
        self.to_expiry
    }
}

impl Life {
    /// Refuses a life that leaves the payee no time, or that no relay would hold.
    pub fn on(self, directory: &Directory) -> Result<Lifetime, LifeError> {
        let (cutoff_blocks, block_ms) =
            (directory.margins.cutoff_blocks(), directory.block_ms.max(1));
        Ok(Lifetime::of(self.blocks(cutoff_blocks, block_ms)?, directory))
    }

    fn blocks(self, cutoff_blocks: Height, block_ms: u64) -> Result<Height, LifeError> {
        match self {
            Self::Usual => Ok(DEFAULT_EXPIRY_BLOCKS + cutoff_blocks),
            Self::Blocks(blocks) => {
                let least = LEAST_BLOCKS_TO_COLLECT + cutoff_blocks;
                let is_fit = (least..=MAX_EXPIRY_BLOCKS).contains(&blocks);
                is_fit.then_some(blocks).ok_or(LifeError::Blocks { least, cutoff_blocks })
            }
            Self::CollectWithin(span) => {
                let least_ms = u64::from(LEAST_BLOCKS_TO_COLLECT).saturating_mul(block_ms);
                let least = Span(least_ms.div_ceil(1000));
                let most = Span::of_blocks(MAX_EXPIRY_BLOCKS - cutoff_blocks, block_ms);
                let blocks = Height::try_from(span.0.saturating_mul(1000).div_ceil(block_ms));
                let blocks = blocks.ok().filter(|_| (least..=most).contains(&span));
                blocks.map(|it| it + cutoff_blocks).ok_or(LifeError::Span { least, most })
            }
        }
    }
}

/// `life` counts to the expiry. The payee bears the loss if it is too short, so the longer wish holds.
fn lengthened(life: Height, invoice: &Invoice, directory: &Directory) -> Height {
    let asked = directory.blocks_asked_by(invoice);
    asked.map_or(life, |it| life.max(it + directory.margins.cutoff_blocks()))
}

impl Expiry {
    /// A payment gets the longer of its payer's time and the one that `invoice` asks for.
    pub(crate) fn lengthened_for(self, invoice: &Invoice, directory: &Directory) -> Self {
        match self {
            Self::After(life) => Self::After(lengthened(life, invoice, directory)),
            Self::At(_) => self,
        }
    }
}

/// The blocks that a payee's invoices name, if it wants `span` to collect in.
pub(crate) fn blocks_to_ask(span: Span, directory: &Directory) -> Result<Height, LifeError> {
    let [least, most] = [LEAST_BLOCKS_TO_COLLECT, directory.longest_collect()]
        .map(|it| Span::of_blocks(it, directory.block_ms));
    let lifetime = Life::CollectWithin(span).on(directory).ok().filter(|_| span <= most);
    let lifetime = lifetime.ok_or(LifeError::Span { least, most })?;
    Ok(directory.margins.blocks_to_collect(lifetime.blocks))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn within(text: &str) -> Result<Height, String> {
        let life = Life::CollectWithin(text.parse().map_err(|it: SpanError| it.to_string())?);
        life.blocks(1200, 2000).map_err(|it| it.to_string())
    }

    #[test]
    fn the_payee_gets_all_the_time_that_is_asked_and_a_day_by_default() {
        assert_eq!(Life::Usual.blocks(1200, 2000), Ok(44_400));
        assert_eq!(within("1d"), Ok(44_400));
        assert_eq!(within("2h"), Ok(4800));
        assert_eq!(within("1h30m"), within("90m"));
        assert_eq!(within("31s"), Ok(1216));
    }

    #[test]
    fn a_life_out_of_range_is_refused_with_the_limits_that_work() {
        for text in ["0s", "29s", "30d", "99999999999999999999999d1s"] {
            let refusal = "the time to collect must be from 30s to 29d23h20m";
            assert_eq!(within(text), Err(refusal.into()));
        }
        assert_eq!((within("30s"), within("29d23h20m")), (Ok(1215), Ok(MAX_EXPIRY_BLOCKS)));
        let refusal = LifeError::Blocks { least: 1215, cutoff_blocks: 1200 };
        assert_eq!(Life::Blocks(1214).blocks(1200, 2000), Err(refusal));
        assert_eq!(Life::Blocks(1215).blocks(1200, 2000), Ok(1215));
    }

    #[test]
    fn a_time_needs_whole_numbers_and_units_in_order() {
        for text in ["", "2", "h", "1.5h", "-2h", "+2h", "2 h", "30m1h", "1h1h", "2h5", "2w"] {
            assert_eq!(text.parse::<Span>(), Err(SpanError), "{text}");
        }
    }
}
