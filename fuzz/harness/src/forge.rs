//! Well-formed messages of any type, made from its `Deserialize` alone.
//!
//! A `Walker` reads postcard, and where the bytes end it writes more: a value of the same type that
//! it has seen, or a new one. So a new message needs no generator, and its hashes, tags and
//! signatures are mostly real ones.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use serde::de::value::Error;
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, Error as _, IntoDeserializer, Visitor,
};
use tallyfern_wire::envelope::MAX_ENVELOPE_BYTES;
use tallyfern_wire::limits::{MAX_BATCH, MAX_PHONE_FRAME_BYTES};
use tallyfern_wire::{Height, codec};

use crate::dice::Dice;

type Result<T> = std::result::Result<T, Error>;

/// One type of message.
#[derive(Clone, Copy)]
pub struct Language(fn(&mut Walker) -> Result<()>);

impl Language {
    pub fn of<T: DeserializeOwned>() -> Self {
        Self(|walker| walker.field(PhantomData::<T>).map(drop))
    }
}

#[derive(Clone, Default)]
pub struct Forge {
    /// Encoded, by the name of their type, oldest first.
    seen: BTreeMap<&'static str, Vec<Arc<[u8]>>>,
    pub tip: Height,
}

impl Forge {
    /// The messages of a frame, as far as it can be read. Their parts are remembered.
    pub fn learn(&mut self, language: Language, mut frame: &[u8]) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        while let Some(fields) = self.fields(language, frame) {
            for (name, range) in &fields {
                let (seen, value) = (self.seen.entry(name).or_default(), &frame[range.clone()]);
                if !seen.iter().rev().take(4).any(|old| **old == *value) {
                    seen.push(value.into());
                }
            }
            messages.extend(frame.split_off(..fields[0].1.end).map(<[u8]>::to_vec));
        }
        messages
    }

    pub fn remember<T: serde::Serialize + DeserializeOwned>(&mut self, value: &T) {
        self.learn(Language::of::<T>(), &codec::encode(value));
    }

    pub fn invent(&self, language: Language, dice: &mut Dice) -> Option<Vec<u8>> {
        Walker::new(self, Vec::new(), Some(dice)).walk(language).map(|walker| walker.bytes)
    }

    pub fn value<T: DeserializeOwned>(&self, dice: &mut Dice) -> Option<T> {
        let mut walker = Walker::new(self, Vec::new(), Some(dice));
        walker.field(PhantomData::<(T,)>).ok().map(|(value,)| value)
    }

    /// `message` with one field replaced.
    pub fn alter(&self, language: Language, message: &[u8], dice: &mut Dice) -> Option<Vec<u8>> {
        let fields = self.fields(language, message)?;
        let index = (1 + dice.below(fields.len() - 1)) % fields.len();
        let Range { start, end } = fields[index].1;
        let mut walker = Walker::new(self, message[..start].to_vec(), Some(dice));
        walker.hole = Some((index, message[end..].to_vec()));
        walker.walk(language).map(|walker| walker.bytes)
    }

    fn fields(&self, language: Language, bytes: &[u8]) -> Option<Vec<Field>> {
        Walker::new(self, bytes.to_vec(), None).walk(language).map(|walker| walker.fields)
    }
}

