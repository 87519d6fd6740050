//! Opening a channel, and what its commitments show.

use tallyfern_chain::Rejection;
use tallyfern_channel::records::{funding_tag, state_number};
use tallyfern_channel::tx::{BELL_VALUE, Commitment, Funding, FundingError, host_cost, reserve};
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::channel::ChannelKind::Phone;
use tallyfern_wire::channel::{Contribution, Side, Sides};
use tallyfern_wire::crypto::VerifyKey;

use crate::world::*;

fn contributions(ledger: &mut Ledger) -> Sides<Contribution> {
    let host_coins = vec![coin(ledger, &key("coins"), host_cost(Phone, 500, 3) + 40)];
    let guest_coins = vec![coin(ledger, &key("coins"), 600), coin(ledger, &key("coins"), 402)];
    ledger.mine(1);
    Sides {
        host: contribution("host", 500, host_coins),
        guest: contribution("guest", 1000, guest_coins),
    }
}

fn sign(funding: &Funding) -> bitcoin::Transaction {
    let sign = |digest| key("coins").sign(digest);
    funding
        .signed(Sides::from_fn(|side| funding.input_digests(side).into_iter().map(sign).collect()))
}

#[test]
fn the_host_pays_the_reserve_and_the_fee_and_both_get_their_change() {
    let mut ledger = Ledger::default();
    let funding = Funding::new(Phone, WINDOW, &contributions(&mut ledger)).unwrap();
    let tx = sign(&funding);
    let values: Vec<_> = tx.output.iter().map(|output| output.value.to_sat()).collect();
    assert_eq!(values, [1500 + reserve(Phone), BELL_VALUE, 40, 2, 0]);
    assert_eq!(tx.output[0].script_pubkey, funding.terms().funding_script());
    assert_eq!((tx.compute_txid(), funding_tag(&tx)), (funding.txid(), None));
    assert_eq!(ledger.submit(tx), Ok(()));
}

#[test]
fn a_lie_about_a_coins_amount_voids_the_signatures() {
    let mut ledger = Ledger::default();
    let mut sides = contributions(&mut ledger);
    sides.guest.coins[0].amount += 1;
    let refusal = ledger.submit(sign(&Funding::new(Phone, WINDOW, &sides).unwrap()));
    assert!(matches!(refusal, Err(Rejection::Script { .. })), "{refusal:?}");
}

#[test]
fn bad_contributions_are_refused_with_their_cause() {
    use FundingError::*;
    let good = contributions(&mut Ledger::default());
    let refusal = |spoil: fn(&mut Sides<Contribution>)| {
        let mut sides = good.clone();
        spoil(&mut sides);
        Funding::new(Phone, WINDOW, &sides).unwrap_err()
    };
    const OFF_CURVE: VerifyKey = VerifyKey([0xff; 32]);
    assert_eq!(refusal(|it| it.guest.channel_key = OFF_CURVE), BadKey(Side::Guest));
    assert_eq!(refusal(|it| it.host.change_key = OFF_CURVE), BadKey(Side::Host));
    assert_eq!(refusal(|it| it.guest.channel_key = it.host.channel_key), SameKey);
    assert_eq!(
        refusal(|it| it.guest.coins = vec![it.guest.coins[0]; 33]),
        TooManyCoins(Side::Guest)
    );
    assert_eq!(
        refusal(|it| it.guest.coins[0] = it.host.coins[0]),
        RepeatedCoin(good.host.coins[0].outpoint)
    );
    assert_eq!(refusal(|it| it.guest.coins[0].amount = u64::MAX), TooMuch);
    assert_eq!(
        refusal(|it| it.guest.balance = 1003),
        Short { side: Side::Guest, has: 1002, needs: 1003 }
    );
    assert!(matches!(refusal(|it| it.host.balance = u64::MAX), Short { side: Side::Host, .. }));
    assert_eq!(Funding::new(Phone, 0, &good).unwrap_err(), NoWindow);
}

#[test]
fn a_commitment_shows_its_tag_and_state_number() {
    let (ledger, channel) = open(Phone);
    for (number, publisher) in
        [(0, Side::Host), (1 << 24, Side::Guest), ((1 << 48) - 1, Side::Host)]
    {
        let mut state = channel.state(5, vec![], vec![]);
        state.number = number;
        let tx = channel.commitment(&state, publisher);
        assert!(is_commitment(&tx));
        assert_eq!(
            (funding_tag(&tx), state_number(&tx)),
            (Some(channel.terms.tag()), Some(number))
        );
        assert_eq!(ledger.clone().submit(tx), Ok(()));
    }
}

#[test]
fn a_pair_is_the_two_commitments_built_apart() {
    let (_, channel) = open(Phone);
    let state = channel.state(5, vec![hold(9, 100)], vec![claim(0..2, 50), claim(2..3, 60)]);
    let digests =
        |it: &Commitment| (it.txid(), it.digest(), it.split_digest(), it.second_stage_digests());
    let pair = Commitment::pair(&channel.terms, &state);
    for side in SIDES {
        assert_eq!(digests(&pair[side]), digests(&Commitment::new(&channel.terms, &state, side)));
    }
    assert_ne!(pair.host.txid(), pair.guest.txid());
    assert_eq!(pair.host.second_stage_digests().len(), 2);
}

#[test]
fn each_side_of_a_trunk_pays_for_its_own_locks() {
    let (ledger, channel) = open(TRUNK);
    for (offerer, publisher) in SIDES.into_iter().flat_map(|it| [(it, it), (it, it.other())]) {
        let locks = (0..2048).map(|it| lock(it, 1, 90, offerer)).collect();
        let full = channel.state(4_000_000, locks, vec![]);
        let empty = tallyfern_channel::State { locks: vec![], ..full.clone() };
        let [full, empty] = [full, empty].map(|state| channel.commitment(&state, publisher));
        let cost = |side: Side| {
            let at = if side == publisher { 0 } else { 2 };
            (empty.output[at].value - full.output[at].value).to_sat()
        };
        assert_eq!((cost(offerer), cost(offerer.other())), (2048 * 246, 0));
        let paid_out: u64 = full.output.iter().map(|output| output.value.to_sat()).sum();
        assert!(channel.terms.capacity - paid_out >= 2 * full.vsize() as u64);
        assert_eq!(ledger.clone().submit(full), Ok(()));
    }
}

#[test]
fn the_reserve_pays_for_the_fullest_commitments_when_both_balances_are_zero() {
    let trunk_locks = (0..4096).map(|it| lock(it, 1, 90, SIDES[it as usize % 2])).collect();
    let claims = (0..4).map(|it| claim(it * 125..(it + 1) * 125, 1)).collect();
    let holds = (0..8192).map(|it| hold(it, 1)).collect();
    for (kind, locks, claims) in [(HOST_PAID_TRUNK, trunk_locks, vec![]), (Phone, holds, claims)] {
        let (ledger, channel) = open(kind);
        let mut state = channel.state(0, locks, claims);
        state.locks[0].amount += std::mem::take(&mut state.balances.host);
        for publisher in SIDES {
            let tx = channel.commitment(&state, publisher);
            let paid_out: u64 = tx.output.iter().map(|output| output.value.to_sat()).sum();
            assert!(channel.terms.capacity - paid_out >= 2 * tx.vsize() as u64);
            assert_eq!(ledger.clone().submit(tx), Ok(()));
        }
    }
}
