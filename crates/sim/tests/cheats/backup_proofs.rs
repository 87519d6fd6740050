//! A relay lies to a restored wallet, in a backup that bears the phone's true signatures.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_channel::{Channel, State};
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::phone::TransferStatus;
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::backup::{ChannelBackup, Receipt};
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Repayment, Side};
use tallyfern_wire::payment::{Face, Letter};
use tallyfern_wire::phone::{Ending, Outcome, Release, ToPhone, ToRelay, Verdict};
use tallyfern_wire::{Amount, PaymentHash, Preimage, RefundToken};

use crate::scene::*;
use crate::tools::*;

/// The restored wallet gets the channels that `twist` makes of the true one's backup.
fn answer_restore(
    world: &mut World,
    phone: usize,
    twist: impl Fn(ChannelBackup) -> Vec<ChannelBackup> + 'static,
) {
    world.distrust(RELAY);
    edit_backups(world, phone, move |backup| {
        backup.channels = backup.channels.drain(..).take(1).flat_map(&twist).collect();
    });
    world.rewrite((RELAY, Party::Phone(phone)), |all| {
        all.retain(|it| {
            !matches!(it, ToPhone::Forgotten(_) | ToPhone::Unclaimed(_) | ToPhone::Outcome(_))
        });
    });
    world.wake(phone);
    wait(world, |world| shows(world, phone, |it| matches!(it, Event::Restored { .. })));
}

fn overhear_letters(world: &mut World) -> Rc<RefCell<Vec<Letter>>> {
    let heard = Rc::<RefCell<Vec<Letter>>>::default();
    let log = heard.clone();
    world.rewrite((RELAY, Party::Phone(PAYEE)), move |all| {
        for message in all {
            if let ToPhone::Letter(letter) = message {
                log.borrow_mut().push(*letter.clone());
            }
        }
    });
    heard
}

fn hide_verdicts(world: &mut World) {
    let ends = (RELAY, Party::Phone(PAYEE));
    world.withhold_verdicts(ends);
}

fn lock_of(face: Face) -> ClaimLock {
    ClaimLock {
        hashes: vec![face.hash],
        amount: face.amount,
        timeout: 1,
        window: 5,
        is_waivable: false,
    }
}

/// The state after `state` with a claim lock for `face`. Nobody has signed it.
fn made_up(state: &State, face: Face) -> State {
    let mut next = State { number: state.number + 1, claims: vec![lock_of(face)], ..state.clone() };
    next.balances.host += state.claims.iter().map(|it| it.amount).sum::<Amount>();
    next.balances.host -= face.amount;
    next
}

