//! Claim locks whose spends the host signs late, or never (R32).

use tallyfern_channel::Channel;
use tallyfern_channel::closing::Fate;
use tallyfern_wire::channel::ChannelKind::{Phone, SoloClaimPhone};
use tallyfern_wire::channel::{Changes, ClaimLock, Side, Step};
use tallyfern_wire::codec;
use tallyfern_wire::upgrade::{Format, Layout};

use crate::guesses::{Both, make, reply};
use crate::world::{self, SIDES, claim, finish, hold, preimage};

fn locks() -> Vec<ClaimLock> {
    vec![claim(0..2, 50_000)]
}

fn claiming() -> Changes {
    Changes { claims: locks(), ..Changes::default() }
}

fn holding(payment: u32) -> Changes {
    Changes { added: vec![hold(payment, 300)], ..Changes::default() }
}

fn stored(channel: &Channel) -> Channel {
    codec::decode(&codec::encode(channel)).unwrap()
}

fn talk([host, guest]: &mut Both, mut step: Step) {
    while let Some(next) = reply(guest, step).and_then(|it| reply(host, it)) {
        step = next;
    }
}

fn signed_blank_draft() -> (Both, Step) {
    let [mut host, mut guest] = make(Phone, None, 1);
    host.plan_blank_draft(claiming(), None).unwrap();
    let signature = reply(&mut guest, host.sign_draft()).unwrap();
    ([stored(&host), stored(&guest)], signature)
}

fn spends_in(step: &Step) -> usize {
    step.successes.len() + step.commitment.as_ref().map_or(0, |it| it.second_stages.len())
}

#[test]
fn no_step_or_backup_has_a_spend_of_a_lock_that_is_signed_blank() {
    let ([mut host, mut guest], signature) = signed_blank_draft();
    let early = host.examine_for_later(signature);
    let step = host.take(early, |_| Ok(())).unwrap().reply.unwrap();
    assert_eq!((spends_in(&step), stored(&host).resume(0)), (0, vec![step.clone()]));
    assert_eq!(host.successes(1), []);
    reply(&mut guest, step);
    let restored = Channel::from_mirror(&host.mirror(), guest.keys().signing_secret()).unwrap();
    for live in [guest.current(), restored.current()] {
        assert!(live.is_blank && live.their_successes.is_empty());
        assert_eq!(live.their_commitment.as_ref().unwrap().second_stages, []);
    }
}

#[test]
fn a_backed_draft_brings_all_its_spends_with_the_hosts_signature_and_again_after_a_cut() {
    let ([mut host, mut guest], signature) = signed_blank_draft();
    host.back_draft();
    let step = reply(&mut host, signature).unwrap();
    assert_eq!(stored(&host).resume(0), std::slice::from_ref(&step));
    assert_eq!(host.successes(1), step.successes);
    let (mut no_successes, mut no_stages) = (step.clone(), step.clone());
    no_successes.successes.clear();
    no_stages.commitment.as_mut().unwrap().second_stages.clear();
    assert!([no_successes, no_stages].into_iter().all(|it| guest.receive(it, |_| Ok(())).is_err()));
    reply(&mut guest, step);
    assert!(!guest.current().is_blank && !guest.current().lacks_successes(Phone));
}

#[test]
fn no_state_is_drafted_blank_whose_withdrawn_draft_had_successes() {
    let mut both = make(Phone, None, 1);
    both[0].draft(claiming(), None).unwrap();
    both[0].withdraw_draft();
    assert!(stored(&both[0]).plan_blank_draft(claiming(), None).is_err());
    let step = both[0].propose(holding(7), None).unwrap();
    talk(&mut both, step);
    assert!(both[0].may_draft_blank());
    assert!(!make(SoloClaimPhone, None, 1)[0].may_draft_blank());
}

#[test]
fn a_channel_of_0_8_0_has_no_blank_draft_for_its_next_two_states() {
    const FORMAT: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);
    let mut both = make(Phone, None, 1);
    both[0] = FORMAT.decode(&FORMAT.encode_as(Layout::Of080, &both[0])).unwrap();
    for payment in [7, 8] {
        assert!(!both[0].may_draft_blank());
        let step = both[0].propose(holding(payment), None).unwrap();
        talk(&mut both, step);
        both[0] = stored(&both[0]);
    }
    assert!(both[0].may_draft_blank());
}

/// The guest has signed a proposal and the blank draft behind it, with that hash of the host's.
fn two_ahead(is_hash_true: bool) -> Both {
    let [mut host, mut guest] = make(Phone, None, 1);
    let (guess, hash) = (guest.presign(holding(7)), guest.hash_behind_proposal());
    let proposal = host.propose(holding(7), guess.as_ref()).unwrap();
    let (mut lied_to, hosts_hash) = (guest.clone(), host.hash_ahead().1);
    host.plan_blank_draft(claiming(), Some(hash)).unwrap();
    assert!(lied_to.sign_ahead(host.sign_draft(), hosts_hash).is_err(), "it lacks the proposal");
    reply(&mut guest, proposal);
    guest.sign_ahead(host.sign_draft(), hosts_hash).unwrap();
    if !is_hash_true {
        let mut bytes = codec::encode(&guest);
        let at = bytes.windows(32).position(|it| it == hosts_hash.0).unwrap();
        bytes[at] ^= 1;
        guest = codec::decode(&bytes).unwrap();
    }
    [stored(&host), stored(&guest)]
}

#[test]
fn a_guest_signs_a_proposal_and_the_blank_draft_behind_it_in_one_flight() {
    let mut both = two_ahead(true);
    let [first, second] = both[1].resume(0).try_into().unwrap();
    let revocation = reply(&mut both[0], first).unwrap();
    both[0].back_draft();
    let signature = reply(&mut both[0], second).unwrap();
    talk(&mut both, revocation);
    talk(&mut both, signature);
    let [host, guest] = both;
    assert_eq!((host.state(), host.state().number), (guest.state(), 2));
    assert!(!guest.current().is_blank);
}

#[test]
fn a_host_cannot_change_the_hash_that_the_guest_has_signed_ahead_on() {
    let [mut host, mut guest] = two_ahead(false);
    let revocation = reply(&mut host, guest.resume(0).remove(0)).unwrap();
    assert!(guest.receive(revocation, |_| Ok(())).is_err());
}

#[test]
fn a_published_blank_lock_holds_no_payment_and_goes_back_though_both_know_the_preimages() {
    for publisher in SIDES {
        let (mut ledger, channel) = world::open(Phone);
        let state = channel.state(1000, vec![], locks());
        let [mut host, mut guest] = SIDES.map(|side| channel.node(side, &state).knowing(0..2));
        host.live[0].is_blank = true;
        guest.live[0].their_successes.clear();
        guest.live[0].their_commitment.as_mut().unwrap().second_stages.clear();
        ledger.force(channel.commitment(&state, publisher)).unwrap();
        ledger.mine(1);
        assert_eq!(host.resolve(&ledger).claims[&preimage(0).hash()], Fate::Absent);
        let [_, guests] = finish(&mut ledger, [&host, &guest]);
        assert!(matches!(guests.claims[&preimage(0).hash()], Fate::TimedOut { .. }));
        assert!(channel.on_chain(&ledger, Side::Guest) <= 1000, "{publisher:?}");
    }
}
