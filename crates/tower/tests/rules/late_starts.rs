//! R13: a tower that begins near the tip vouches for no funding that was spent before.

use tallyfern_chain::ChainEvent;
use tallyfern_net::Event;
use tallyfern_tower::{Input, MemoryStore};
use tallyfern_wire::envelope::Finding::{Good, Spent};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Tag, codec};

use crate::rig::{BURY_BLOCKS, RELAY, Rig};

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
    // The disk may be quicker than the chain.
    rig.requests_a_block = 0;
    let theft = closed.uploader(0).upload(&[closed.claim(1, deadline)]);
    rig.send(0, &theft);
    assert_eq!(rig.answer(0, &theft), None);
    rig.requests_a_block = usize::MAX;
    rig.settle();
    assert_eq!(rig.answer(0, &theft), Some(Spent));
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

#[test]
fn made_up_questions_keep_no_real_channel_from_its_check() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.mine(BURY_BLOCKS + 20);
    replace(&mut rig, 0);
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.kill(0);
    rig.requests_a_block = 0;
    rig.boot(0);
    rig.read_blocks(0);
    rig.tell(0, Input::Chain(ChainEvent::AtTip { height: rig.ledger.height() }));
    // More than it holds back, and all before its first question to the chain.
    for number in 0..1100u128 {
        let mut made_up = channel.uploader(0).ask().message;
        let ToTower::Ask { tag, .. } = &mut made_up else { unreachable!("it is a question") };
        *tag = Tag(number.to_be_bytes());
        rig.tell(
            0,
            Input::Link(Event::Frame { connection: RELAY, bytes: codec::encode(&made_up) }),
        );
    }
    rig.settle();
    rig.requests_a_block = 1;
    rig.mine(1);
    rig.nodes[0].answers.clear();
    assert_eq!(rig.ask(0, &channel.uploader(0).ask()), Good);
}
