//! The parts that are written as the account.

use tallyfern_wire::RelayId;

use super::parts_at;
use crate::account::ACCOUNT;
use crate::records::coins::Wish;
use crate::records::custody::ReadOnly;
use crate::records::mark::Mark;
use crate::upgrade::decode_account;

const RELAYS: [RelayId; 3] = [RelayId(0), RelayId(1), RelayId(2)];

#[test]
fn the_parts_write_what_the_account_reads() {
    let mut parts = parts_at(RELAYS[0]);
    parts.relays.move_to(RELAYS[1], None);
    parts.funds.take_wish(Wish::Close);
    parts.recovery.begin(Some(RELAYS[2]));
    parts.patience.add(700);
    let bytes = parts.encode_account();
    let account = decode_account(&bytes).unwrap();
    assert_eq!(ACCOUNT.encode(&account), bytes);
    let mut heir = parts_at(RELAYS[0]);
    heir.replace_account(account);
    assert_eq!(heir.encode_account(), bytes);
}

#[test]
fn an_account_is_written_twice_at_first_and_then_once_for_each_change() {
    let mut parts = parts_at(RELAYS[0]);
    for (mark, is_unsaved) in [(1, true), (2, false)] {
        parts.ownership.roll_mark(Mark([mark; 16]));
        parts.take_account_write();
        assert_eq!(parts.is_unsaved(), is_unsaved);
    }
    assert_eq!([parts.numbers.take(), parts.numbers.take()], [0, 1]);
    assert!(parts.is_unsaved());
}

#[test]
fn a_file_whose_mark_the_keystore_lacks_is_a_copy_and_is_not_written() {
    let mut parts = parts_at(RELAYS[0]);
    parts.ownership.roll_mark(Mark([1; 16]));
    parts.ownership.check_mark(Some(Mark([9; 16])));
    assert_eq!(parts.ownership.read_only(), Some(ReadOnly::Copy));
    assert!(!parts.is_unsaved());
}

#[test]
fn no_hello_has_the_number_of_one_before_a_restart() {
    let mut parts = parts_at(RELAYS[0]);
    let before = parts.attempts.take(&mut parts.reserved_attempts);
    parts.replace_account(decode_account(&parts.encode_account()).unwrap());
    assert!(parts.attempts.take(&mut parts.reserved_attempts) > before);
}

#[test]
fn the_relay_of_the_last_channel_stays_first_among_the_past_ones() {
    let mut relays = parts_at(RELAYS[0]).relays;
    relays.move_to(RELAYS[1], Some(RELAYS[0]));
    relays.move_to(RELAYS[2], Some(RELAYS[0]));
    assert_eq!((relays.relay, &relays.past_relays[..]), (RELAYS[2], &RELAYS[..2]));
    assert_eq!((relays.moves, relays.move_is_stored), (2, false));
}

#[test]
fn a_second_restore_has_a_later_generation_even_if_its_clock_is_behind() {
    let mut recovery = parts_at(RELAYS[0]).recovery;
    for (clock, generation) in [(500, 500), (100, 507)] {
        recovery.begin(None);
        assert!(recovery.awaits_generation());
        recovery.begin_generation(clock, 7);
        assert_eq!((recovery.awaits_generation(), recovery.generation), (false, generation));
    }
}

#[test]
fn a_superseded_wallet_drops_its_orders_and_asks_no_relay() {
    let mut parts = parts_at(RELAYS[0]);
    parts.funds.take_wish(Wish::Close);
    parts.funds.want_channel(true);
    parts.recovery.ask_later(RELAYS[1]);
    parts.yield_to_successor().on_superseded("a test says so");
    assert_eq!(parts.ownership.read_only(), Some(ReadOnly::Superseded));
    assert!(parts.funds.wish.is_none() && !parts.funds.stays && parts.recovery.unasked.is_empty());
}
