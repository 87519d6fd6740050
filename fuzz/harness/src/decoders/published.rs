//! Transactions, and the records that towers open with them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bitcoin::{Transaction, consensus};
use tallyfern_channel::closing::{Closing, HoldChoice};
use tallyfern_channel::records::{Remedy, claim_record, funding_tag, penalty_record, state_number};
use tallyfern_channel::tx::{ChainView, Commitment};
use tallyfern_channel::{Channel, LiveState};
use tallyfern_wire::chain::Spend;
use tallyfern_wire::channel::{Changes, ClaimLock, CommitmentSignatures, Side, Sides};
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::{Preimage, codec};

use super::spoiled;
use crate::dice::Dice;
use crate::plot::{FORGE, opening};
use crate::world::{WINDOW, Who};

/// Both sides of one phone's channel.
static CHANNEL: LazyLock<Sides<Channel>> = LazyLock::new(|| {
    let mut disks = opening();
    let own = disks.relay_channels(1).into_iter().find(|(other, _)| *other == Who::Phone(2));
    Sides { host: own.unwrap().1, guest: disks.load_wallet(2).channel().unwrap().clone() }
});

const PREIMAGE: Preimage = Preimage([7; 32]);

/// A state that the channel's rules allow, as the phone has it, and a signed commitment for it.
fn any_commitment(publisher: Side, dice: &mut Dice) -> Option<(LiveState, Transaction)> {
    let claim = |dice: &mut Dice| ClaimLock {
        hashes: vec![PREIMAGE.hash(); dice.of([1, 2, 120])],
        amount: dice.of([1, 1000, 1_000_000]),
        timeout: dice.height(10),
        window: dice.of([5, WINDOW]),
        is_waivable: false,
    };
    let claims = (0..dice.below(5)).map(|_| claim(dice)).collect();
    let added = if dice.one_in(2) { FORGE.value(dice)? } else { Vec::new() };
    let mut host = CHANNEL.host.clone();
    let _ = host.propose(Changes { claims, added, ..Changes::default() }, None);
    let (state, key) = (host.newest_state().clone(), host.keys().signer());
    let pair = Commitment::pair(host.terms(), &state);
    let their_commitment = Some(CommitmentSignatures {
        commitment: key.sign(pair.guest.digest()),
        second_stages: pair
            .guest
            .second_stage_digests()
            .into_iter()
            .map(|it| key.sign(it))
            .collect(),
    });
    let successes = Commitment::success_digests(&pair, host.terms(), &state);
    let their_successes = successes.into_iter().map(|it| key.sign(it)).collect();
    let digest = pair[publisher].digest();
    let signatures = Sides::from_fn(|side| CHANNEL[side].keys().signer().sign(digest));
    Some((
        LiveState { their_successes, their_commitment, ..LiveState::unsigned(state) },
        pair[publisher].signed(signatures),
    ))
}

fn spoiled_transaction(tx: &Transaction, dice: &mut Dice) -> Option<Transaction> {
    consensus::deserialize(&spoiled(consensus::serialize(tx), dice)).ok()
}

pub fn commitment(dice: &mut Dice) -> Option<()> {
    let (is_claim, publisher) =
        dice.of([(false, Side::Host), (true, Side::Host), (true, Side::Guest)]);
    let (live, mut tx) = any_commitment(publisher, dice)?;
    let state = &live.state;
    let (terms, key) = (CHANNEL.guest.terms(), CHANNEL.guest.keys().signer());
    let (kind, mut record) = if is_claim {
        let preimages = vec![PREIMAGE; state.claimed_hashes().count()];
        (RecordKind::Claim { deadline: 0 }, claim_record(terms, &live, key, &preimages)?)
    } else {
        let secret = CHANNEL.host.keys().revocation_secret(state.number);
        (RecordKind::Penalty, penalty_record(terms, state, key, Side::Guest, &secret))
    };
    match dice.below(3) {
        0 => record = spoiled(record, dice),
        1 => tx = spoiled_transaction(&tx, dice)?,
        _ => assert!(Remedy::new(&tx, kind, &record, WINDOW).is_some(), "a sound record is junk"),
    }
    let _ = (funding_tag(&tx), state_number(&tx));
    let remedy = Remedy::new(&tx, kind, &record, WINDOW)?;
    let (mut spends, mut tip) = (BTreeMap::new(), 10);
    for _ in 0..3 {
        let view = ChainView { spends: &spends, tip, fee_rate: dice.amount(), fee_coin: None };
        let offer = remedy.plan(10, view).offers.pop()?;
        let spend = Spend::new(tip, spoiled_transaction(&offer, dice)?);
        spends.extend(spend.inputs().map(|outpoint| (outpoint, spend.clone())));
        tip += dice.of([0, 1, 5, 50, 1_000_000]);
    }
    Some(())
}

/// A close in which the chain shows spoiled copies of what was broadcast.
pub fn close(dice: &mut Dice) -> Option<()> {
    let (live, mut tx) = any_commitment(dice.of([Side::Host, Side::Guest]), dice)?;
    let (side, is_revoked) = (dice.of([Side::Host, Side::Guest]), dice.one_in(2));
    let (own, other) = (&CHANNEL[side], CHANNEL[side.other()].keys());
    let (mut spends, mut tip) = (BTreeMap::new(), 10);
    for _ in 0..4 {
        let spend =
            Spend::new(tip, if dice.one_in(2) { spoiled_transaction(&tx, dice)? } else { tx });
        spends.extend(spend.inputs().map(|outpoint| (outpoint, spend.clone())));
        tip += dice.of([0, 1, 5, 50, 1_000_000]);
        let closing = Closing {
            terms: own.terms(),
            side,
            key: own.keys().signer(),
            live: std::slice::from_ref(&live),
            publish: false,
            may_be_behind: false,
            their_secret: &|state| is_revoked.then(|| other.revocation_secret(state)),
            preimage: &|hash| (*hash == PREIMAGE.hash()).then_some(PREIMAGE),
            hold: &|_| HoldChoice::Take,
        };
        let view = ChainView { spends: &spends, tip, fee_rate: dice.amount(), fee_coin: None };
        tx = closing.resolve(view).packages.pop()?.pop()?;
    }
    Some(())
}

/// What the chain does with the packages of a broadcast.
pub fn chain_request(dice: &mut Dice) -> Option<()> {
    let (_, tx) = any_commitment(Side::Host, dice)?;
    let package = match dice.one_in(2) {
        true => codec::decode(&spoiled(codec::encode(&vec![tx]), dice)).ok()?,
        false => vec![spoiled_transaction(&tx, dice)?],
    };
    let mut ledger = opening().ledger;
    let taken = ledger.submit_package(package);
    ledger.mine(1);
    taken.ok()
}
