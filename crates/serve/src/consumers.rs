//! Cursors: how far each reader of the events has come. Each token has its own readers.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, de};
use tallyfern_wallet::phone::Store;
use utoipa::ToSchema;

use crate::office::Record;
use crate::tokens::Token;
use crate::{Key, Office, Refusal};

const MAX_CONSUMERS: usize = 100;

#[derive(Clone, Copy, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    /// The number of the last event that has been handled.
    #[schema(maximum = 9007199254740991_u64)]
    #[serde(deserialize_with = "whole_number")]
    pub after: u64,
}

/// JSON Schema counts `5.0` as an integer, and some languages write it so.
fn whole_number<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let text = serde_json::Number::deserialize(from)?.to_string();
    let number = text.strip_suffix(".0").unwrap_or(&text).parse();
    number.map_err(|_| de::Error::custom("it must be the number of an event"))
}

impl Cursor {
    /// One that is ahead would pass over events to come.
    pub fn checked(self, office: &Office, store: &Store) -> Result<Self, Refusal> {
        let ahead = || Refusal::invalid(format!("no event has had the number {} yet", self.after));
        let is_known = self.after <= office.last_event()?
            || self.after <= office.highest_number(store.date()?.into())?;
        is_known.then_some(self).ok_or_else(ahead)
    }
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Consumers {
    /// By name.
    consumers: BTreeMap<String, Cursor>,
}

impl Record for Consumers {
    const KIND: &'static str = "consumers";
}

impl Consumers {
    pub fn of(office: &Office, token: &Token) -> Result<Self, Refusal> {
        Ok(office.get(&token.name)?.unwrap_or_default())
    }

    /// A new consumer starts at the oldest event.
    pub fn cursor(&self, name: &Key) -> Cursor {
        self.consumers.get(&name.to_string()).copied().unwrap_or_default()
    }
}

/// With `None` the consumer is forgotten.
pub fn set(
    office: &Office,
    store: &Store,
    token: &Token,
    name: &Key,
    cursor: Option<Cursor>,
) -> Result<(), Refusal> {
    let Consumers { mut consumers } = Consumers::of(office, token)?;
    match cursor {
        Some(cursor) => consumers.insert(name.to_string(), cursor.checked(office, store)?),
        None => consumers.remove(&name.to_string()),
    };
    if consumers.len() > MAX_CONSUMERS {
        return Err(Refusal::invalid(format!("a token has up to {MAX_CONSUMERS} consumers")));
    }
    office.put(&token.name, &Consumers { consumers })
}
