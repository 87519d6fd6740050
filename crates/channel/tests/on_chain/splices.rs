//! Splices, friendly closes and plain coins.

use bitcoin::{ScriptBuf, Transaction};
use tallyfern_chain::Rejection;
use tallyfern_channel::State;
use tallyfern_channel::records::funding_tag;
use tallyfern_channel::tx::{
    BELL_VALUE, Farewell, Funding, FundingError, Spliced, recoin, splice_cost,
};
use tallyfern_simchain::Ledger;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::channel::ChannelKind::Phone;
use tallyfern_wire::channel::{Contribution, Side, Sides};
use tallyfern_wire::crypto::{Signature, VerifyKey};

use crate::world::*;

const FEE: Amount = 700;

/// The guest has 5,000 and a hold of 300. It brings 1,000 and keeps 4,000; the host adds 2,000.
struct Splice {
    ledger: Ledger,
    old: Channel,
    state: State,
    sides: Sides<Contribution>,
    guest_fee: Amount,
}

impl Splice {
    fn new() -> Self {
        let (mut ledger, old) = open(Phone);
        let state = old.state(5000, vec![hold(1, 300)], vec![]);
        let room = state.balances.host + 2000;
        let cost = splice_cost(Phone, state.balances.host, FEE, room, 2);
        let [host, guest] = [cost + 40, 1000].map(|it| vec![coin(&mut ledger, &key("coins"), it)]);
        ledger.mine(1);
        let sides = Sides {
            host: contribution("host", room, host),
            guest: contribution("guest", 4000, guest),
        };
        Self { ledger, old, state, sides, guest_fee: FEE }
    }

    fn funding(&self) -> Result<Funding, FundingError> {
        let old = Spliced { terms: &self.old.terms, state: &self.state, guest_fee: self.guest_fee };
        Funding::splice(Phone, old, &self.sides)
    }

    fn signatures(&self) -> Sides<Vec<Signature>> {
        Sides::from_fn(|side| {
            let keys = [self.old.keys[side].clone(), self.old.keys[side].clone(), key("coins")];
            let digests = self.funding().unwrap().input_digests(side);
            keys.iter().zip(digests).map(|(key, digest)| key.sign(digest)).collect()
        })
    }

    fn signed(&self) -> Transaction {
        self.funding().unwrap().signed(self.signatures())
    }
}

fn values(tx: &Transaction) -> Vec<Amount> {
    tx.output.iter().map(|output| output.value.to_sat()).collect()
}

#[track_caller]
fn assert_void(ledger: &Ledger, tx: Transaction) {
    let refusal = ledger.clone().force(tx);
    assert!(matches!(refusal, Err(Rejection::Script { .. })), "{refusal:?}");
}

/// No output of `tx` can be lowered, sent elsewhere or left out.
#[track_caller]
fn assert_outputs_are_fixed(ledger: &Ledger, tx: &Transaction) {
    for at in 0..tx.output.len() {
        let mut copies = [tx.clone(), tx.clone(), tx.clone()];
        copies[0].output[at].script_pubkey = ScriptBuf::new_p2a();
        copies[1].output[at].value /= 2;
        copies[2].output.remove(at);
        let changed = copies.into_iter().filter(|it| it != tx && !it.output.is_empty());
        changed.for_each(|copy| assert_void(ledger, copy));
    }
}

