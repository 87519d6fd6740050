//! One relay has robbed a phone, and the only other one takes no new channel.

use tallyfern_sim::{Shape, World};
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;

use crate::{LONG, hold, shown, visit};

#[test]
fn a_robbed_phone_that_gets_no_new_channel_still_acknowledges_at_its_old_relay() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 1, 0, LONG);
    visit(&mut world, 0);
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    world.restore_from_seed(0);
    assert!(world.steal(0, Side::Host));
    world.run_to_height(world.height() + 3);
    world.wake(0);
    assert!(world.run_until(60_000, |it| shown!(it, 0, Moved) == 1));
    world.set_status(1, RelayStatus::Draining);
    world.run_for(120_000);
    assert!(world.wallet(0).channel().is_none() && shown!(world, 0, Delivered) == 1);
    let kept = world.env.relay_stores[0].scan(tallyfern_relay::Prefix::Payments as u8).count();
    assert_eq!(kept, 0, "its old relay still keeps the payment");
}
