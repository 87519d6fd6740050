//! A new leader sends its tokens back, no faster than it can greet their phones.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::{Instant, interval};

use crate::datagram::{Id, Notice};
use crate::socket::DatagramSocket;

const STEP: Duration = Duration::from_millis(5);
/// Any faster, and phones that have business would queue behind the idle at each of their flights.
const TOKENS_A_STEP: usize = 40;
/// Datagrams get lost, so each goes again this many steps after its first.
const COPIES_AFTER_STEPS: [usize; 3] = [0, 30, 90];

/// When all of `tokens` that are announced now will have had their first news.
pub fn announced_by(tokens: usize) -> Instant {
    Instant::now() + STEP * tokens.div_ceil(TOKENS_A_STEP) as u32
}

/// `is_news` says no to a token that has found this server.
pub async fn announce(
    socket: DatagramSocket,
    line: Vec<(Id, SocketAddr)>,
    is_news: impl Fn(&Id) -> bool,
) {
    let (lots, mut steps) = (Vec::from_iter(line.chunks(TOKENS_A_STEP)), interval(STEP));
    for step in 0..lots.len() + COPIES_AFTER_STEPS[2] {
        steps.tick().await;
        let due = COPIES_AFTER_STEPS.iter().filter_map(|&after| lots.get(step.checked_sub(after)?));
        for &(token, phone) in due.copied().flatten().filter(|(token, _)| is_news(token)) {
            socket.send(&Notice::TakenOver.datagram(token), phone);
        }
    }
}
