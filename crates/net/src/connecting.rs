//! Opening a TCP connection where an address may be silent, and packets get lost.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

/// A silent address has this long before the next is tried beside it (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(100);
/// With their headers they fit in the smallest packet of IPv4, and of IPv6. They bind both ends.
const RADIO_SEGMENT_BYTES: (u32, u32) = (536, 1180);

#[derive(Clone, Copy, Debug)]
pub enum Route {
    Wired,
    /// Large packets may vanish. The kernel repeats a lost first packet only after a second, so a
    /// second socket tries once the answer is overdue.
    Radio {
        overdue_after: Duration,
    },
}

/// The first of `addresses` to answer. There must be one.
pub async fn connect_to_any(addresses: &[SocketAddr], route: Route) -> io::Result<TcpStream> {
    let all = || async {
        let (mut untried, mut attempts) = (addresses.iter(), FuturesUnordered::new());
        let mut failure = None;
        loop {
            attempts.extend(untried.next().map(|&address| connect(address, route)));
            tokio::select! {
                attempt = attempts.next() => match attempt {
                    Some(Ok(stream)) => return Ok(stream),
                    Some(Err(error)) => failure = Some(more_telling(failure, error)),
                    None => return Err(failure.expect("there is an address")),
                },
                () = sleep(HEAD_START), if untried.len() > 0 => {}
            }
        }
    };
    let Route::Radio { overdue_after } = route else { return all().await };
    tokio::select! {
        biased;
        first = all() => first,
        second = async { sleep(overdue_after).await; all().await } => second,
    }
}

/// That one family has no route says little, if the other's address refused.
fn more_telling(earlier: Option<io::Error>, later: io::Error) -> io::Error {
    match earlier {
        Some(earlier) if later.kind() == io::ErrorKind::NetworkUnreachable => earlier,
        _ => later,
    }
}

async fn connect(address: SocketAddr, route: Route) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Route::Radio { .. } = route {
        let (v4, v6) = RADIO_SEGMENT_BYTES;
        // Apple's systems start with smaller segments than these, and refuse to raise them.
        let _ = SockRef::from(&socket).set_tcp_mss(if address.is_ipv4() { v4 } else { v6 });
    }
    socket.connect(address).await
}

/// The kernel ends the link once sent bytes have waited this long for their acknowledgement.
#[cfg(target_os = "linux")]
pub fn end_if_unacknowledged(stream: &TcpStream, limit: Option<Duration>) -> io::Result<()> {
    SockRef::from(stream).set_tcp_user_timeout(limit)
}

/// Only servers need it, and they run on Linux.
#[cfg(not(target_os = "linux"))]
pub fn end_if_unacknowledged(_: &TcpStream, _: Option<Duration>) -> io::Result<()> {
    Ok(())
}
