//! A relay lies to a phone that has only its seed, or keeps quiet to an old copy of a wallet.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Forger, Job, Miner, say};
use tallyfern_sim::{Action, Party, World};
use tallyfern_wallet::{CloseError, Event, ReadOnly, Wallet};
use tallyfern_wire::backup::{ChannelBackup, Generation, Receipt};
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Open, SPLICE_FEE, Side};
use tallyfern_wire::crypto::{DhKey, DhPublic, Secret};
use tallyfern_wire::payment::{Face, Letter, Note, Notice, PaymentSecret};
use tallyfern_wire::phone::{Ending, Hello, Outcome, ToPhone, ToRelay, Verdict};
use tallyfern_wire::{RefundToken, codec};

use crate::scene::*;

type Heard = Rc<RefCell<Vec<ToRelay>>>;

/// The phone is lost with no diary, so the new one has only the backup to go by.
fn restore(
    world: &mut World,
    phone: usize,
    twist: impl FnMut(&mut ChannelBackup) + 'static,
) -> Heard {
    lose_phone(world, phone);
    world.erase_diary(phone);
    wake_to_backup(world, phone, twist)
}

/// The new phone gets a backup that `twist` has been at. It is awake.
fn wake_to_backup(
    world: &mut World,
    phone: usize,
    mut twist: impl FnMut(&mut ChannelBackup) + 'static,
) -> Heard {
    world.distrust(RELAY);
    edit_backups(world, phone, move |backup| backup.channels.iter_mut().for_each(&mut twist));
    let heard = overhear(world, (Party::Phone(phone), RELAY));
    world.wake(phone);
    heard
}

fn has_signed(heard: &Heard) -> bool {
    heard.borrow().iter().any(|it| matches!(it, ToRelay::Open(_) | ToRelay::Step(_)))
}

/// The relay takes no notice of a restore, so the channel stays open.
pub fn keep_open(world: &mut World) {
    world.distrust(RELAY);
    world.tap(|frame, _| {
        let hello = codec::decode::<Hello>(&frame.bytes).ok().filter(|_| frame.is_hello);
        if let Some(hello) = hello.filter(|_| frame.to == RELAY) {
            frame.bytes = codec::encode(&Hello { generation: None, ..hello });
        }
        Action::Pass
    });
}

/// The payee has been paid. Gives the relay's side of its channel from before.
fn paid(world: &mut World) -> Channel {
    let old = world.hosted_channel(PAYEE);
    hold(world, FAR);
    visit(world, PAYEE);
    world.rewrite((RELAY, Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::LastRevoked(..)));
    });
    old
}

fn has_reopened(world: &World, phone: usize) -> bool {
    world.wallet(phone).channel().is_some()
}

/// Nothing was signed or published, so an honest relay still gives the payee all its money.
#[track_caller]
fn assert_recoverable(world: &mut World) {
    assert!(world.close(PAYEE).is_err());
    assert!(world.env.history.commitments.is_empty());
    world.heal();
    world.remove_taps();
    restore(world, PAYEE, |_| {});
    wait(world, |world| has_reopened(world, PAYEE));
    assert_eq!(world.wallet(PAYEE).balance().spendable, START + AMOUNT);
}

#[test]
fn an_old_backup_costs_nothing_when_the_latest_state_is_published() {
    let mut world = world();
    let old = paid(&mut world);
    restore(&mut world, PAYEE, move |backup| backup.mirror = old.mirror());
    wait(&mut world, |world| has_reopened(world, PAYEE));
    assert_eq!(world.wallet(PAYEE).balance().spendable, START + AMOUNT);
}

