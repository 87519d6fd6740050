//! Keeping processes to some of the machine's cores.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use procfs::process::Process;
use rustix::io::Errno;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// At least one core.
#[derive(Clone, Copy, Debug)]
pub struct Cores(CpuSet);

impl Cores {
    /// Those that this thread may use.
    pub fn own() -> anyhow::Result<Self> {
        Ok(Self(sched_getaffinity(None).context("cannot read this process's cores")?))
    }

    /// The first `count` for the servers, and the others for the phones.
    pub fn split(mut self, count: u16) -> anyhow::Result<(Self, Self)> {
        let (all, mut first) = (self.0.count(), CpuSet::new());
        ensure!(
            (1..all).contains(&count.into()),
            "`server_cores` is {count}, and the phones need more, but this process has only {all}"
        );
        for core in 0..CpuSet::MAX_CPU {
            if self.0.is_set(core) && first.count() < count.into() {
                self.0.unset(core);
                first.set(core);
            }
        }
        Ok((Self(first), self))
    }

    pub fn and(mut self, other: Self) -> Self {
        (0..CpuSet::MAX_CPU).filter(|&core| other.0.is_set(core)).for_each(|core| self.0.set(core));
        self
    }

    /// Moves every thread of a process, also those that begin meanwhile.
    pub fn confine(&self, pid: u32) -> anyhow::Result<()> {
        let mut moved = BTreeSet::new();
        loop {
            let tasks = Process::new(pid.cast_signed()).and_then(|process| process.tasks());
            let threads = tasks.into_iter().flatten().flatten().map(|task| task.tid);
            let new = Vec::from_iter(threads.filter(|&thread| moved.insert(thread)));
            if new.is_empty() {
                return Ok(());
            }
            for thread in new {
                match sched_setaffinity(Pid::from_raw(thread), &self.0) {
                    Ok(()) | Err(Errno::SRCH) => {}
                    Err(error) => return Err(error).context("cannot set a process's cores"),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn servers_get_the_first_cores_and_phones_at_least_one() {
        let of = |cores: &[usize]| {
            let mut set = CpuSet::new();
            cores.iter().for_each(|&core| set.set(core));
            set
        };
        let (servers, phones) = Cores(of(&[2, 5, 7])).split(2).unwrap();
        assert_eq!((servers.0, phones.0), (of(&[2, 5]), of(&[7])));
        let error = Cores(of(&[2, 5, 7])).split(3).unwrap_err().to_string();
        assert!(error.contains("`server_cores` is 3") && error.contains("only 3"), "{error}");
    }
}
