//! R6, R13, R14 and R15: when a tower says `Good`.

use tallyfern_chain::{Block, ChainEvent};
use tallyfern_net::{ConnectionId, Event};
use tallyfern_tower::{Input, Output};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::envelope::Finding::{Behind, Denied, Good, Late, Spent};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::tower::{Ticket, ToTower};
use tallyfern_wire::{RelayId, Tag, codec};

use crate::rig::{RELAY, Rig};
use crate::support::network::seed;
use crate::support::phone::{Uploader, junk, junk_claim, preimage, secret};

fn stranger() -> Uploader {
    Uploader::new(Tag([1; 16]), 77, 0, 0)
}

#[test]
fn an_upload_and_its_repeat_wait_for_the_disk_while_a_question_does_not() {
    let (mut rig, phone) = (Rig::new(1), stranger());
    rig.nodes[0].slow_disk = true;
    let (first, second) = (phone.upload(&[junk(0)]), phone.upload(&[junk(1)]));
    for upload in [&first, &first, &second] {
        rig.send(0, upload);
    }
    assert!(rig.nodes[0].answers.is_empty());
    assert_eq!(rig.ask(0, &phone.ask()), Good);

    rig.finish_write(0);
    rig.settle();
    assert_eq!([(); 3].map(|()| rig.answer(0, &first)), [Some(Good), Some(Good), None]);
    assert!(rig.disk_holds(0, &junk(0).bytes) && !rig.disk_holds(0, &junk(1).bytes));
    rig.finish_write(0);
    rig.settle();
    assert_eq!(rig.answer(0, &second), Some(Good));
}

#[test]
fn a_block_that_spends_the_funding_during_the_write_voids_the_answer_and_is_punished() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    let upload = channel.uploader(0).upload(&[channel.penalty(0)]);
    rig.nodes[0].slow_disk = true;
    rig.send(0, &upload);
    rig.publish(channel.commitment(0));
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
    rig.nodes[0].slow_disk = false;
    rig.settle();
    assert_eq!(rig.answer(0, &upload), Some(Spent));
}

#[test]
fn a_deadline_that_comes_during_the_write_voids_the_answer() {
    let mut rig = Rig::new(1);
    let upload = stranger().upload(&[junk_claim(1, 1)]);
    rig.nodes[0].slow_disk = true;
    rig.send(0, &upload);
    rig.mine(1);
    rig.nodes[0].slow_disk = false;
    rig.settle();
    assert_eq!(rig.answer(0, &upload), Some(Late));
}

#[test]
fn a_close_is_remembered_for_ever_even_of_a_channel_that_the_tower_never_knew() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    assert_eq!(rig.ask(0, &channel.uploader(0).ask()), Good);
    rig.publish(channel.commitment(0));
    rig.mine(300);
    rig.kill(0);
    rig.start(0);
    assert_eq!(rig.ask(0, &channel.uploader(0).ask()), Spent);
    assert_eq!(rig.upload(0, &channel, &[channel.claim(1, 9999)]), Spent);
}

#[test]
fn every_channel_that_one_transaction_closes_is_spent() {
    let mut rig = Rig::new(1);
    let channels = [rig.open_channel(), rig.open_channel()];
    let mut joint = channels[0].commitment(0);
    joint.input.extend(channels[1].commitment(0).input);
    rig.ledger.mine(1);
    let block = Block { txs: vec![joint], ..rig.ledger.block(1).unwrap() };
    rig.tell(0, Input::Chain(ChainEvent::Connected(block.into())));
    assert_eq!(channels.map(|channel| rig.ask(0, &channel.uploader(0).ask())), [Spent; 2]);
}