#[test]
fn a_relay_cannot_roll_a_restored_wallet_back_even_with_every_tower_silent() {
    let mut world = world();
    let old = paid(&mut world);
    world.partition(&[&[Party::Phone(PAYEE)], &TOWERS]);
    keep_open(&mut world);
    let mirror = old.mirror();
    let heard = restore(&mut world, PAYEE, move |backup| backup.mirror.clone_from(&mirror));
    world.run_for(3000);
    assert_eq!(world.wallet(PAYEE).balance().stuck, START);
    assert_eq!(world.with_wallet(PAYEE, Wallet::close_unchecked), Err(CloseError::NoChannel));
    assert!(world.with_wallet(PAYEE, |it| it.withdraw(1000, outside_key("bank"))).is_err());
    say_farewell(&mut world, PAYEE, &old, [old.terms().keys.guest; 2]);
    assert!(say(&mut world.env, RELAY, Party::Phone(PAYEE), &ToPhone::Invitation));
    pass_blocks(&mut world, 4);
    assert!(!is_spent(&world, &old) && !has_signed(&heard));
    assert_recoverable(&mut world);
}

#[test]
fn a_relay_that_answers_a_restore_with_an_old_state_on_chain_is_punished_by_towers() {
    let mut world = world();
    let old = paid(&mut world);
    keep_open(&mut world);
    let mirror = old.mirror();
    restore(&mut world, PAYEE, move |backup| backup.mirror.clone_from(&mirror));
    world.run_for(3000);
    world.turn_thief(ACCOMPLICE, vec![Job::new(&old)], Miner::Bribed);
    pass_blocks(&mut world, 8);
    assert_avenged(&world, &old, Side::Guest, "restored");
    assert!(worth(&world, PAYEE) > 2 * START - 30_000);
}

#[test]
fn an_altered_backup_is_refused() {
    let mut world = world();
    paid(&mut world);
    let balance = codec::encode(&world.hosted_channel(PAYEE).state().balances);
    let shaved = codec::encode(&(START - AMOUNT + 1, START + AMOUNT - 1));
    let shave = move |backup: &mut ChannelBackup| {
        let at = backup.mirror.windows(balance.len()).position(|it| it == balance).unwrap();
        backup.mirror[at..at + shaved.len()].copy_from_slice(&shaved);
    };
    let payers = world.hosted_channel(PAYER).mirror();
    type Twist = Box<dyn FnMut(&mut ChannelBackup)>;
    let twists: [Twist; 4] = [
        Box::new(shave),
        Box::new(move |backup| backup.mirror.clone_from(&payers)),
        Box::new(|backup| backup.index += 1),
        Box::new(|backup| backup.ticket.tag.0[0] ^= 1),
    ];
    for twist in twists {
        world.remove_taps();
        keep_open(&mut world);
        let heard = restore(&mut world, PAYEE, twist);
        world.run_for(2000);
        assert!(world.wallet(PAYEE).close_report().is_none() && !has_signed(&heard));
    }
    assert_recoverable(&mut world);
}

#[test]
fn a_relay_cannot_make_up_a_restore_or_a_later_state_to_freeze_a_wallet() {
    let mut world = world();
    world.distrust(RELAY);
    let heard = overhear::<ToRelay>(&mut world, (Party::Phone(PAYEE), RELAY));
    // The relay keeps a splice from finishing, once the phone has revoked the old channel.
    world.withdraw(PAYEE, 1000).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).next_channel().is_some());
    world.partition(&[&[Party::Phone(PAYEE), RELAY], &TOWERS]);
    let last_secret = || {
        heard.borrow().iter().find_map(|message| match message {
            ToRelay::LastSecret(secret) => Some(*secret),
            _ => None,
        })
    };
    wait(&mut world, |_| last_secret().is_some());
    let made_up = Generation { number: u64::MAX, mac: [7; 16] };
    for lie in [ToPhone::LastRevoked(0, last_secret().unwrap()), ToPhone::Superseded(made_up)] {
        assert!(say(&mut world.env, RELAY, Party::Phone(PAYEE), &lie));
        world.run_for(100);
        assert_eq!(world.wallet(PAYEE).read_only(), None);
    }
}

/// Or the honest relay would end a forged payment before the test could lie about it.
fn hide_lack_of_news(world: &mut World, phone: usize) {
    world.rewrite((RELAY, Party::Phone(phone)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Forgotten(_) | ToPhone::Unclaimed(_)));
    });
}

