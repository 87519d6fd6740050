//! Numbers as spreadsheets in different countries write them.

use std::str::FromStr;

use crate::Refusal;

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

    /// The mark of those numbers that only one fits. Each comes with its row.
    pub(super) fn shown_by(
        numbers: impl Iterator<Item = (usize, String)>,
    ) -> Result<Option<Self>, Refusal> {
        let (mut point, mut comma) = (None, None);
        for (row, number) in numbers {
            match (Self::Point.read(&number), Self::Comma.read(&number)) {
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
            _ => Ok(point.and(Some(Self::Point)).or(comma.and(Some(Self::Comma)))),
        }
    }
}

/// With commas between thousands, or one before up to two decimals.
pub fn is_number(text: &str) -> bool {
    let has_cents = text.rsplit_once(',').is_some_and(|(_, decimals)| decimals.len() <= 2);
    if has_cents { DecimalMark::Comma } else { DecimalMark::Point }.read(text).is_some()
}

/// In a unit with no decimals, commas part thousands unless `mark` says otherwise, as in a command.
pub fn plain(
    number: &str,
    mark: Option<DecimalMark>,
    has_decimals: bool,
) -> Result<String, &'static str> {
    let mark = mark.or((!has_decimals && !number.contains('.')).then_some(DecimalMark::Point));
    let [one, other] =
        [DecimalMark::Point, DecimalMark::Comma].map(|it| mark.unwrap_or(it).read(number));
    if one != other {
        return Err("its mark may part thousands or decimals. Give --decimal-mark point or \
            --decimal-mark comma, to say which one this file has before decimals");
    }
    one.ok_or("an amount is a number above 0, written out in full")
}
