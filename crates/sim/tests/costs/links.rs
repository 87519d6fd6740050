//! The frames that servers send each other. In a large mesh nearly each takes a packet of its own.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party};

use crate::assert_within_limits;
use crate::traffic::Traffic;

#[test]
fn servers_send_no_more_frames_for_a_payment_than_their_best_so_far() {
    let mut traffic = Traffic::warmed_up();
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
            ("frames between relays", to_peers, 4.25),
            ("frames to towers", to_towers, 23.5),
            ("frames from towers", from_towers, 21.1),
            ("frames between towers", to_mates, 14.1),
        ],
    );
}