#[test]
fn a_tower_is_behind_until_it_is_at_the_tip_and_whenever_it_cannot_be_sure() {
    let (mut rig, ask) = (Rig::new(1), stranger().ask());
    rig.kill(0);
    rig.boot(0);
    assert_eq!(rig.ask(0, &ask), Behind);
    rig.mine(5);
    rig.send(0, &ask);
    assert_eq!(rig.nodes[0].answers[0].attestation.height, 5);
    assert_eq!(rig.answer(0, &ask), Some(Good));

    rig.tell(0, Input::Chain(ChainEvent::Lost));
    assert_eq!(rig.ask(0, &ask), Behind);
    rig.follow();
    assert_eq!(rig.ask(0, &ask), Good);
    rig.ledger.reorg(2).unwrap();
    rig.read_blocks(0);
    assert_eq!(rig.ask(0, &ask), Behind);
    rig.follow();
    rig.now_ms += 4000;
    assert_eq!(rig.ask(0, &ask), Behind);
}

#[test]
fn a_tower_that_was_frozen_does_not_trust_the_word_that_waited_for_it() {
    let (mut rig, ask) = (Rig::new(1), stranger().ask());
    rig.now_ms += 60_000;
    rig.follow();
    rig.follow();
    assert_eq!(rig.ask(0, &ask), Behind);
    rig.mine(1);
    assert_eq!(rig.ask(0, &ask), Good);
}

#[test]
fn a_record_may_be_sent_again_but_never_changed() {
    let (mut rig, phone) = (Rig::new(1), stranger());
    let records = [junk(3), junk_claim(4, 100)];
    for _ in 0..2 {
        assert_eq!(rig.ask(0, &phone.upload(&records)), Good);
        let stored = rig.nodes[0].store.contents();
        for record in &records {
            let changed = Record { bytes: vec![9; 96], ..record.clone() };
            assert_eq!(rig.ask(0, &phone.upload(&[changed])), Denied);
        }
        assert_eq!(rig.ask(0, &phone.upload(&[junk_claim(4, 101)])), Denied);
        assert_eq!((rig.records(0), rig.nodes[0].store.contents()), (2, stored));
        rig.kill(0);
        rig.start(0);
    }
}

#[test]
fn a_claim_record_that_is_not_sure_to_be_in_time_is_discarded_and_its_penalties_are_kept() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.mine(10);
    assert_eq!(rig.upload(0, &channel, &[channel.claim(1, 10), junk(0)]), Late);
    rig.tell(0, Input::Chain(ChainEvent::Lost));
    assert_eq!(rig.upload(0, &channel, &[channel.claim(1, 99), junk(2)]), Behind);
    rig.publish(channel.commitment(1));
    assert_eq!(rig.upload(0, &channel, &[channel.claim(1, 99), junk(4)]), Spent);
    rig.mine(2);
    assert_eq!((rig.records(0), rig.offers.len()), (3, 0));
    assert_eq!(rig.ask(0, &stranger().upload(&[junk_claim(1, rig.ledger.height() + 1)])), Good);
}

#[test]
fn a_claim_record_goes_once_its_own_uploader_has_stored_the_penalty() {
    let (mut rig, phone, claim) = (Rig::new(1), stranger(), junk_claim(1, 100));
    rig.ask(0, &phone.upload(std::slice::from_ref(&claim)));
    rig.ask(0, &Uploader::new(phone.ticket.tag, 78, 0, 0).upload(&[junk(1)]));
    assert!(rig.disk_holds(0, &claim.bytes));
    rig.ask(0, &phone.upload(&[junk(1)]));
    assert_eq!(rig.ask(0, &phone.upload(std::slice::from_ref(&claim))), Good);
    assert!(!rig.disk_holds(0, &claim.bytes));
    assert_eq!(rig.records(0), 2);
}

