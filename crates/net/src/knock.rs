//! Trying a mate's public port as a caller would: with a new connection, and a full packet each way.
//!
//! A small exchange comes first. A server that misses it is busy, hung or of an earlier release, so
//! only what the path itself drops counts against it, and no crowd of callers can feign that.

use std::io;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::framing::{Opening, put_datagram};
use crate::names;

/// A jumbo frame.
const MAX_PACKET_BYTES: usize = 9000;
/// A server may greet before it answers.
const MAX_GREETING_BYTES: usize = 32;
/// A server keeps a knock's socket no longer.
const LONGEST: Duration = Duration::from_secs(10);

/// Tells whether a caller could use the server at `address`, if that shows. Each step has `patience`.
pub async fn knock(address: &str, patience: Duration) -> Option<bool> {
    let Ok(Ok(mut stream)) = timeout(patience, names::connect(address)).await else {
        return Some(false);
    };
    timeout(patience, exchange_openings(&mut stream)).await.ok()?.ok()?;
    match timeout(patience, exchange_full_packets(&mut stream)).await {
        Ok(ended) => ended.ok().map(|()| true),
        Err(_) => Some(false),
    }
}

fn opening() -> Vec<u8> {
    let mut opening = Opening::Knock.start();
    put_datagram(&mut opening, &[]);
    opening
}

async fn exchange_openings(stream: &mut TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_zero_linger()?;
    let (opening, mut heard) = (opening(), Vec::new());
    stream.write_all(&opening).await?;
    while !heard.ends_with(&opening) {
        if heard.len() > MAX_GREETING_BYTES || stream.read_buf(&mut heard).await? == 0 {
            return Err(io::ErrorKind::InvalidData.into());
        }
    }
    Ok(())
}

async fn exchange_full_packets(stream: &mut TcpStream) -> io::Result<()> {
    let bytes = MAX_PACKET_BYTES.min(SockRef::from(&*stream).tcp_mss()? as usize);
    let mut packet = vec![0; bytes];
    packet.splice(..size_of::<u16>(), (bytes as u16).to_be_bytes());
    stream.write_all(&packet).await?;
    stream.read_exact(&mut packet).await.map(drop)
}

/// Waits for a caller's first bytes, and takes them only if they are a knock's.
pub async fn take_knock(stream: &mut TcpStream) -> io::Result<bool> {
    let opening = opening();
    let mut first = vec![0; opening.len()];
    if stream.peek(&mut first).await? < first.len() || first != opening {
        return Ok(false);
    }
    stream.read_exact(&mut first).await.map(|_| true)
}

/// For a knock whose opening has been taken. It sends no more than it is sent.
pub async fn answer_knock(mut stream: TcpStream) -> io::Result<()> {
    let answer = async {
        stream.set_nodelay(true)?;
        stream.write_all(&opening()).await?;
        let bytes = usize::from(stream.read_u16().await?).clamp(size_of::<u16>(), MAX_PACKET_BYTES);
        let mut packet = vec![0; bytes];
        stream.read_exact(&mut packet[size_of::<u16>()..]).await?;
        stream.write_all(&packet).await?;
        // To close first could discard the packet.
        stream.read(&mut [0]).await.map(drop)
    };
    timeout(LONGEST, answer).await?
}
