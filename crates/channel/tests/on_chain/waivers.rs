//! A published trunk lock goes back early with its receiver's signature, and with nothing less.

use bitcoin::EcdsaSighashType::{self, All, NonePlusAnyoneCanPay, SinglePlusAnyoneCanPay};
use bitcoin::secp256k1::ecdsa::Signature as Ecdsa;
use bitcoin::sighash::SighashCache;
use bitcoin::{Script, ScriptBuf, Transaction, Witness};
use tallyfern_chain::Rejection;
use tallyfern_channel::closing::{Fate, Waiver};
use tallyfern_simchain::Ledger;
use tallyfern_wire::channel::Side::{Guest, Host};
use tallyfern_wire::channel::{ChannelKind, Side};
use tallyfern_wire::crypto::{SECP, SignKey, Signature};
use tallyfern_wire::{Amount, PaymentHash};

use crate::world::*;

const EXPIRY: u32 = 30;

fn hash(payment: u32) -> PaymentHash {
    preimage(payment).hash()
}

/// The host's locks 0 and 1 are on chain. The guest has given up the first, and sent its waiver.
fn waived(kind: ChannelKind, publisher: Side, amount: Amount) -> (Ledger, Channel, Node, Node) {
    let (mut ledger, channel) = open(kind);
    let locks = (0..2).map(|it| lock(it, amount, EXPIRY, Host)).collect();
    let state = channel.state(4_000_000, locks, vec![]);
    ledger.submit(channel.commitment(&state, publisher)).unwrap();
    ledger.mine(1);
    let [mut host, mut guest] = SIDES.map(|side| channel.node(side, &state));
    guest.waivers.insert(hash(0), Waiver::Given);
    let sent = guest.resolve(&ledger).waivers;
    host.waivers.extend(sent.into_iter().map(|(hash, it)| (hash, Waiver::Got(it))));
    (ledger, channel, host, guest)
}

fn only_offer(node: &Node, ledger: &Ledger) -> Transaction {
    let [tx] = node.resolve(ledger).packages.concat().try_into().unwrap();
    tx
}

#[test]
fn a_waived_lock_of_any_size_goes_back_at_once_and_its_neighbour_waits() {
    let cases = SIDES.into_iter().flat_map(|it| [(it, 1), (it, 90_000)]);
    for (kind, (publisher, amount)) in cases.flat_map(|it| [(TRUNK, it), (HOST_PAID_TRUNK, it)]) {
        let (mut ledger, channel, mut host, guest) = waived(kind, publisher, amount);
        host.fee_coin = fee_coin(&mut ledger);
        ledger.mine(1);
        let height = ledger.height() + 1;
        // Knowing the preimage does not undo the promise.
        let [host, guest] = finish(&mut ledger, [&host, &guest.knowing([0])]);
        assert_eq!(host.locks, guest.locks);
        assert_eq!(host.locks[&hash(0)], Fate::Returned { height });
        assert_eq!(
            host.locks[&hash(1)],
            Fate::TimedOut { height: TRUNK.trunk_timeout(EXPIRY).unwrap() + 1 }
        );
        assert_eq!((won(&guest), guest.waivers), (4_000_000, vec![]));
        assert_eq!(won(&host), channel.terms.capacity - 4_000_000);
    }
}

#[test]
fn a_waiver_serves_only_its_own_lock_in_its_own_commitment() {
    let (ledger, _, mut host, _) = waived(TRUNK, Host, 90_000);
    let (other_ledger, ..) = waived(TRUNK, Guest, 90_000);
    assert_eq!(host.resolve(&other_ledger).packages, Vec::<Vec<_>>::new());
    host.waivers.insert(hash(1), host.waivers[&hash(0)]);
    assert_eq!(only_offer(&host, &ledger).input.len(), 1);
}

#[test]
fn neither_side_can_take_a_lock_early_with_its_own_signatures_alone() {
    let (ledger, _, host, _) = waived(TRUNK, Host, 90_000);
    let tx = only_offer(&host, &ledger);
    let [offerers, waiver, script] = tx.input[0].witness.to_vec().try_into().unwrap();
    let with = |below: &[u8], top: &[u8]| {
        let mut tx = tx.clone();
        tx.input[0].witness = Witness::from_slice(&[below, top, &script]);
        ledger.clone().force(tx)
    };
    assert_eq!(with(&offerers, &waiver), Ok(()));
    let (offerers, waiver, none) = (&offerers[..], &waiver[..], &[][..]);
    for (below, top) in [(offerers, none), (offerers, offerers), (waiver, waiver), (none, waiver)] {
        assert!(matches!(with(below, top), Err(Rejection::Script { .. })));
    }
}

