//! JSON Lines as people save them, with errors that name the line and the key.

use std::borrow::Cow;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::ops::RangeInclusive;
use std::path::Path;

use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::Millis;

pub const MAX_LINE_BYTES: usize = 1024 * 1024;
/// Ten years each way, so that sums of times cannot overflow.
const MAX_TIME_MS: f64 = 10.0 * 365.0 * 86_400_000.0;
const MAX_QUOTE_CHARS: usize = 60;
const MAX_CAUSE_CHARS: usize = 200;

/// Why a script or a history cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{cause}", line.map_or(String::new(), |line| format!("line {line}: ")))]
pub struct LineError {
    /// From 1. `None` if the file could not be opened.
    pub line: Option<u64>,
    pub cause: String,
}

/// Someone else's text, short and safe to print.
pub fn quote(text: &str) -> String {
    format!("{:?}", text.chars().take(MAX_QUOTE_CHARS).collect::<String>())
}

pub fn open(path: &Path) -> Result<BufReader<File>, LineError> {
    let cause = |error| format!("cannot open {}: {error}", path.display());
    let file = File::open(path).map_err(|error| LineError { line: None, cause: cause(error) })?;
    Ok(BufReader::with_capacity(256 * 1024, file))
}

pub struct Lines<R> {
    input: R,
    buffer: Vec<u8>,
    number: u64,
}

impl<R: BufRead> Lines<R> {
    pub fn new(input: R) -> Self {
        Self { input, buffer: Vec::new(), number: 0 }
    }

    /// The number of the line that was read last.
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn error(&self, cause: impl Into<String>) -> LineError {
        LineError { line: Some(self.number.max(1)), cause: cause.into() }
    }

    /// Parses the next line that is not blank.
    pub fn parse_next<T>(
        &mut self,
        parse: impl FnOnce(&str) -> Result<T, String>,
    ) -> Result<Option<T>, LineError> {
        loop {
            self.buffer.clear();
            let mut bounded = (&mut self.input).take(MAX_LINE_BYTES as u64 + 1);
            let read = bounded.read_until(b'\n', &mut self.buffer);
            if matches!(read, Ok(0)) {
                return Ok(None);
            }
            self.number += 1;
            read.map_err(|error| self.error(error.to_string()))?;
            if self.buffer.len() > MAX_LINE_BYTES {
                return Err(self.error(format!("the line is longer than {MAX_LINE_BYTES} bytes")));
            }
            let text = std::str::from_utf8(&self.buffer)
                .map_err(|_| self.error("the text is not UTF-8; save the file as UTF-8"))?;
            let text = text.trim_start_matches('\u{feff}').trim();
            if !text.is_empty() {
                return parse(text).map(Some).map_err(|cause| self.error(cause));
            }
        }
    }
}

/// An object whose values are parsed as they are asked for. What is left over was not understood.
pub struct Fields<'a> {
    unread: Vec<(Key<'a>, &'a RawValue)>,
    /// Optional keys that were asked for in vain: what a leftover key may be a typo of.
    absent: Vec<&'static str>,
}

#[derive(Deserialize)]
struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'de> Deserialize<'de> for Fields<'de> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        struct Entries;
        impl<'de> Visitor<'de> for Entries {
            type Value = Fields<'de>;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Fields<'de>, A::Error> {
                let mut unread = Vec::with_capacity(8);
                while let Some(entry) = map.next_entry()? {
                    unread.push(entry);
                }
                Ok(Fields { unread, absent: Vec::new() })
            }
        }
        input.deserialize_map(Entries)
    }
}

/// The parser's message without its position, which counts from the value and not from the file.
fn cause_of(error: &serde_json::Error) -> String {
    let message = error.to_string();
    let cause = message.rsplit_once(" at line ").map_or(message.as_str(), |(cause, _)| cause);
    cause.chars().filter(|letter| !letter.is_control()).take(MAX_CAUSE_CHARS).collect()
}

impl<'a> Fields<'a> {
    pub fn parse(text: &'a str) -> Result<Self, String> {
        serde_json::from_str(text).map_err(|error| {
            format!("not a JSON object: {} (column {})", cause_of(&error), error.column())
        })
    }

    /// A null counts as left out.
    pub fn optional<T: Deserialize<'a>>(&mut self, key: &'static str) -> Result<Option<T>, String> {
        let Some(at) = self.unread.iter().position(|(name, _)| name.0 == key) else {
            self.absent.push(key);
            return Ok(None);
        };
        let (_, value) = self.unread.swap_remove(at);
        if self.unread.iter().any(|(name, _)| name.0 == key) {
            return Err(format!("`{key}` is given twice"));
        }
        serde_json::from_str(value.get()).map_err(|error| format!("`{key}`: {}", cause_of(&error)))
    }

    pub fn required<T: Deserialize<'a>>(&mut self, key: &'static str) -> Result<T, String> {
        self.optional(key)?.ok_or_else(|| format!("`{key}` is missing"))
    }

    /// A name in lower case.
    pub fn word(&mut self, key: &'static str) -> Result<Cow<'a, str>, String> {
        let Key(word) = self.required(key)?;
        let is_lower = !word.bytes().any(|letter| letter.is_ascii_uppercase());
        Ok(if is_lower { word } else { word.to_ascii_lowercase().into() })
    }

    /// One of an enum's lower-case names, in any letter case.
    pub fn choice<T: DeserializeOwned>(&mut self, key: &'static str) -> Result<Option<T>, String> {
        let Some(word) = self.optional::<String>(key)? else { return Ok(None) };
        serde_json::from_value(word.to_ascii_lowercase().into())
            .map_err(|error| format!("`{key}`: {}", cause_of(&error)))
    }

    /// `t`. Other tools write fractions of a millisecond, which are dropped.
    pub fn time(&mut self) -> Result<Millis, String> {
        let t: f64 = self.required("t")?;
        within("t", t, -MAX_TIME_MS..=MAX_TIME_MS).map(|t| t.floor() as Millis)
    }

    /// A node's number, given as `7` or as `"tower-7"`.
    pub fn node_number(&mut self, key: &'static str) -> Result<u16, String> {
        let value: &RawValue = self.required(key)?;
        let text = value.get().trim_matches('"').to_ascii_lowercase();
        let digits = text.strip_prefix(key).and_then(|rest| rest.strip_prefix('-'));
        let number = digits.unwrap_or(&text).parse();
        number.map_err(|_| format!("`{key}`: {} is not a {key}'s number", quote(&text)))
    }

    /// The keys that nobody asked for. One that is a slip away from a key that was left out is an
    /// error, as the run would quietly use a default that the author did not want.
    pub fn unknown_keys(self) -> Result<Vec<String>, String> {
        let mut unknown = Vec::new();
        for (Key(key), _) in self.unread {
            let folded = key.to_ascii_lowercase();
            let is_slip = |known: &&&str| {
                known.len().abs_diff(folded.len()) <= 1 && strsim::osa_distance(known, &folded) <= 1
            };
            if let Some(meant) = self.absent.iter().find(is_slip) {
                return Err(format!("unknown key {}; did you mean `{meant}`?", quote(&key)));
            }
            unknown.push(quote(&key));
        }
        Ok(unknown)
    }
}

pub fn within<T: PartialOrd + std::fmt::Debug>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<T, String> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(format!("`{key}` is {value:?}, but must be from {:?} to {:?}", range.start(), range.end()))
}
