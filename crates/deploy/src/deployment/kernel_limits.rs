//! Limits of a host's kernel under which it drops phones' datagrams in a rush, with no error.

use std::path::Path;
use std::{fmt, fs};

use tallyfern_net::DATAGRAM_BUFFER_BYTES;

/// A firewall that tracks connections keeps each phone for up to three minutes.
const TRACKED_CONNECTIONS: usize = 1 << 18;
const NEEDED: [(&str, usize); 3] = [
    ("net.core.rmem_max", DATAGRAM_BUFFER_BYTES),
    ("net.core.wmem_max", DATAGRAM_BUFFER_BYTES),
    ("net.netfilter.nf_conntrack_max", TRACKED_CONNECTIONS),
];

/// The settings that would raise those that are too low.
#[derive(Debug, PartialEq)]
pub struct KernelLimits(Vec<String>);

impl KernelLimits {
    const LINE_START: &str = "kernel-limit ";

    /// A kernel that lacks a setting has no such limit.
    pub fn read(sysctls: &Path) -> Self {
        let raised = |(name, needed): (&str, usize)| {
            let set = fs::read_to_string(sysctls.join(name.replace('.', "/"))).ok()?;
            (set.trim().parse::<usize>().ok()? < needed).then(|| format!("{name}={needed}"))
        };
        Self(NEEDED.into_iter().filter_map(raised).collect())
    }

    /// From what a host has printed. A login may print other lines.
    pub(super) fn read_printed(printed: &str) -> Self {
        let lines = printed.lines().filter_map(|it| it.strip_prefix(Self::LINE_START));
        Self(lines.map(String::from).collect())
    }

    pub(super) fn advice(&self, host: &str) -> Option<String> {
        (!self.0.is_empty()).then(|| {
            format!(
                "The kernel of {host} would drop phones' packets in a rush. Set {} in its \
                 /etc/sysctl.d, run `sysctl --system` there, and restart its nodes",
                self.0.join(", ")
            )
        })
    }
}

impl fmt::Display for KernelLimits {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|setting| write!(out, "\n{}{setting}", Self::LINE_START))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_limit_that_exists_and_is_too_low_reaches_the_operator() {
        let sysctls = tempfile::tempdir().unwrap();
        let advice = || {
            let printed = format!("Welcome\n{}", KernelLimits::read(sysctls.path()));
            KernelLimits::read_printed(&printed).advice("n1")
        };
        assert_eq!(advice(), None);
        fs::create_dir_all(sysctls.path().join("net/core")).unwrap();
        fs::write(sysctls.path().join("net/core/rmem_max"), "212992\n").unwrap();
        fs::write(sysctls.path().join("net/core/wmem_max"), "4194304\n").unwrap();
        assert!(advice().unwrap().contains("Set net.core.rmem_max=4194304 in its"));
    }
}