/// The payee has signed a fair lock without its letter, and then a lock of 1 in its place. The relay
/// publishes that. Its backup has the fair state, and the next one only as a proposal.
#[test]
fn a_restored_payee_does_not_open_a_lock_of_1_for_a_fair_one_in_the_state_before() {
    let (mut world, phone) = (world(), Party::Phone(PAYEE));
    let expiry = hold(&mut world, FAR);
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    let letters = overhear_letters(&mut world);
    world.rewrite((RELAY, phone), |all| all.retain(|it| !matches!(it, ToPhone::Letter(_))));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    // As a release of an earlier session would.
    wait(&mut world, |_| !letters.borrow().is_empty());
    world.run_for(100);
    let token = payment_secret(&world, PAYER, 0).release_token();
    let release = ToRelay::Release(Release { hash: preimage.hash(), token });
    assert!(say(&mut world.env, phone, RELAY, &release));
    let changes = intended(&mut world, &forger);
    let claims = vec![ClaimLock { amount: 1, ..changes.claims[0].clone() }];
    assert!(put_to_phone(&mut world, &forger, changes));
    let shaved = Changes { claim_end: Some(ClaimEnd::Cancelled), claims, ..Changes::default() };
    let mut proposed = forger.state().channel.clone();
    proposed.propose(shaved.clone(), None).unwrap();
    forger.state().spoil = |step| step.revocation = None;
    put_to_phone(&mut world, &forger, shaved);
    lose_phone(&mut world, PAYEE);
    world.remove_taps();

    // Of the other state, the proposal takes only the revocation hashes.
    let other = State { number: 9, ..proposed.newest_state().clone() };
    let (mirror, claimed) = (mirror_with(&proposed, Some(other)), letters.take());
    let (channel, payers) = (forger.state().channel.clone(), world.hosted_channel(PAYER));
    let commitment = Job::new(&channel).commitment(world.ledger());
    world.env.chain.is_mining = false;
    answer_restore(&mut world, PAYEE, move |it| {
        vec![ChannelBackup { mirror: mirror.clone(), claimed: claimed.clone(), ..it }]
    });
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(&mut world, 10);
    world.sleep(PAYEE);

    let known: Vec<_> = public_claim(&world, preimage).map(|_| preimage).into_iter().collect();
    abscond(&mut world, &[channel.clone(), payers], &known);
    outwait(&mut world, expiry);
    let gained = on_chain(&world, &channel, Side::Guest) - START;
    let (spent, shown) = (START - cash_out(&mut world, PAYER), received(&world, PAYEE));
    assert!(
        spent <= gained + SWEEPS && shown <= gained,
        "the payer has spent {spent}, the payee was shown {shown} as received, and has got {gained}"
    );
}

/// The relay has the phone sign a state and does not sign it back. It then makes the phone publish,
/// which is the state before. Gives the relay's side.
fn leave_one_signature_ahead(world: &mut World, phone: usize) -> Channel {
    let party = Party::Phone(phone);
    world.rewrite((RELAY, party), |all| all.retain(|it| !matches!(it, ToPhone::Outcome(_))));
    let forger = forger(world, phone);
    world.wake(phone);
    world.run_for(1000);
    forger.state().spoil = |step| (step.commitment, step.revocation) = (None, None);
    let claims = vec![lock_of(Face { hash: PaymentHash([9; 32]), amount: 1, expiry: 1 })];
    assert!(put_to_phone(world, &forger, Changes { claims, ..Changes::default() }));
    make_it_publish(world, phone);
    forger.state().channel.clone()
}

/// A phone publishes if its relay calls a channel open that it had called closing. It is lost later.
fn make_it_publish(world: &mut World, phone: usize) {
    let channel = own_channel(world, phone);
    assert!(say(&mut world.env, RELAY, Party::Phone(phone), &ToPhone::Closing));
    world.run_for(200);
    world.sleep(phone);
    world.wake(phone);
    wait(world, |world| is_spent(world, &channel));
    lose_phone(world, phone);
    world.remove_taps();
}

/// The relay calls the payment refunded. With the token, it takes it back from its payee.
fn ask_for_token_and_use_it(world: &mut World, hash: PaymentHash) {
    let (payer, payee) = (Party::Phone(PAYER), Party::Phone(PAYEE));
    let heard = overhear::<ToRelay>(world, (payer, RELAY));
    let outcome = Outcome { ending: Ending::RefundedInDoubt(hash), decided: 1 };
    assert!(say(&mut world.env, RELAY, payer, &ToPhone::Outcome(outcome)));
    world.run_for(1000);
    let token: Option<RefundToken> = heard.borrow().iter().find_map(|it| match it {
        ToRelay::RefundToken(_, token) => Some(*token),
        _ => None,
    });
    let Some(token) = token else { return };
    let forger = forger(world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, payee, &ToPhone::Verdict(hash, Verdict::Refunded(token))));
    let repaid = vec![Repayment { hash, amount: AMOUNT, by: Side::Guest }];
    put_to_phone(world, &forger, Changes { repaid, ..Changes::default() });
}

fn is_refunded(event: &Event) -> bool {
    matches!(event, Event::Refunded { .. })
}

