//! Sending a phone only what its directory lacks. The relay needs no earlier directory for that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Directory, SignedDirectory};
use crate::codec;
use crate::crypto::digest;

/// Either run is about 500 bytes.
const RUN_RELAYS: usize = 4;
const RUN_TOWERS: usize = 9;

type RunDigest = [u8; 8];

/// A digest of each run of a directory's relays, and of its towers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryDigests {
    relays: Vec<RunDigest>,
    towers: Vec<RunDigest>,
}

impl DirectoryDigests {
    pub fn of(Directory { relays, towers, .. }: &Directory) -> Self {
        Self {
            relays: relays.chunks(RUN_RELAYS).map(run_digest).collect(),
            towers: towers.chunks(RUN_TOWERS).map(run_digest).collect(),
        }
    }
}

/// A signed directory, without the runs that the phone has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DirectoryDifference(SignedDirectory);

impl DirectoryDifference {
    pub fn new(mut later: SignedDirectory, known: &DirectoryDigests) -> Self {
        let Directory { relays, towers, .. } = &mut later.directory;
        *relays = changed(relays, RUN_RELAYS, &known.relays);
        *towers = changed(towers, RUN_TOWERS, &known.towers);
        Self(later)
    }

    /// The result has yet to be verified, as any other.
    pub fn applied_to(self, known: &Directory) -> SignedDirectory {
        let Self(mut later) = self;
        fill(&mut later.directory.relays, &known.relays, |it| it.id.0);
        fill(&mut later.directory.towers, &known.towers, |it| it.id.0);
        later
    }
}

fn run_digest<T: Serialize>(run: &[T]) -> RunDigest {
    *digest("directory run", &[&codec::encode(&run)]).first_chunk().expect("it is longer")
}

fn changed<T: Clone + Serialize>(entries: &[T], run_length: usize, known: &[RunDigest]) -> Vec<T> {
    let runs = entries.chunks(run_length).enumerate();
    let lacking = runs.filter(|&(at, run)| known.get(at) != Some(&run_digest(run)));
    lacking.flat_map(|(_, run)| run).cloned().collect()
}

fn fill<T: Clone>(sent: &mut Vec<T>, known: &[T], id: impl Fn(&T) -> u16) {
    let mut all = BTreeMap::from_iter(known.iter().map(|it| (id(it), it.clone())));
    all.extend(sent.drain(..).map(|it| (id(&it), it)));
    sent.extend(all.into_values());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{DhPublic, Secret, SignKey, VerifyKey};
    use crate::directory::{FeeRate, RelayEntry, RelayStatus, TowerEntry};
    use crate::{GroupId, RelayId, TowerId};

    fn authority() -> SignKey {
        Secret([1; 32]).identity_key()
    }

    fn network(relays: u8, towers: u8) -> Directory {
        let address = |site: u8, host: u8| format!("127.{site}.100.{host}:7000");
        let relay = |id: u8| RelayEntry {
            id: RelayId(id.into()),
            link_key: DhPublic([id; 32]),
            identity_key: VerifyKey([id; 32]),
            addresses: (100..103).map(|site| address(site, id)).collect(),
            fee: FeeRate { base: 1, parts_per_million: 1000 },
            status: RelayStatus::Serving,
        };
        let tower = |id: u8| TowerEntry {
            id: TowerId(id.into()),
            group: GroupId((id / 3).into()),
            link_key: DhPublic([id; 32]),
            address: address(200, id),
        };
        Directory {
            authority: authority().public(),
            relays: (0..relays).map(relay).collect(),
            towers: (0..towers).map(tower).collect(),
            ..crate::invoice::tests::directory(0)
        }
    }

    fn difference(known: &Directory, later: &Directory) -> DirectoryDifference {
        DirectoryDifference::new(later.signed(&authority()), &DirectoryDigests::of(known))
    }

    #[test]
    fn a_change_among_a_hundred_relays_takes_about_a_kilobyte() {
        let known = network(100, 150);
        assert!(known.encode().len() > 21_000);
        assert!(codec::encode(&DirectoryDigests::of(&known)).len() < 350);
        let changes: [fn(&mut Directory); 5] = [
            |it| it.chain = "localhost:1".into(),
            |it| it.relays[57].status = RelayStatus::Draining,
            |it| it.towers[0].address = "localhost:2".into(),
            |it| *it = network(101, 150),
            |it| *it = network(100, 153),
        ];
        for change in changes {
            let mut later = known.clone();
            change(&mut later);
            let difference = difference(&known, &later);
            assert!(codec::encode(&difference).len() < 700);
            assert_eq!(difference.applied_to(&known).verified(None), Ok(&later));
        }
    }

    #[test]
    fn a_difference_that_hides_alters_or_adds_an_entry_is_not_signed() {
        let (known, mut later) = (network(9, 12), network(9, 12));
        later.relays[5].status = RelayStatus::Abandoned;
        let cheats: [fn(&mut Directory); 3] = [
            |it| it.relays.clear(),
            |it| it.relays[0].fee.base += 1,
            |it| it.towers.extend(network(0, 13).towers.pop()),
        ];
        for cheat in cheats {
            let mut difference = difference(&known, &later);
            cheat(&mut difference.0.directory);
            assert!(difference.applied_to(&known).verified(None).is_err());
        }
    }
}
