//! A follower's side: it keeps tokens, and sends them back when it starts to accept.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::RENEW_EVERY;
use crate::datagram::{Id, Notice};
use crate::socket::DatagramSocket;

const MAX_TOKENS: usize = 1 << 16;
/// Outlasts one lost renewal.
const KEEP_FOR: Duration = RENEW_EVERY.saturating_mul(2).saturating_add(Duration::from_secs(5));
/// Outlasts an election that began just before the phone would have left a token.
const KEEP_HELLOS_FOR: Duration = Duration::from_secs(5);
pub const SWEEP_EVERY: Duration = Duration::from_secs(12);
/// Datagrams get lost, so the news goes out after each of these.
const NEWS_PAUSES_MS: [u64; 3] = [0, 150, 300];
/// For each millisecond. The phones could not be greeted any faster.
const NEWS_BURST: usize = 64;

#[derive(Default)]
pub struct Tokens {
    left: HashMap<Id, (SocketAddr, Instant)>,
    /// A hello goes to the whole group, so its id is a token for free. Oldest first.
    hellos: VecDeque<(Id, SocketAddr, Instant)>,
}

impl Tokens {
    /// Tells whether there was room.
    pub fn keep(&mut self, token: Id, phone: SocketAddr) -> bool {
        let has_room = self.left.len() < MAX_TOKENS || self.left.contains_key(&token);
        if has_room {
            self.left.insert(token, (phone, Instant::now()));
        }
        has_room
    }

    pub fn note_hello(&mut self, id: Id, phone: SocketAddr) {
        self.forget_old_hellos();
        self.hellos.push_back((id, phone, Instant::now()));
    }

    fn forget_old_hellos(&mut self) {
        while self.hellos.len() >= MAX_TOKENS
            || self.hellos.front().is_some_and(|(.., at)| at.elapsed() >= KEEP_HELLOS_FOR)
        {
            self.hellos.pop_front();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.left.is_empty() && self.hellos.is_empty()
    }

    pub fn sweep(&mut self) {
        self.left.retain(|_, (_, renewed)| renewed.elapsed() < KEEP_FOR);
        self.forget_old_hellos();
    }

    /// Phones in the middle of a wake come first.
    fn into_list(mut self) -> Vec<(Id, SocketAddr)> {
        self.forget_old_hellos();
        let hellos: HashMap<_, _> = self.hellos.into_iter().map(|(id, at, _)| (id, at)).collect();
        hellos.into_iter().chain(self.left.into_iter().map(|(id, (at, _))| (id, at))).collect()
    }
}

/// `is_news` says no to a token that has found this server, and to all if it has stopped accepting.
pub async fn announce(socket: DatagramSocket, tokens: Tokens, is_news: impl Fn(&Id) -> bool) {
    let tokens = tokens.into_list();
    for pause_ms in NEWS_PAUSES_MS {
        sleep(Duration::from_millis(pause_ms)).await;
        for burst in tokens.chunks(NEWS_BURST) {
            for &(token, phone) in burst.iter().filter(|(token, _)| is_news(token)) {
                socket.send(&Notice::TakenOver.datagram(token), phone);
            }
            sleep(Duration::from_millis(1)).await;
        }
    }
}
