//! A follower's side: it keeps tokens, and sends them back when it starts to accept.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{Instant, interval, sleep};

use super::{DATAGRAM_BYTES, Kind, RENEW_EVERY, Token};

const MAX_TOKENS: usize = 1 << 16;
/// Outlasts one lost renewal.
const KEEP_FOR: Duration = RENEW_EVERY.saturating_mul(2).saturating_add(Duration::from_secs(5));
/// Lets datagrams gather, so that one wake-up reads many. The kernel holds about 250.
const READ_PAUSE: Duration = Duration::from_millis(20);
const MAX_READS_AT_ONCE: usize = 128;
/// Datagrams get lost, so the news goes out after each of these.
const NEWS_PAUSES_MS: [u64; 3] = [0, 150, 300];
/// For each millisecond. The phones could not be greeted any faster.
const NEWS_BURST: usize = 64;
const BIND_AGAIN_PAUSE: Duration = Duration::from_secs(1);

type Tokens = HashMap<Token, (SocketAddr, Instant)>;

pub async fn keep_tokens(address: SocketAddr, mut accepting: watch::Receiver<bool>) {
    let (socket, mut tokens) = (bind(address).await, Tokens::new());
    let mut sweeps = interval(RENEW_EVERY / 2);
    loop {
        tokio::select! {
            biased;
            Ok(()) = accepting.changed() => {
                if *accepting.borrow() {
                    announce(&socket, std::mem::take(&mut tokens), &accepting).await;
                }
            }
            _ = sweeps.tick(), if !tokens.is_empty() => {
                tokens.retain(|_, (_, renewed)| renewed.elapsed() < KEEP_FOR);
            }
            _ = socket.readable() => {
                // A leader takes none. One that was hung finds those of its successor's phones.
                let room = if *accepting.borrow() { 0 } else { MAX_TOKENS };
                if (0..MAX_READS_AT_ONCE).any(|_| !take_one(&socket, &mut tokens, room)) {
                    sleep(READ_PAUSE).await;
                } else {
                    tokio::task::yield_now().await;
                }
            }
        }
    }
}

/// The server is of use without this port, so it does not stop for it.
async fn bind(address: SocketAddr) -> UdpSocket {
    let mut has_warned = false;
    loop {
        match UdpSocket::bind(address).await {
            Ok(socket) => return socket,
            Err(error) if !std::mem::replace(&mut has_warned, true) => tracing::warn!(
                %address, %error,
                "until this UDP port is free, idle phones are slow to notice a takeover"
            ),
            Err(_) => {}
        }
        sleep(BIND_AGAIN_PAUSE).await;
    }
}

/// Tells whether there was a datagram.
fn take_one(socket: &UdpSocket, tokens: &mut Tokens, room: usize) -> bool {
    let mut buffer = [0; DATAGRAM_BYTES + 1];
    let Ok((length, from)) = socket.try_recv_from(&mut buffer) else { return false };
    if let Some((kind @ (Kind::Enlist | Kind::Renew), token)) = Kind::read(&buffer[..length])
        && (tokens.len() < room || tokens.contains_key(&token))
    {
        tokens.insert(token, (from, Instant::now()));
        if kind == Kind::Enlist {
            let _ = socket.try_send_to(&Kind::Receipt.datagram(token), from);
        }
    }
    true
}

async fn announce(socket: &UdpSocket, tokens: Tokens, accepting: &watch::Receiver<bool>) {
    let tokens: Vec<_> = tokens.into_iter().collect();
    for pause_ms in NEWS_PAUSES_MS {
        sleep(Duration::from_millis(pause_ms)).await;
        for burst in tokens.chunks(NEWS_BURST).take_while(|_| *accepting.borrow()) {
            for &(token, (phone, _)) in burst {
                let _ = socket.send_to(&Kind::TakenOver.datagram(token), phone).await;
            }
            sleep(Duration::from_millis(1)).await;
        }
    }
}