type Field = (&'static str, Range<usize>);

struct Walker<'a, 'input> {
    forge: &'a Forge,
    /// With none, the end of the bytes is an error.
    dice: Option<&'a mut Dice<'input>>,
    bytes: Vec<u8>,
    at: usize,
    /// In the order in which they start.
    fields: Vec<Field>,
    /// The field that was cut out, and the bytes after it.
    hole: Option<(usize, Vec<u8>)>,
    /// What a new byte string is made of.
    filler: u8,
}

impl<'a, 'input> Walker<'a, 'input> {
    fn new(forge: &'a Forge, bytes: Vec<u8>, dice: Option<&'a mut Dice<'input>>) -> Self {
        Self { forge, dice, bytes, at: 0, fields: Vec::new(), hole: None, filler: 0 }
    }

    fn walk(mut self, language: Language) -> Option<Self> {
        language.0(&mut self).ok().map(|()| self)
    }

    /// The dice, if the next value is yet to be written.
    fn writing(&mut self) -> Option<&mut Dice<'input>> {
        let is_at_end = self.at == self.bytes.len() && self.at < MAX_PHONE_FRAME_BYTES;
        self.dice.as_deref_mut().filter(|_| is_at_end)
    }

    fn field<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        let name = std::any::type_name::<S::Value>();
        if name == "u8" {
            return seed.deserialize(self);
        }
        let unboxed = name.strip_prefix("alloc::boxed::Box<").and_then(|it| it.strip_suffix('>'));
        let (name, index, forge) = (unboxed.unwrap_or(name), self.fields.len(), self.forge);
        if let Some(dice) = self.writing() {
            let seen = forge.seen.get(name).filter(|_| index > 0 && !dice.one_in(3));
            match seen.and_then(|seen| dice.recent(seen)) {
                Some(value) => self.bytes.extend_from_slice(value),
                None => self.filler = dice.byte(),
            }
        }
        self.fields.push((name, self.at..self.at));
        let value = seed.deserialize(&mut *self)?;
        self.fields[index].1.end = self.at;
        if let Some((_, rest)) = self.hole.take_if(|(hole, _)| *hole == index) {
            self.bytes.extend(rest);
        }
        Ok(value)
    }

    fn take(&mut self, count: usize) -> Result<&[u8]> {
        if self.writing().is_some() {
            self.bytes.resize(self.at + count, self.filler);
        }
        let taken = self.bytes[self.at..].get(..count).ok_or_else(|| Error::custom("too short"))?;
        self.at += count;
        Ok(taken)
    }

    fn number<N: TryFrom<u64>>(&mut self, choose: impl FnOnce(&mut Dice) -> u64) -> Result<N> {
        if let Some(number) = self.writing().map(choose) {
            self.bytes.extend(codec::encode(&number));
        }
        let read = postcard::take_from_bytes::<u64>(&self.bytes[self.at..]);
        let (number, rest) = read.map_err(Error::custom)?;
        self.at = self.bytes.len() - rest.len();
        N::try_from(number).map_err(|_| Error::custom("too large"))
    }
}

/// The methods of a `Deserializer` that take only a visitor.
macro_rules! read {
    ($walker:ident, $visitor:ident; $($($method:ident)* => $body:expr;)*) => {$($(
        fn $method<V: Visitor<'de>>($walker, $visitor: V) -> Result<V::Value> {
            $body
        }
    )*)*};
}

impl<'de> Deserializer<'de> for &mut Walker<'_, '_> {
    type Error = Error;

    read! { self, visitor;
        deserialize_bool => visitor.visit_bool(self.number::<u8>(|dice| dice.of([0, 1]))? == 1);
        deserialize_u8 => visitor.visit_u8(self.take(1)?[0]);
        deserialize_u16 => visitor.visit_u16(self.number(|dice| dice.of([0, 1, 2, 5, 30, 65_535]))?);
        deserialize_u32 => {
            let tip = self.forge.tip;
            visitor.visit_u32(self.number(|dice| dice.height(tip).into())?)
        };
        deserialize_u64 => visitor.visit_u64(self.number(|dice| dice.amount())?);
        deserialize_i32 => visitor.visit_i32(self.number::<i32>(|_| 4)? / 2);
        deserialize_bytes deserialize_byte_buf deserialize_str deserialize_string => {
            let lengths = [32, 32, 0, 1, 96, 136, 232, MAX_ENVELOPE_BYTES as u64];
            let length = self.number(|dice| dice.of(lengths))?;
            visitor.visit_bytes(self.take(length)?)
        };
        deserialize_option => match self.number::<u8>(|dice| dice.of([1, 0]))? {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(self),
        };
        deserialize_seq => {
            let lengths = [1, 0, 1, 0, 1, 2, 2, 3, 5, 33, MAX_BATCH as u64 + 1];
            let length = self.number(|dice| dice.of(lengths))?;
            self.deserialize_tuple(length, visitor)
        };
        deserialize_map => {
            let length: usize = self.number(|dice| dice.of([1, 0, 2, 25, 33]))?;
            visitor.visit_map(Items(self, length))
        };
        deserialize_unit => visitor.visit_unit();
        deserialize_any => {
            drop(visitor);
            panic!("the forge does not know how {} is encoded", std::any::type_name::<V::Value>())
        };
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i64 f32 f64 char unit_struct tuple_struct identifier ignored_any
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Items(self, length))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        visitor.visit_enum(Items(self, variants.len()))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// This many fields or entries, or one of this many variants.
struct Items<'w, 'a, 'input>(&'w mut Walker<'a, 'input>, usize);

impl<'de> de::SeqAccess<'de> for Items<'_, '_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        self.0.field(seed).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.0.field(seed)
    }
}

impl<'de> de::EnumAccess<'de> for Items<'_, '_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let variant: u32 = self.0.number(|dice| dice.below(self.1) as u64)?;
        Ok((seed.deserialize(variant.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Items<'_, '_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        self.0.field(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.0.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.0.deserialize_tuple(fields.len(), visitor)
    }
}
