//! A relay lies to a wallet that has only its words.

use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Party, PhoneStore, Shape, World};
use tallyfern_wallet::{Direction, Event, Expiry, OutgoingStage, ReadOnly};
use tallyfern_wire::backup::{ChannelBackup, SentBackup};
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Repayment, Side};
use tallyfern_wire::crypto::{DhKey, DhPublic, Secret};
use tallyfern_wire::payment::{Face, Letter, Note, Notice, PaymentSecret};
use tallyfern_wire::phone::{Ending, Outcome, ToPhone, ToRelay, Verdict};
use tallyfern_wire::{RefundToken, codec};

use crate::scene::*;
use crate::tools::put_to_phone;

const YEAR_MS: i64 = 365 * 24 * 3_600_000;

/// The phone is lost. The new one gets a backup that `twist` has been at, and opens a channel.
fn restore(world: &mut World, phone: usize, mut twist: impl FnMut(&mut ChannelBackup) + 'static) {
    lose_phone(world, phone);
    world.distrust(RELAY);
    edit_backups(world, phone, move |backup| backup.channels.iter_mut().for_each(&mut twist));
    world.rewrite((RELAY, Party::Phone(phone)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Forgotten(_) | ToPhone::Unclaimed(_)));
    });
    world.wake(phone);
    wait(world, |world| world.wallet(phone).channel().is_some());
    world.run_for(3000);
}

#[test]
fn a_restored_wallet_does_not_pay_again_what_the_lost_one_had_paid() {
    let mut world = world();
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, FAR);
    let (old, preimage) =
        (world.hosted_channel(PAYER), payment_secret(&world, PAYER, 0).preimage());
    visit(&mut world, PAYEE);
    visit(&mut world, PAYER);
    assert!(world.wallet(PAYER).is_settled(), "the payment is delivered, and paid for");

    let sent = SentBackup { is_saved: false, ..as_saved(offers.take().remove(0)) };
    let (mirror, hold) = (old.mirror(), old.state().locks[0]);
    restore(&mut world, PAYER, move |it| {
        (it.mirror, it.sent) = (mirror.clone(), vec![sent.clone()])
    });
    assert_eq!(world.wallet(PAYER).balance().channel, START - COST);

    let forger = forger(&mut world, PAYER);
    if put_to_phone(&mut world, &forger, Changes { added: vec![hold], ..Changes::default() }) {
        put_to_phone(
            &mut world,
            &forger,
            Changes { settled: vec![preimage], ..Changes::default() },
        );
    }
    let spent = START - world.wallet(PAYER).balance().channel;
    assert_eq!(spent, COST, "what one payment of {AMOUNT} has cost its payer");
}

/// Settling a hold leads to the same state as returning it and having as much repaid.
#[test]
fn a_restored_payer_gives_no_token_for_a_hold_that_its_last_update_settled() {
    let (mut world, payer, payee) = (world(), Party::Phone(PAYER), Party::Phone(PAYEE));
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, FAR);
    let mut before = world.hosted_channel(PAYER);
    world.withhold_verdicts((RELAY, payee));
    visit(&mut world, PAYEE);
    visit(&mut world, PAYER);
    assert!(world.wallet(PAYER).is_settled(), "the payment is delivered, and paid for");

    let sent = as_saved(offers.take().remove(0));
    let hash = sent.face.hash;
    let repaid = vec![Repayment { hash, amount: COST, by: Side::Guest }];
    before.propose(Changes { returned: vec![hash], repaid, ..Changes::default() }, None).unwrap();
    let (mirror, heard) = (before.mirror(), overhear::<ToRelay>(&mut world, (payer, RELAY)));
    restore(&mut world, PAYER, move |it| {
        (it.mirror, it.sent) = (mirror.clone(), vec![sent.clone()])
    });
    let outcome = Outcome { ending: Ending::RefundedInDoubt(hash), decided: 1 };
    assert!(say(&mut world.env, RELAY, payer, &ToPhone::Outcome(outcome)));
    world.run_for(1000);

    // With the token, the relay takes the payment back from its payee.
    let token = heard.borrow().iter().find_map(|it| match it {
        ToRelay::RefundToken(_, token) => Some(*token),
        _ => None,
    });
    if let Some(token) = token {
        let forger = forger(&mut world, PAYEE);
        world.wake(PAYEE);
        world.run_for(1000);
        assert!(say(
            &mut world.env,
            RELAY,
            payee,
            &ToPhone::Verdict(hash, Verdict::Refunded(token))
        ));
        let repaid = vec![Repayment { hash, amount: AMOUNT, by: Side::Guest }];
        put_to_phone(&mut world, &forger, Changes { repaid, ..Changes::default() });
    }
    let is_refunded = shows(&world, PAYER, |it| matches!(it, Event::Refunded { .. }));
    let balances = [PAYER, PAYEE].map(|it| world.wallet(it).balance().channel);
    assert_eq!((is_refunded, balances), (false, [START - COST, START + AMOUNT]));
}