#[test]
fn a_splice_carries_the_holds_and_the_reserve_over_and_pays_each_side_its_change() {
    let mut splice = Splice::new();
    let (tx, terms) = (splice.signed(), splice.funding().unwrap().terms());
    let capacity = splice.sides.host.balance + 4000 + 300 + splice.old.reserve();
    assert_eq!(values(&tx), [capacity, BELL_VALUE, 40, 2000 - FEE, 0]);
    assert_eq!((is_commitment(&tx), funding_tag(&tx)), (false, Some(splice.old.terms.tag())));
    let coins: Amount = SIDES.iter().map(|&side| splice.sides[side].coins[0].amount).sum();
    let fee = splice.old.terms.capacity + BELL_VALUE + coins - values(&tx).iter().sum::<Amount>();
    // The old bell's input and the new one's output ride on the margin.
    let bells = tx.input[1].segwit_weight() + tx.output[1].weight();
    let rest = (tx.weight() - bells).to_vbytes_ceil();
    assert!(fee >= 2 * rest && fee > tx.vsize() as Amount, "{fee} for {}", tx.vsize());
    assert_outputs_are_fixed(&splice.ledger, &tx);
    assert_eq!(splice.ledger.force(tx), Ok(()));
    splice.ledger.mine(1);

    let new = Channel { terms, keys: Sides { host: key("host"), guest: key("guest") } };
    let balances = Sides::from_fn(|side| splice.sides[side].balance);
    let first = State { number: 0, balances, ..splice.state.clone() };
    for side in SIDES {
        assert_eq!(splice.ledger.clone().submit(new.commitment(&first, side)), Ok(()));
        assert!(splice.ledger.clone().force(splice.old.commitment(&splice.state, side)).is_err());
    }
}

#[test]
fn a_splice_that_the_host_pays_for_has_twice_the_usual_rate_with_its_bells() {
    let mut splice = Splice::new();
    let (had, room) = (splice.state.balances.host, splice.sides.host.balance);
    let worth = splice_cost(Phone, had, 0, room, 1) + 4000;
    splice.sides.host.coins = vec![coin(&mut splice.ledger, &key("coins"), worth)];
    splice.sides.guest = contribution("guest", 5000, vec![]);
    splice.guest_fee = 0;
    let tx = splice.signed();
    let fee = splice.old.terms.capacity + BELL_VALUE + worth - values(&tx).iter().sum::<Amount>();
    assert_eq!(values(&tx)[2], 4000);
    assert!(fee >= 2 * tx.vsize() as Amount, "{fee} for {}", tx.vsize());
}

#[test]
fn a_splice_needs_each_signature_and_the_truth_about_each_input() {
    let splice = Splice::new();
    for (side, at) in SIDES.into_iter().flat_map(|side| [(side, 0), (side, 1), (side, 2)]) {
        let mut signatures = splice.signatures();
        signatures[side][at] = signatures[side.other()][at];
        assert_void(&splice.ledger, splice.funding().unwrap().signed(signatures));
    }
    let lies: [fn(&mut Splice); 2] =
        [|it| it.sides.host.coins[0].amount += 1, |it| it.old.terms.capacity += 1];
    for lie in lies {
        let mut splice = Splice::new();
        lie(&mut splice);
        assert_void(&splice.ledger, splice.signed());
    }
}

#[test]
fn neither_side_can_put_the_others_money_or_a_hold_into_its_new_balance() {
    for (side, change) in [(Side::Host, 40), (Side::Guest, 2000 - FEE)] {
        let mut splice = Splice::new();
        splice.sides[side].balance += change;
        assert!(splice.funding().is_ok());
        splice.sides[side].balance += 1;
        let refusal = splice.funding().unwrap_err();
        assert!(matches!(refusal, FundingError::Short { side: short, .. } if short == side));
    }
    let mut splice = Splice::new();
    let funding = splice.old.terms.funding;
    splice.sides.host.coins[0].outpoint = funding;
    assert_eq!(splice.funding().unwrap_err(), FundingError::RepeatedCoin(funding));
}