/// The backup has only the later state, so the phone's own commitment looks revoked.
#[test]
fn a_restored_payer_gives_no_token_because_its_own_commitment_looks_revoked() {
    let mut world = world();
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, FAR);
    hide_verdicts(&mut world);
    visit(&mut world, PAYEE);
    let channel = leave_one_signature_ahead(&mut world, PAYER);
    hide_verdicts(&mut world);
    pass_blocks(&mut world, u32::from(WINDOW) + 10);
    assert!(on_chain(&world, &channel, Side::Host) > START + COST, "the relay has taken the hold");

    let (mirror, sent) = (mirror_with(&channel, None), as_saved(offers.take().remove(0)));
    let hash = sent.face.hash;
    answer_restore(&mut world, PAYER, move |it| {
        vec![ChannelBackup { mirror: mirror.clone(), sent: vec![sent.clone()], ..it }]
    });
    world.run_for(15_000);
    ask_for_token_and_use_it(&mut world, hash);
    let balances = [PAYER, PAYEE].map(|it| world.wallet(it).balance().channel);
    assert_eq!(
        (shows(&world, PAYER, is_refunded), balances),
        (false, [START - COST, START + AMOUNT]),
        "whether the payer was shown a refund, and what the two have"
    );
}

/// Nobody has paid anything. The relay writes the letter, and the state that locks it.
#[test]
fn a_restored_payee_shows_nothing_as_received_because_its_own_commitment_looks_revoked() {
    let mut world = world();
    let letter = write_letter(&world, PAYEE, 0, 4 * AMOUNT, 1000);
    let channel = leave_one_signature_ahead(&mut world, PAYEE);
    let face = letter.face;
    let mirror = mirror_with(&channel, Some(made_up(channel.newest_state(), face)));
    answer_restore(&mut world, PAYEE, move |it| {
        vec![ChannelBackup { mirror: mirror.clone(), claimed: vec![letter.clone()], ..it }]
    });
    world.run_for(15_000);
    let verdict = ToPhone::Verdict(face.hash, Verdict::Delivered);
    assert!(say(&mut world.env, RELAY, Party::Phone(PAYEE), &verdict));
    world.run_for(1000);
    assert_eq!(received(&world, PAYEE), 0, "shown as received, for nothing");
}

/// The phone's old image has published `old`, and the relay has taken the penalty. It is lost later.
fn forfeit(world: &mut World, phone: usize, old: &Channel) {
    lose_phone(world, phone);
    world.env.chain.ledger.force(Job::new(old).commitment(world.ledger())).unwrap();
    pass_blocks(world, 5);
}

/// The payee has cheated nobody.
#[test]
fn a_restored_payer_that_has_forfeited_its_channel_gives_no_token_for_a_paid_hold() {
    let mut world = world();
    let (old, offers) = (own_channel(&world, PAYER), overhear_offers(&mut world, PAYER));
    hold(&mut world, FAR);
    let (mirror, sent) = (world.hosted_channel(PAYER).mirror(), as_saved(offers.take().remove(0)));
    let hash = sent.face.hash;
    hide_verdicts(&mut world);
    [PAYEE, PAYER].into_iter().for_each(|phone| visit(&mut world, phone));
    forfeit(&mut world, PAYER, &old);
    answer_restore(&mut world, PAYER, move |it| {
        vec![ChannelBackup { mirror: mirror.clone(), sent: vec![sent.clone()], ..it }]
    });
    world.run_for(15_000);
    ask_for_token_and_use_it(&mut world, hash);
    assert_eq!(
        (shows(&world, PAYER, is_refunded), world.wallet(PAYEE).balance().channel),
        (false, START + AMOUNT),
        "whether the payer was shown a refund of what it has paid, and what the payee has"
    );
}