/// The letter as its payer can write it again, with the same hash.
fn rewritten(letter: &Letter, secret: &PaymentSecret, amount: u64) -> Letter {
    let parts =
        |it: &Letter| codec::decode::<(Face, DhPublic, Vec<u8>)>(&codec::encode(it)).unwrap();
    let (key, face) = (DhKey::new(Secret([1; 32])), Face { amount, ..letter.face });
    let note = Note::new(RefundToken([2; 32]).hash(), "0".into());
    let to = (&key.public(), &key.public(), &outside_key("nobody"));
    let (notice, _) = Notice::seal(&key, secret, to, &face, &note).unwrap();
    let (_, sealed) = notice.open(&key, face).unwrap();
    codec::decode(&codec::encode(&(face, parts(letter).1, parts(&sealed).2))).unwrap()
}

#[test]
fn a_made_up_next_state_does_not_restore_a_larger_letter_with_the_same_hash() {
    restore_with_rewritten_letter(1, 4 * AMOUNT);
}

#[test]
fn a_letter_is_not_restored_as_worth_the_whole_lock_that_it_shared() {
    restore_with_rewritten_letter(2, 2 * AMOUNT);
}

#[test]
fn a_backup_brings_no_second_letter_with_the_hash_of_a_received_payment() {
    let mut world = world();
    hold(&mut world, FAR);
    let told = overhear::<ToPhone>(&mut world, (RELAY, Party::Phone(PAYEE)));
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    let letter = told.take().into_iter().find_map(|it| match it {
        ToPhone::Letter(letter) => Some(letter),
        _ => None,
    });
    let again = rewritten(&letter.unwrap(), &payment_secret(&world, PAYER, 0), 1);
    let (hashes, timeout) = (vec![again.face.hash], MARGINS.claim_timeout(again.face.expiry));
    let lock =
        ClaimLock { hashes, amount: 1, timeout, window: MARGINS.window(), is_waivable: false };
    let mut channel = world.hosted_channel(PAYEE);
    channel.propose(Changes { claims: vec![lock], ..Changes::default() }, None).unwrap();
    let mirror = channel.mirror();
    restore(&mut world, PAYEE, move |it| {
        (it.mirror, it.claimed, it.receipts) = (mirror.clone(), vec![again.clone()], Vec::new())
    });
    assert!(!shows(&world, PAYEE, |it| matches!(it, Event::Pending { amount: 1, .. })));
}

/// A lock names only the sum of its payments. Their payer is the relay's accomplice.
#[test]
fn letters_that_shared_a_lock_are_not_restored_with_each_others_money() {
    let mut world = world();
    (0..2).for_each(|_| _ = hold(&mut world, FAR));
    let told = overhear::<ToPhone>(&mut world, (RELAY, Party::Phone(PAYEE)));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    assert!(put_to_phone(&mut world, &forger, changes));
    bind_real_relay(&mut world);
    world.sleep(PAYEE);
    world.remove_taps();
    let channel = forger.state().channel.clone();
    world.turn_thief(ACCOMPLICE, vec![Job::new(&channel)], Miner::Neutral);
    world.mine(1);

    let told = told.take();
    let claimed = [(0, 2 * AMOUNT - 1), (1, 1)].map(|(place, amount)| {
        let secret = payment_secret(&world, PAYER, place);
        let letter = told.iter().find_map(|it| match it {
            ToPhone::Letter(letter) if letter.face.hash == secret.preimage().hash() => Some(letter),
            _ => None,
        });
        rewritten(letter.unwrap(), &secret, amount)
    });
    let (mirror, hash) = (channel.mirror(), claimed[0].face.hash);
    restore(&mut world, PAYEE, move |it| {
        (it.mirror, it.claimed, it.receipts) = (mirror.clone(), claimed.to_vec(), Vec::new())
    });
    pass_blocks(&mut world, 6);
    let verdict = ToPhone::Verdict(hash, Verdict::Delivered);
    assert!(say(&mut world.env, RELAY, Party::Phone(PAYEE), &verdict));
    world.run_for(1000);
    assert_eq!(on_chain(&world, &channel, Side::Guest), START + 2 * AMOUNT);
    let is_false = |it: &Event| matches!(it, Event::Received { amount, .. } if *amount != AMOUNT);
    assert!(!shows(&world, PAYEE, is_false), "a payment is shown with another's money");
}

