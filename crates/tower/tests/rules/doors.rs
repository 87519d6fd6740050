//! Limits that one party can use up for all.

use tallyfern_net::{ConnectionId, Event};
use tallyfern_tower::{Input, Quotas};
use tallyfern_wire::envelope::Finding::{self, Good};
use tallyfern_wire::tower::{Grant, ToTower};
use tallyfern_wire::{Tag, codec};

use crate::rig::{RELAY, Rig};
use crate::support::network::seed;
use crate::support::phone::{Question, Uploader, junk};

fn send_directly(rig: &mut Rig, number: usize, questions: &[Question]) {
    let connection = ConnectionId(1000 + number as u64);
    rig.accept(0, connection, seed("anyone", number).link_key().public());
    let bytes = questions.iter().flat_map(|it| codec::encode(&it.message)).collect();
    rig.tell(0, Input::Link(Event::Frame { connection, bytes }));
    rig.settle();
}

/// Each stranger has no ticket, and keeps within its own limit.
fn direct_upload_after(strangers: usize) -> Option<Finding> {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.mine(1);
    let questions = vec![Uploader::new(Tag([9; 16]), 9, 0, 0).ask(); 64];
    (1..=strangers).for_each(|number| send_directly(&mut rig, number, &questions));
    rig.nodes[0].answers.clear();
    let upload = channel.uploader(0).upload(&[channel.claim(1, 100)]);
    send_directly(&mut rig, 0, std::slice::from_ref(&upload));
    rig.answer(0, &upload)
}

#[test]
fn control_a_phone_uploads_directly_beside_78_strangers() {
    assert_eq!(direct_upload_after(78), Some(Good));
}

#[test]
fn strangers_questions_do_not_shut_out_a_phones_direct_upload() {
    assert_eq!(direct_upload_after(79), Some(Good), "R19: its link was closed");
}

const QUOTAS: Quotas = Quotas { ticket_bytes: 3000, relay_bytes: 300_000, disk_bytes: u64::MAX };

/// What another phone of the relay is told, once one ticket has been used with so many stamp keys.
fn upload_after_one_ticket_with(stamp_keys: usize) -> Finding {
    let mut rig = Rig::with_quotas(1, QUOTAS);
    let phone = Uploader::new(Tag([1; 16]), 100, 0, 0);
    for number in 0..stamp_keys {
        let stamp_key = seed("another stamp", number).identity_key();
        let phone = Uploader { stamp_key, ..phone.clone() };
        (0..).find(|&state| rig.ask(0, &phone.upload(&[junk(state)])) != Good);
    }
    let channel = rig.open_channel();
    rig.upload(0, &channel, &[channel.penalty(0)])
}

#[test]
fn control_a_ticket_with_one_stamp_key_leaves_the_relay_its_quota() {
    assert_eq!(upload_after_one_ticket_with(1), Good);
}

#[test]
fn one_ticket_cannot_fill_a_relays_quota() {
    assert_eq!(upload_after_one_ticket_with(120), Good);
}

/// A relay gives a ticket with each new channel, funded or not. It carries nothing for these, so they
/// come directly, with twice its quota.
fn after_many_tickets() -> Rig {
    let mut rig =
        Rig::with_quotas(1, Quotas { ticket_bytes: 30_000, relay_bytes: 2 << 20, ..QUOTAS });
    let mut links = 0..;
    let mut is_taken = |rig: &mut Rig, phone: &Uploader, first: u64| {
        let upload = phone.upload(&Vec::from_iter((first..first + 20).map(junk)));
        send_directly(rig, links.next().unwrap(), std::slice::from_ref(&upload));
        rig.answer(0, &upload).expect("the tower answers") == Good
    };
    for number in 0..140 {
        let phone = Uploader::new(Tag([number; 16]), 100 + usize::from(number), 0, 0);
        (0..).step_by(20).find(|&state| !is_taken(&mut rig, &phone, state));
    }
    rig
}

#[test]
fn many_tickets_cannot_shut_the_direct_route_to_a_funded_channel() {
    let mut rig = after_many_tickets();
    let channel = rig.open_channel();
    let grant = Grant { tag: channel.terms.tag(), diary: None, is_renewal: false };
    let bytes = codec::encode(&ToTower::Grant(grant));
    rig.tell(0, Input::Link(Event::Frame { connection: RELAY, bytes }));
    assert_eq!(rig.upload(0, &channel, &[channel.penalty(0)]), Good);
    let upload = channel.uploader(0).upload(&[channel.penalty(1)]);
    send_directly(&mut rig, 100_000, std::slice::from_ref(&upload));
    assert_eq!(rig.answer(0, &upload), Some(Good));
}

#[test]
fn many_tickets_cannot_fill_a_relays_quota() {
    let mut rig = after_many_tickets();
    let channel = rig.open_channel();
    assert_eq!(rig.upload(0, &channel, &[channel.penalty(0)]), Good);
}
