//! What a port's callers have shown of their links.
//!
//! A phone needs about ten wakes to show that its own link is clean, and as many after each loss. Its
//! port sees as many packets in a second. While those lose under one in a thousand, a wake with no copies
//! has under one chance in a hundred to wait for a packet.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

/// What a loss takes from a score, which each arrival raises by one. Links count as clean from this score
/// on, so no more than one packet in so many is ever lost for want of a copy.
const LOSS: u16 = 1000;
/// Links that turn bad are noticed after three losses.
const BEST: u16 = 3 * LOSS;
/// Networks that share a place are judged together.
const NETWORKS: usize = 4096;
/// About the packets of a few wakes. A merchant's thousands must not outvote many phones.
const TESTIFYING_PACKETS: u8 = 64;

#[derive(Default)]
pub struct Neighbours {
    all: u16,
    /// Empty until a caller has testified.
    networks: Vec<u16>,
    places: RandomState,
}

/// What one connection has shown since it last told its port.
#[derive(Clone, Copy, Default)]
pub struct Testimony {
    arrivals: u8,
    has_lost: bool,
}

/// A connection testifies up to its first loss, after which its own copies protect it.
#[derive(Default)]
pub struct Witness {
    untold: Testimony,
    packets: u8,
}

impl Witness {
    pub fn note_arrival(&mut self, follows_loss: bool) {
        if self.packets < TESTIFYING_PACKETS {
            self.untold = Testimony { arrivals: self.untold.arrivals + 1, has_lost: follows_loss };
            self.packets = if follows_loss { TESTIFYING_PACKETS } else { self.packets + 1 };
        }
    }

    pub fn take(&mut self) -> Testimony {
        std::mem::take(&mut self.untold)
    }
}

impl Neighbours {
    /// Only for an address that has been proved.
    pub fn note(&mut self, caller: IpAddr, Testimony { arrivals, has_lost }: Testimony) {
        self.networks.resize(NETWORKS, 0);
        let place = self.place_of(caller);
        for score in [&mut self.all, &mut self.networks[place]] {
            *score = BEST.min(*score + u16::from(arrivals));
            *score = score.saturating_sub(LOSS * u16::from(has_lost));
        }
    }

    /// Whether all callers' links are clean, or at least those in this one's network.
    pub fn are_clean(&self, caller: IpAddr) -> bool {
        self.all >= LOSS || self.networks.get(self.place_of(caller)).is_some_and(|&it| it >= LOSS)
    }

    /// A network is an IPv4 /16 or an IPv6 /32, which is about what a carrier has.
    fn place_of(&self, caller: IpAddr) -> usize {
        let network = match caller.to_canonical() {
            IpAddr::V4(ip) => ip.to_bits() >> 16,
            IpAddr::V6(ip) => (ip.to_bits() >> 96) as u32,
        };
        self.places.hash_one(network) as usize % NETWORKS
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Tells whether it had no copies, and whether it lost a packet.
    fn wake(port: &mut Neighbours, caller: IpAddr, mut is_lost: impl FnMut() -> bool) -> [bool; 2] {
        let (is_clean, mut witness) = (port.are_clean(caller), Witness::default());
        (0..12).for_each(|_| witness.note_arrival(is_lost()));
        let testimony = witness.take();
        port.note(caller, testimony);
        [is_clean, testimony.has_lost]
    }

    #[test]
    fn at_any_loss_about_one_wake_in_a_hundred_at_most_misses_its_copies() {
        for (loss, least_clean) in [(0.0, 19_900), (0.0002, 19_000), (0.001, 0), (0.035, 0)] {
            let (mut port, mut dice) = (Neighbours::default(), ChaCha8Rng::seed_from_u64(1));
            let each = |_| wake(&mut port, [192, 0, 2, 1].into(), || dice.random_bool(loss));
            let wakes = Vec::from_iter((0..20_000).map(each));
            assert!(wakes.iter().filter(|it| it[0]).count() >= least_clean, "at {loss}");
            assert!(wakes.iter().filter(|it| it[0] && it[1]).count() <= 240, "at {loss}");
        }
    }

    #[test]
    fn a_lossy_network_keeps_its_copies_and_does_not_bring_them_on_a_clean_one() {
        let (mut port, lossy) = (Neighbours::default(), [192, 0, 2, 1].into());
        let others = (0..=255).map(|it| IpAddr::from([10, it, 0, 1]));
        let clean = { others }.find(|&it| port.place_of(it) != port.place_of(lossy)).unwrap();
        for _ in 0..100 {
            wake(&mut port, clean, || false);
            wake(&mut port, lossy, || true);
        }
        assert!(port.are_clean(clean) && !port.are_clean(lossy));
    }

    #[test]
    fn one_caller_cannot_make_the_others_seem_clean() {
        let (mut port, mut witness) = (Neighbours::default(), Witness::default());
        for _ in 0..10_000 {
            witness.note_arrival(false);
            port.note([192, 0, 2, 1].into(), witness.take());
        }
        assert!(!port.are_clean([192, 0, 2, 2].into()));
    }
}
