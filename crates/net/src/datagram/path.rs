//! The address that datagrams go to.

use std::net::SocketAddr;

use super::format::Challenge;

/// Anyone can send under another's address. So until an address has shown that it listens, it is
/// sent at most this many times what came from it (RFC 9000).
pub const AMPLIFICATION: usize = 3;

pub struct Path {
    address: SocketAddr,
    /// With the bytes that may still be sent.
    unproven: Option<(Challenge, usize)>,
}

impl Path {
    pub fn dialled(address: SocketAddr) -> Self {
        Self { address, unproven: None }
    }

    pub fn claimed(address: SocketAddr, credit: usize) -> Self {
        let mut challenge = Challenge::default();
        aws_lc_rs::rand::fill(&mut challenge).expect("the system has random bytes");
        Self { address, unproven: Some((challenge, credit)) }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn challenge(&self) -> Option<Challenge> {
        self.unproven.map(|(challenge, _)| challenge)
    }

    /// Tells whether that proved the address.
    pub fn prove(&mut self, proof: Challenge) -> bool {
        self.unproven.take_if(|(challenge, _)| *challenge == proof).is_some()
    }

    pub fn room(&self) -> usize {
        self.unproven.map_or(usize::MAX, |(_, credit)| credit)
    }

    pub fn count_received(&mut self, bytes: usize) {
        if let Some((_, credit)) = &mut self.unproven {
            *credit = credit.saturating_add(AMPLIFICATION * bytes);
        }
    }

    pub fn count_sent(&mut self, bytes: usize) {
        if let Some((_, credit)) = &mut self.unproven {
            *credit -= bytes;
        }
    }
}