#[test]
fn a_timeout_that_a_miner_dresses_as_a_return_is_still_a_timeout() {
    let (mut ledger, _, host, guest) = waived(TRUNK, Host, 90_000);
    ledger.mine(TRUNK.trunk_timeout(EXPIRY).unwrap() - ledger.height());
    assert_eq!(guest.resolve(&ledger).waivers, vec![]);
    let packages = host.resolve(&ledger).packages.concat();
    let mut tx = packages.into_iter().find(|tx| tx.input.len() == 2).unwrap();
    let [signature, _, script] = tx.input[1].witness.to_vec().try_into().unwrap();
    tx.input[1].witness = Witness::from_slice(&[&signature, &signature, &script]);
    ledger.force(tx).unwrap();
    let height = ledger.mine(1).height;
    assert!(host.resolve(&ledger).locks.values().all(|it| *it == Fate::TimedOut { height }));
}

#[test]
fn a_lock_on_an_older_trunk_has_no_waiver() {
    let (mut ledger, _, host, guest) = waived(OLD_TRUNK, Host, 90_000);
    assert!(host.waivers.is_empty());
    let [host, _] = finish(&mut ledger, [&host, &guest.knowing([0])]);
    assert!(matches!(host.locks[&hash(0)], Fate::Succeeded { .. }));
}

#[test]
fn a_waiver_is_no_signature_for_the_preimage() {
    let (ledger, _, host, _) = waived(TRUNK, Host, 90_000);
    let mut tx = only_offer(&host, &ledger);
    let [offerers, waiver, script] = tx.input[0].witness.to_vec().try_into().unwrap();
    for signature in [offerers, waiver] {
        tx.input[0].witness = Witness::from_slice(&[&signature[..], &preimage(0).0, &script]);
        assert!(matches!(ledger.clone().force(tx.clone()), Err(Rejection::Script { .. })));
    }
}

/// Its offerer could else copy it from the mempool, and have the lock back beside the payment.
#[test]
fn a_success_is_no_waiver() {
    let (ledger, _, host, mut guest) = waived(TRUNK, Host, 90_000);
    guest.waivers.clear();
    let mut tx = only_offer(&guest.knowing([0]), &ledger);
    let [receivers, _, script] = tx.input[0].witness.to_vec().try_into().unwrap();
    let own = sign(&tx, Script::from_bytes(&script), All, &host.key);
    let own = [&Ecdsa::from_compact(&own.0).unwrap().serialize_der()[..], &[All as u8]].concat();
    tx.input[0].witness = Witness::from_slice(&[&own, &receivers, &script]);
    assert!(matches!(ledger.clone().force(tx), Err(Rejection::Script { .. })));
}

#[test]
fn a_waiver_beside_the_preimage_pays_nobody_but_the_offerer() {
    let (ledger, _, host, _) = waived(HOST_PAID_TRUNK, Host, 90_000);
    let mut tx = only_offer(&host, &ledger);
    let [_, waiver, script] = tx.input[0].witness.to_vec().try_into().unwrap();
    tx.input[0].witness = Witness::from_slice(&[&waiver[..], &preimage(0).0, &script]);
    assert_eq!(ledger.clone().force(tx.clone()), Ok(()));
    let (mut smaller, mut elsewhere) = (tx.clone(), tx);
    smaller.output[0].value /= 2;
    elsewhere.output[0].script_pubkey = ScriptBuf::new_p2a();
    for tx in [smaller, elsewhere] {
        assert!(matches!(ledger.clone().force(tx), Err(Rejection::Script { .. })));
    }
}

/// For the first input, which spends a lock of 90,000.
fn sign(tx: &Transaction, code: &Script, flag: EcdsaSighashType, key: &SignKey) -> Signature {
    let secret = key.even_secret();
    let value = bitcoin::Amount::from_sat(90_160);
    let digest = SighashCache::new(tx).p2wsh_signature_hash(0, code, value, flag).unwrap();
    Signature(SECP.sign_ecdsa(&digest.into(), &secret).serialize_compact())
}

#[test]
fn a_waiver_that_leaves_the_outputs_open_is_never_broadcast() {
    let (ledger, _, mut host, guest) = waived(HOST_PAID_TRUNK, Host, 90_000);
    let tx = only_offer(&host, &ledger);
    let script = Script::from_bytes(&tx.input[0].witness[2]);
    for (flag, offers) in [(SinglePlusAnyoneCanPay, 1), (NonePlusAnyoneCanPay, 0)] {
        host.waivers.insert(hash(0), Waiver::Got(sign(&tx, script, flag, &guest.key)));
        assert_eq!(host.resolve(&ledger).packages.len(), offers);
    }
}