#[test]
fn a_restored_payee_that_has_forfeited_its_channel_receives_no_made_up_letter() {
    let mut world = world();
    let old = own_channel(&world, PAYEE);
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    let (channel, before) = (world.hosted_channel(PAYEE), received(&world, PAYEE));
    let letter = write_letter(&world, PAYEE, 0, 2 * AMOUNT, 1000);
    let face = letter.face;
    let mirror = mirror_with(&channel, Some(made_up(channel.state(), face)));
    forfeit(&mut world, PAYEE, &old);
    answer_restore(&mut world, PAYEE, move |it| {
        vec![ChannelBackup { mirror: mirror.clone(), claimed: vec![letter.clone()], ..it }]
    });
    world.run_for(15_000);
    let verdict = ToPhone::Verdict(face.hash, Verdict::Delivered);
    assert!(say(&mut world.env, RELAY, Party::Phone(PAYEE), &verdict));
    world.run_for(1000);
    assert_eq!(received(&world, PAYEE), before, "shown as received, for nothing");
}

/// The payee's receipts, as the relay hears them.
fn overhear_receipts(world: &mut World) -> Rc<RefCell<Vec<Receipt>>> {
    let heard = Rc::<RefCell<Vec<Receipt>>>::default();
    let log = heard.clone();
    world.rewrite((Party::Phone(PAYEE), RELAY), move |all| {
        for message in all {
            if let ToRelay::ClaimReceipts(state, macs) = message {
                log.borrow_mut().extend(macs.iter().map(|&mac| Receipt { state: *state + 1, mac }));
            }
        }
    });
    heard
}

/// The relay has once paid the phone 1. Its backup lists the channel twice: first with a made-up lock
/// and a large letter, and then with the true letter and its receipt.
#[test]
fn a_receipt_for_1_does_not_prove_a_larger_letter_that_came_before_it() {
    let (mut world, phone) = (world(), Party::Phone(PAYEE));
    let first = world.hosted_channel(PAYEE);
    let expiry = world.height() + FAR;
    let [small, large] =
        [1, 4 * AMOUNT].map(|amount| write_letter(&world, PAYEE, 0, amount, expiry));
    let (hash, receipts) = (small.face.hash, overhear_receipts(&mut world));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, phone, &ToPhone::Letter(small.clone().into())));
    let claims = vec![ClaimLock {
        timeout: MARGINS.claim_timeout(expiry),
        window: MARGINS.window(),
        ..lock_of(small.face)
    }];
    assert!(put_to_phone(&mut world, &forger, Changes { claims, ..Changes::default() }));
    let claim_end = Some(ClaimEnd::Settled);
    assert!(put_to_phone(&mut world, &forger, Changes { claim_end, ..Changes::default() }));
    lose_phone(&mut world, PAYEE);
    world.remove_taps();

    let last = forger.state().channel.clone();
    let mirrors = [mirror_with(&first, Some(made_up(first.state(), large.face))), last.mirror()];
    let receipts = vec![(hash, receipts.take().remove(0))];
    let commitment = Job::new(&last).commitment(world.ledger());
    world.env.chain.is_mining = false;
    answer_restore(&mut world, PAYEE, move |it| {
        let listed = mirrors.clone().into_iter().zip([large.clone(), small.clone()]);
        let backup = |(mirror, letter)| ChannelBackup {
            mirror,
            claimed: vec![letter],
            receipts: receipts.clone(),
            ..it.clone()
        };
        listed.map(backup).collect()
    });
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, phone, &ToPhone::Verdict(hash, Verdict::Delivered)));
    world.run_for(1000);
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(&mut world, 6);
    assert_eq!(on_chain(&world, &last, Side::Guest), START + 1);
    assert!(received(&world, PAYEE) <= 1, "{} is shown as received", received(&world, PAYEE));
}

