//! The keys under which a listener answers.

use std::sync::Arc;

use bytes::BytesMut;
use snow::HandshakeState;
use tallyfern_wire::crypto::{DhKey, DhPublic};
use tallyfern_wire::secrets::LinkKeys;

use crate::framing::put_payload;
use crate::noise;

pub struct OwnKeys {
    pub keys: LinkKeys,
    /// The only frame for a phone that dials a replaced key. The owner never hears of that phone, as
    /// whoever has stolen a listener's key can forge anybody's hello to it.
    pub redirection: Vec<u8>,
}

pub(crate) enum Call {
    Hello(Vec<u8>),
    ToReplacedKey(DhPublic),
}

impl OwnKeys {
    /// `None` if message 1 is for none of the keys.
    pub(crate) fn open(&self, message: &[u8]) -> Option<(HandshakeState, Call)> {
        self.keys.all().enumerate().find_map(|(place, key)| {
            let (mut handshake, mut hello) = (noise::responder(key), BytesMut::new());
            put_payload(&mut hello, message, |sealed, out| handshake.read_message(sealed, out))
                .ok()?;
            Some(match place < self.keys.listed().len() {
                true => (handshake, Call::Hello(hello.into())),
                false => (handshake, Call::ToReplacedKey(key.public())),
            })
        })
    }
}

impl From<Arc<DhKey>> for OwnKeys {
    fn from(only: Arc<DhKey>) -> Self {
        Self { keys: only.into(), redirection: Vec::new() }
    }
}
