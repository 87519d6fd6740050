//! A sample of every message, found by walking the types, so that none can be forgotten.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_reflection::{
    ContainerFormat, Format, Named, Registry, Tracer, TracerConfig, VariantFormat,
};
use tallyfern_wire::backup::{Backup, BackupEnd};
use tallyfern_wire::channel::{ChannelKind, ClaimEnd, Open, Side};
use tallyfern_wire::codec;
use tallyfern_wire::diary::{DiaryRequest, Excerpt};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::docket::DocketPage;
use tallyfern_wire::envelope::{Finding, Record, RecordKind};
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::Note;
use tallyfern_wire::phone::{
    ChannelStatus, Ending, Extent, Goods, Hello, Rejection, ToPhone, ToRelay, Verdict,
};
use tallyfern_wire::rotation::Server;
use tallyfern_wire::stamp::Claim;
use tallyfern_wire::tower::{FromTower, ToTower};

use super::{assert_published, doc};

/// A txid is the one run of bytes whose length is checked.
const BYTES: [u8; 32] = [0xcd; 32];

/// Every option is present and every list has an item, so that no field goes unsampled. Each width
/// of integer has its own value.
fn filler(format: &Format, types: &Registry) -> Vec<u8> {
    match format {
        Format::TypeName(name) => samples(name, types).remove(0),
        Format::Bool => codec::encode(&true),
        Format::U8 => codec::encode(&0xab_u8),
        Format::U16 => codec::encode(&1_000_u16),
        Format::U32 => codec::encode(&100_000_u32),
        Format::U64 => codec::encode(&10_000_000_000_u64),
        Format::I32 => codec::encode(&2_i32),
        Format::Str => codec::encode("é"),
        Format::Bytes => codec::encode(&BYTES[..]),
        Format::Option(item) | Format::Seq(item) => [vec![1], filler(item, types)].concat(),
        Format::Tuple(items) => items.iter().flat_map(|item| filler(item, types)).collect(),
        Format::TupleArray { content, size } => filler(content, types).repeat(*size),
        other => panic!("docs/reference/wire.md has no encoding for {other:?}"),
    }
}

/// One for each variant of an enum.
fn samples(name: &str, types: &Registry) -> Vec<Vec<u8>> {
    let named = |fields: &[Named<Format>]| -> Vec<u8> {
        fields.iter().flat_map(|field| filler(&field.value, types)).collect()
    };
    let variant = |(number, variant): (&u32, &Named<VariantFormat>)| {
        let fields = match &variant.value {
            VariantFormat::NewType(field) => filler(field, types),
            VariantFormat::Tuple(fields) => filler(&Format::Tuple(fields.clone()), types),
            VariantFormat::Struct(fields) => named(fields),
            _ => Vec::new(),
        };
        [codec::encode(number), fields].concat()
    };
    match &types[name] {
        ContainerFormat::Enum(variants) => variants.iter().map(variant).collect(),
        ContainerFormat::Struct(fields) => vec![named(fields)],
        ContainerFormat::NewTypeStruct(field) => vec![filler(field, types)],
        other => panic!("docs/reference/wire.md has no encoding for {other:?}"),
    }
}

fn lines<T: Serialize + DeserializeOwned>(name: &str, types: &Registry) -> String {
    let line = |bytes: Vec<u8>| {
        let json = serde_json::to_string(&codec::decode::<T>(&bytes).unwrap()).unwrap();
        format!("{{\"type\":\"{name}\",\"value\":{json},\"hex\":\"{}\"}}\n", hex::encode(bytes))
    };
    samples(name, types).into_iter().map(line).collect()
}

/// Gives every type that these contain, and the samples of these.
macro_rules! sample {
    ($($name:ident),*) => {{
        let config = TracerConfig::default().default_borrowed_bytes_value(&BYTES);
        let mut tracer = Tracer::new(config.default_byte_buf_value(BYTES.into()));
        $(tracer.trace_simple_type::<$name>().unwrap();)*
        let types = tracer.registry().expect("every enum in a message is in the list of samples");
        let lines = [$(lines::<$name>(stringify!($name), &types)),*].concat();
        (types, lines)
    }};
}

#[test]
fn every_message_is_encoded_as_published_and_is_named_on_the_page() {
    let (types, lines) = sample! {
        Hello, ToRelay, ToPhone, ToTower, FromTower, Invoice, Note, Record, Backup, BackupEnd, Open,
        ChannelKind, Side, ClaimEnd, ChannelStatus, Rejection, Ending, Verdict, RecordKind, Claim, Finding,
        RelayStatus, GroupStatus, DiaryRequest, Excerpt, Server, Extent, Goods, DocketPage
    };
    assert_published("wire-messages.jsonl", &lines);

    let page = std::fs::read_to_string(doc("wire.md")).unwrap().to_lowercase();
    for format in types.values() {
        let names: Vec<_> = match format {
            ContainerFormat::Enum(variants) => variants.values().map(|it| &it.name).collect(),
            ContainerFormat::Struct(fields) => fields.iter().map(|it| &it.name).collect(),
            _ => Vec::new(),
        };
        for name in names {
            assert!(page.contains(&name.to_lowercase()), "wire.md does not describe {name}");
        }
    }
}