fn receipts(asked: &Heard) -> Vec<Receipt> {
    let receipt = |it: &ToRelay| if let ToRelay::Receipt(_, it) = it { Some(*it) } else { None };
    asked.borrow().iter().filter_map(receipt).collect()
}

#[test]
fn a_delivered_payment_is_neither_paid_again_nor_restored_as_a_refund() {
    for has_others_receipt in [false, true] {
        let mut world = world();
        let asked = overhear(&mut world, (Party::Phone(PAYER), RELAY));
        let offers = overhear_offers(&mut world, PAYER);
        paid(&mut world);
        hold(&mut world, life(4));
        pass_blocks(&mut world, 6);
        visit(&mut world, PAYER);
        let (sent, receipts) = (as_saved(offers.take().remove(0)), receipts(&asked));
        let hash = sent.face.hash;
        hide_lack_of_news(&mut world, PAYER);
        let heard = restore(&mut world, PAYER, move |backup| {
            backup.sent.push(sent.clone());
            backup.receipts.extend(has_others_receipt.then_some((hash, receipts[0])));
        });
        wait(&mut world, |world| has_reopened(world, PAYER));
        world.run_for(500);
        let outcome = Outcome { ending: Ending::RefundedInDoubt(hash), decided: 1 };
        assert!(say(&mut world.env, RELAY, Party::Phone(PAYER), &ToPhone::Outcome(outcome)));
        world.run_for(1000);
        assert!(!shows(&world, PAYER, |it| matches!(it, Event::Refunded { id: 0, .. })));
        assert!(!heard.borrow().iter().any(|it| matches!(it, ToRelay::RefundToken(..))));
        assert!(offers.borrow().is_empty());
        assert_eq!(world.wallet(PAYER).balance().spendable, START - COST);
    }
}

/// The payee has seen the letter of a held payment, and has had no claim lock for it.
pub fn with_letter() -> (World, Letter) {
    let (mut world, phone) = (world(), Party::Phone(PAYEE));
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, phone));
    withhold_calls(&mut world, PAYEE);
    visit(&mut world, PAYEE);
    let letter = told.borrow().iter().find_map(|message| match message {
        ToPhone::Letter(letter) => Some(*letter.clone()),
        _ => None,
    });
    (world, letter.unwrap())
}

#[test]
fn a_letter_that_was_never_claimed_is_not_restored_as_money_even_if_its_payer_colludes() {
    let (mut world, letter) = with_letter();
    let (hash, preimage) = (letter.face.hash, payment_secret(&world, PAYER, 0).preimage());
    world.tap(|frame, _| if frame.to == Party::Phone(PAYER) { Action::Cut } else { Action::Pass });
    hide_lack_of_news(&mut world, PAYEE);
    restore(&mut world, PAYEE, move |backup| {
        backup.claimed.push(letter.clone());
        backup.receipts.push((hash, Receipt { state: 0, mac: [7; 8] }));
    });
    wait(&mut world, |world| has_reopened(world, PAYEE));
    for lie in [ToPhone::Revealed(preimage), ToPhone::Verdict(hash, Verdict::Delivered)] {
        assert!(say(&mut world.env, RELAY, Party::Phone(PAYEE), &lie));
    }
    world.run_for(1000);
    assert!(!shows(&world, PAYEE, is_pending) && !shows(&world, PAYEE, is_received));
    assert_eq!(world.wallet(PAYEE).balance().spendable, START);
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

fn claimed_with_no_verdict() -> (World, PaymentSecret) {
    let mut world = world();
    hold(&mut world, FAR);
    let secret = payment_secret(&world, PAYER, 0);
    world.withhold_verdicts((RELAY, Party::Phone(PAYEE)));
    visit(&mut world, PAYEE);
    world.remove_taps();
    (world, secret)
}

#[test]
fn a_receipt_does_not_restore_a_larger_letter_with_the_same_hash() {
    for (amount, is_shown) in [(AMOUNT, true), (3 * AMOUNT, false)] {
        let (mut world, secret) = claimed_with_no_verdict();
        restore(&mut world, PAYEE, move |backup| {
            backup.claimed.iter_mut().for_each(|it| *it = rewritten(it, &secret, amount));
        });
        wait(&mut world, |world| has_reopened(world, PAYEE));
        world.run_for(3000);
        assert_eq!(shows(&world, PAYEE, is_received), is_shown, "{amount}");
    }
}

#[test]
fn the_diarys_amount_stands_against_a_larger_letter_in_a_backup() {
    let (mut world, secret) = claimed_with_no_verdict();
    lose_phone(&mut world, PAYEE);
    wake_to_backup(&mut world, PAYEE, move |backup| {
        backup.claimed.iter_mut().for_each(|it| *it = rewritten(it, &secret, 3 * AMOUNT));
    });
    wait(&mut world, |world| has_reopened(world, PAYEE));
    world.run_for(3000);
    let received = Vec::from_iter(world.events(PAYEE).filter(|it| is_received(it)));
    assert!(matches!(received[..], [Event::Received { amount: AMOUNT, .. }]), "{received:?}");
    assert_eq!(world.wallet(PAYEE).balance().spendable, START + AMOUNT);
}

/// A splice counts its states from 0 again.
#[test]
fn a_payment_that_is_pending_over_a_splice_and_an_update_is_received_after_a_restore() {
    let mut world = world();
    hold(&mut world, FAR);
    world.withhold_verdicts((RELAY, Party::Phone(PAYEE)));
    visit(&mut world, PAYEE);
    world.withdraw(PAYEE, 5000).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_spliced));
    world.pay(PAYEE, PAYER, 1000, tallyfern_wallet::Expiry::After(FAR)).unwrap();
    wait(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::Saved { .. })));
    world.sleep(PAYEE);
    world.remove_taps();
    restore(&mut world, PAYEE, |_| ());
    wait(&mut world, |world| shows(world, PAYEE, is_received));
}

