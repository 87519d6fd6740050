//! A peer written from `docs/reference/links.md` on snow's own primitives, which can break the rules.

use snow::{Builder, TransportState};
use tallyfern_net::ConnectionId;
use tallyfern_wire::limits::PROTOCOL_VERSION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::rig::*;

pub const PREAMBLE: [u8; 3] = [b'T', b'F', PROTOCOL_VERSION];

pub fn record(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}

pub async fn read_record(stream: &mut TcpStream) -> Vec<u8> {
    let mut message = vec![0; stream.read_u16().await.unwrap().into()];
    stream.read_exact(&mut message).await.unwrap();
    message
}

/// All that arrives until the other end closes or resets.
pub async fn read_to_close(stream: &mut TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = eventually(stream.read_to_end(&mut bytes)).await;
    bytes
}

/// Like a stopped process, whose kernel still accepts.
pub async fn mute_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Answers the next dial with `answer`, and returns the socket and the dial's message 1.
pub async fn answer_raw(listener: &TcpListener, answer: &[u8]) -> (TcpStream, Vec<u8>) {
    let (mut stream, _) = eventually(listener.accept()).await.unwrap();
    assert_eq!(stream.read_u32().await.unwrap().to_be_bytes()[..3], PREAMBLE);
    let message = read_record(&mut stream).await;
    stream.write_all(answer).await.unwrap();
    (stream, message)
}

/// Sends message 1 under `prologue`.
pub async fn start_raw(address: &str, prologue: &[u8]) -> (TcpStream, snow::HandshakeState) {
    start_on(TcpStream::connect(address).await.unwrap(), prologue).await
}

/// From an address that no other client has.
pub async fn connect_from_afar(address: &str) -> TcpStream {
    connect_from(2, address).await
}

/// From the loopback address that ends in `host`.
pub async fn connect_from(host: u8, address: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(address.parse().unwrap()).await.unwrap()
}

pub async fn start_on(mut stream: TcpStream, prologue: &[u8]) -> (TcpStream, snow::HandshakeState) {
    let (own, peer) = (key(CLIENT), key(SERVER).public());
    let builder = Builder::new("Noise_IK_25519_ChaChaPoly_SHA256".parse().unwrap());
    let builder = builder.prologue(prologue).unwrap().local_private_key(&own.secret().0).unwrap();
    let mut handshake = builder.remote_public_key(&peer.0).unwrap().build_initiator().unwrap();
    let mut message = [0; 96];
    handshake.write_message(&[], &mut message).unwrap();
    stream.write_all(&[&PREAMBLE[..], &[1], &record(&message)].concat()).await.unwrap();
    (stream, handshake)
}

pub struct RawPeer {
    pub stream: TcpStream,
    ciphers: TransportState,
    /// The server's id for this peer.
    pub id: ConnectionId,
}

impl RawPeer {
    pub async fn connect(server: &mut Node) -> Self {
        Self::connect_on(TcpStream::connect(&server.address).await.unwrap(), server).await
    }

    pub async fn connect_on(stream: TcpStream, server: &mut Node) -> Self {
        let (mut stream, mut handshake) = start_on(stream, &PREAMBLE).await;
        let id = server.answer(b"hi").await;
        assert_eq!(stream.read_u32().await.unwrap().to_be_bytes()[3], 2);
        let mut payload = [0; 6];
        handshake.read_message(&read_record(&mut stream).await, &mut payload).unwrap();
        assert_eq!(&payload, b"\0\0\0\x02hi");
        Self { stream, ciphers: handshake.into_transport_mode().unwrap(), id }
    }

    pub fn seal(&mut self, payload: &[u8]) -> Vec<u8> {
        let mut message = vec![0; payload.len() + 16];
        self.ciphers.write_message(payload, &mut message).unwrap();
        record(&message)
    }
}
