//! The disks at each stage of a life that has every kind of record.

use std::collections::BTreeSet;
use std::sync::{LazyLock, Mutex};

use crate::dice::Dice;
use crate::plot::opening;
use crate::world::{Disks, PHONES, Who};
use crate::{Plot, Stage};

static STAGES: LazyLock<Mutex<Vec<Disks>>> = LazyLock::new(|| {
    let (mut stage, mut stages) = (Stage::new(Plot::HostRelay), vec![opening()]);
    let mut seen = BTreeSet::new();
    let own_key = |phone| Who::Phone(phone).seed().coin_key().public();
    let mut live = |stage: &mut Stage, blocks| {
        (0..PHONES).for_each(|phone| stage.world.set_online(phone, true));
        // Some records last only from one packet to the next.
        while !stage.world.network.queue.is_empty() {
            stage.deliver(1);
            let before = seen.len();
            seen.extend(tables(&stage.world.disks));
            stages.extend((seen.len() > before).then(|| stage.world.disks.copy()));
        }
        stages.push(stage.world.disks.copy());
        stage.mine(blocks);
        stages.push(stage.world.disks.copy());
    };
    stage.world.pay(2, 4, 5, 40);
    stage.world.open(4, stage.world.coins(Who::Phone(4)));
    live(&mut stage, 7);
    stage.world.pay(0, 2, 5, 33);
    live(&mut stage, 0);
    stage.world.wallets[3].withdraw(1000, own_key(3)).unwrap();
    stage.world.wallets[1].close().unwrap();
    stage.world.hand_over(4);
    live(&mut stage, 2);
    live(&mut stage, 6);
    stage.world.hand_over(4);
    stage.world.restore_from_words(2);
    live(&mut stage, 8);
    stage.world.wallets[3].leave(own_key(3)).unwrap();
    stage.world.put_back(Who::Relay(0), &opening());
    live(&mut stage, 8);
    Mutex::new(stages)
});

/// Those that have a row, at the first relay and at the first tower.
fn tables(disks: &Disks) -> Vec<(Who, u8)> {
    let relay: Vec<_> =
        disks.relay_state(0).scan(&[]).map(|row| (Who::Relay(0), row.unwrap().0[0])).collect();
    let tower = disks.towers[0].contents().into_keys().map(|key| (Who::Tower(0), key[0]));
    tower.chain(relay).collect()
}

pub fn disks(dice: &mut Dice) -> Disks {
    let stages = STAGES.lock().unwrap();
    stages[dice.below(stages.len())].copy()
}