#[test]
fn attempts_whose_first_states_differ_never_share_a_funding() {
    let changes: [fn(&mut Splice); 4] = [
        |it| it.sides.host.revocation_hashes.swap(0, 1),
        |it| it.sides.guest.revocation_hashes.swap(0, 1),
        |it| it.state.locks[0].expiry += 1,
        |it| {
            (it.state.balances.host, it.state.balances.guest) = (it.state.balances.host - 9, 5009);
            (it.sides.host.balance, it.sides.guest.balance) = (it.sides.host.balance - 9, 4009);
        },
    ];
    let first = Splice::new().signed();
    for change in changes {
        let mut splice = Splice::new();
        change(&mut splice);
        assert_eq!(values(&splice.signed()), values(&first));
        assert_ne!(splice.signed().compute_txid(), first.compute_txid());
    }
}

fn farewell(channel: &Channel, state: &State, signed_for: Sides<VerifyKey>) -> Transaction {
    let new = |payout| Farewell::new(&channel.terms, state, payout).unwrap();
    let sign = |side| channel.keys[side].sign(new(&signed_for[side]).digest());
    new(&signed_for.host).signed(Sides::from_fn(sign))
}

#[test]
fn a_friendly_close_pays_the_guest_in_full_at_once_and_only_where_both_have_signed_for() {
    let (bank, thief) = (key("bank").public(), key("thief").public());
    for (kind, guest) in [(Phone, 0), (Phone, 5000), (Phone, BALANCES), (TRUNK, 5000)] {
        let (mut ledger, channel) = open(kind);
        let state = channel.state(guest, vec![], vec![]);
        let tx = farewell(&channel, &state, Sides { host: bank, guest: bank });
        assert!(!is_commitment(&tx));
        assert_outputs_are_fixed(&ledger, &tx);
        if guest > 0 {
            assert_void(&ledger, farewell(&channel, &state, Sides { host: thief, guest: bank }));
        }
        assert_eq!(ledger.submit(tx), Ok(()));
        ledger.mine(1);
        let paid = |key| ledger.coins(key).iter().map(|coin| coin.amount).sum::<Amount>();
        let fee = channel.terms.capacity - guest - paid(&channel.terms.keys.host);
        assert!(paid(&bank) == guest && (1..1000).contains(&fee), "{fee}");
    }
}

#[test]
fn there_is_no_friendly_close_over_a_lock_or_to_a_key_off_the_curve() {
    let ((_, channel), bank) = (open(Phone), key("bank").public());
    for (locks, claims, payout) in [
        (vec![hold(1, 300)], vec![], bank),
        (vec![], vec![claim(0..1, 300)], bank),
        (vec![], vec![], VerifyKey([0xff; 32])),
    ] {
        assert!(Farewell::new(&channel.terms, &channel.state(5, locks, claims), &payout).is_none());
    }
}

#[test]
fn a_coin_is_broken_up_only_by_its_key_and_within_its_worth() {
    let (mut ledger, own) = (Ledger::default(), key("coins"));
    let mut whole = coin(&mut ledger, &own, 10_000);
    ledger.mine(1);
    for (pieces, rate, extra) in
        [(&[10_000][..], 1, 0), (&[1, u64::MAX], 1, 0), (&[], u64::MAX, 0), (&[], 1, u64::MAX)]
    {
        assert_eq!(recoin(&whole, &own, pieces, rate, extra), None);
    }
    assert_void(&ledger, recoin(&whole, &key("thief"), &[], 1, 0).unwrap());
    let tx = recoin(&whole, &own, &[3000, 2000], 3, 50).unwrap();
    assert_outputs_are_fixed(&ledger, &tx);
    whole.amount -= 1;
    assert_void(&ledger, recoin(&whole, &own, &[], 1, 0).unwrap());

    let vbytes = tx.vsize() as Amount;
    assert_eq!((&values(&tx)[..2], ledger.submit(tx.clone())), (&[3000, 2000][..], Ok(())));
    ledger.mine(1);
    let left: Amount = ledger.coins(&own.public()).iter().map(|coin| coin.amount).sum();
    assert!((3 * vbytes..3 * (vbytes + 5)).contains(&(10_000 - 50 - left)), "{left} {vbytes}");
}
