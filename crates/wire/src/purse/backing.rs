//! A relay's one signature on a purse's notes. It covers a tree, so a code shows only those that it spends.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Binding, first_half};
use crate::crypto::{Secret, SignKey, Signature, VerifyKey, digest};
use crate::directory::Directory;
use crate::ids::byte_string;
use crate::{Amount, Height, PaymentHash, RelayId, ReleaseHash, codec};

byte_string!(
    /// Half a hash is enough: the relay salts the tree once its leaves are fixed, so a forger
    /// needs a second preimage, and a collision is of no use.
    public Node,
    16
);

/// One note that is held and unspent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Leaf {
    pub hash: PaymentHash,
    pub amount: Amount,
    pub release_hash: ReleaseHash,
    pub binding: Option<Binding>,
}

/// What all of a purse's notes share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurseName {
    pub relay: RelayId,
    pub key: VerifyKey,
    pub expiry: Height,
}

/// The relay's word that it holds each note until its cutoff, for the first spend that its terms allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backing {
    /// None was backed before this height, so no payee can have accepted one earlier.
    height: Height,
    count: u8,
    salt: [u8; 16],
    signature: Signature,
}

impl Backing {
    /// For 1 to `MAX_PURSE_NOTES` leaves. The seed and the key are the relay's.
    pub fn sign(
        (seed, identity): (&Secret, &SignKey),
        directory: &Directory,
        height: Height,
        purse: &PurseName,
        leaves: &[Leaf],
    ) -> Self {
        let salt = first_half(seed.derive("backing salt", &[&codec::encode(&(purse, leaves))]).0);
        let unsigned =
            Self { height, count: leaves.len() as u8, salt, signature: Signature([0; 64]) };
        let root = unsigned.node_over(&unsigned.nodes(leaves), 0..leaves.len());
        let signature = identity.sign(unsigned.digest(directory, purse, root));
        Self { signature, ..unsigned }
    }

    pub fn height(&self) -> Height {
        self.height
    }

    fn digest(&self, directory: &Directory, purse: &PurseName, root: Node) -> [u8; 32] {
        let signed = (directory.authority, purse, self.height, self.count, self.salt, root);
        digest("backing", &[&codec::encode(&signed)])
    }

    fn node(&self, places: &Range<usize>, content: &impl Serialize) -> Node {
        let salted = (self.salt, places.start, places.end, content);
        Node(first_half(digest("backing node", &[&codec::encode(&salted)])))
    }

    /// The tree's lowest row.
    pub fn nodes(&self, leaves: &[Leaf]) -> Vec<Node> {
        leaves.iter().enumerate().map(|(at, leaf)| self.node(&(at..at + 1), leaf)).collect()
    }

    fn node_over(&self, row: &[Node], places: Range<usize>) -> Node {
        match halves(&places) {
            Some(halves) => self.node(&places, &halves.map(|half| self.node_over(row, half))),
            None => row[places.start],
        }
    }

    /// From left to right, the nodes that stand for all the leaves but those at `shown`.
    pub(super) fn other_nodes(&self, row: &[Node], shown: &[usize]) -> Vec<Node> {
        let (mut nodes, mut open) = (Vec::new(), Vec::from_iter(Some(0..row.len())));
        while let Some(places) = open.pop() {
            match shown.iter().any(|place| places.contains(place)) {
                true => open.extend(halves(&places).into_iter().flatten().rev()),
                false => nodes.push(self.node_over(row, places)),
            }
        }
        nodes
    }

    /// Whether the purse's relay has signed these leaves at these places, which must rise.
    #[must_use]
    pub fn covers(
        &self,
        directory: &Directory,
        purse: &PurseName,
        shown: &[(usize, Leaf)],
        other_nodes: &[Node],
    ) -> bool {
        let (mut shown, mut others) = (shown, other_nodes);
        let root = self.rebuild(0..self.count.into(), &mut shown, &mut others);
        let root = root.filter(|_| shown.is_empty() && others.is_empty());
        root.zip(directory.relay(purse.relay)).is_some_and(|(root, relay)| {
            relay.identity_key.verifies(self.digest(directory, purse, root), &self.signature)
        })
    }

    fn rebuild(
        &self,
        places: Range<usize>,
        shown: &mut &[(usize, Leaf)],
        others: &mut &[Node],
    ) -> Option<Node> {
        if !shown.first().is_some_and(|(place, _)| places.contains(place)) {
            return others.split_off_first().copied();
        }
        let Some(halves) = halves(&places) else {
            return Some(self.node(&places, &shown.split_off_first()?.1));
        };
        let [left, right] = halves.map(|half| self.rebuild(half, shown, others));
        Some(self.node(&places, &[left?, right?]))
    }
}

/// `None` for a leaf.
fn halves(places: &Range<usize>) -> Option<[Range<usize>; 2]> {
    let middle = places.start.midpoint(places.end);
    (places.len() > 1).then_some([places.start..middle, middle..places.end])
}
