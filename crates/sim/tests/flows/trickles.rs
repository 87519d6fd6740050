//! A relay that is not the restored wallet's own sends a backup that never ends.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wire::phone::ToPhone;

const PHONE: Party = Party::Phone(0);
const CHEAT: Party = Party::Replica(1, 0);

/// The simulated seconds that the fourth sync after the restore takes.
fn seconds_to_sync(trickles: bool) -> usize {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.restore_from_seed(0);
    if trickles {
        world.rewrite((CHEAT, PHONE), Vec::<ToPhone>::clear);
    }
    let sync = |()| {
        world.wake(0);
        let seconds = (0..60).position(|_| {
            if trickles {
                say(&mut world.env, CHEAT, PHONE, &ToPhone::BackupPart(vec![0; 2500]));
            }
            world.run_until(1000, |it| it.wallet(0).is_synced())
        });
        world.sleep(0);
        seconds.expect("the sync ends")
    };
    [(); 4].map(sync)[3]
}

#[test]
#[should_panic(expected = "the sync is held up")]
fn a_relay_that_trickles_out_a_backup_takes_no_time_from_later_wakes() {
    let [usual, beside_it] = [false, true].map(seconds_to_sync);
    assert!(beside_it <= usual + 3, "the sync is held up: {beside_it} s, not {usual}");
}
