//! Packets as Noise transport messages.

use snow::{HandshakeState, StatelessTransportState};
use tallyfern_wire::codec;

use super::format::Message2;
use super::{Datagram, Id, MAX_DATAGRAM_BYTES, Packet, Sealed};
use crate::CloseCause;
use crate::noise::TAG_BYTES;

pub struct Seal {
    id: Id,
    ciphers: StatelessTransportState,
    /// One count for datagrams and pipes, so that no nonce is used twice.
    next_number: u32,
}

impl Seal {
    pub fn new(id: Id, handshake: HandshakeState) -> Self {
        let ciphers = handshake.into_stateless_transport_mode().expect("both messages have passed");
        Self { id, ciphers, next_number: 0 }
    }

    pub fn id(&self) -> Id {
        self.id
    }

    /// Fails when the numbers run out, after some terabytes.
    pub fn seal(
        &mut self,
        packet: &Packet,
        welcome: Option<(u8, &Message2)>,
    ) -> Result<Vec<u8>, CloseCause> {
        let number = self.next_number;
        self.next_number =
            number.checked_add(1).ok_or(CloseCause::Io(std::io::ErrorKind::QuotaExceeded))?;
        let [plain, message] = &mut [[0; MAX_DATAGRAM_BYTES]; 2];
        let plain = postcard::to_slice(packet, plain).expect("a packet fits a datagram");
        let message = &mut message[..plain.len() + TAG_BYTES];
        self.ciphers.write_message(number.into(), plain, message).expect("a packet is short");
        Ok(Datagram::Sealed(Sealed { id: self.id, welcome, number, message }).to_bytes())
    }

    pub fn open(&self, sealed: &Sealed) -> Option<Packet> {
        let mut plain = vec![0; sealed.message.len()];
        let length = self.ciphers.read_message(sealed.number.into(), sealed.message, &mut plain);
        codec::decode(&plain[..length.ok()?]).ok()
    }
}