/// The phone's receipt names the state after the one that it can publish. The backup has neither.
#[test]
fn a_receipt_does_not_make_the_commitment_with_its_own_lock_look_revoked() {
    let (mut world, phone) = (world(), Party::Phone(PAYEE));
    let (first, expiry) = (world.hosted_channel(PAYEE), world.height() + FAR);
    let letter = write_letter(&world, PAYEE, 0, AMOUNT, expiry);
    let (hash, receipts) = (letter.face.hash, overhear_receipts(&mut world));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, phone, &ToPhone::Letter(letter.clone().into())));
    let claims = vec![ClaimLock {
        timeout: MARGINS.claim_timeout(expiry),
        window: MARGINS.window(),
        ..lock_of(letter.face)
    }];
    assert!(put_to_phone(&mut world, &forger, Changes { claims, ..Changes::default() }));
    let commitment = Job::new(&own_channel(&world, PAYEE)).commitment(world.ledger());
    lose_phone(&mut world, PAYEE);
    world.remove_taps();

    world.env.chain.is_mining = false;
    let receipts = vec![(hash, receipts.take().remove(0))];
    answer_restore(&mut world, PAYEE, move |it| {
        let (claimed, receipts) = (vec![letter.clone()], receipts.clone());
        vec![ChannelBackup { mirror: first.mirror(), claimed, receipts, ..it }]
    });
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, phone, &ToPhone::Verdict(hash, Verdict::Delivered)));
    world.run_for(1000);
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(&mut world, 3 * u32::from(WINDOW));
    assert!(world.wallet(PAYEE).is_closed());
    assert_eq!(received(&world, PAYEE), 0, "shown as received, for nothing");
}

/// Of two holds of one size, the last update settled the first and returned the second. The backup's
/// proposal has them the other way round, which leads to the same state.
#[test]
fn a_restored_payer_gives_no_token_for_a_settled_hold_that_is_swapped_with_a_returned_one() {
    let mut world = world();
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, FAR);
    hold(&mut world, FAR);
    let [paid, back] = [0, 1].map(|place| payment_secret(&world, PAYER, place).preimage());
    hide_verdicts(&mut world);
    visit(&mut world, PAYEE);
    let changes = |settled, returned: Preimage| Changes {
        settled: vec![settled],
        returned: vec![returned.hash()],
        ..Changes::default()
    };
    let mut swapped = world.hosted_channel(PAYER);
    swapped.propose(changes(back, paid), None).unwrap();
    // The real relay proposes too, as it would halt at a state whose number it has not reached.
    let forger = forger(&mut world, PAYER);
    world.wake(PAYER);
    intended(&mut world, &forger);
    forger.state().spoil = |step| step.revocation = None;
    assert!(put_to_phone(&mut world, &forger, changes(paid, back)));
    make_it_publish(&mut world, PAYER);
    hide_verdicts(&mut world);

    let (mirror, sent) = (swapped.mirror(), as_saved(offers.take().remove(0)));
    answer_restore(&mut world, PAYER, move |it| {
        vec![ChannelBackup { mirror: mirror.clone(), sent: vec![sent.clone()], ..it }]
    });
    world.run_for(15_000);
    ask_for_token_and_use_it(&mut world, paid.hash());
    assert_eq!(
        (shows(&world, PAYER, is_refunded), world.wallet(PAYEE).balance().channel),
        (false, START + 2 * AMOUNT),
        "whether the payer was shown a refund of what it has paid, and what the payee has"
    );
}

/// The payee has received three payments, and has shown them. Gives what its relay may keep of them.
fn receive_three(world: &mut World) -> (Vec<Letter>, Vec<(PaymentHash, Receipt)>) {
    let (letters, receipts) = (overhear_letters(world), overhear_receipts(world));
    for _ in 0..3 {
        hold(world, FAR);
        visit(world, PAYEE);
    }
    assert_eq!(received(world, PAYEE), 3 * AMOUNT);
    let hashes: Vec<_> = letters.borrow().iter().map(|it| it.face.hash).collect();
    (letters.take(), hashes.into_iter().zip(receipts.take()).collect())
}

