//! The bell, the summons and the exit, and the vault that a phone's words can sweep.

use bitcoin::{ScriptBuf, Sequence, Transaction};
use tallyfern_chain::Rejection;
use tallyfern_channel::closing::{Fate, Standing};
use tallyfern_channel::tx::{BELL_VALUE, Exit};
use tallyfern_simchain::Ledger;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{OutputStatus, is_commitment, is_exit, is_summons, summons_blocks};
use tallyfern_wire::channel::ChannelKind::{NoBellPhone, Phone};
use tallyfern_wire::channel::Side::{Guest, Host};

use crate::world::*;

const DUST_LIMIT: Amount = 330;

fn summons_and_exit(channel: &Channel) -> [Transaction; 2] {
    let exit = Exit::new(&channel.terms).unwrap();
    let (host, guest) = (exit.sign(&channel.keys.host), &channel.keys.guest);
    [exit.signed_summons(&host, guest), exit.signed_exit(&host, guest)]
}

/// The next block is the first that can have the exit, but for `early` more.
fn rung(early: u32) -> (Ledger, Channel, Transaction) {
    let (mut ledger, channel) = open(Phone);
    let [summons, exit] = summons_and_exit(&channel);
    ledger.submit(summons).unwrap();
    ledger.mine(u32::from(summons_blocks(WINDOW)) - early);
    (ledger, channel, exit)
}

#[test]
fn the_bell_and_the_summons_are_no_dust_and_both_transactions_pay_twice_the_usual_rate() {
    let (ledger, channel) = open(Phone);
    let bell = ledger.output(channel.terms.bell().unwrap());
    assert!(matches!(bell, OutputStatus::Unspent { amount: BELL_VALUE, .. }));
    let [summons, exit] = summons_and_exit(&channel);
    let [left, paid] = [&summons, &exit].map(|tx| tx.output[0].value.to_sat());
    assert!(left >= DUST_LIMIT && BELL_VALUE - left >= 2 * summons.vsize() as Amount);
    assert!(channel.terms.capacity + left - paid >= 2 * exit.vsize() as Amount);
    let kinds = |tx| (is_summons(tx), is_exit(tx), is_commitment(tx));
    assert_eq!([kinds(&summons), kinds(&exit)], [(true, false, false), (false, true, false)]);
    assert!(SIDES.iter().all(|&side| channel.on_chain(&ledger, side) == 0), "a bell is no coin");
}

#[test]
fn an_exit_needs_its_summons_and_the_whole_wait() {
    let (mut ledger, channel) = open(Phone);
    assert!(ledger.submit(summons_and_exit(&channel)[1].clone()).is_err());
    let (mut ledger, _, exit) = rung(1);
    assert!(ledger.submit(exit.clone()).is_err());
    let mut hasty = exit.clone();
    hasty.input[1].sequence = Sequence::from_height(1);
    assert!(matches!(ledger.submit(hasty), Err(Rejection::Script { .. })));
    ledger.mine(1);
    assert_eq!(ledger.submit(exit), Ok(()));
}

#[test]
fn neither_side_can_spend_a_bell_alone_or_send_it_elsewhere() {
    let (ledger, channel) = open(Phone);
    let exit = Exit::new(&channel.terms).unwrap();
    let alone = |side| exit.signed_summons(&exit.sign(&channel.keys[side]), &channel.keys[side]);
    let [mut elsewhere, _] = summons_and_exit(&channel);
    elsewhere.output[0].script_pubkey = ScriptBuf::new_p2a();
    for tx in [alone(Host), alone(Guest), elsewhere] {
        assert!(matches!(ledger.clone().force(tx), Err(Rejection::Script { .. })));
    }
}

#[test]
fn either_commitment_voids_the_exit() {
    for publisher in SIDES {
        let (mut ledger, channel, exit) = rung(1);
        ledger.submit(channel.commitment(&channel.state(5000, vec![], vec![]), publisher)).unwrap();
        ledger.mine(1);
        assert!(ledger.force(exit).is_err());
    }
}

#[test]
fn both_sides_take_an_exit_for_a_penalty_on_the_host() {
    let (mut ledger, channel, exit) = rung(0);
    let state = channel.state(5000, vec![hold(1, 300)], vec![claim(2..3, 900)]);
    ledger.submit(exit).unwrap();
    let fate = Fate::Penalized { height: ledger.mine(1).height };
    let nodes = SIDES.map(|side| channel.node(side, &state));
    let [host, guest] = finish(&mut ledger, [&nodes[0], &nodes[1]]);
    for it in [&host, &guest] {
        assert_eq!(it.ending.unwrap().commitment.unwrap().standing, Standing::Unanswered);
        assert!(it.locks.values().chain(it.claims.values()).all(|it| *it == fate));
    }
    assert_eq!((won(&host), won(&guest)), (0, channel.terms.capacity + DUST_LIMIT));
    assert_eq!((host.penalty_suffered, guest.penalty_taken), (won(&guest), won(&guest)));
}

#[test]
fn a_restored_phone_sweeps_a_vault_whose_state_it_never_knew() {
    for (kind, may_be_behind, swept) in
        [(Phone, true, true), (Phone, false, false), (NoBellPhone, true, false)]
    {
        let (mut ledger, channel) = open(kind);
        ledger.submit(channel.commitment(&channel.state(5000, vec![], vec![]), Guest)).unwrap();
        ledger.mine(1);
        let mut phone = channel.victim(Guest);
        phone.may_be_behind = may_be_behind;
        let [phone] = finish(&mut ledger, [&phone]);
        assert_eq!(won(&phone), if swept { 5000 } else { 0 }, "{kind:?}");
    }
}
