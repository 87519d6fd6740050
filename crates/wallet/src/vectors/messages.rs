//! A sample of every message, found by walking the types, so that none can be forgotten.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_reflection::{ContainerFormat, Tracer, TracerConfig};
use tallyfern_wire::backup::Backup;
use tallyfern_wire::channel::{ChannelKind, ClaimEnd, Open, Side};
use tallyfern_wire::codec;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::envelope::{Finding, Record, RecordKind};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::Note;
use tallyfern_wire::phone::{ChannelStatus, Ending, Hello, Rejection, ToPhone, ToRelay, Verdict};
use tallyfern_wire::tower::{FromTower, ToTower};

use super::{assert_published, doc};

/// A txid is the one run of bytes whose length is checked.
const BYTES: [u8; 32] = [0xcd; 32];

/// Each width of integer has its own value, so that a change of width shows.
fn tracer() -> Tracer {
    Tracer::new(
        TracerConfig::default()
            .default_bool_value(true)
            .default_u8_value(0xab)
            .default_u16_value(1_000)
            .default_u32_value(100_000)
            .default_u64_value(10_000_000_000)
            .default_i32_value(2)
            .default_string_value("é".into())
            .default_borrowed_str_value("é")
            .default_byte_buf_value(BYTES.into())
            .default_borrowed_bytes_value(&BYTES),
    )
}

struct Samples {
    lines: String,
    /// Sees every type, and so can tell if an enum's variants were not all sampled.
    all: Tracer,
}

impl Samples {
    fn add<T: Serialize + DeserializeOwned>(&mut self) -> &mut Self {
        self.all.trace_simple_type::<T>().unwrap();
        let name = std::any::type_name::<T>().rsplit("::").next().unwrap();
        for value in tracer().trace_simple_type::<T>().unwrap().1 {
            let (hex, json) = (hex::encode(codec::encode(&value)), serde_json::to_string(&value));
            let json = json.unwrap();
            self.lines += &format!("{{\"type\":\"{name}\",\"value\":{json},\"hex\":\"{hex}\"}}\n");
        }
        self
    }
}

#[test]
fn every_message_is_encoded_as_published_and_is_named_on_the_page() {
    let mut samples = Samples { lines: String::new(), all: tracer() };
    samples.add::<Hello>().add::<ToRelay>().add::<ToPhone>().add::<ToTower>().add::<FromTower>();
    samples.add::<Invoice>().add::<Note>().add::<Record>().add::<Backup>();
    samples.add::<Open>().add::<ChannelKind>().add::<Side>().add::<ClaimEnd>();
    samples.add::<ChannelStatus>().add::<Rejection>().add::<Ending>().add::<Verdict>();
    samples.add::<RecordKind>().add::<Finding>().add::<RelayStatus>();
    let types = samples.all.registry().expect("every enum of a message is in the list above");
    assert_published("wire-messages.jsonl", &samples.lines);

    let page = std::fs::read_to_string(doc("wire.md")).unwrap().to_lowercase();
    for format in types.values() {
        let names: Vec<_> = match format {
            ContainerFormat::Enum(variants) => variants.values().map(|it| &it.name).collect(),
            ContainerFormat::Struct(fields) => fields.iter().map(|it| &it.name).collect(),
            _ => Vec::new(),
        };
        for name in names {
            assert!(page.contains(&name.to_lowercase()), "docs/wire.md does not describe {name}");
        }
    }
}
