//! What a relay can bring about by talk alone.

use tallyfern_sim::cheats::{Job, edit, say};
use tallyfern_sim::{Action, Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::{ClaimLock, Side};
use tallyfern_wire::crypto::{DhKey, Secret, digest};
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_FRAME_MESSAGES, SMALL_FRAME_BYTES};
use tallyfern_wire::payment::{Face, Letter, Note, Notice, PaymentSecret};
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{Amount, Height, RefundToken, codec};

use crate::scene::*;
use crate::tools::put_to_phone;

const PHONE: Party = Party::Phone(PAYEE);

/// Anybody who has the payee's invoice can write one.
fn letter_of_1(world: &World, number: usize, expiry: Height) -> Letter {
    let payee = world.wallet(PAYEE).invoice().payee;
    let key = DhKey::new(Secret(digest("padding", &[&number.to_le_bytes()])));
    let secret = PaymentSecret::for_payer(&key, &payee).unwrap();
    let face = Face { hash: secret.preimage().hash(), amount: 1, expiry };
    let note = Note::new(RefundToken([2; 32]).hash(), String::new());
    let to = (&key.public(), &payee.phone, &payee.identity_key);
    Notice::seal(&key, &secret, to, &face, &note).unwrap().0.open(&key, face).unwrap().1
}

/// R19. The relay pads the batch with letters of its own and its last frame with idle talk, and
/// swallows the upload. One tower colludes with it. Gives what the payee gains.
fn pad_the_record(kbit_s: Option<u64>) -> Amount {
    let mut world = world();
    let expiry = hold(&mut world, life(370));
    let colluder = world.collude(TOWERS[0]);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let mut changes = intended(&mut world, &forger);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| matches!(it, ToRelay::Ping)));
    let letters: Vec<_> = (0..1500).map(|it| letter_of_1(&world, it, expiry)).collect();
    for letter in &letters {
        assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Letter(letter.clone().into())));
    }
    for lot in letters.chunks(MAX_CLAIM_HASHES) {
        let hashes = lot.iter().map(|it| it.face.hash).collect();
        changes.claims.push(ClaimLock { hashes, amount: lot.len() as u64, ..changes.claims[0] });
    }
    forger.state().spoil = |step| step.revocation = None;
    assert!(put_to_phone(&mut world, &forger, changes));
    let revocation = ToPhone::Step(forger.state().channel.resume(0).remove(0).into());
    let padding = codec::encode(&ToPhone::MoreLetters(false)).repeat(SMALL_FRAME_BYTES);
    let connection = world.env.connection(RELAY, PHONE).unwrap();
    world.env.inject(connection, [codec::encode(&revocation), padding].concat());
    world.env.shape.phone_kbit_s = kbit_s;
    wait(&mut world, |world| shows(world, PAYEE, is_pending));

    // The payee keeps its coverage for two minutes more.
    world.run_for(120_000);
    world.sleep(PAYEE);
    let channel = forger.state().channel.clone();
    let preimages = colluder.read(&world.env, &Job::new(&channel).commitment(world.ledger()));
    let channels = [channel, world.hosted_channel(PAYER)];
    abscond(&mut world, &channels, &preimages);
    outwait(&mut world, expiry);
    let (gained, spent) = (coins(&world, PAYEE) - START, START - cash_out(&mut world, PAYER));
    assert!(spent <= gained + SWEEPS, "the payer has spent {spent}, and the payee got {gained}");
    gained
}

#[test]
fn a_padded_batch_does_not_keep_its_claim_record_from_the_towers_for_minutes() {
    assert!(pad_the_record(None) >= AMOUNT);
}

/// Four connections share 8 kbit/s. The simulator gives each a width of its own.
#[test]
fn a_padded_batch_whose_record_stays_on_a_narrow_link_for_minutes_robs_nobody() {
    assert_eq!(pad_the_record(Some(2)), 0);
}

/// R26. The second relay has never had this phone, and is only asked for a backup.
#[test]
fn a_stranger_relay_cannot_use_up_the_numbers_of_a_restored_wallets_hellos() {
    let (mut world, stranger) = (World::new(shape(2)), Party::Replica(1, 0));
    lose_phone(&mut world, PAYER);
    world.distrust(stranger);
    let lies = codec::encode(&ToPhone::Stale([0xff; 8])).repeat(MAX_FRAME_MESSAGES);
    let mut frames = 2048;
    world.tap(move |frame, env| {
        if (frame.from, frame.to) == (stranger, Party::Phone(PAYER)) {
            (0..std::mem::take(&mut frames))
                .for_each(|_| env.inject(frame.connection, lies.clone()));
        }
        Action::Pass
    });
    world.wake(PAYER);
    world.run_for(60_000);
    world.sleep(PAYER);

    // The stranger has said nothing since, and the phone's own relay is honest.
    world.restart_phone(PAYER);
    visit(&mut world, PAYER);
    world.wake(PAYER);
    world.run_for(60_000);
    assert!(world.wallet(PAYER).has_reached_relay(), "every hello is refused as stale");
}

/// The first relay has cheated, so the payer has moved to the second, and has paid there.
fn moved() -> World {
    let (mut world, phone) = (World::new(shape(2)), Party::Phone(PAYER));
    hold(&mut world, FAR);
    world.pay(PAYER, PAYEE, 1, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYER);
    assert!(world.steal(PAYER, Side::Host));
    // It withholds the outcomes, and so is visited at each wake.
    world.rewrite((RELAY, phone), |all| all.retain(|it| !matches!(it, ToPhone::Outcome(_))));
    pass_blocks(&mut world, 6);
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Moved { .. })));
    wait(&mut world, |world| world.wallet(PAYER).balance().spendable > 0);
    world.pay(PAYER, PAYEE, 1, Expiry::After(FAR)).unwrap();
    wait(&mut world, |world| world.wallet(PAYER).channel().unwrap().state().number > 0);
    world.sleep(PAYER);
    world
}

#[test]
fn an_earlier_relay_is_told_nothing_of_the_channel_at_the_next() {
    let (mut world, phone) = (moved(), Party::Phone(PAYER));
    world.tap(move |frame, _| {
        if (frame.from, frame.to) == (RELAY, phone) {
            edit(frame, |all| all.insert(0, ToPhone::Behind));
        }
        Action::Pass
    });
    let heard = overhear(&mut world, (phone, RELAY));
    visit(&mut world, PAYER);
    let mut heard = heard.take();
    assert!(!heard.is_empty());
    heard.retain(|it| matches!(it, ToRelay::Revoked(_)));
    assert_eq!(heard, [], "the tag, the state's number and the second relay's secret");
}

/// The threat model gives it 10 s of each coverage.
#[test]
fn an_earlier_relay_that_hangs_up_just_in_time_gets_no_second_visit() {
    let (mut world, phone) = (moved(), Party::Phone(PAYER));
    world.pay(PAYEE, PAYER, AMOUNT, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYEE);
    let mut dialled_ms = 0;
    world.tap(move |frame, env| {
        if (frame.from, frame.to) == (phone, RELAY) && frame.is_hello {
            dialled_ms = env.now_ms();
        } else if (frame.from, frame.to) == (RELAY, phone) {
            frame.set_messages(&[ToPhone::MoreLetters(false)]);
            return if env.now_ms() > dialled_ms + 9000 { Action::Cut } else { Action::Pass };
        }
        Action::Pass
    });
    let woke_ms = world.now_ms();
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, is_received));
    let took_ms = world.now_ms() - woke_ms;
    assert!(took_ms < 12_000, "it was paid after {took_ms} ms");
}
