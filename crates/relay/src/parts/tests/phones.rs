use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::phone::{ChannelStatus, ToPhone};
use tallyfern_wire::{ConnectionId, frame};

use crate::fixtures::*;
use crate::parts::pace::{LAST, Pace};
use crate::parts::sessions::Session;

const FIRST: ConnectionId = ConnectionId(1);

fn told(session: &mut Session) -> Vec<ToPhone> {
    let frames = session.take_frames().into_iter().flatten();
    frames.flat_map(|bytes| frame::messages(&bytes).unwrap()).collect()
}

#[test]
fn a_session_drops_news_before_its_greeting_and_holds_it_until_its_welcome() {
    let (parts, mut session) = (parts(), session(FIRST, phone(1)));
    session.tell(&ToPhone::Saved(1));
    assert!(session.begin_greeting().is_some() && session.begin_greeting().is_none());
    session.tell(&ToPhone::Saved(2));
    assert_eq!(told(&mut session), []);
    session.welcome(&parts.channels, &parts.mail, 100);
    assert_eq!(told(&mut session), [ToPhone::Saved(2), ToPhone::Welcome(ChannelStatus::Unknown)]);
    session.on_ready(400);
    assert!(session.is_ready() && session.presence().round_trip_ms() == 300);
}

#[test]
fn a_payee_is_shown_its_own_letters_and_hears_of_one_that_is_withdrawn() {
    let (mut parts, mut session) = (parts(), session(FIRST, phone(1)));
    session.on_channel_signed(open(&mut parts, 1));
    session.begin_greeting();
    session.welcome(&parts.channels, &parts.mail, 0);
    told(&mut session);
    parts.sessions.begin(FIRST, session);
    parts.mail.post(letter(phone(1), 1), &secret(1));
    parts.mail.post(letter(phone(2), 2), &secret(1));
    parts.claim_letters().show_mailbox(FIRST);
    parts.keep_mailbox().on_withdrawn(PEER, face(1).hash);
    let shown = ToPhone::Letter(Box::new(letter(phone(1), 1).letter));
    assert_eq!(told(&mut parts.sessions[&FIRST]), [shown, ToPhone::LetterWithdrawn(face(1).hash)]);
}

#[test]
fn a_session_has_one_place_in_line_and_takes_it_along_when_it_ends() {
    let mut pace = Pace::default();
    pace.set_height(900, tallyfern_wire::deadlines::Margins::LONG);
    pace.on_overload(0);
    for deadline in [900, 500, 700] {
        assert!(!pace.may_start(FIRST, deadline, 1, 0));
    }
    assert!(pace.is_waiting(FIRST) && pace.first_deadline() == 500);
    pace.on_gone(FIRST, 0);
    assert!(!pace.is_waiting(FIRST) && pace.first_deadline() == LAST);
}

#[test]
fn a_members_hello_is_taken_once_by_any_leader_and_a_strangers_leaves_no_record() {
    let mut parts = parts();
    parts.members.enrol(phone(1), 0, None);
    for number in [1, 2] {
        parts.members.on_hello_taken(phone(number), hello(5).1);
    }
    let members = reloaded(parts).members;
    let later = |number, attempt| members.later_attempt(&phone(number), &hello(attempt).0, None);
    assert_eq!(
        [later(1, 4), later(1, 5), later(1, 6), later(2, 4)],
        [Some(5), Some(5), None, None]
    );
}

#[test]
fn only_a_later_forwarding_record_is_logged() {
    let mut forwardings = parts().forwardings;
    let record = |moves| Forwarding::new(&secret(1).identity_key(), PEER, OWN, moves);
    assert_eq!(
        [2, 2, 1, 3].map(|moves| forwardings.log_own(record(moves))),
        [Some(0), None, None, Some(1)]
    );
    assert!(forwardings.page(1) == [record(3)] && forwardings.read(OWN) == 2);
}
