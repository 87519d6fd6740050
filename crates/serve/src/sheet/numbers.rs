//! Numbers as spreadsheets in different countries write them.

use std::str::FromStr;

use tallyfern_wire::currency::split_code;
use tallyfern_wire::text::numeral;

use crate::Refusal;

pub const NO_NUMBER: &str = "an amount is a number above 0, written out in full";
/// What stands between thousands, besides the point or the comma.
const GAPS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalMark {
    Point,
    Comma,
}

impl FromStr for DecimalMark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err("it is point or comma"),
        }
    }
}

impl DecimalMark {
    /// The digits with a point, and with no spare zeros behind it. `None` if this mark does not fit.
    fn read(self, number: &str) -> Option<String> {
        let (mark, other) = if self == Self::Point { ('.', ',') } else { (',', '.') };
        let (whole, fraction) = number.split_once(mark).unwrap_or((number, "0"));
        let groups: Vec<_> = whole.split(|it| it == other || GAPS.contains(&it)).collect();
        let is_digits = |it: &&str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
        let is_grouped = match groups[..] {
            // In India, all groups but the last have two digits.
            [first, ref middle @ .., last] => {
                let are_all =
                    |digits| first.len() <= digits && middle.iter().all(|it| it.len() == digits);
                !first.starts_with('0') && last.len() == 3 && (are_all(3) || are_all(2))
            }
            _ => true,
        };
        let plain = format!("{}.{}", groups.concat(), fraction.trim_end_matches('0'));
        let is_sound = is_grouped && groups.iter().all(is_digits) && is_digits(&fraction);
        is_sound.then(|| plain.trim_end_matches('.').into())
    }

    pub(super) fn either_reads(number: &str) -> bool {
        Self::Point.read(number).or_else(|| Self::Comma.read(number)).is_some()
    }
}

/// What is known of a file's decimal mark.
#[derive(Clone, Copy)]
pub enum Mark {
    Unknown,
    /// Some amount fits only this one. That amount may be mistyped.
    Shown(DecimalMark),
    /// The payer has named it, or has given a total that checks it.
    Sure(DecimalMark),
}

impl Mark {
    /// Each number comes with its row.
    pub fn shown_by(numbers: impl Iterator<Item = (usize, String)>) -> Result<Self, Refusal> {
        let (mut point, mut comma) = (None, None);
        for (row, number) in numbers {
            match (DecimalMark::Point.read(&number), DecimalMark::Comma.read(&number)) {
                (Some(_), None) => point = point.or(Some(row)),
                (None, Some(_)) => comma = comma.or(Some(row)),
                _ => {}
            }
        }
        match (point, comma) {
            (Some(point), Some(comma)) => Err(Refusal::invalid(format!(
                "row {point} is written for a decimal point, and row {comma} for a decimal comma. \
                 Write all amounts in one way"
            ))),
            (Some(_), None) => Ok(Self::Shown(DecimalMark::Point)),
            (None, Some(_)) => Ok(Self::Shown(DecimalMark::Comma)),
            (None, None) => Ok(Self::Unknown),
        }
    }

    pub fn which(self) -> Option<DecimalMark> {
        match self {
            Self::Unknown => None,
            Self::Shown(mark) | Self::Sure(mark) => Some(mark),
        }
    }

    /// The digits of an amount, with a point. Its unit has so many `decimals`.
    ///
    /// Unless the mark is sure, `12,500` is never 12.5. It is 12500 only in a unit with fewer than
    /// three decimals, and only if the other amounts agree. With no decimals, commas part thousands
    /// as in a command.
    pub fn plain(self, number: &str, decimals: u8) -> Result<String, String> {
        let usual = (decimals == 0 && !number.contains('.')).then_some(DecimalMark::Point);
        let mark = self.which().or(usual);
        let [point, comma] = [DecimalMark::Point, DecimalMark::Comma].map(|it| it.read(number));
        let thousands = if number.contains(',') { DecimalMark::Point } else { DecimalMark::Comma };
        let is_settled = matches!(self, Self::Sure(_)) || decimals < 3 && mark == Some(thousands);
        if point.is_some() && comma.is_some() && point != comma && !is_settled {
            return Err(
                "its mark may part thousands or decimals. Look for a mistyped amount in the \
                other rows. Then give --decimal-mark point or --decimal-mark comma, to say which \
                one this file has before decimals"
                    .into(),
            );
        }
        let plain = if mark == Some(DecimalMark::Comma) { comma } else { point };
        let plain = plain.ok_or(NO_NUMBER)?;
        match plain.split_once('.') {
            Some((_, fraction)) if decimals > 0 && fraction.len() > decimals.into() => {
                Err(format!("an amount has up to {decimals} decimals"))
            }
            _ => Ok(plain),
        }
    }
}

/// A number, perhaps with a sign or a currency's code.
pub fn is_figure(cell: &str) -> bool {
    let cell = numeral(cell);
    let (number, code) = split_code(cell.trim_matches(|it: char| !it.is_alphanumeric()));
    DecimalMark::either_reads(number) && code.is_none_or(|it| it.len() <= 3)
}

pub fn is_phone_number(number: &str) -> bool {
    number.starts_with('0') && number.len() > 8 && !number.contains(['.', ','])
}

/// Where a delimiter would have cut one number in two.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Split {
    /// As in `1,250.50`.
    Thousands,
    /// As in `12,50`.
    Decimals,
    /// As in `125,0.50`, which nobody means to type.
    Anywhere,
}

impl Split {
    pub fn between(one: &str, other: &str, decimals: u8) -> Option<Self> {
        let reads = |mark: DecimalMark, sign, text: &str| {
            let fraction = text.rsplit_once(sign).map_or("", |(_, it)| it);
            mark.read(text).is_some() && fraction.len() <= decimals.into()
        };
        let (cut, joined) = (format!("{one},{other}"), format!("{one}{other}"));
        match () {
            () if one.is_empty() || other.is_empty() || is_phone_number(other) => None,
            () if reads(DecimalMark::Point, '.', &cut) => Some(Self::Thousands),
            () if reads(DecimalMark::Comma, ',', &cut) => Some(Self::Decimals),
            () => (reads(DecimalMark::Point, '.', &joined)
                || reads(DecimalMark::Comma, ',', &joined))
            .then_some(Self::Anywhere),
        }
    }
}
