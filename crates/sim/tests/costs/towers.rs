//! What all towers together are sent, read and write.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tallyfern_sim::{Action, Frame, Party, World};
use tallyfern_tower::StoreUse;
use tallyfern_wire::tower::ToTower;

use crate::assert_within_limits;
use crate::traffic::Traffic;

thread_local!(static ALLOCATIONS: Cell<u64> = const { Cell::new(0) });

#[derive(Default)]
struct Sent {
    questions: u64,
    uploads: u64,
    pages: u64,
    grants: u64,
    bytes: u64,
}

impl Sent {
    fn count(&mut self, frame: &Frame) {
        if matches!(frame.from, Party::Tower(_)) || !matches!(frame.to, Party::Tower(_)) {
            return;
        }
        for message in frame.messages() {
            match message {
                ToTower::Ask { .. } => self.questions += 1,
                ToTower::Upload { .. } => self.uploads += 1,
                ToTower::Diary(_) => self.pages += 1,
                ToTower::Grant(_) => self.grants += 1,
                // They follow the clock, and not the payments.
                ToTower::Keep(_) => return,
            }
        }
        self.bytes += frame.bytes.len() as u64;
    }
}

fn store_use(world: &World, figure: fn(StoreUse) -> u64) -> u64 {
    (0..world.env.shape.towers).map(|tower| figure(world.tower_store(tower).use_so_far())).sum()
}

#[test]
fn towers_do_no_more_for_a_payment_than_their_best_so_far() {
    let mut traffic = Traffic::warmed_up();
    let sent = Rc::new(RefCell::new(Sent::default()));
    let counter = sent.clone();
    traffic.world.tap(move |frame, _| {
        counter.borrow_mut().count(frame);
        Action::Pass
    });
    traffic.world.env.around_towers = |step| {
        ALLOCATIONS.set(ALLOCATIONS.get() + allocation_counter::measure(step).count_total);
    };
    let figures: [fn(StoreUse) -> u64; 3] = [|it| it.reads, |it| it.rows, |it| it.bytes];
    let before = figures.map(|it| store_use(&traffic.world, it));
    let payments = traffic.play_round() + traffic.play_round();
    let [reads, rows, bytes] =
        [0, 1, 2].map(|at| store_use(&traffic.world, figures[at]) - before[at]);
    let sent = sent.take();
    assert_within_limits(
        payments,
        &[
            ("questions to towers", sent.questions, 2.1),
            ("uploads to towers", sent.uploads, 10.5),
            ("pages to towers", sent.pages, 13.0),
            ("grants to towers", sent.grants, 0.0),
            ("bytes to towers", sent.bytes, 18_300.0),
            ("reads of towers' stores", reads, 24.4),
            ("rows that towers write", rows, 82.0),
            ("bytes that towers write", bytes, 19_500.0),
            ("allocations of towers for their inputs", ALLOCATIONS.get(), 565.0),
        ],
    );
}
