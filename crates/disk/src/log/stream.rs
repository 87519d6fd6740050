//! A record's contents: a first byte, and then its batches.
//!
//! Releases before 0.7.0 compressed each record against those before it.

use std::io::{self, Write};

use zstd::stream::write::Decoder;

const GOES_ON: u8 = 0;
const BEGINS: u8 = 1;
pub const PLAIN: u8 = 2;

#[derive(Default)]
pub struct Unpacker(Option<Decoder<'static, Vec<u8>>>);

impl Unpacker {
    pub fn unpack(&mut self, record: &[u8]) -> io::Result<Vec<u8>> {
        let (decoder, packed) = match (record, &mut self.0) {
            ([PLAIN, batches @ ..], _) => return Ok(batches.into()),
            ([BEGINS, packed @ ..], decoder) => (decoder.insert(Decoder::new(Vec::new())?), packed),
            ([GOES_ON, packed @ ..], Some(decoder)) => (decoder, packed),
            _ => return Err(io::Error::other("a record of the log continues nothing")),
        };
        decoder.write_all(packed)?;
        decoder.flush()?;
        Ok(std::mem::take(decoder.get_mut()))
    }
}
