//! R16: records go only when the chain says so.

use tallyfern_wire::envelope::Finding::Spent;

use crate::rig::{BURY_BLOCKS, Rig};
use crate::support::phone::{Channel, junk, junk_claim};

fn long_history(rig: &mut Rig, channel: &Channel) {
    let records: Vec<_> = (10..3000).map(junk).chain([junk_claim(3000, 99)]).collect();
    records.chunks(64).for_each(|envelope| rig.cover(channel, envelope));
}

#[test]
fn a_closed_channels_records_go_once_its_penalty_is_deep_and_an_open_ones_never() {
    let mut rig = Rig::new(2);
    let (open, closed) = (rig.open_channel(), rig.open_channel());
    rig.cover(&open, &[open.penalty(0)]);
    let bytes = rig.nodes[0].tower.as_ref().unwrap().stats().bytes;
    long_history(&mut rig, &closed);
    rig.publish(closed.commitment(0));
    rig.mine(30);
    rig.upload(0, &closed, &[closed.penalty(0)]);
    rig.mine(BURY_BLOCKS);
    assert_eq!(rig.records(0), 2993);
    rig.mine(1);
    assert_eq!(rig.upload(0, &closed, &[junk(5)]), Spent);
    rig.mine(3);
    assert_eq!([rig.records(0), rig.records(1)], [1, 1]);
    assert_eq!(rig.nodes[0].tower.as_ref().unwrap().stats().bytes, bytes);
    // The totals, the spent tag, and the open channel's shelf, ticket and record.
    assert_eq!(rig.nodes[0].store.contents().len(), 5);

    rig.publish(open.commitment(0));
    rig.mine(1);
    assert!(rig.is_avenged(&open));
}

#[test]
fn records_stay_while_there_is_something_to_take_however_old_the_breach() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.kill(0);
    rig.publish(channel.commitment(0));
    rig.mine(2 * BURY_BLOCKS);
    rig.start(0);
    assert_eq!(rig.records(0), 1);
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn clearing_that_a_crash_cuts_short_is_finished() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    long_history(&mut rig, &channel);
    rig.publish(channel.commitment(0));
    rig.mine(BURY_BLOCKS - 1);
    rig.nodes[0].slow_disk = true;
    rig.mine(1);
    rig.finish_write(0);
    assert!((10..2900).contains(&rig.nodes[0].store.contents().len()));
    rig.kill(0);
    rig.nodes[0].slow_disk = false;
    rig.start(0);
    assert_eq!((rig.records(0), rig.nodes[0].store.contents().len()), (0, 2));
}
