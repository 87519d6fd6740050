//! Promise 4: what a tower does once a commitment is published.

use bitcoin::{Transaction, TxOut, consensus};
use tallyfern_chain::ChainEvent;
use tallyfern_simchain::Ledger;
use tallyfern_tower::Input;
use tallyfern_wire::envelope::Finding::{Behind, Good, Spent};

use crate::rig::{Rig, WINDOW};
use crate::support::phone::{BALANCES, CLAIMED, Channel, Uploader, preimage};

/// In every other one, the covered state has a claim lock.
pub fn covered_channels(rig: &mut Rig, count: usize) -> Vec<Channel> {
    let channels: Vec<_> = (0..count).map(|_| rig.open_channel()).collect();
    channels.iter().for_each(|it| rig.cover(it, &[it.penalty(it.number as u64 % 2)]));
    rig.mine(1);
    channels
}

pub fn breach(rig: &mut Rig, channels: &[Channel]) {
    channels.iter().for_each(|it| rig.ledger.force(it.commitment(it.number as u64 % 2)).unwrap());
    rig.mine(1);
}

fn shows_preimage(rig: &Rig) -> bool {
    let shows =
        |tx| consensus::serialize::<Transaction>(tx).windows(32).any(|it| it == preimage().0);
    rig.offers.iter().any(|(tx, _)| shows(tx))
}

#[test]
fn three_towers_fill_every_slot_with_a_mass_breach_and_waste_none() {
    let mut rig = Rig::new(3);
    let channels = covered_channels(&mut rig, 300);
    rig.ledger.set_block_txs(30);
    breach(&mut rig, &channels);
    rig.mine(10);
    assert!(channels.iter().all(|channel| rig.phone_money(channel) > BALANCES / 2));
    // The claim locks, which have no deadline, follow the vaults.
    rig.mine(5);
    assert!(channels.iter().all(|channel| rig.is_avenged(channel)));
    let txids: std::collections::BTreeSet<_> =
        rig.offers.iter().map(|(tx, _)| tx.compute_txid()).collect();
    assert_eq!(txids.len(), 15 * 30);
    let offered = rig.offers.len();
    rig.mine(3);
    assert_eq!(rig.offers.len(), offered);
}

#[test]
fn a_state_with_no_record_is_left_alone() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0), channel.penalty(1)]);
    rig.publish(channel.commitment(2));
    rig.mine(2);
    assert!(rig.offers.is_empty());
}

#[test]
fn junk_from_other_uploaders_does_not_hide_the_phones_record() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    let mut forged = channel.penalty(0);
    forged.bytes[40] ^= 1;
    for number in 100..114 {
        let relay = Uploader::new(channel.terms.tag(), number, number as u16 % 2, 0);
        assert_eq!(rig.ask(0, &relay.upload(std::slice::from_ref(&forged))), Good);
    }
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.publish(channel.commitment(0));
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_late_penalty_record_is_acted_on() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.publish(channel.commitment(0));
    rig.mine(20);
    assert_eq!(rig.upload(0, &channel, &[channel.penalty(0)]), Spent);
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_claim_lock_is_taken_for_a_sleeping_payee_ahead_of_a_queue_of_penalties() {
    let mut rig = Rig::new(1);
    let (channels, payee) = (covered_channels(&mut rig, 40), rig.open_channel());
    rig.cover(&payee, &[payee.claim(1, 100)]);
    rig.ledger.set_block_txs(1);
    rig.ledger.force(payee.commitment(1)).unwrap();
    breach(&mut rig, &channels);
    assert_eq!(rig.offers[0].0.input[0].previous_output.txid, payee.commitment(1).compute_txid());
    rig.mine(1);
    assert_eq!(rig.phone_money(&payee), CLAIMED);
    assert!(shows_preimage(&rig));
}

#[test]
fn a_revoked_claim_lock_is_punished_without_showing_its_preimages() {
    // A penalty record that comes as a copy leaves the claim record where it is.
    for first in [0, 1] {
        let mut rig = Rig::new(2);
        let channel = rig.open_channel();
        rig.cover(&channel, &[channel.claim(1, 100)]);
        assert_eq!(rig.upload(first, &channel, &[channel.penalty(1)]), Good);
        rig.mine(2);
        rig.kill(1);
        rig.publish(channel.commitment(1));
        rig.mine(1);
        assert!(rig.is_avenged(&channel) && !shows_preimage(&rig));
    }
}

#[test]
fn a_late_penalty_takes_over_from_a_claim() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.claim(1, 100)]);
    rig.publish(channel.commitment(1));
    assert_eq!(rig.upload(0, &channel, &[channel.penalty(1)]), Spent);
    rig.mine(3);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_tower_that_missed_the_breach_offers_nothing_until_it_has_reached_the_tip() {
    let mut rig = Rig::new(1);
    let channels = covered_channels(&mut rig, 2);
    rig.kill(0);
    breach(&mut rig, &channels);
    rig.mine(u32::from(WINDOW) - 5);
    rig.boot(0);
    rig.read_blocks(0);
    rig.settle();
    assert!(rig.offers.is_empty());
    rig.follow();
    rig.mine(1);
    assert!(channels.iter().all(|channel| rig.is_avenged(channel)));
}

