//! The frames that servers send each other. In a large mesh nearly each takes a packet of its own.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party};

use crate::assert_within_limits;
use crate::traffic::Traffic;

#[test]
fn servers_send_no_more_frames_for_a_payment_than_their_best_so_far() {
    assert_frames_within(Traffic::warmed_up(), [4.25, 23.5, 21.1, 14.1]);
}

#[test]
fn in_a_storm_unhurried_messages_share_frames() {
    assert_frames_within(Traffic::in_a_storm(), [3.7, 10.6, 10.3, 1.95]);
}

#[track_caller]
fn assert_frames_within(mut traffic: Traffic, limits: [f64; 4]) {
    let counts = Rc::new(RefCell::new([0; 4]));
    let counter = counts.clone();
    traffic.world.tap(move |frame, _| {
        let link = match (frame.from, frame.to) {
            (Party::Replica(one, _), Party::Replica(other, _)) if one != other => 0,
            (Party::Replica(..), Party::Tower(_)) => 1,
            (Party::Tower(_), Party::Replica(..)) => 2,
            (Party::Tower(_), Party::Tower(_)) => 3,
            _ => return Action::Pass,
        };
        counter.borrow_mut()[link] += 1;
        Action::Pass
    });
    let payments = traffic.play_round() + traffic.play_round();
    let [to_peers, to_towers, from_towers, to_mates] = counts.take();
    assert_within_limits(
        payments,
        &[
            ("frames between relays", to_peers, limits[0]),
            ("frames to towers", to_towers, limits[1]),
            ("frames from towers", from_towers, limits[2]),
            ("frames between towers", to_mates, limits[3]),
        ],
    );
}
