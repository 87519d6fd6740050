//! The tokens that a follower keeps, and who gets a place when there are too many.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::time::Instant;

use super::RENEW_EVERY;
use crate::Limits;
use crate::datagram::Id;

/// One for each of the leader's seats, and the hellos of a storm.
const MAX_TOKENS: usize = Limits::phones().max_connections * 5 / 4;
/// Outlasts one lost renewal.
const KEEP_FOR: Duration = RENEW_EVERY.saturating_mul(2).saturating_add(Duration::from_secs(5));
/// Outlasts an election that began just before the phone would have left a token.
const KEEP_HELLOS_FOR: Duration = Duration::from_secs(5);
pub const SWEEP_EVERY: Duration = Duration::from_secs(12);
/// One subscriber may have all the IPv6 addresses that share this many bits.
const SITE_BITS: u32 = 48;

/// No sender has more than this many of its tokens announced before the others have had a turn.
const TURN_TOKENS: usize = 1024;

/// So many phones could swamp a network, if all of them dialled by TCP.
pub const CROWD: usize = 256;

/// A connection says that it is busy every 2 s at most, and an election has passed since.
const BUSY_FOR: Duration = Duration::from_secs(3);

/// In the order in which they are announced.
pub struct Line {
    pub tokens: Vec<(Id, SocketAddr)>,
    /// How many were busy.
    pub busy: usize,
    /// Each has come only once, and has had a receipt for that.
    pub receipted: BTreeSet<Id>,
}

/// How a token came.
#[derive(Clone, Copy, PartialEq)]
pub enum Sign {
    /// A hello goes to the whole group, so its id is a token for free.
    Hello,
    Busy,
    Idle,
    /// Idle, and it gets a receipt.
    Enlist,
    /// It counts as busy for as long as it is kept.
    Server,
}

/// A carrier puts thousands of phones behind one address, so no sender has a limit of its own. Once
/// all places are taken, a newcomer gets one from whoever has the most.
#[derive(Default)]
pub struct Tokens {
    all: BTreeMap<(IpAddr, Id), Token>,
    counts: BTreeMap<IpAddr, usize>,
    by_count: BTreeSet<(usize, IpAddr)>,
}

struct Token {
    phone: SocketAddr,
    until: Instant,
    busy_at: Option<Instant>,
    is_receipted: bool,
}

fn sender_of(phone: SocketAddr) -> IpAddr {
    match phone.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & !(u128::MAX >> SITE_BITS)).into(),
        ip => ip,
    }
}

impl Tokens {
    /// Tells whether there was room.
    pub fn keep(&mut self, id: Id, phone: SocketAddr, sign: Sign, now: Instant) -> bool {
        let sender = sender_of(phone);
        let known = self.all.get(&(sender, id)).map(|token| token.busy_at);
        if known.is_none() && !self.take_place(sender) {
            return false;
        }
        let until = now + if sign == Sign::Hello { KEEP_HELLOS_FOR } else { KEEP_FOR };
        let busy_at = match sign {
            Sign::Idle | Sign::Enlist => known.flatten(),
            Sign::Hello | Sign::Busy => Some(now),
            Sign::Server => Some(until),
        };
        let is_receipted = sign == Sign::Enlist && known.is_none();
        self.all.insert((sender, id), Token { phone, until, busy_at, is_receipted });
        true
    }

    pub fn has(&self, id: Id, phone: SocketAddr) -> bool {
        self.all.contains_key(&(sender_of(phone), id))
    }

    pub fn are_a_crowd(&self) -> bool {
        self.all.len() >= CROWD
    }

    fn take_place(&mut self, sender: IpAddr) -> bool {
        let own = self.counts.get(&sender).copied().unwrap_or(0);
        if self.all.len() >= MAX_TOKENS {
            let &(most, greediest) = self.by_count.last().expect("it is full");
            if most <= own + 1 {
                return false;
            }
            let (&key, _) =
                self.all.range((greediest, Id::default())..).next().expect("it has some");
            self.remove(key);
        }
        self.set_count(sender, own + 1);
        true
    }

    fn remove(&mut self, key @ (sender, _): (IpAddr, Id)) {
        self.all.remove(&key);
        self.set_count(sender, self.counts[&sender] - 1);
    }