/// R5. The file keeps its history when it is restored, and the backup lists what that has already.
#[test]
fn a_restored_file_does_not_receive_again_what_its_history_has() {
    let mut world = world();
    let (claimed, receipts) = receive_three(&mut world);
    let hashes: Vec<_> = claimed.iter().map(|it| it.face.hash).collect();
    world.take_over(PAYEE);
    answer_restore(&mut world, PAYEE, move |it| {
        vec![ChannelBackup { claimed: claimed.clone(), receipts: receipts.clone(), ..it }]
    });
    world.run_for(15_000);
    for hash in hashes {
        let verdict = ToPhone::Verdict(hash, Verdict::Delivered);
        assert!(say(&mut world.env, RELAY, Party::Phone(PAYEE), &verdict));
    }
    world.run_for(1000);
    assert_eq!((received_lines(&world), received(&world, PAYEE)), (3, 3 * AMOUNT));
}

fn received_lines(world: &World) -> usize {
    let history = world.env.phone_stores[PAYEE].payments.values();
    history.filter(|it| it.received_hash().is_some()).count()
}

/// Nobody cheats. Coverage ends as the payment is shown, and the file is then restored.
#[test]
fn a_restored_file_does_not_receive_again_what_its_relay_had_not_heard_was_shown() {
    let mut world = world();
    hold(&mut world, FAR);
    let ends = (Party::Phone(PAYEE), RELAY);
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::VerdictStored(_))));
    visit(&mut world, PAYEE);
    world.remove_taps();
    assert!(world.wallet(PAYEE).is_settled() && received_lines(&world) == 1);
    world.take_over(PAYEE);
    world.wake(PAYEE);
    world.run_for(30_000);
    assert_eq!((received_lines(&world), received(&world, PAYEE)), (1, AMOUNT));
}

/// The payee has spent what it received, and more. Its relay lists those payments, and gives no verdict.
#[test]
fn payments_that_were_received_and_spent_hold_nothing_back_after_a_restore() {
    let mut world = world();
    let (claimed, receipts) = receive_three(&mut world);
    world.pay(PAYEE, PAYER, 5 * AMOUNT, Expiry::After(FAR)).unwrap();
    [PAYEE, PAYER].into_iter().for_each(|phone| visit(&mut world, phone));
    world.wake(PAYER);
    world.run_for(15_000);
    visit(&mut world, PAYEE);
    assert!(world.wallet(PAYEE).is_settled());
    let own = world.wallet(PAYEE).balance().spendable;

    lose_phone(&mut world, PAYEE);
    answer_restore(&mut world, PAYEE, move |it| {
        vec![ChannelBackup { claimed: claimed.clone(), receipts: receipts.clone(), ..it }]
    });
    world.run_for(60_000);
    let balance = world.wallet(PAYEE).balance();
    assert_eq!(balance.spendable, own, "{balance:?}");
}

/// The backup is true, and the verdict is late.
#[test]
fn a_restored_payment_that_awaits_its_verdict_is_counted_once() {
    let mut world = world();
    hide_verdicts(&mut world);
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    lose_phone(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(30_000);
    let holdings = world.wallet(PAYEE).holdings();
    assert_eq!(holdings.total(), START + AMOUNT, "{holdings:?}");
    world.remove_taps();
    world.sleep(PAYEE);
    visit(&mut world, PAYEE);
    assert_eq!(received(&world, PAYEE), AMOUNT);
    let mut transfers = world.env.phone_stores[PAYEE].transfers.values();
    assert!(transfers.all(|it| it.status != TransferStatus::Corrected));
}

/// Nobody lies. The payee claims one more payment while these await their verdicts, and is then lost.
fn assert_received_after_slow_claims_and_a_restore(payments: u64) {
    let mut world = world();
    hide_verdicts(&mut world);
    for count in [payments, 1] {
        for _ in 0..count {
            world.pay(PAYER, PAYEE, 1000, Expiry::After(FAR)).unwrap();
        }
        visit(&mut world, PAYER);
        let fast_ms = std::mem::replace(&mut world.env.shape.phone_rtt_ms, 2000);
        world.wake(PAYEE);
        world.run_for(25_000);
        world.sleep(PAYEE);
        world.env.shape.phone_rtt_ms = fast_ms;
    }
    let all = 1000 * (payments + 1);
    assert_eq!((world.wallet(PAYEE).balance().pending, received(&world, PAYEE)), (all, 0));
    lose_phone(&mut world, PAYEE);
    world.remove_taps();
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).balance().spendable == START + all);
    world.run_for(5000);
    assert_eq!(received(&world, PAYEE), all, "a delivered payment is never received");
}

