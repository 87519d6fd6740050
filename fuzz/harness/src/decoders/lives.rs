//! The disks at each stage of a life that has every kind of record.

use std::collections::BTreeSet;
use std::sync::{LazyLock, Mutex};

use tallyfern_channel::tx::recoin;
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::pass::{FromRegistrar, PassEntry};
use tallyfern_wire::{Height, codec};

use crate::dice::Dice;
use crate::plot::opening;
use crate::world::{Disks, KEYS, PHONES, POLICY, RELAYS, WINDOW, Who, World};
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

    // A second life, as the first relay has halted.
    let mut stage = Stage::new(Plot::HostRelay);
    stage.world.open(4, stage.world.coins(Who::Phone(4)));
    live(&mut stage, 7);
    stage.must_pay(2, 4);
    void_funding(&mut stage.world, 4);
    live(&mut stage, 4);
    stage.world.set_online(2, false);
    stage.world.pay(0, 2, 5, 1000);
    stage.mine(1);
    stage.world.abandon(0);
    stage.world.set_online(2, false);
    stage.mine(1);
    live(&mut stage, 4 * Height::from(WINDOW));

    // A third, with passes, and with a channel that is stored in pieces.
    let mut stage = Stage::new(Plot::HostRelay);
    stage.world.require_passes();
    live(&mut stage, 1);
    let entry = PassEntry { is_home: true, ..PassEntry::default() };
    let answers = FromRegistrar::Answers(vec![(KEYS.links[&Who::Phone(0)], Ok(entry))]);
    stage.world.say_as_registrar(0, Vec::new());
    stage.world.say_as_registrar(0, codec::encode(&answers));
    let gone = FromRegistrar::News(vec![(KEYS.links[&Who::Phone(1)], PassEntry::default())]);
    stage.world.say_as_registrar(0, codec::encode(&gone));
    stage.world.set_online(2, false);
    for amount in [1000; 400].into_iter().chain([POLICY.passes.tiers()[0].payment + 1]) {
        stage.world.pay(0, 2, amount, 1000);
    }
    stage.wait(1000);
    stages.push(stage.world.disks.copy());
    Mutex::new(stages)
});

/// A reorg undoes the phone's funding, and another spend of the phone's coin takes its place.
fn void_funding(world: &mut World, phone: usize) {
    let (key, ledger) = (Who::Phone(phone).seed().coin_key(), &mut world.disks.ledger);
    let funding = world.wallets[phone].channel().unwrap().terms().funding.txid;
    let depth = ledger.height() + 1 - ledger.height_of(funding).unwrap();
    ledger.reorg(depth).unwrap();
    let found = ledger.coins(&key.public())[0];
    let coin = Coin { outpoint: found.outpoint, amount: found.amount, key: key.public() };
    ledger.force(recoin(&coin, &key, &[], USUAL_FEE_RATE, 0).unwrap()).unwrap();
}

/// Those that have a row, at each relay and at the first tower.
fn tables(disks: &Disks) -> Vec<(Who, u8)> {
    let tower = disks.towers[0].contents().into_keys().map(|key| (Who::Tower(0), key[0]));
    let mut tables: Vec<_> = tower.collect();
    for relay in 0..RELAYS {
        let state = disks.relay_state(relay);
        tables.extend(state.scan(&[]).map(|row| (Who::Relay(relay), row.unwrap().0[0])));
    }
    tables
}

pub fn disks(dice: &mut Dice) -> Disks {
    let stages = STAGES.lock().unwrap();
    stages[dice.below(stages.len())].copy()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_table_of_a_relay_has_a_valid_row_at_some_stage() {
        let stages = STAGES.lock().unwrap();
        let rows = stages.iter().flat_map(tables).filter(|it| matches!(it.0, Who::Relay(_)));
        let filled: BTreeSet<_> = rows.map(|(_, table)| char::from(table)).collect();
        // All but `k`, the one number that a leader writes once it has too many records for memory.
        assert_eq!(
            String::from_iter(filled),
            "#%,.012456789:;<=>?@ACEFHIKLMNOPSUVXY_abcdefghilmnopruw|\u{c0}\u{c1}\u{c2}\u{c3}\u{d0}"
        );
    }
}
