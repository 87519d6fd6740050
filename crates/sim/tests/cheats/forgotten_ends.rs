//! A restored wallet cannot know what the lost one has shown, and its relay tells it otherwise.

mod closed_channels;

use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::Event;
use tallyfern_wire::backup::ChannelBackup;
use tallyfern_wire::channel::{Changes, ClaimLock, Side};
use tallyfern_wire::phone::{Ending, Outcome, ToPhone, ToRelay};

use crate::scene::*;
use crate::tools::{put_to_phone, write_letter};

const PHONE: Party = Party::Phone(PAYER);

#[test]
fn a_restored_payer_gives_no_token_for_what_the_lost_one_showed_as_delivered() {
    assert_no_token_is_given(Pages::Carried);
}

#[test]
fn a_restored_payer_gives_no_token_though_the_lost_ones_last_page_was_dropped() {
    assert_no_token_is_given(Pages::Direct);
}

#[test]
fn a_restored_payer_gives_no_token_though_no_tower_took_the_last_page() {
    assert_no_token_is_given(Pages::Lost);
}

#[derive(Clone, Copy, PartialEq)]
enum Pages {
    Carried,
    /// The relay drops them, and the phone reaches its towers itself.
    Direct,
    Lost,
}

/// With the token the relay has the payment back from its payee, which has had no verdict. Nobody
/// loses money, but the lost phone had shown *delivered*.
fn assert_no_token_is_given(pages: Pages) {
    let (mut world, carries_pages) = (world(), pages == Pages::Carried);
    let expiry = hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let with_hold = world.hosted_channel(PAYER);
    let to_payee = (RELAY, Party::Phone(PAYEE));
    world.withhold_verdicts(to_payee);
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Step(_))));
    world.rewrite((PHONE, RELAY), move |all| {
        all.retain(|it| carries_pages || !matches!(it, ToRelay::Page { .. }))
    });
    [PAYEE, PAYER].into_iter().for_each(|phone| visit(&mut world, phone));
    let is_shown = |world: &World| shows(world, PAYER, |it| matches!(it, Event::Delivered { .. }));
    assert_eq!(is_shown(&world), carries_pages, "it is shown once towers have it");
    if pages == Pages::Lost {
        world.partition(&[&[PHONE], &TOWERS]);
        world.wake(PAYER);
        if !world.run_until(120_000, is_shown) {
            world.heal();
            world.sleep(PAYER);
        }
    }
    world.wake(PAYER);
    wait(&mut world, is_shown);

    lose_phone(&mut world, PAYER);
    world.heal();
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Outcome(_))));
    world.partition(&[&[Party::Chain], &[RELAY]]);
    assert!(world.confirm_instead(Job::new(&with_hold).commitment(world.ledger())));
    world.wake(PAYER);
    let is_back = |world: &World| coins(world, PAYER) > START - SWEEPS;
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Restored { .. })));
    outwait(&mut world, expiry);
    assert!(!is_back(&world), "a hold that was paid is left to the relay");

    let heard = overhear::<ToRelay>(&mut world, (PHONE, RELAY));
    let outcome = Outcome { ending: Ending::RefundedInDoubt(hash), decided: expiry };
    wait(&mut world, |world| world.env.connection(RELAY, PHONE).is_some());
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Outcome(outcome)));
    world.run_for(1000);
    let has_token = heard.take().iter().any(|it| matches!(it, ToRelay::RefundToken(..)));
    assert!(!has_token, "a delivered payment is undone");
}

/// The relay locks a paid payment again, and lets that lock time out. The payee keeps its money.
#[test]
fn a_restored_payee_does_not_show_as_lapsed_what_the_lost_one_had_received() {
    let mut world = world();
    hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, Party::Phone(PAYEE)));
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    let letter = told.take().into_iter().find_map(|it| match it {
        ToPhone::Letter(letter) => Some(*letter),
        _ => None,
    });
    let letter = letter.unwrap();

    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    forger.state().spoil = |step| step.revocation = None;
    let lock = ClaimLock {
        hashes: vec![letter.face.hash],
        amount: AMOUNT,
        timeout: 1,
        window: 5,
        is_waivable: false,
    };
    assert!(put_to_phone(
        &mut world,
        &forger,
        Changes { claims: vec![lock], ..Changes::default() }
    ));
    lose_phone(&mut world, PAYEE);
    world.remove_taps();

    let channel = forger.state().channel.clone();
    let mirror = channel.mirror();
    edit_backups(&mut world, PAYEE, move |backup| {
        let (mirror, claimed) = (mirror.clone(), vec![letter.clone()]);
        backup.channels[0] = ChannelBackup { mirror, claimed, ..backup.channels[0].clone() };
    });
    world.env.chain.is_mining = false;
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::Restored { .. })));
    world.turn_thief(RELAY, vec![Job::new(&channel)], Miner::Bribed);
    pass_blocks(&mut world, 15);
    let has_lapsed = shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. }));
    assert!(!has_lapsed, "a received payment is shown as lapsed");
}

/// The relay has published a first lock, and then paid the payment in the next channel. Its backup
/// names only the first.
#[test]
fn a_backup_cannot_move_a_paid_claim_back_to_a_lock_that_times_out() {
    let (mut world, payee) = (world(), Party::Phone(PAYEE));
    let expiry = hold(&mut world, FAR);
    let letter = write_letter(&world, PAYEE, 0, AMOUNT, expiry);
    let lock = |timeout, window| {
        let lock = ClaimLock {
            hashes: vec![letter.face.hash],
            amount: AMOUNT,
            timeout,
            window,
            is_waivable: false,
        };
        Changes { claims: vec![lock], ..Changes::default() }
    };
    let first = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    intended(&mut world, &first);
    first.state().spoil = |step| step.revocation = None;
    assert!(put_to_phone(&mut world, &first, lock(1, 30)));
    bind_real_relay(&mut world);
    world.sleep(PAYEE);
    world.remove_taps();
    world.rewrite((RELAY, payee), |all| all.retain(|it| !matches!(it, ToPhone::Letter(_))));
    let old = first.state().channel.clone();
    assert!(world.confirm_instead(Job::new(&old).commitment(world.ledger())));
    world.wake(PAYEE);
    wait(&mut world, |it| it.wallet(PAYEE).channel().is_some_and(|it| it.terms() != old.terms()));
    world.run_for(6000);

    let next = forger(&mut world, PAYEE);
    assert!(say(&mut world.env, RELAY, payee, &ToPhone::Letter(letter.clone().into())));
    world.run_for(500);
    let fair = lock(world.margins().claim_timeout(expiry), MARGINS.window());
    assert!(put_to_phone(&mut world, &next, fair) && shows(&world, PAYEE, is_pending));
    lose_phone(&mut world, PAYEE);
    world.remove_taps();

    let mirror = old.mirror();
    edit_backups(&mut world, PAYEE, move |backup| {
        let (mirror, claimed) = (mirror.clone(), vec![letter.clone()]);
        backup.channels = vec![ChannelBackup { mirror, claimed, ..backup.channels[0].clone() }];
    });
    world.env.chain.is_mining = false;
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::Restored { .. })));
    let paid = next.state().channel.clone();
    abscond(&mut world, &[old, paid.clone()], &[]);
    pass_blocks(&mut world, 45);
    assert_eq!(on_chain(&world, &paid, Side::Guest), START + AMOUNT);
    let has_lapsed = shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. }));
    assert!(!has_lapsed, "a paid claim is shown as lapsed");
}
