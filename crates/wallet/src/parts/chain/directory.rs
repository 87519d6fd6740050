//! Asking the chain for the network's directory.
//!
//! The thief of a replaced signing key can sign a directory that a sleeper cannot tell from a true
//! one. So a link that brings one is held up until the chain has said who signs now.

use std::collections::BTreeSet;

use tallyfern_chain::KnownDirectory;
use tallyfern_wire::directory::Directory;

use crate::io::{Input, LinkId};

/// How long the chain's answer counts.
const FRESH_MS: u64 = 60_000;
/// A silent chain is given up, as the phone may need the later directory to find it.
const PATIENCE_MS: (u64, u64) = (1000, 10_000);
/// An answer takes two.
const PATIENCE_ROUND_TRIPS: u64 = 4;
/// Twice the largest backup.
const MAX_HELD_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct DirectoryCheck {
    fresh_until_ms: u64,
    wanted_since_ms: Option<u64>,
    is_asked: bool,
    lookup: Lookup,
    held: Held,
}

/// A question for any later directory, and not only for one with another signer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Lookup {
    #[default]
    Needless,
    Due,
    Made,
}

#[derive(Default)]
struct Held {
    links: BTreeSet<LinkId>,
    inputs: Vec<(LinkId, Input)>,
    bytes: usize,
}

impl DirectoryCheck {
    pub fn is_fresh(&self, now_ms: u64) -> bool {
        now_ms < self.fresh_until_ms
    }

    pub fn want(&mut self, now_ms: u64) {
        if !self.is_fresh(now_ms) {
            self.wanted_since_ms.get_or_insert(now_ms);
        }
    }

    /// For a phone that no relay or tower answers.
    pub fn look_up(&mut self, now_ms: u64) {
        if self.lookup == Lookup::Needless || !(self.is_fresh(now_ms) || self.is_asked) {
            self.lookup = Lookup::Due;
            self.wanted_since_ms.get_or_insert(now_ms);
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted_since_ms.is_some()
    }

    pub fn gives_up_at_ms(&self, online_since_ms: u64) -> Option<u64> {
        // Whatever has raised the question took a round trip or more.
        let since_ms = self.wanted_since_ms?;
        let patience_ms = PATIENCE_ROUND_TRIPS * since_ms.saturating_sub(online_since_ms);
        Some(since_ms + patience_ms.clamp(PATIENCE_MS.0, PATIENCE_MS.1))
    }

    pub fn ask(&mut self, own: &Directory) -> Option<KnownDirectory> {
        self.is_asked = self.is_wanted();
        self.is_asked.then_some(())?;
        if self.lookup != Lookup::Due {
            return Some(KnownDirectory::signer_of(own));
        }
        self.lookup = Lookup::Made;
        Some(KnownDirectory::of(own))
    }

    pub fn is_asked(&self) -> bool {
        self.is_asked
    }

    /// Gives the inputs that have waited.
    pub fn end(&mut self, now_ms: u64) -> Vec<(LinkId, Input)> {
        (self.fresh_until_ms, self.wanted_since_ms, self.is_asked) =
            (now_ms + FRESH_MS, None, false);
        if self.lookup == Lookup::Due {
            self.lookup = Lookup::Needless;
        }
        std::mem::take(&mut self.held).inputs
    }

    pub fn holds(&self, link: LinkId) -> bool {
        self.held.links.contains(&link)
    }

    /// If there is no room, the link's inputs are dropped, and the caller must close it.
    #[must_use]
    pub fn hold(&mut self, link: LinkId, input: Input) -> bool {
        let held = &mut self.held;
        held.links.insert(link);
        held.bytes += size_of::<Input>();
        if let Input::Frame { bytes, .. } = &input {
            held.bytes += bytes.len();
        }
        held.inputs.push((link, input));
        if held.bytes > MAX_HELD_BYTES {
            held.inputs.retain(|(of, _)| *of != link);
        }
        held.bytes <= MAX_HELD_BYTES
    }
}