#[test]
fn a_receipt_that_names_no_amount_restores_its_money_and_no_larger_letter() {
    let (mut world, secret) = claimed_with_no_verdict();
    let seed = world.env.shape.seed_of(Party::Phone(PAYEE));
    restore(&mut world, PAYEE, move |backup| {
        for (hash, receipt) in &mut backup.receipts {
            let subject = codec::encode(&(backup.ticket.tag, *hash, receipt.state));
            receipt.mac = *seed.derive("revealed claim", &[&subject]).0.first_chunk().unwrap();
        }
        backup.claimed.iter_mut().for_each(|it| *it = rewritten(it, &secret, 3 * AMOUNT));
    });
    wait(&mut world, |world| has_reopened(world, PAYEE));
    world.run_for(3000);
    assert!(!shows(&world, PAYEE, is_received), "the larger letter is shown as received");
    assert!(world.wallet(PAYEE).balance().spendable > START + AMOUNT / 2);
}

#[test]
fn a_restored_payee_reveals_nothing_under_a_claim_lock_that_the_lost_one_refused() {
    let (mut world, letter) = with_letter();
    let forger = forger(&mut world, PAYEE);
    let timeout = world.margins().claim_timeout(letter.face.expiry);
    let shaved = ClaimLock {
        hashes: vec![letter.face.hash],
        amount: 50_000,
        timeout,
        window: MARGINS.window(),
        is_waivable: false,
    };
    world.wake(PAYEE);
    world.run_for(500);
    forger.propose(&mut world.env, Changes { claims: vec![shaved], ..Changes::default() });
    world.run_for(1000);
    let channel = forger.state().channel.clone();
    let mirror = channel.mirror();
    keep_open(&mut world);
    restore(&mut world, PAYEE, move |it| {
        (it.mirror, it.claimed) = (mirror.clone(), vec![letter.clone()])
    });
    world.run_for(4000);
    assert_eq!(forger.state().preimages, []);
    world.turn_thief(ACCOMPLICE, vec![Job::new(&channel)], Miner::Bribed);
    pass_blocks(&mut world, 6);
    assert_eq!(on_chain(&world, &channel, Side::Guest), START, "a claim would show the preimage");
}

