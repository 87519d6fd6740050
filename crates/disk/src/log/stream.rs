//! Each record is compressed against those before it.
//!
//! Most values are written again within seconds, with a few bytes changed, and a replica writes
//! each twice: in an entry, and in its state. So a record holds little more than what is new.

use std::io::{self, Write};

use zstd::stream::raw::CParameter;
use zstd::stream::write::{Decoder, Encoder};

const LEVEL: i32 = -3;
/// 2 MiB: about as much as a busy relay writes during a phone's visit.
const WINDOW_LOG: u32 = 21;
const HASH_LOG: u32 = 16;

/// The first byte of a record's contents.
const BEGINS: u8 = 1;
const GOES_ON: u8 = 0;

pub struct Packer(Encoder<'static, Vec<u8>>);

impl Packer {
    pub fn new() -> io::Result<Self> {
        let mut encoder = Encoder::new(vec![BEGINS], LEVEL)?;
        encoder.set_parameter(CParameter::WindowLog(WINDOW_LOG))?;
        encoder.set_parameter(CParameter::HashLog(HASH_LOG))?;
        Ok(Self(encoder))
    }

    pub fn add(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    /// All that was added since the last.
    pub fn take_record(&mut self) -> io::Result<Vec<u8>> {
        self.0.flush()?;
        Ok(std::mem::replace(self.0.get_mut(), vec![GOES_ON]))
    }
}

#[derive(Default)]
pub struct Unpacker(Option<Decoder<'static, Vec<u8>>>);

impl Unpacker {
    pub fn unpack(&mut self, record: &[u8]) -> io::Result<Vec<u8>> {
        let (decoder, packed) = match (record, &mut self.0) {
            ([BEGINS, packed @ ..], decoder) => (decoder.insert(Decoder::new(Vec::new())?), packed),
            ([GOES_ON, packed @ ..], Some(decoder)) => (decoder, packed),
            _ => return Err(io::Error::other("a record of the log continues nothing")),
        };
        decoder.write_all(packed)?;
        decoder.flush()?;
        Ok(std::mem::take(decoder.get_mut()))
    }
}
