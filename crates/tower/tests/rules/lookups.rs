//! What a relay can make a tower look up, and how long a breach then waits.

use bitcoin::consensus;
use tallyfern_chain::ChainEvent;
use tallyfern_net::Event;
use tallyfern_tower::Input;
use tallyfern_wire::codec;
use tallyfern_wire::limits::MAX_CLAIM_LOCKS;

use crate::rig::{RELAY, Rig};
use crate::support::phone::{Uploader, junk};
use crate::support::shapes::{Locked, ballast, reshaped};

#[test]
fn the_largest_commitment_of_a_phone_is_kept_and_a_far_larger_one_is_not() {
    let mut rig = Rig::new(1);
    let (channel, sham) = (rig.open_channel(), rig.open_channel());
    let largest = Locked::new(&channel, MAX_CLAIM_LOCKS, 1).commitment();
    let oversized = reshaped(&sham, |tx| tx.output.extend(vec![ballast(); 200]));
    // A state with holds has one more output.
    assert!(largest.total_size() + 100 < 2048 / 2);
    for (commitment, is_kept) in [(largest, true), (oversized, false)] {
        rig.publish(commitment.clone());
        assert_eq!(rig.disk_holds(0, &consensus::serialize(&commitment)), is_kept);
    }
}

#[test]
fn one_step_finds_a_breach_behind_more_second_looks_than_a_step_takes() {
    let mut rig = Rig::new(1);
    let closed = Vec::from_iter((0..200).map(|_| rig.open_channel()));
    let victim = rig.open_channel();
    rig.cover(&victim, &[victim.penalty(0)]);
    closed.iter().for_each(|it| rig.ledger.force(it.commitment(0)).unwrap());
    rig.mine(1);
    rig.ledger.force(victim.commitment(0)).unwrap();
    rig.ledger.mine(1);
    rig.read_blocks(0);
    rig.tell(0, Input::Chain(ChainEvent::AtTip { height: rig.ledger.height() }));
    for channel in &closed {
        let upload = Uploader::new(channel.terms.tag(), 1000, 0, 0).upload(&[junk(0)]);
        let bytes = codec::encode(&upload.message);
        rig.tell(0, Input::Link(Event::Frame { connection: RELAY, bytes }));
    }
    let tower = rig.nodes[0].tower.as_mut().unwrap();
    assert_eq!(tower.stats().unexamined_closings, 201);
    tower.step(rig.now_ms).unwrap();
    assert_eq!(tower.stats().open_cases, 1);
}