#[test]
fn a_claim_whose_letter_the_backup_leaves_out_cannot_be_cancelled() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    let forger: Forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    forger.propose(&mut world.env, changes);
    world.run_for(1000);
    let mirror = forger.state().channel.mirror();
    keep_open(&mut world);
    restore(&mut world, PAYEE, move |it| (it.mirror, it.claimed) = (mirror.clone(), Vec::new()));
    world.run_for(3000);
    let cancel = Changes { claim_end: Some(ClaimEnd::Cancelled), ..Changes::default() };
    forger.propose(&mut world.env, cancel);
    world.run_for(1000);
    world.sleep(PAYEE);
    let channel = forger.state().channel.clone();
    abscond(&mut world, std::slice::from_ref(&channel), &[]);
    outwait(&mut world, expiry);
    assert_eq!(on_chain(&world, &channel, Side::Guest), START + AMOUNT);
}

#[test]
fn a_restored_payee_shows_no_delivered_payment_as_lapsed_for_a_made_up_token() {
    let mut world = world();
    hold(&mut world, FAR);
    world.rewrite((RELAY, Party::Phone(PAYEE)), |all| {
        for message in all {
            if let ToPhone::Verdict(_, verdict) = message {
                *verdict = Verdict::Refunded(RefundToken([7; 32]));
            }
        }
    });
    visit(&mut world, PAYEE);
    restore(&mut world, PAYEE, |_| {});
    world.run_for(15_000);
    assert!(!shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. })));
    world.remove_taps();
    world.sleep(PAYEE);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received), "the true verdict still counts");
}

#[test]
fn a_copy_from_the_middle_of_a_splice_never_publishes_the_new_channels_first_state() {
    let mut world = world();
    let heard = overhear(&mut world, (Party::Phone(PAYEE), RELAY));
    world.with_wallet(PAYEE, |wallet| wallet.withdraw(1000, outside_key("bank"))).unwrap();
    world.wake(PAYEE);
    let is_signed =
        |it: &ToRelay| matches!(it, ToRelay::Open(open) if matches!(**open, Open::Signed(_)));
    wait(&mut world, |_| heard.borrow().iter().any(is_signed));
    let copy = world.env.phone_stores[PAYEE].clone();
    wait(&mut world, |world| shows(world, PAYEE, is_spliced));
    world.sleep(PAYEE);
    paid(&mut world);

    let newest = world.run_copy(PAYEE, copy);
    assert_eq!(world.close(PAYEE), Err(CloseError::ReadOnly(ReadOnly::Copy)));
    world.wake(PAYEE);
    pass_blocks(&mut world, 8);
    assert!(world.env.history.commitments.is_empty(), "it has published a revoked state");
    world.run_copy(PAYEE, newest);
    assert_swept(cash_out(&mut world, PAYEE), START + AMOUNT - 1000 - SPLICE_FEE, "newest");
}

#[test]
fn a_low_last_index_gets_no_key_used_twice() {
    let mut world = world();
    let old = own_channel(&world, PAYEE);
    lose_phone(&mut world, PAYEE);
    edit_backups(&mut world, PAYEE, |backup| backup.last_index = None);
    world.wake(PAYEE);
    wait(&mut world, |world| has_reopened(world, PAYEE));
    assert_ne!(world.wallet(PAYEE).channel().unwrap().terms().keys.guest, old.terms().keys.guest);
    assert_eq!(worth(&world, PAYEE), START);
}

#[test]
fn an_old_copy_signs_no_friendly_close_of_its_own_state_though_its_relay_keeps_quiet() {
    let mut world = world();
    let copy = world.env.phone_stores[PAYEE].clone();
    let old = paid(&mut world);
    world.run_copy(PAYEE, copy);
    world.wake(PAYEE);
    world.run_for(500);
    assert!(world.env.connection(RELAY, Party::Phone(PAYEE)).is_none(), "it talks to nobody");
    keep_open(&mut world);
    world.take_over(PAYEE);
    world.run_for(2000);
    say_farewell(&mut world, PAYEE, &old, [old.terms().keys.guest; 2]);
    pass_blocks(&mut world, 3);
    assert!(!is_spent(&world, &old));
}