#[test]
fn only_the_holder_of_a_relays_ticket_stores_anything() {
    let (mut rig, phone) = (Rig::new(1), stranger());
    let Ticket { tag, uploader, .. } = phone.ticket;
    let stored = rig.nodes[0].store.contents();
    for relay in [0, 9] {
        let ticket = Ticket::new(RelayId(relay), &seed("nobody", 0).identity_key(), tag, uploader);
        assert_eq!(rig.ask(0, &Uploader { ticket, ..phone.clone() }.upload(&[junk(0)])), Denied);
    }
    assert_eq!(rig.ask(0, &phone.upload(&[junk(1 << 48)])), Denied);
    assert_eq!(rig.ask(0, &phone.ask()), Good);

    // The relay has the phone's ticket, but not its key.
    let impostor = Uploader { ticket: phone.ticket, ..Uploader::new(tag, 78, 0, 0) };
    let mut keyless = phone.ask();
    if let ToTower::Ask { uploader, .. } = &mut keyless.message {
        *uploader = DhPublic([0; 32]);
    }
    for question in [impostor.upload(&[junk(0)]), keyless] {
        rig.send(0, &question);
        let answer = rig.nodes[0].answers.pop().unwrap();
        assert_eq!((answer.attestation.finding, answer.share), (Denied, None));
    }
    assert_eq!(rig.nodes[0].store.contents(), stored);
}

#[test]
fn a_phone_that_comes_direct_is_served_until_it_asks_too_much_or_talks_nonsense() {
    let (mut rig, upload) = (Rig::new(1), stranger().upload(&[junk(0)]));
    let (greedy, babbling) = (ConnectionId(1), ConnectionId(2));
    let send = |rig: &mut Rig, connection, bytes| {
        rig.tell(0, Input::Link(Event::Frame { connection, bytes }));
        rig.settle();
    };
    for connection in [greedy, babbling] {
        rig.accept(0, connection, seed("phone", 0).link_key().public());
        send(&mut rig, connection, codec::encode(&upload.message));
        assert_eq!(rig.answer(0, &upload), Some(Good));
    }
    send(&mut rig, babbling, vec![0xff; 9]);
    send(&mut rig, greedy, codec::encode(&upload.message).repeat(64));
    send(&mut rig, RELAY, codec::encode(&upload.message).repeat(1000));
    assert_eq!((&rig.closed[..], rig.nodes[0].answers.len()), (&[babbling, greedy][..], 1000));
}

#[test]
fn many_direct_phones_together_cannot_crowd_out_a_relay() {
    let (mut rig, ask) = (Rig::new(1), stranger().ask());
    for connection in (1..=101).map(ConnectionId) {
        rig.accept(0, connection, seed("phone", 0).link_key().public());
        let bytes = codec::encode(&ask.message).repeat(50);
        rig.tell(0, Input::Link(Event::Frame { connection, bytes }));
    }
    assert_eq!(rig.ask(0, &ask), Good);
    assert_eq!(rig.closed, [ConnectionId(101)]);
}

#[test]
fn the_disk_shows_no_secret_and_nothing_of_the_channel_before_a_breach() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0), channel.claim(1, 100)]);
    rig.mine(1);
    let stored: Vec<_> =
        rig.nodes[0].store.contents().into_iter().flat_map(<[_; 2]>::from).collect();
    let funding = channel.terms.funding.txid;
    for hidden in [secret(0).0, preimage().0, channel.phone_key().0, *funding.as_ref()] {
        assert!(!stored.concat().windows(32).any(|window| window == hidden));
    }
    assert!(rig.disk_holds(0, &channel.penalty(0).bytes));
}

#[test]
fn only_a_small_write_that_no_payee_waits_for_may_wait_for_more() {
    let large = Record { bytes: vec![1; 20_000], ..junk(0) };
    for (record, is_idle) in [(junk(0), true), (junk_claim(1, 100), false), (large, false)] {
        let mut rig = Rig::new(1);
        let bytes = codec::encode(&stranger().upload(&[record]).message);
        rig.tell(0, Input::Link(Event::Frame { connection: RELAY, bytes }));
        let tower = rig.nodes[0].tower.as_mut().unwrap();
        assert_eq!(tower.has_idle_write(), is_idle);
        assert!(tower.take_outputs_but_write().is_empty());
        assert!(matches!(tower.take_outputs()[..], [Output::Write(_)]));
        assert!(!tower.has_idle_write());
    }
}
