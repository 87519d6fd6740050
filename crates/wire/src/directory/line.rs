//! One line of directories: each names those that it was made from, so a server can tell a fork.

use serde::{Deserialize, Serialize};

use super::{Directory, LaterFields};
use crate::codec;
use crate::policy::Policy;

/// A directory names those of so many serials before its own. Every phone downloads them.
const NAMED_SERIALS: u32 = 16;

/// A directory's serial and the start of its digest. That tells two copies of a plan apart. It need
/// not stop the key's holder, who can sign anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Forebear(u32, u32);

impl Forebear {
    pub fn serial(self) -> u32 {
        self.0
    }

    /// Whether the directory with this serial, or a later one, would name it.
    pub fn is_recent_at(self, serial: u32) -> bool {
        self.0 >= serial.saturating_sub(NAMED_SERIALS)
    }
}

impl Directory {
    pub fn as_forebear(&self) -> Forebear {
        let [a, b, c, d, ..] = self.digest();
        Forebear(self.serial, u32::from_le_bytes([a, b, c, d]))
    }

    /// Names the recent ones of `line` that came before it. They follow the policy in [`LaterFields`].
    pub fn following(self, line: &[Forebear]) -> Self {
        let is_named = |it: &&Forebear| it.0 < self.serial && it.is_recent_at(self.serial);
        match Vec::from_iter(line.iter().filter(is_named)) {
            none if none.is_empty() => self,
            named => Self { later: LaterFields(codec::encode(&(self.policy(), named))), ..self },
        }
    }

    fn forebears(&self) -> Vec<Forebear> {
        codec::decode_padded::<(Policy, _)>(&self.later.0).map_or(Vec::new(), |it| it.1)
    }

    /// Whether it is certain that neither was made from the other. A new authority begins a new
    /// line, or the thief of the old one could keep it out.
    pub fn has_parted_from(&self, other: &Self) -> bool {
        let (earlier, later) =
            if self.serial < other.serial { (self, other) } else { (other, self) };
        let mut named = later.forebears();
        if named.is_empty() || earlier.signer() != later.signer() {
            return false;
        } else if earlier.serial == later.serial {
            return earlier != later;
        }
        named.retain(|it| it.0 == earlier.serial);
        !named.is_empty() && !named.contains(&earlier.as_forebear())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The directories of a plan whose changes move the chain to each of `ports`.
    fn line_of(ports: &[u32]) -> Vec<Directory> {
        let (first, mut line) = (crate::invoice::tests::directory(0), Vec::<Directory>::new());
        for (serial, &port) in (0..).zip(ports) {
            let known = Vec::from_iter(line.iter().map(Directory::as_forebear));
            let next = Directory { serial, chain: format!("localhost:{port}"), ..first.clone() };
            line.push(next.following(&known));
        }
        line
    }

    #[test]
    fn a_server_goes_on_along_its_line_and_to_a_directory_that_joins_two() {
        let (ours, theirs) = (line_of(&[1, 2, 3]), line_of(&[1, 5, 6, 7]));
        for (place, own) in ours.iter().enumerate() {
            assert!(ours[place..].iter().all(|later| later.check_follows(own).is_ok()));
            assert!(theirs[1..].iter().all(|it| it.check_follows(own).is_ok() == (place == 0)));
        }
        let both = Vec::from_iter(ours.iter().chain(&theirs).map(Directory::as_forebear));
        let joined = Directory { serial: 4, ..ours[2].clone() }.following(&both);
        assert!(ours.iter().chain(&theirs).all(|it| joined.check_follows(it).is_ok()));
    }

    #[test]
    fn a_long_line_takes_few_bytes_and_keeps_no_server_out_that_was_long_away() {
        let line = line_of(&[1; 200]);
        assert!(line[199].later.0.len() < 130 && line[199].policy() == Policy::default());
        assert_eq!(line[199].check_follows(&line[1]), Ok(()));
    }
}