    fn set_count(&mut self, sender: IpAddr, count: usize) {
        self.counts.remove(&sender).map(|old| self.by_count.remove(&(old, sender)));
        if count > 0 {
            self.counts.insert(sender, count);
            self.by_count.insert((count, sender));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn sweep(&mut self, now: Instant) {
        let lapsed = self.all.iter().filter(|(_, token)| token.until <= now).map(|(&key, _)| key);
        lapsed.collect::<Vec<_>>().into_iter().for_each(|key| self.remove(key));
    }

    /// Those that were busy last come first. But each sender's come in turn with the others', or one
    /// that calls all of its own busy would be ahead of everybody.
    pub fn into_line(self, now: Instant) -> Line {
        let mut line = Vec::from_iter(self.all.into_iter().filter(|(_, it)| it.until > now));
        line.sort_by_key(|(_, token)| Reverse(token.busy_at));
        let busy = line.partition_point(|(_, it)| it.busy_at.is_some_and(|at| now < at + BUSY_FOR));
        let receipted =
            line.iter().filter(|(_, it)| it.is_receipted).map(|&((_, id), _)| id).collect();
        let mut turns = BTreeMap::<IpAddr, usize>::new();
        let mut next_turn = |sender| *turns.entry(sender).and_modify(|it| *it += 1).or_default();
        let mut line: Vec<_> = line
            .into_iter()
            .map(|((sender, id), token)| (next_turn(sender) / TURN_TOKENS, id, token.phone))
            .collect();
        line.sort_by_key(|&(turn, ..)| turn);
        Line {
            tokens: line.into_iter().map(|(_, id, phone)| (id, phone)).collect(),
            busy,
            receipted,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: usize) -> Id {
        (number as u64).to_be_bytes()
    }

    fn at(address: &str) -> SocketAddr {
        address.parse().unwrap()
    }

    #[test]
    fn one_sender_takes_no_place_from_others_and_does_not_hold_up_their_news() {
        let floods: [fn(usize) -> String; 2] = [
            |it| format!("192.0.2.1:{}", it % 60_000),
            |it| format!("[2001:db8:1:{:x}::1]:1", it % 60_000),
        ];
        for flood in floods {
            let (mut tokens, carrier) = (Tokens::default(), at("198.51.100.7:1"));
            let (mut numbers, now) = (1000.., Instant::now());
            for phone in 0..1000 {
                for number in numbers.by_ref().take(if phone == 500 { MAX_TOKENS } else { 10 }) {
                    tokens.keep(id(number), at(&flood(number)), Sign::Hello, now);
                }
                assert!(tokens.keep(id(phone), carrier, Sign::Idle, now));
            }
            let line = tokens.into_line(now).tokens;
            assert_eq!(line.len(), MAX_TOKENS);
            assert_eq!(line[..3 * TURN_TOKENS].iter().filter(|it| it.1 == carrier).count(), 1000);
        }
    }

    #[test]
    fn a_server_hears_before_phones_that_were_busy_later() {
        let (mut tokens, from, now) = (Tokens::default(), at("192.0.2.1:1"), Instant::now());
        tokens.keep(id(1), from, Sign::Server, now);
        tokens.keep(id(0), from, Sign::Hello, now + RENEW_EVERY);
        let line = tokens.into_line(now + RENEW_EVERY);
        assert_eq!((line.tokens[0].0, line.busy), (id(1), 2));
    }

    #[test]
    fn the_last_to_be_busy_hears_first_and_lapsed_tokens_free_their_places() {
        let (mut tokens, phone) = (Tokens::default(), at("192.0.2.1:1"));
        let mut now = Instant::now();
        (10..MAX_TOKENS + 10).for_each(|it| assert!(tokens.keep(id(it), phone, Sign::Hello, now)));
        assert!(!tokens.keep(id(0), phone, Sign::Idle, now));
        now += KEEP_HELLOS_FOR;
        tokens.sweep(now);
        let signs =
            [(0, Sign::Idle), (1, Sign::Busy), (2, Sign::Hello), (3, Sign::Busy), (1, Sign::Idle)];
        for (number, sign) in signs {
            assert!(tokens.keep(id(number), phone, sign, now));
            now += Duration::from_millis(10);
        }
        let line = tokens.into_line(now);
        assert_eq!((line.tokens, line.busy), ([3, 2, 1, 0].map(|it| (id(it), phone)).into(), 3));
    }
}