/// The payer is the relay's accomplice. Towers claim the true lock, of `count` payments.
fn restore_with_rewritten_letter(count: u64, large: u64) {
    let mut world = world();
    (0..count).for_each(|_| _ = hold(&mut world, FAR));
    let secret = payment_secret(&world, PAYER, 0);
    let told = overhear::<ToPhone>(&mut world, (RELAY, Party::Phone(PAYEE)));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    let (fair, hash) = (changes.claims[0].clone(), secret.preimage().hash());
    assert_eq!(fair.amount, count * AMOUNT);
    assert!(put_to_phone(&mut world, &forger, changes));
    bind_real_relay(&mut world);
    world.sleep(PAYEE);
    world.remove_taps();
    let mut channel = forger.state().channel.clone();
    world.turn_thief(ACCOMPLICE, vec![Job::new(&channel)], Miner::Neutral);
    world.mine(1);

    let letter = told.take().into_iter().find_map(|it| match it {
        ToPhone::Letter(letter) if letter.face.hash == hash => {
            Some(rewritten(&letter, &secret, large))
        }
        _ => None,
    });
    let claims = vec![ClaimLock { hashes: vec![hash], amount: large, ..fair }];
    let made_up = Changes { claim_end: Some(ClaimEnd::Cancelled), claims, ..Changes::default() };
    channel.propose(made_up, None).unwrap();
    let (mirror, claimed) = (channel.mirror(), vec![letter.unwrap()]);
    restore(&mut world, PAYEE, move |it| {
        (it.mirror, it.claimed) = (mirror.clone(), claimed.clone())
    });
    pass_blocks(&mut world, 6);
    assert_eq!(on_chain(&world, &channel, Side::Guest), START + count * AMOUNT);
    let shown = world.events(PAYEE).find_map(|it| match it {
        Event::Received { amount, .. } => Some(*amount),
        _ => None,
    });
    assert!(shown.is_none_or(|it| it == AMOUNT), "{shown:?} is shown as received, for {AMOUNT}");
}

/// Nobody cheats, and no other phone has the words.
#[test]
fn a_restore_with_a_slow_clock_is_not_superseded_by_the_restore_before_it() {
    let mut world = World::new(shape(2));
    lose_phone(&mut world, PAYER);
    world.wake(PAYER);
    wait(&mut world, |world| world.wallet(PAYER).balance().spendable == START);

    lose_phone(&mut world, PAYER);
    world.shift_clock(PAYER, -YEAR_MS);
    world.kill_relay(0);
    world.wake(PAYER);
    world.run_for(30_000);
    world.start_relay(0);
    world.run_for(60_000);
    let wallet = world.wallet(PAYER);
    assert_eq!(wallet.read_only(), None, "{:?}", wallet.balance());
}

/// The first restore is given up, as its relay is out. The phone is switched on again after the second.
#[test]
fn a_phone_with_a_slow_clock_does_not_take_over_from_a_later_restore() {
    let mut world = World::new(shape(2));
    lose_phone(&mut world, PAYER);
    world.shift_clock(PAYER, -YEAR_MS);
    world.kill_relay(0);
    world.wake(PAYER);
    world.run_for(30_000);
    world.sleep(PAYER);
    world.start_relay(0);

    let later = world.start_twin(PAYER, PhoneStore::new(world.env.directory.clone()));
    world.wake(later);
    wait(&mut world, |world| world.wallet(later).balance().spendable == START);
    world.sleep(later);
    world.delay(Party::Replica(1, 0), Party::Phone(PAYER), 500);
    for phone in [PAYER, later] {
        world.wake(phone);
        world.run_for(30_000);
    }
    let read_only = [PAYER, later].map(|it| world.wallet(it).read_only());
    assert_eq!(read_only, [Some(ReadOnly::Superseded), None]);
    assert_eq!(world.wallet(later).balance().spendable, START);
}

