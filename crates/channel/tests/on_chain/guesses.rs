//! States that never came: a phone's guesses, and a relay's drafts.

use tallyfern_channel::tx::host_cost;
use tallyfern_channel::{Basis, ChannelKeys, Draft, Stake};
use tallyfern_simchain::Ledger;
use tallyfern_wire::channel::ChannelKind::{self, Phone, SoloClaimPhone, UnsealedPhone};
use tallyfern_wire::channel::{Changes, ClaimEnd, Side, Step};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::Secret;

use crate::world::*;

/// The phone guessed a hold for payment 1, and then signed a state with one for payment 2.
/// Tells whether the relay, with the first preimage alone, gets that payment's money.
fn guess_takes_the_vault(kind: ChannelKind, publisher: Side) -> bool {
    let (mut ledger, channel) = open(kind);
    let [guess, signed] = [1, 2].map(|it| channel.state(1000, vec![hold(it, 50_000)], vec![]));
    ledger.force(channel.commitment(&signed, publisher)).unwrap();
    ledger.mine(1);
    let thief = channel.node(Side::Host, &guess).knowing([1]);
    for _ in 0..2 * WINDOW {
        thief.act(&mut ledger);
        ledger.mine(1);
    }
    channel.on_chain(&ledger, Side::Host) > BALANCES + channel.reserve() - 50_000
}

#[test]
fn a_split_for_a_wrong_guess_spends_a_commitment_only_if_that_has_no_seal() {
    for publisher in SIDES {
        assert!(!guess_takes_the_vault(Phone, publisher), "{publisher:?}");
        assert!(guess_takes_the_vault(UnsealedPhone, publisher), "{publisher:?}");
    }
}

/// A new channel, or a splice of `old`: the host's side and the guest's.
pub fn make(kind: ChannelKind, old: Option<&Both>, number: u8) -> Both {
    let mut stakes = [(BALANCES, host_cost(kind, BALANCES, 2)), (5000, 5000)].into_iter().zip(0..);
    let [host, guest] = [(); 2].map(|()| {
        let ((balance, worth), side) = stakes.next().unwrap();
        let signer = key(&format!("coins {side}"));
        let coin = coin(&mut Ledger::default(), &signer, worth + u64::from(number));
        let keys = ChannelKeys::new(Secret([2 * number + side; 32]));
        Stake::new(keys, balance, vec![(coin.outpoint, coin.amount, signer)], coin.key)
    });
    let basis = |side: usize| Basis {
        kind,
        penalty_window: WINDOW,
        splice: old.map(|old| (&old[side], 0)),
    };
    let (host, accept) = Draft::accept(basis(0), host, guest.contribution.clone()).unwrap();
    let (guest, commit) = Draft::commit(basis(1), guest, accept).unwrap();
    let (host, fund) = host.fund(commit).unwrap();
    [host.channel, guest.sign(fund).unwrap().0.channel]
}

pub type Both = [tallyfern_channel::Channel; 2];

#[test]
fn a_phone_guesses_nothing_in_an_unsealed_channel_until_that_is_spliced() {
    let guess = |[_, guest]: &Both| {
        guest.presign(Changes { added: vec![hold(1, 300)], ..Changes::default() })
    };
    let old = make(UnsealedPhone, None, 0);
    assert!(guess(&old).is_none());
    assert!(guess(&make(UnsealedPhone, Some(&old), 1)).is_some());
}

fn claiming(payments: std::ops::Range<u32>, claim_end: Option<ClaimEnd>) -> Changes {
    Changes { claim_end, claims: vec![claim(payments, 100)], ..Changes::default() }
}

pub fn reply(channel: &mut tallyfern_channel::Channel, step: Step) -> Option<Step> {
    channel.receive(step, |_| Ok(())).unwrap().reply
}

#[test]
fn a_draft_bears_no_commitment_signature_nor_does_a_backup_or_a_greeting() {
    let [mut host, guest] = make(Phone, None, 1);
    let step = host.draft(claiming(0..1, None), None).unwrap();
    assert_eq!((step.commitment, step.revocation), (None, None));
    assert_eq!(host.resume(0), []);
    assert!(guest.unheard_in(&host.mirror()).is_none());
    assert!(host.receive(step_for(1), |_| Ok(())).is_err());
}

fn step_for(state: u64) -> Step {
    Step {
        state,
        changes: None,
        splits: None,
        successes: Vec::new(),
        commitment: None,
        revocation: None,
    }
}

