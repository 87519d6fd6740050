//! The parts that last only while the phone has coverage.

use tallyfern_chain::Cursor;
use tallyfern_wire::{RelayId, TowerId};

use super::parts_at;
use crate::io::{ChainAnswer, LinkId, Output};
use crate::parts::diary::reader::Reader;
use crate::parts::recovery::backup_fetch::{BackupFetch, Call};
use crate::parts::relays::directory_lookup::{DirectoryLookup, Source};
use crate::parts::relays::visits::Visits;

const RELAY: RelayId = RelayId(0);

#[test]
fn a_relay_that_gives_no_backup_is_called_ever_more_rarely() {
    let mut fetch = BackupFetch::default();
    let pauses_ms = [1, 2, 3, 4, 5, 6].map(|link| {
        fetch.on_dial(LinkId(link), Call::new(RELAY, Vec::new(), 0));
        assert_eq!(fetch.fail(LinkId(link), 0), Some(RELAY));
        fetch.not_before_ms(RELAY, &Default::default())
    });
    assert_eq!(pauses_ms, [1000, 2000, 4000, 8000, 16_000, 16_000]);
}

#[test]
fn a_backup_is_resumed_only_before_its_first_part() {
    let (mut fetch, link) = (BackupFetch::default(), LinkId(1));
    fetch.on_dial(link, Call::new(RELAY, vec![1, 2], 0));
    fetch.on_resumed(link).unwrap();
    fetch.on_part(link, vec![3]).unwrap();
    assert!(fetch.on_resumed(link).is_err());
    assert_eq!(fetch.take_backup(link), (RELAY, vec![1, 2, 3]));
}

#[test]
fn one_towers_word_ends_a_lookup_unless_the_wallet_lacks_a_channel() {
    let [first, second, third] = [0, 1, 2].map(|id| Source::Tower(TowerId(id)));
    let mut lookup = DirectoryLookup::default();
    lookup.begin_round([first, second, third, Source::Relay(RELAY)].into(), false);
    lookup.on_dial(LinkId(1), first, 0, &Default::default());
    lookup.on_dial(LinkId(2), second, 0, &Default::default());
    assert_eq!(lookup.on_no_news(true), [LinkId(1), LinkId(2)]);
    assert!(lookup.next_source(true).is_none());
    assert!(matches!(lookup.next_source(false), Some(Source::Relay(RELAY))));
}

#[test]
fn a_lookup_among_silent_servers_slows_down_and_keeps_three_calls_at_most() {
    let (mut lookup, mut hung_up) = (DirectoryLookup::default(), 0);
    let pauses_ms: [_; 12] = std::array::from_fn(|link| {
        hung_up += lookup.take_hasty_call().into_iter().count();
        lookup.on_dial(LinkId(link as u64), Source::Relay(RELAY), 0, &Default::default());
        lookup.next_call_ms()
    });
    assert_eq!((&pauses_ms[6..], hung_up), (&[0, 10_000, 20_000, 40_000, 80_000, 80_000][..], 9));
    lookup.on_source_closed(LinkId(11));
    assert_eq!(lookup.next_call_ms(), 80_000);
}

#[test]
fn a_tower_that_has_failed_is_asked_for_the_diary_last() {
    let (directory, mut reader) = (parts_at(RELAY).directory, Reader::default());
    let mut unread = Vec::from_iter(&directory.towers);
    let failed = unread[0].id;
    reader.on_dial(LinkId(1), failed, tallyfern_wire::crypto::DhPublic([1; 32]), 0);
    reader.fail(LinkId(1), 0);
    reader.order_calls(&mut unread);
    assert!(unread.len() > 1 && unread.last().unwrap().id == failed);
}

#[test]
fn the_pause_between_rounds_of_visits_doubles_until_there_is_news() {
    let mut visits = Visits::default();
    assert_eq!([visits.time_revisit(0), visits.time_revisit(900)], [2000, 2000]);
    visits.revisit([RELAY].into());
    assert_eq!((visits.current(), visits.time_revisit(2000)), (Some(RELAY), 6000));
    visits.revisit_soon();
    assert_eq!(visits.time_revisit(2000), 4000);
}

#[test]
fn the_chain_is_believed_only_if_its_answer_fits_the_question() {
    let mut parts = parts_at(RELAY);
    for (coins, tip) in [(vec![Vec::new()], None), (Vec::new(), Some(9))] {
        parts.ask_chain().ask_chain(Default::default(), Vec::new(), false);
        let block = Cursor { height: 9, ..Cursor::genesis() };
        let answer = ChainAnswer {
            tip: block,
            fee_rate: 1,
            outputs: Vec::new(),
            coins,
            found: Vec::new(),
            directory: None,
        };
        assert_eq!(parts.chain.on_answer(Some(answer), 0, 1000).map(|it| it.facts.tip), tip);
        assert!(!parts.chain.is_asking());
    }
}

#[test]
fn a_phone_dials_its_relay_once_and_forgets_the_link_with_its_coverage() {
    let mut parts = parts_at(RELAY);
    parts.begin_coverage(false);
    for dials in [1, 0] {
        parts.dial_relay().keep_link();
        assert_eq!(parts.effects.take_turn().outputs.len(), dials);
        assert!(parts.link.relay_link().is_some());
    }
    parts.end_coverage();
    assert!(parts.link.relay_link().is_none());
}

#[test]
fn a_phone_that_still_dials_dials_again_once_a_replica_has_moved() {
    let mut parts = parts_at(RELAY);
    parts.begin_coverage(false);
    parts.dial_relay().keep_link();
    parts.effects.take_turn();
    let moved = vec!["moved.example:7000".to_owned()];
    std::sync::Arc::make_mut(&mut parts.directory).relays[0].addresses.clone_from(&moved);
    parts.dial_relay().keep_link();
    let outputs = parts.effects.take_turn().outputs;
    assert!(
        matches!(&outputs[..], [Output::Close { .. }, Output::Dial { addresses, .. }] if *addresses == moved)
    );
}