/// As above, with no block between the two, and a first clock that is fast.
#[test]
fn the_later_of_two_restores_in_one_block_wins() {
    let mut world = World::new(shape(2));
    world.env.chain.is_mining = false;
    lose_phone(&mut world, PAYER);
    world.shift_clock(PAYER, YEAR_MS);
    world.kill_relay(0);
    visit(&mut world, PAYER);
    world.start_relay(0);

    let later = world.start_twin(PAYER, PhoneStore::new(world.env.directory.clone()));
    visit(&mut world, later);
    world.env.chain.is_mining = true;
    world.wake(later);
    wait(&mut world, |world| world.wallet(later).balance().spendable == START);
    for phone in [PAYER, later] {
        world.wake(phone);
        world.run_for(30_000);
    }
    assert_eq!(world.wallet(later).read_only(), None, "the earlier restore has won");
}

/// The relay's backup has the payment, and a state from before it was delivered.
#[test]
fn a_restored_file_does_not_reopen_a_payment_that_it_has_finished() {
    let mut world = world();
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, FAR);
    let (mirror, sent) = (world.hosted_channel(PAYER).mirror(), as_saved(offers.take().remove(0)));
    [PAYEE, PAYER].into_iter().for_each(|phone| visit(&mut world, phone));
    world.take_over(PAYER);
    world.distrust(RELAY);
    edit_backups(&mut world, PAYER, move |backup| {
        (backup.channels[0].mirror, backup.channels[0].sent) = (mirror.clone(), vec![sent.clone()]);
    });
    world.wake(PAYER);
    world.run_for(30_000);
    let history = world.env.phone_stores[PAYER].payments.values().map(|it| &it.direction);
    let stages = history.filter_map(|it| match it {
        Direction::Outgoing(sent) => Some(sent.stage),
        Direction::Incoming(_) => None,
    });
    let stages: Vec<_> = stages.collect();
    assert!(matches!(stages[..], [OutgoingStage::Delivered { .. }]), "{stages:?}");
    assert_eq!(world.events(PAYER).filter(|it| matches!(it, Event::Saved { .. })).count(), 1);
    assert_eq!(world.wallet(PAYER).holdings().total(), START - COST);
}

#[derive(Clone, Copy, PartialEq)]
enum Diary {
    Whole,
    /// It lacks the last state.
    Behind,
    Erased,
}

/// The lost phone had published, and had yet to sweep its vault. The backup has an earlier state.
/// With a hold, it takes the relay's signature to open the vault.
fn restore_with_vault_left_out(has_hold: bool, diary: Diary) -> World {
    let mut world = world();
    let mirror = world.hosted_channel(PAYEE).mirror();
    hold(&mut world, FAR);
    if has_hold {
        world.pay(PAYEE, PAYER, 1000, Expiry::After(FAR)).unwrap();
    }
    visit(&mut world, PAYEE);
    if diary == Diary::Behind {
        world.rewrite((Party::Phone(PAYEE), RELAY), |all| {
            all.retain(|it| !matches!(it, tallyfern_wire::phone::ToRelay::Page { .. }))
        });
        world.pay(PAYEE, PAYER, 2000, Expiry::After(FAR)).unwrap();
        visit(&mut world, PAYEE);
        world.remove_taps();
    }
    let channel = own_channel(&world, PAYEE);
    world.close(PAYEE).unwrap();
    world.env.chain.ledger.force(Job::new(&channel).commitment(world.ledger())).unwrap();
    if diary == Diary::Erased {
        world.erase_diary(PAYEE);
    }
    restore(&mut world, PAYEE, move |it| it.mirror = mirror.clone());
    world.kill_relay(0);
    pass_blocks(&mut world, 3 * u32::from(WINDOW));
    world
}

#[test]
fn a_vault_that_a_backup_leaves_out_is_shown_as_stuck_and_a_true_backup_frees_it() {
    let mut world = restore_with_vault_left_out(true, Diary::Erased);
    assert_eq!(world.wallet(PAYEE).balance().stuck, START, "by the backup's state");
    world.remove_taps();
    world.sleep(PAYEE);
    world.start_relay(0);
    world.take_over(PAYEE);
    world.wake(PAYEE);
    let sending = |world: &World| world.wallet(PAYEE).balance().sending;
    wait(&mut world, |world| worth(world, PAYEE) + sending(world) == START + AMOUNT);
    assert_eq!(world.wallet(PAYEE).balance().stuck, 0);
}

#[test]
fn the_diary_opens_a_vault_with_a_hold_that_a_backup_leaves_out() {
    let world = restore_with_vault_left_out(true, Diary::Whole);
    let balance = world.wallet(PAYEE).balance();
    assert_eq!((balance.stuck, worth(&world, PAYEE) + balance.sending), (0, START + AMOUNT));
}