#[test]
fn a_few_payments_that_a_slow_link_left_pending_are_received_after_a_restore() {
    assert_received_after_slow_claims_and_a_restore(10);
}

#[test]
fn a_backlog_that_a_slow_link_left_pending_is_received_after_a_restore() {
    assert_received_after_slow_claims_and_a_restore(11);
}

#[test]
fn a_payment_that_was_handed_back_is_not_received_after_a_restore() {
    hand_back_and_restore(false, None);
}

#[test]
fn a_payment_that_was_handed_back_is_not_received_by_an_older_file() {
    hand_back_and_restore(true, None);
}

/// The commitment is from before the payment, or from before it was handed back.
#[test]
fn a_payment_that_was_handed_back_is_not_received_after_a_restore_and_a_penalty() {
    for (has_older_file, revoked) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        hand_back_and_restore(has_older_file, Some(revoked));
    }
}

/// The relay withholds its verdict, and has the payment back for the token, which its payer gives it.
fn hand_back_and_restore(has_older_file: bool, revoked: Option<usize>) {
    let (mut world, phone) = (world(), Party::Phone(PAYEE));
    let first = world.hosted_channel(PAYEE);
    let (letters, receipts) = (overhear_letters(&mut world), overhear_receipts(&mut world));
    hold(&mut world, FAR);
    hide_verdicts(&mut world);
    visit(&mut world, PAYEE);
    world.remove_taps();
    let (claimed, receipt) = (letters.take(), receipts.take()[0]);
    let (hash, payers_seed) = (claimed[0].face.hash, world.env.shape.seed_of(Party::Phone(PAYER)));
    let token = RefundToken(payers_seed.derive("refund token", &[&hash.0]).0);
    let older_file = world.env.phone_stores[PAYEE].clone();
    let earlier = [first, world.hosted_channel(PAYEE)];
    hide_verdicts(&mut world);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    assert!(say(&mut world.env, RELAY, phone, &ToPhone::Verdict(hash, Verdict::Refunded(token))));
    // The relay is a forger by now, so the page with the lapse goes to the towers directly.
    world.run_for(200);
    wait(&mut world, |world| world.wallet(PAYEE).is_diary_stored());
    let repaid = vec![Repayment { hash, amount: AMOUNT, by: Side::Guest }];
    assert!(put_to_phone(&mut world, &forger, Changes { repaid, ..Changes::default() }));
    assert_eq!((world.wallet(PAYEE).balance().channel, received(&world, PAYEE)), (START, 0));

    if has_older_file {
        world.sleep(PAYEE);
        world.run_copy(PAYEE, older_file);
        world.take_over(PAYEE);
    } else {
        lose_phone(&mut world, PAYEE);
    }
    world.remove_taps();
    let channel = forger.state().channel.clone();
    let published = revoked.map_or(&channel, |place| &earlier[place]);
    let (mirror, commitment) =
        (mirror_with(&channel, None), Job::new(published).commitment(world.ledger()));
    world.env.chain.is_mining = false;
    answer_restore(&mut world, PAYEE, move |it| {
        let (mirror, claimed, receipts) = (mirror.clone(), claimed.clone(), vec![(hash, receipt)]);
        vec![ChannelBackup { mirror, claimed, receipts, ..it }]
    });
    world.env.chain.ledger.force(commitment).unwrap();
    pass_blocks(&mut world, 10);
    say(&mut world.env, RELAY, phone, &ToPhone::Verdict(hash, Verdict::Delivered));
    pass_blocks(&mut world, 5);
    assert!(received(&world, PAYEE) == 0, "it is shown as received");
    let is_over = world.env.phone_stores[PAYEE].payments.values().all(|it| !it.is_open());
    assert!(is_over, "the relay's word could still show it as received");
}

