//! R20: who gets a place, and what frees one.

use tallyfern_net::{ConnectionId, Event};
use tallyfern_tower::Input;
use tallyfern_wire::codec;
use tallyfern_wire::envelope::Finding::{self, Denied, Full, Good};

use crate::rig::Rig;
use crate::support::network::seed;
use crate::support::phone::{Channel, Question, Uploader, junk, junk_claim};

/// A group of three, whose towers each give two places with windows of 5, and one more for each
/// further block.
fn rig() -> Rig {
    let mut rig = Rig::new(3);
    rig.block_txs = 4;
    restart(&mut rig);
    rig
}

fn restart(rig: &mut Rig) {
    rig.kill(0);
    rig.start(0);
}

fn take(rig: &mut Rig, channel: &Channel, state: u64, windows: &[u16]) -> Finding {
    rig.ask(0, &channel.uploader(0).take_places(state, windows))
}

/// The first channel holds all the shortest places for its state 1, and the second wants one.
fn full() -> (Rig, Channel, Channel) {
    let mut rig = rig();
    let (holder, next) = (rig.open_channel(), rig.open_channel());
    assert_eq!(take(&mut rig, &holder, 1, &[5, 5]), Good);
    assert_eq!(take(&mut rig, &next, 1, &[5]), Full);
    (rig, holder, next)
}

fn ask_as(rig: &mut Rig, name: &str, number: usize, question: &Question) -> Option<Finding> {
    let connection = ConnectionId(7);
    rig.accept(0, connection, seed(name, number).link_key().public());
    rig.tell(0, Input::Link(Event::Frame { connection, bytes: codec::encode(&question.message) }));
    rig.settle();
    rig.answer(0, question)
}

#[test]
fn each_lock_counts_against_its_own_window_and_every_longer_one() {
    let mut rig = rig();
    for (windows, finding) in [
        (&[5, 5, 5][..], Full),
        (&[7, 7, 7], Good),
        (&[5], Good),
        (&[5], Full),
        (&[8], Good),
        (&[8], Full),
        (&[29], Good),
        (&[], Denied),
        (&[30], Denied),
    ] {
        let channel = rig.open_channel();
        assert_eq!(take(&mut rig, &channel, 1, windows), finding, "{windows:?}");
    }
    let used = rig.nodes[0].tower.as_ref().unwrap().stats().places;
    assert_eq!((used.held, used.given, used.refused), (6, 4, 3));
    assert_eq!((used.peak, used.cap_at_peak), (4, 4));
}

#[test]
fn a_channel_needs_places_for_only_one_of_its_states_and_a_later_question_frees_none() {
    let (mut rig, holder, next) = full();
    for (state, windows) in [(1, &[5, 5][..]), (2, &[5]), (3, &[29]), (0, &[29])] {
        assert_eq!(take(&mut rig, &holder, state, windows), Good);
        assert_eq!(take(&mut rig, &next, 1, &[5]), Full);
    }
    assert_eq!(rig.upload(0, &holder, &[junk(0), junk(1), junk(2)]), Good);
    assert_eq!(take(&mut rig, &next, 1, &[5]), Full);
}

#[test]
fn only_the_phone_frees_a_place_by_its_penalty_record_or_its_word() {
    for by_record in [true, false] {
        let (mut rig, holder, next) = full();
        let relays_own = Uploader::new(holder.terms.tag(), 99, 0, 0);
        assert_eq!(rig.ask(0, &relays_own.upload(&[junk(1)])), Good);
        assert_eq!(rig.ask(0, &relays_own.leave_places(1, &relays_own)), Good);
        assert_eq!(rig.ask(0, &relays_own.take_places(2, &[29])), Denied);
        let phone = holder.uploader(0);
        // With the proof that it gave a mate.
        assert_eq!(rig.ask(0, &phone.leave_places(1, &holder.uploader(1))), Denied);
        assert_eq!(rig.ask(0, &phone.leave_places(0, &phone)), Good);
        assert_eq!(rig.upload(0, &holder, &[junk(0), junk_claim(1, 100)]), Good);
        rig.mine(120);
        assert_eq!(take(&mut rig, &next, 1, &[5]), Full);

        let freeing =
            if by_record { phone.upload(&[junk(1)]) } else { phone.leave_places(1, &phone) };
        assert_eq!(rig.ask(0, &freeing), Good);
        restart(&mut rig);
        assert_eq!(take(&mut rig, &next, 1, &[5, 5]), Good);
    }
}

#[test]
fn neither_a_stranger_nor_another_relay_can_use_a_relays_places() {
    let mut rig = rig();
    let channel = rig.open_channel();
    let question = channel.uploader(0).take_places(1, &[5, 5]);
    assert_eq!(ask_as(&mut rig, "stranger", 0, &question), None);
    assert_eq!(rig.closed.len(), 1);
    // It is charged to the asker, and the answer says so.
    let borrowed = Uploader::new(channel.terms.tag(), channel.number, 1, 0).take_places(1, &[5, 5]);
    assert_eq!(ask_as(&mut rig, "relay", 1, &borrowed), Some(Good));
    assert_eq!(rig.ask(0, &question), Good);
}

#[test]
fn a_place_is_given_once_it_is_on_disk_and_outlives_a_restart() {
    let mut rig = rig();
    let (holder, next) = (rig.open_channel(), rig.open_channel());
    let question = holder.uploader(0).take_places(1, &[5, 5]);
    rig.nodes[0].slow_disk = true;
    rig.send(0, &question);
    assert_eq!(rig.answer(0, &question), None);
    rig.nodes[0].slow_disk = false;
    rig.settle();
    assert_eq!(rig.answer(0, &question), Some(Good));
    restart(&mut rig);
    assert_eq!(take(&mut rig, &next, 1, &[5]), Full);
}

#[test]
fn a_closed_channel_keeps_its_places_for_their_window() {
    for restarts in [false, true] {
        let (mut rig, holder, next) = full();
        rig.publish(holder.commitment(1));
        rig.mine(4);
        if restarts {
            restart(&mut rig);
        }
        assert_eq!(take(&mut rig, &next, 1, &[5]), Full);
        rig.mine(1);
        assert_eq!(take(&mut rig, &holder, 3, &[5, 5]), Finding::Spent);
        assert_eq!(take(&mut rig, &next, 1, &[5, 5]), Good);
    }
}
