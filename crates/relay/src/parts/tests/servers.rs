use tallyfern_chain::ChainEvent;
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::tower::{FromTower, Ticket, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, Tag, TowerId};

use crate::fixtures::*;
use crate::io::Node;
use crate::parts::Parts;
use crate::parts::peers::Errand;
use crate::parts::towers::Haste;
use crate::timing::{STRAGGLER_MS, TIP_FRESH_MS, TOWER_DOWN_MS};

const LINK: ConnectionId = ConnectionId(5);
const GROUP: GroupId = GroupId(0);

#[test]
fn a_lost_link_drops_messages_and_keeps_errands() {
    let mut peers = parts().peers;
    peers.on_linked(PEER, LINK, 0);
    peers.outbox_mut(PEER).push(Errand::Refund, face(1));
    assert!(peers.outbox_mut(PEER).next().is_some());
    peers.tell(PEER, ToPeer::OpenRefused);
    assert!(!peers.on_lost(PEER, ConnectionId(4)) && peers.outbox_mut(PEER).next().is_none());
    assert!(peers.on_lost(PEER, LINK));
    let mut effects = parts().effects;
    peers.send_frames((0, false), &mut effects);
    assert!(effects.end_turn(Default::default(), false).after_commit.is_empty());
    assert!(peers.outbox_mut(PEER).next() == Some((Errand::Refund, face(1).hash)));
    assert!(!peers.is_newer(PEER, LINK) && peers.is_newer(PEER, ConnectionId(6)));
}

#[test]
fn a_relay_always_reaches_itself() {
    let mut peers = parts().peers;
    peers.tell(OWN, ToPeer::OpenRefused);
    assert_eq!([OWN, PEER].map(|it| peers.link_to(it)), [Some(None), None]);
    assert_eq!(peers.next_looped_back(), Some(ToPeer::OpenRefused));
}

#[test]
fn a_group_is_down_only_after_a_while_with_no_quorum_of_links() {
    let (mut towers, directory) = (parts().towers, settings().directory);
    towers.on_linked(TowerId(0), LINK);
    assert!(
        !towers.is_down(GROUP, &directory, TOWER_DOWN_MS - 1)
            && towers.is_down(GROUP, &directory, TOWER_DOWN_MS)
    );
    towers.on_linked(TowerId(1), ConnectionId(6));
    assert!(!towers.is_down(GROUP, &directory, TOWER_DOWN_MS));
}

#[test]
fn a_tower_that_answers_twice_makes_no_quorum() {
    let (mut towers, directory) = (parts().towers, settings().directory);
    (0..3).for_each(|id| towers.on_linked(TowerId(id), ConnectionId(10 + u64::from(id))));
    let seed = settings().seed;
    let ticket =
        Ticket::new(settings().id, &seed.identity_key(), Tag([1; 16]), seed.link_key().public());
    assert_eq!(
        towers.ask(
            (ConnectionId(0), 0),
            (ticket, GROUP),
            None,
            (|_| ToTower::Keep(zeros()), Haste::Now),
            &directory,
            0
        ),
        3
    );
    let has_quorum = |id| {
        let mut answer: FromTower = zeros();
        answer.attestation.finding = Finding::Good;
        towers.on_answer(TowerId(id), answer, &directory, 0).map(|it| it.has_quorum)
    };
    assert_eq!([0, 0, 1, 2].map(has_quorum), [Some(false), None, Some(true), None]);
}

#[test]
fn the_height_is_fresh_only_once_it_has_reached_a_recent_answer() {
    let mut chain = parts().chain;
    chain.on_event(&ChainEvent::AtTip { height: 0 }, 0);
    assert!(chain.has_reached_tip() && !chain.is_fresh(0));
    assert!(chain.begin_tip_read(100) && chain.on_tip(100, Some(1), 200) && !chain.is_fresh(200));
    chain.want_tip();
    assert!(chain.begin_tip_read(300) && chain.on_tip(300, Some(0), 400));
    assert!(chain.is_fresh(300 + TIP_FRESH_MS) && !chain.is_fresh(301 + TIP_FRESH_MS));
}

#[test]
fn a_start_waits_for_half_of_the_witnesses_and_then_briefly_for_the_rest() {
    let Parts { mut rollback, mut effects, settings, .. } = parts();
    rollback.take_over(None, 0);
    let (peer, tower) = (Node::Relay(PEER), Node::Tower(settings.directory.towers[0].id));
    let steps =
        [(1000, Some(peer)), (60_000, None), (61_000, Some(tower)), (61_000 + STRAGGLER_MS, None)];
    let serves = steps.map(|(now_ms, witness)| {
        if let Some(witness) = witness {
            rollback.on_answer(witness, LINK, true);
        }
        effects.set_time(now_ms);
        rollback.end_wait_if_due(&settings, || true, now_ms, &mut effects);
        rollback.is_serving()
    });
    assert_eq!(serves, [false, false, false, true]);
}

#[test]
fn a_halt_ends_every_session_and_binds_the_next_leader() {
    let mut parts = parts();
    parts.sessions.begin(LINK, session(LINK, phone(1)));
    parts.halt_if_old().halt("a proof".into());
    assert_eq!(parts.sessions.len(), 0);
    let mut rollback = reloaded(parts).rollback;
    rollback.take_over(Some(0), 0);
    assert!(
        rollback.proof() == Some("a proof") && !rollback.is_serving() && !rollback.may_publish()
    );
}