/// Tells whether a sync finishes.
fn restore_beside_old_payments() -> (World, bool) {
    let mut world = world();
    let (claimed, receipts) = receive_three(&mut world);
    lose_phone(&mut world, PAYEE);
    answer_restore(&mut world, PAYEE, move |it| {
        vec![ChannelBackup { claimed: claimed.clone(), receipts: receipts.clone(), ..it }]
    });
    let is_synced = world.run_until(200_000, |world| world.wallet(PAYEE).is_synced());
    assert!(world.wallet(PAYEE).balance().spendable > START);
    (world, is_synced)
}

#[test]
fn old_payments_that_a_backup_lists_hold_up_no_sync() {
    assert!(restore_beside_old_payments().1, "old payments keep it from being synced");
}

#[test]
fn old_payments_that_a_backup_lists_do_not_stay_pending() {
    let (world, _) = restore_beside_old_payments();
    let is_over = world.env.phone_stores[PAYEE].payments.values().all(|it| !it.is_open());
    assert!(is_over, "old payments are listed as pending");
}

#[test]
fn a_verdict_that_is_withheld_holds_up_one_sync_and_not_the_next() {
    let mut world = world();
    hold(&mut world, FAR);
    hide_verdicts(&mut world);
    let is_synced = |world: &World| world.wallet(PAYEE).is_synced();
    world.wake(PAYEE);
    assert!(!world.run_until(25_000, is_synced), "a new payment's verdict is waited for");
    world.sleep(PAYEE);
    world.wake(PAYEE);
    assert!(world.run_until(5000, is_synced), "no sync finishes");
    assert_eq!((received(&world, PAYEE), world.wallet(PAYEE).balance().pending), (0, AMOUNT));
    world.sleep(PAYEE);
    world.remove_taps();
    world.wake(PAYEE);
    assert!(world.run_until(5000, is_synced));
    assert_eq!(received(&world, PAYEE), AMOUNT);
}

/// The relay drops the reveal, so the payer has paid nothing.
#[test]
#[should_panic(expected = "shown as received, for nothing")]
fn a_payee_that_has_forfeited_a_claim_is_not_told_that_it_was_received() {
    let mut world = world();
    let phone = Party::Phone(PAYEE);
    hold(&mut world, FAR);
    let (old, preimage) = (own_channel(&world, PAYEE), payment_secret(&world, PAYER, 0).preimage());
    let hash = preimage.hash();
    world.distrust(RELAY);
    world.rewrite((phone, RELAY), move |all| {
        all.retain(|it| !matches!(it, ToRelay::Upload(it) if it.reveal.is_some()));
        all.retain(|it| !tallyfern_wire::codec::encode(it).windows(32).any(|it| it == preimage.0));
    });
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    // Its record goes to the towers directly.
    world.run_for(6000);
    world.sleep(PAYEE);
    world.env.chain.ledger.force(Job::new(&old).commitment(world.ledger())).unwrap();
    pass_blocks(&mut world, 5);
    withhold_calls(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(150);
    assert!(say(&mut world.env, RELAY, phone, &ToPhone::Verdict(hash, Verdict::Delivered)));
    pass_blocks(&mut world, 3 * u32::from(WINDOW));
    world.sleep(PAYEE);
    visit(&mut world, PAYER);
    assert!(!shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. })));
    assert_eq!(worth(&world, PAYEE), 0);
    assert!(!shows(&world, PAYEE, is_received), "shown as received, for nothing");
}