/// As a chain's restart does.
fn forget_mempool(rig: &mut Rig) {
    rig.ledger = Ledger::open(rig.ledger.store().clone(), Default::default());
    assert_eq!(rig.ledger.mempool_len(), 0);
}

#[test]
fn an_offer_that_the_chain_forgot_is_made_again_also_after_a_restart() {
    for restart in [false, true] {
        let mut rig = Rig::new(1);
        let channels = covered_channels(&mut rig, 1);
        breach(&mut rig, &channels);
        forget_mempool(&mut rig);
        if restart {
            rig.kill(0);
            rig.start(0);
        }
        rig.mine(2);
        assert!(rig.is_avenged(&channels[0]));
    }
}

#[test]
fn a_penalty_that_a_reorg_undid_is_made_again() {
    let mut rig = Rig::new(1);
    let channels = covered_channels(&mut rig, 1);
    breach(&mut rig, &channels);
    rig.mine(5);
    rig.ledger.reorg(5).unwrap();
    forget_mempool(&mut rig);
    assert!(!rig.is_avenged(&channels[0]));
    rig.mine(2);
    assert!(rig.is_avenged(&channels[0]));
}

#[test]
fn a_channel_whose_close_a_reorg_undid_is_open_and_guarded_again() {
    for away in [false, true] {
        let mut rig = Rig::new(1);
        let channel = rig.open_channel();
        rig.cover(&channel, &[channel.penalty(0), channel.penalty(1)]);
        rig.mine(1);
        rig.publish(channel.commitment(0));
        if away {
            rig.kill(0);
        }
        rig.ledger.reorg(1).unwrap();
        forget_mempool(&mut rig);
        if away {
            rig.start(0);
        }
        rig.mine(300);
        assert_eq!(rig.ask(0, &channel.uploader(0).ask()), Good);
        rig.publish(channel.commitment(1));
        rig.mine(1);
        assert!(rig.is_avenged(&channel));
    }
}

#[test]
fn a_rewrapped_penalty_ends_the_case() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.old_penalty(0)]);
    rig.publish(channel.commitment(0));
    let mut rewrapped = rig.offers[0].0.clone();
    rewrapped.output[1] =
        TxOut { script_pubkey: bitcoin::ScriptBuf::new_p2a(), ..rewrapped.output[1] };
    rig.publish(rewrapped);
    rig.mine(3);
    assert!(rig.is_avenged(&channel));
    assert_eq!(rig.offers.len(), 1);
}

#[test]
fn a_tower_that_hears_only_late_of_the_tip_punishes_and_acknowledges_nothing() {
    let mut rig = Rig::new(1);
    let channels = covered_channels(&mut rig, 2);
    rig.ledger.force(channels[0].commitment(channels[0].number as u64 % 2)).unwrap();
    rig.ledger.mine(1);
    rig.now_ms += 20_000;
    rig.read_blocks(0);
    rig.tell(0, Input::Chain(ChainEvent::WasTip));
    rig.settle();
    rig.ledger.mine(1);
    assert!(rig.phone_money(&channels[0]) > BALANCES / 2);
    assert_eq!(rig.upload(0, &channels[1], &[]), Behind);
}

#[test]
fn a_penalty_in_a_block_that_the_tower_never_read_does_not_end_the_case() {
    let mut rig = Rig::new(1);
    let channels = covered_channels(&mut rig, 1);
    breach(&mut rig, &channels);
    let height = rig.ledger.height();
    rig.ledger.mine(1);
    for event in [ChainEvent::Lost, ChainEvent::AtTip { height }] {
        rig.tell(0, Input::Chain(event));
    }
    rig.settle();
    rig.ledger.reorg(1).unwrap();
    forget_mempool(&mut rig);
    rig.mine(2);
    assert!(rig.is_avenged(&channels[0]));
}

#[test]
fn a_record_that_came_after_one_close_is_durable_and_used_if_a_reorg_brings_another() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.mine(1);
    rig.publish(channel.commitment(2));
    let upload = channel.uploader(0).upload(&[channel.penalty(0), channel.claim(1, 99)]);
    rig.nodes[0].slow_disk = true;
    rig.send(0, &upload);
    assert_eq!(rig.answer(0, &upload), None);
    rig.nodes[0].slow_disk = false;
    rig.settle();
    assert_eq!(rig.answer(0, &upload), Some(Spent));
    rig.ledger.reorg(1).unwrap();
    rig.publish(channel.commitment(0));
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_tower_whose_link_to_the_chain_is_slow_punishes_a_breach() {
    for round_trip_ms in [3200, 4900] {
        let mut rig = Rig::new(1);
        let channels = covered_channels(&mut rig, 1);
        let pass = |rig: &mut Rig| {
            rig.ledger.mine(1);
            rig.now_ms += round_trip_ms;
            rig.follow();
        };
        pass(&mut rig);
        rig.ledger.force(channels[0].commitment(channels[0].number as u64 % 2)).unwrap();
        (0..8).for_each(|_| pass(&mut rig));
        assert!(rig.phone_money(&channels[0]) > BALANCES / 2, "unpunished at {round_trip_ms} ms");
    }
}
