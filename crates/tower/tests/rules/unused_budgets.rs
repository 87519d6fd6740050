//! A tower has the claim record of a revoked state, and gets its penalty record only later.

use crate::rig::{Rig, WINDOW};

fn victims_money(blocks_late: u32) -> u64 {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.claim(1, 100)]);
    if blocks_late > 0 {
        rig.publish(channel.commitment(1));
        rig.mine(blocks_late);
    }
    rig.upload(0, &channel, &[channel.penalty(1)]);
    if blocks_late == 0 {
        rig.publish(channel.commitment(1));
    }
    rig.mine(WINDOW.into());
    assert!(rig.is_avenged(&channel));
    rig.phone_money(&channel)
}

#[test]
#[should_panic(expected = "the cheat keeps the budget")]
fn a_penalty_also_takes_what_a_claim_has_left_of_its_budget() {
    const MORE_FEES: u64 = 4000;
    let [timely, late] = [0, 2].map(victims_money);
    assert!(late + MORE_FEES >= timely, "the cheat keeps the budget: {late} of {timely}");
}
