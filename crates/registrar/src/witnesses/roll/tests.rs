use tallyfern_wire::crypto::{Secret, VerifyKey};
use tempfile::TempDir;

use super::*;
use crate::dialling_of;
use crate::folder::Config;

fn key() -> SignKey {
    Secret([7; 32]).identity_key()
}

/// Each relay's connection has its number.
fn roll_of(relays: u16) -> (TempDir, Roll) {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::new(VerifyKey([1; 32]), "a:1", dialling_of("KE").unwrap());
    Book::create(dir.path(), config.clone()).unwrap();
    let mut roll = Roll::new(Book::open(dir.path(), config).unwrap(), key()).unwrap();
    link(&mut roll, 0..relays);
    (dir, roll)
}

fn link(roll: &mut Roll, relays: std::ops::Range<u16>) {
    roll.set_relays(&Vec::from_iter(relays.clone().map(RelayId)));
    for it in relays {
        roll.on_dialled(ConnectionId(it.into()), RelayId(it));
        assert!(roll.on_frame(ConnectionId(it.into()), &[]).unwrap());
    }
}

fn answer(roll: &mut Roll, relay: u64, held: Option<Checkpoint>) -> Result<bool, BookError> {
    roll.take_frames().unwrap();
    roll.on_frame(ConnectionId(relay), &codec::encode(&held))
}

fn change(roll: &mut Roll) -> Checkpoint {
    roll.book.change(|it| Ok(it.execute("UPDATE changes SET count = count", [])?)).unwrap();
    roll.book.checkpoint(&key()).unwrap()
}

#[test]
fn a_reader_needs_half_of_the_relays_and_a_change_most_of_them() {
    let (_dir, mut roll) = roll_of(4);
    let (old, new) = (change(&mut roll), change(&mut roll));
    let questions = [Need::Latest, Need::Stored].map(|it| roll.ask(it).unwrap());
    let mut after = |relay, held: &Checkpoint| {
        assert!(answer(&mut roll, relay, Some(held.clone())).unwrap());
        questions.map(|it| roll.has_answer(it))
    };
    assert_eq!([after(0, &new), after(1, &new)], [[false, false], [true, false]]);
    assert_eq!([after(2, &old), after(2, &new)], [[true, false], [true, true]]);
}

#[test]
fn an_answer_to_an_earlier_frame_vouches_for_nothing() {
    let (_dir, mut roll) = roll_of(1);
    roll.take_frames().unwrap();
    let question = roll.ask(Need::Latest).unwrap();
    for is_answered in [false, true] {
        answer(&mut roll, 0, None).unwrap();
        assert_eq!(roll.has_answer(question), is_answered);
    }
}

#[test]
fn a_book_that_has_counted_past_a_change_that_it_lacks_is_old_for_good() {
    let (_dir, mut roll) = roll_of(3);
    let lost = Checkpoint::new(&key(), change(&mut roll).count(), [9; 16]);
    change(&mut roll);
    assert!(matches!(answer(&mut roll, 0, Some(lost)), Err(BookError::Old)));
    assert!(matches!(roll.book.check_mark(), Err(BookError::Old)));
}

#[test]
fn a_relay_cannot_make_the_book_look_old() {
    let (_dir, mut roll) = roll_of(1);
    let question = roll.ask(Need::Latest).unwrap();
    let invented = Checkpoint::new(&Secret([8; 32]).identity_key(), 1000, [9; 16]);
    assert!(!answer(&mut roll, 0, Some(invented)).unwrap());
    assert!(!roll.has_answer(question) && roll.book.check_mark().is_ok());
}

#[test]
fn relays_that_have_come_or_gone_meanwhile_do_not_outvote_one_that_may_know_more() {
    for (before, after) in [(1, 3), (3, 2)] {
        let (_dir, mut roll) = roll_of(before);
        let latest = change(&mut roll);
        (0..before).for_each(|it| _ = answer(&mut roll, it.into(), Some(latest.clone())).unwrap());
        roll.take_frames().unwrap();
        let mut roll = Roll::new(roll.book, key()).unwrap();
        link(&mut roll, 0..after);
        let question = roll.ask(Need::Latest).unwrap();
        for relay in (0..after).rev() {
            roll.take_frames().unwrap();
            assert!(!roll.has_answer(question), "{before} to {after}");
            answer(&mut roll, relay.into(), Some(latest.clone())).unwrap();
        }
        assert!(roll.has_answer(question));
        roll.take_frames().unwrap();
        assert_eq!(roll.book.witnesses().unwrap().len(), usize::from(after));
    }
}
