//! R13: a tower that begins near the tip vouches for no funding that was spent before.

use tallyfern_tower::{Input, MemoryStore};
use tallyfern_wire::envelope::Finding::{Good, Spent};

use crate::rig::{BURY_BLOCKS, Rig};

fn replace(rig: &mut Rig, tower: usize) {
    rig.kill(tower);
    rig.nodes[tower].store = MemoryStore::default();
    rig.boot(tower);
    rig.tell(tower, Input::Start(rig.ledger.start(BURY_BLOCKS)));
    assert!(rig.nodes[tower].tower.as_ref().unwrap().cursor().height > 0);
    rig.follow();
}

/// A relay closes a sleeper's channel, waits for new towers, and has the sleeper reveal into it.
#[test]
fn no_claim_is_acknowledged_in_a_channel_that_closed_before_the_start() {
    let mut rig = Rig::new(1);
    let (open, closed) = (rig.open_channel(), rig.open_channel());
    rig.publish(closed.commitment(0));
    rig.mine(BURY_BLOCKS + 20);
    replace(&mut rig, 0);
    let deadline = rig.ledger.height() + 100;
    for _restart in 0..2 {
        assert_eq!(rig.upload(0, &closed, &[closed.claim(1, deadline)]), Spent);
        assert_eq!(rig.upload(0, &open, &[open.claim(1, deadline)]), Good);
        rig.kill(0);
        rig.start(0);
    }
}

#[test]
fn nothing_is_acknowledged_while_the_chain_does_not_say() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.mine(BURY_BLOCKS + 20);
    replace(&mut rig, 0);
    rig.requests_a_block = 0;
    let question = channel.uploader(0).ask();
    // More than it holds back.
    (0..1100).for_each(|_| rig.send(0, &question));
    rig.settle();
    assert!(rig.answer(0, &question).is_some_and(|it| it != Good));
    rig.requests_a_block = usize::MAX;
    rig.mine(1);
    rig.nodes[0].answers.clear();
    assert_eq!(rig.ask(0, &question), Good);
}

#[test]
fn a_breach_within_its_window_is_punished_and_an_older_close_is_buried() {
    let mut rig = Rig::new(2);
    let (breached, closed) = (rig.open_channel(), rig.open_channel());
    rig.cover(&breached, &[breached.penalty(0)]);
    rig.cover(&closed, &[closed.penalty(0)]);
    // Its mate still has the records, as it has missed all that follows.
    rig.kill(0);
    rig.kill(1);
    rig.publish(closed.commitment(2));
    rig.mine(BURY_BLOCKS + 20);
    rig.publish(breached.commitment(0));
    rig.mine(5);
    rig.boot(0);
    rig.nodes[1].store = MemoryStore::default();
    rig.boot(1);
    rig.tell(1, Input::Start(rig.ledger.start(BURY_BLOCKS)));
    rig.settle();
    assert_eq!(rig.records(1), 2);
    rig.kill(0);
    rig.mine(3);
    assert!(rig.is_avenged(&breached));
    assert_eq!(rig.records(1), 1);
}