#[test]
fn a_hold_in_a_vault_that_a_backup_leaves_out_stays_in_the_balance() {
    let balance = restore_with_vault_left_out(true, Diary::Behind).wallet(PAYEE).balance();
    assert!(balance.stuck > START, "by the diary's state");
    let shown = balance.stuck + balance.sending;
    assert_eq!(shown, START + AMOUNT, "the hold is in no part of the balance");
}

#[test]
fn a_restored_wallet_sweeps_the_vault_that_a_backup_leaves_out() {
    let world = restore_with_vault_left_out(false, Diary::Erased);
    assert_eq!(worth(&world, PAYEE), START + AMOUNT, "the vault is stranded");
}

#[test]
fn a_restored_wallet_finds_a_payout_that_is_too_small_to_spend() {
    let mut world = world();
    let key = own_channel(&world, PAYEE).terms().keys.guest;
    world.env.chain.ledger.faucet(&[(key, 7)]).unwrap();
    world.mine(2);
    restore(&mut world, PAYEE, |_| {});
    assert_eq!(worth(&world, PAYEE), START + 7);
}

/// The first restore has left relay 0 for relay 1, which is dead at the second.
#[test]
fn a_restore_with_a_slow_clock_draws_payments_from_the_relay_before() {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    for dead in 0..2 {
        lose_phone(&mut world, 0);
        world.erase_diary(0);
        world.shift_clock(0, -YEAR_MS * i64::from(dead));
        world.kill_relay(dead);
        world.wake(0);
        assert!(world.run_until(120_000, |world| world.wallet(0).channel().is_some()));
        world.run_for(5000);
        assert_eq!(world.wallet(0).relay().0, dead + 1);
    }
    world.pay(2, 0, 1000, Expiry::After(FAR)).unwrap();
    world.wake(2);
    assert!(world.run_until(30_000, |world| shows(world, 0, is_received)), "it is never paid");
}

/// Tells whether a sync finishes while the second relay sends an endless backup.
fn syncs_beside_a_trickle(world: &mut World) -> bool {
    world.wake(PAYER);
    let is_synced = (0..20).any(|_| {
        let part = ToPhone::BackupPart(vec![0; 2500]);
        say(&mut world.env, Party::Replica(1, 0), Party::Phone(PAYER), &part);
        world.run_until(1000, |world| world.wallet(PAYER).is_synced())
    });
    world.sleep(PAYER);
    is_synced
}

#[test]
fn a_trickled_backup_holds_up_no_later_sync() {
    let mut world = World::new(shape(2));
    lose_phone(&mut world, PAYER);
    world.rewrite((Party::Replica(1, 0), Party::Phone(PAYER)), Vec::<ToPhone>::clear);
    for _ in 0..4 {
        assert!(syncs_beside_a_trickle(&mut world), "a sync is held up");
    }
    assert_eq!(world.wallet(PAYER).balance().spendable, START);
    world.remove_taps();
    assert!(!world.wallet(PAYER).is_settled(), "the relay is given up");
    world.wake(PAYER);
    wait(&mut world, |world| world.wallet(PAYER).is_settled());
}

/// Restores a payer with 300 holds at 8 kbit/s, in wakes of this length. Gives how many it takes to get the backup.
fn wakes_for_a_long_backup(wake_ms: u64) -> usize {
    let mut world = world();
    for _ in 0..300 {
        world.pay(PAYER, PAYEE, 1000, Expiry::After(5000)).unwrap();
    }
    visit(&mut world, PAYER);
    lose_phone(&mut world, PAYER);
    world.env.shape.phone_kbit_s = Some(8);
    let wakes = (1..40).find(|_| {
        world.wake(PAYER);
        let has_all = |world: &World| {
            world.wallet(PAYER).has_found_money()
                && world.wallet(PAYER).unanswered_relay().is_none()
        };
        let has_all = world.run_until(wake_ms, has_all);
        world.vanish(PAYER);
        world.restart_phone(PAYER);
        has_all
    });
    assert!(world.wallet(PAYER).balance().sending >= 300_000);
    wakes.expect("the backup never comes through")
}

#[test]
fn a_long_backup_comes_through_a_narrow_link_in_one_wake_or_in_many_short_ones() {
    assert_eq!(wakes_for_a_long_backup(180_000), 1);
    assert!(wakes_for_a_long_backup(12_000) > 2);
}
