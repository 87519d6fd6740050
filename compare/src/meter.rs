//! What each party spends.

use std::ops::{Index, IndexMut};

use rustix::time::{ClockId, clock_gettime};

/// In the order of a payment's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    Payer,
    PayersRelay,
    PayeesRelay,
    Payee,
    /// All three. Lightning's side has none.
    Towers,
    /// The curve operations of Noise's handshakes, at both ends.
    Handshakes,
}

impl Party {
    pub const PATH: [Party; 4] = [Self::Payer, Self::PayersRelay, Self::PayeesRelay, Self::Payee];
}

#[derive(Clone, Copy, Default)]
pub struct PerParty([u64; 6]);

impl Index<Party> for PerParty {
    type Output = u64;

    fn index(&self, party: Party) -> &u64 {
        &self.0[party as usize]
    }
}

impl IndexMut<Party> for PerParty {
    fn index_mut(&mut self, party: Party) -> &mut u64 {
        &mut self.0[party as usize]
    }
}

#[derive(Clone, Copy, Default)]
pub struct Meter {
    pub cpu_ns: PerParty,
    /// Sent and received, with the transport's framing but not TCP's.
    pub link_bytes: PerParty,
}

impl Meter {
    /// Charges `party` with this thread's CPU time during `work`.
    pub fn charge<T>(&mut self, party: Party, work: impl FnOnce() -> T) -> T {
        let before_ns = thread_cpu_ns();
        let result = work();
        self.cpu_ns[party] += thread_cpu_ns() - before_ns;
        result
    }

    pub fn carry(&mut self, ends: [Party; 2], bytes: usize) {
        ends.into_iter().for_each(|end| self.link_bytes[end] += bytes as u64);
    }

    pub fn path_cpu_ns(&self) -> u64 {
        Party::PATH.into_iter().map(|party| self.cpu_ns[party]).sum()
    }
}

fn thread_cpu_ns() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
