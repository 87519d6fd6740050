//! The body of a call that has many entries: a JSON object, in which a key may stand twice.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};

use crate::BookError;

/// Every member of the object. A map would keep only the last of two equal keys.
pub(crate) struct Bulk<T>(Vec<(String, T)>);

impl<T: PartialEq> Bulk<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Entries that have the same key, however it is spelled, must say the same.
    pub fn read<Key: Ord>(
        self,
        read_key: impl Fn(&str) -> Result<Key, BookError>,
    ) -> Result<Vec<(Key, T)>, BookError> {
        let mut entries = BTreeMap::<Key, (String, T)>::new();
        for (text, entry) in self.0 {
            let key = read_key(&text).map_err(|cause| match cause {
                BookError::Invalid(_) | BookError::Unlisted(_) => {
                    BookError::Invalid(format!("{text:?}: {cause}"))
                }
                other => other,
            })?;
            if let Some((first, _)) = entries.get(&key).filter(|(_, earlier)| *earlier != entry) {
                return Err(BookError::Twice(first.clone(), text));
            }
            entries.insert(key, (text, entry));
        }
        Ok(entries.into_iter().map(|(key, (_, entry))| (key, entry)).collect())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Bulk<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Members(PhantomData))
    }
}

struct Members<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Members<T> {
    type Value = Bulk<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Bulk<T>, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect::<Result<_, _>>().map(Bulk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_stands_twice_must_say_the_same() {
        let read = |text| serde_json::from_str::<Bulk<u8>>(text).unwrap().read(|it| Ok(it.len()));
        assert!(matches!(read(r#"{"a": 1, "a": 2}"#), Err(BookError::Twice(..))));
        assert_eq!(read(r#"{"a": 1, "bb": 2, "a": 1}"#).unwrap(), [(1, 1), (2, 2)]);
    }
}