#[test]
fn a_draft_follows_an_update_that_lacks_only_the_guests_revocation_and_can_be_replaced() {
    let [mut host, mut guest] = make(Phone, None, 1);
    let signature = reply(&mut guest, host.draft(claiming(0..1, None), None).unwrap()).unwrap();
    let (settled, hash) = (Some(ClaimEnd::Settled), Some(guest.hash_ahead().1));
    assert!(host.draft(claiming(1..2, settled), hash).is_err(), "the first is not signed yet");
    let countersigned = reply(&mut host, signature).unwrap();
    host.draft(claiming(1..2, settled), hash).unwrap();
    let mut host: tallyfern_channel::Channel =
        tallyfern_wire::codec::decode(&tallyfern_wire::codec::encode(&host)).unwrap();
    let (_, hash) = host.withdraw_draft().unwrap();
    let second = host.draft(claiming(1..3, settled), Some(hash)).unwrap();

    let revocation = reply(&mut guest, countersigned).unwrap();
    let signature = reply(&mut guest, second).unwrap();
    assert_eq!(reply(&mut host, revocation), None);
    let revocation = reply(&mut guest, reply(&mut host, signature).unwrap()).unwrap();
    assert_eq!(reply(&mut host, revocation), None);
    assert_eq!(host.state(), guest.state());
    assert_eq!((host.state().number, host.state().claimed_hashes().count()), (2, 2));
}

#[test]
fn a_guest_cannot_change_the_hash_that_a_draft_rests_on() {
    let [mut host, mut guest] = make(Phone, None, 1);
    let signature = reply(&mut guest, host.draft(claiming(0..1, None), None).unwrap()).unwrap();
    let countersigned = reply(&mut host, signature).unwrap();
    let other = secret(Side::Guest, 7).hash();
    host.draft(claiming(1..2, Some(ClaimEnd::Settled)), Some(other)).unwrap();
    let revocation = reply(&mut guest, countersigned).unwrap();
    assert!(host.receive(revocation, |_| Ok(())).is_err());
}

#[test]
fn a_guest_takes_all_of_a_drafts_successes_or_none_and_keeps_them() {
    let [mut host, mut guest] = make(Phone, None, 1);
    let claims = vec![claim(0..1, 100), claim(1..2, 50_000), claim(2..400, 100)];
    let step = host.draft(Changes { claims, ..Changes::default() }, None).unwrap();
    assert_eq!(step.successes.len(), 2 + 5 + 1);
    for at in 0..step.successes.len() {
        let (mut lacking, mut wrong) = (step.clone(), step.clone());
        lacking.successes.remove(at);
        wrong.successes[at].0[40] ^= 1;
        assert!([lacking, wrong].into_iter().all(|it| guest.receive(it, |_| Ok(())).is_err()));
    }
    let signature = reply(&mut guest, step.clone()).unwrap();
    reply(&mut host, signature);
    let stored: tallyfern_channel::Channel = codec::decode(&codec::encode(&guest)).unwrap();
    let secret = guest.keys().signing_secret();
    let restored = tallyfern_channel::Channel::from_mirror(&host.mirror(), secret).unwrap();
    for channel in [stored, restored] {
        assert_eq!(channel.live_states().last().unwrap().their_successes, step.successes);
    }
}

#[test]
fn a_splice_is_of_the_newest_kind_whatever_either_side_names() {
    for kind in [UnsealedPhone, SoloClaimPhone, Phone] {
        let spliced = make(kind, Some(&make(kind, None, 0)), 1);
        assert!(spliced.iter().all(|it| it.terms().kind == Phone));
    }
}

#[test]
fn a_revocation_before_the_guests_signature_is_refused() {
    let [mut host, mut guest] = make(Phone, None, 1);
    let changes = Changes { added: vec![hold(1, 300)], ..Changes::default() };
    let splits = reply(&mut guest, host.propose(changes, None).unwrap()).unwrap();
    let mut step = reply(&mut host, splits.clone()).unwrap();
    while let Some(next) = reply(&mut guest, step).and_then(|it| reply(&mut host, it)) {
        step = next;
    }
    assert!(host.is_at_rest() && guest.is_at_rest());
    let changes = Changes { settled: vec![preimage(1)], ..Changes::default() };
    let mut step = host.propose(changes, None).unwrap();
    step.revocation = Some(tallyfern_wire::channel::Revocation {
        secret: host.keys().revocation_secret(1),
        next_hash: host.keys().revocation_secret(3).hash(),
    });
    let signed =
        guest.receive(step, |_| Ok(())).is_ok_and(|it| it.reply.unwrap().commitment.is_some());
    assert!(!signed || guest.pending_changes().is_some(), "it signs with no update under way");
}
