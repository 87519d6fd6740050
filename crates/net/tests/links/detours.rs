//! Followers carry the links of a leader whose own path is cut or slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tallyfern_net::datagram::{Notice, Outlook};
use tallyfern_net::{CloseCause, Event, Ferry, Group, Leader, Limits, Way, knock};
use tallyfern_wire::crypto::Secret;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};

use crate::middlebox::{Middlebox, Tcp, free_address};
use crate::rig::{Node, SERVER, dial_to, eventually, key, stay_quiet};

const GROUP_KEY: Secret = Secret([7; 32]);

struct Member {
    node: Node,
    ferry: Ferry,
    _private: Node,
}

/// A leader and a follower, which knows the `SERVER` at `followers_address`.
async fn group(limits: Limits, followers_key: Secret, followers_address: &str) -> [Member; 2] {
    let privates = [Node::server(limits).await, Node::server(limits).await];
    let (addresses, mut members) = (privates.each_ref().map(|it| it.address.clone()), Vec::new());
    for (index, private) in privates.into_iter().enumerate() {
        let others = [(1 - index, addresses[1 - index].clone())].into();
        let servers = [(key(SERVER).public(), vec![followers_address.into()])].into();
        let ferry = Ferry::start(Group { key: [GROUP_KEY, followers_key][index], others })
            .inspect(|it| it.set_servers(servers))
            .unwrap();
        ferry.set_leader(Some(Leader { index: 0, has_time: true }));
        private.board.pass_tunnels_to(ferry.clone());
        let node = Node { address: free_address(), ..Node::client() };
        node.board.use_ferry(ferry.clone());
        node.board.set_accepting(index == 0);
        node.board
            .listen_for_phones(&node.address, key(SERVER), move |_| Some(limits))
            .await
            .unwrap();
        members.push(Member { node, ferry, _private: private });
    }
    members.try_into().ok().unwrap()
}

/// Answers every hello, and sends every frame back.
fn echo(mut server: Node) {
    tokio::spawn(async move {
        while let Some(event) = server.events.recv().await {
            match event {
                Event::Accepted { connection, .. } => {
                    server.board.send(connection, b"welcome".into())
                }
                Event::Frame { connection, bytes } => server.board.send(connection, bytes),
                _ => {}
            }
        }
    });
}

/// Holds up each of the server's writes for so many milliseconds.
async fn slow_path_to(server: &str) -> (String, Arc<AtomicU64>) {
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), server.to_owned());
    let path = (listener.local_addr().unwrap().to_string(), Arc::<AtomicU64>::default());
    let delay_ms = path.1.clone();
    tokio::spawn(async move {
        while let Ok((dialler, _)) = listener.accept().await {
            let (mut from_dialler, mut to_dialler) = dialler.into_split();
            let (mut from_server, mut to_server) =
                TcpStream::connect(&server).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut from_dialler, &mut to_server).await });
            let (delay_ms, mut bytes) = (delay_ms.clone(), [0; 4096]);
            tokio::spawn(async move {
                while let Ok(length @ 1..) = from_server.read(&mut bytes).await {
                    sleep(Duration::from_millis(delay_ms.load(SeqCst))).await;
                    to_dialler.write_all(&bytes[..length]).await.ok();
                }
            });
        }
    });
    path
}

/// Waits until the node's only link has come up that way, and tries it.
async fn assert_comes_up(node: &mut Node, way: Way) {
    let up = async {
        loop {
            if let Event::Dialled { connection, .. } = node.next().await
                && node.board.detours().pop().map_or(Way::default(), |(_, way)| way) == way
            {
                return connection;
            }
        }
    };
    let connection = eventually(up).await;
    assert_eq!(node.frame(connection).await, b"welcome");
    node.board.send(connection, vec![5; 100]);
    assert_eq!(node.frame(connection).await, [5; 100]);
}

#[tokio::test]
async fn a_follower_carries_a_phone_that_cannot_reach_the_leader_until_the_leader_changes() {
    let limits = Limits::phones();
    for (is_refused, is_by_datagram) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let [leader, follower] = group(limits, GROUP_KEY, "").await;
        let wall = Middlebox::start(&leader.node.address, Tcp::Vanishes, |_, _| false).await;
        let hidden = if is_refused { free_address() } else { wall.address.clone() };
        echo(leader.node);
        let (mut phone, dial) =
            (Node::client(), dial_to(&[&hidden, &follower.node.address], limits));
        let connection = match is_by_datagram {
            true => phone.board.dial_by_datagram(dial, Outlook::default()),
            false => phone.board.dial(dial),
        };
        assert_eq!(phone.frame(connection).await, b"welcome");
        for bytes in [10, 30_000, 10] {
            phone.board.send(connection, vec![5; bytes]);
            assert_eq!(phone.frame(connection).await, vec![5; bytes]);
        }
        assert_eq!(leader.ferry.carried_in(), 1);
        follower.ferry.set_leader(Some(Leader { index: 1, has_time: false }));
        phone.closed(connection).await;
    }
}

#[tokio::test]
async fn a_follower_that_has_refused_is_asked_for_a_detour_as_soon_as_that_is_due() {
    // Its pauses alone would have it ask at 0.9, 1.3, 2.5 and 6.1 s, and then after the dial's end.
    let limits = Limits::phones();
    let [leader, follower] = group(limits, GROUP_KEY, "").await;
    let wall = Middlebox::start(&leader.node.address, Tcp::Vanishes, |_, _| false).await;
    echo(leader.node);
    let (mut phone, dial) =
        (Node::client(), dial_to(&[&wall.address, &wall.address, &follower.node.address], limits));
    let outlook = Outlook { round_trip: Duration::from_secs(3), ..Outlook::default() };
    let connection = phone.board.dial_by_datagram(dial, outlook);
    assert_eq!(phone.frame(connection).await, b"welcome");
}

#[tokio::test]
async fn a_knock_is_answered_in_either_role_and_a_server_that_only_hangs_gets_no_verdict() {
    let members = group(Limits::phones(), GROUP_KEY, "").await;
    for Member { node, .. } in &members {
        assert_eq!(knock(&node.address, Duration::from_secs(60)).await, Some(true));
    }
    for (tcp, verdict) in [(Tcp::Vanishes, Some(false)), (Tcp::Hangs, None)] {
        let path = Middlebox::start(&members[0].node.address, tcp, |_, _| true).await;
        assert_eq!(knock(&path.address, Duration::from_secs(1)).await, verdict);
    }
}

#[tokio::test]
async fn a_congested_follower_with_many_phones_calls_their_dials_by_tcp_off_unless_its_leader_has_time()
 {
    let limits = Limits { handshake_timeout: Duration::from_secs(4), ..Limits::phones() };
    let [_leader, follower] = group(limits, GROUP_KEY, "").await;
    let crowd = UdpSocket::bind(free_address()).await.unwrap();
    for token in 0..256_u64 {
        let enlisting = Notice::Enlist.datagram(token.to_le_bytes());
        crowd.send_to(&enlisting, &follower.node.address).await.unwrap();
        eventually(crowd.recv(&mut [0; 100])).await.unwrap();
    }
    for (is_congested, has_time, tcp_connections) in
        [(false, false, 1), (true, true, 1), (true, false, 0)]
    {
        follower.ferry.set_congested(is_congested);
        follower.ferry.set_leader(Some(Leader { index: 0, has_time }));
        let path = Middlebox::start(&follower.node.address, Tcp::Hangs, |_, _| true).await;
        let (mut phone, outlook) =
            (Node::client(), Outlook { is_sparing: true, ..Outlook::default() });
        let connection = phone.board.dial_by_datagram(dial_to(&[&path.address], limits), outlook);
        assert_eq!(phone.closed(connection).await, CloseCause::HandshakeTimeout);
        assert_eq!(path.seen().tcp_connections, tcp_connections);
    }
}

#[tokio::test]
async fn a_leader_that_is_elected_in_a_jam_tells_only_the_first_of_a_busy_crowd() {
    let [_leader, follower] = group(Limits::phones(), GROUP_KEY, "").await;
    let (crowd, mut buffer) = (UdpSocket::bind(free_address()).await.unwrap(), [0; 100]);
    for some in Vec::from_iter((0..600_u64).map(u64::to_le_bytes)).chunks(50) {
        // A server's token stays busy however slow the test is. The receipt shows that all were read.
        let notices = some.iter().map(|&it| Notice::Server.datagram(it));
        for notice in notices.chain([Notice::Enlist.datagram([0xff; 8])]) {
            crowd.send_to(&notice, &follower.node.address).await.unwrap();
        }
        eventually(crowd.recv(&mut buffer)).await.unwrap();
    }
    follower.ferry.set_jammed(true);
    follower.node.board.set_accepting(true);
    let bytes = eventually(crowd.recv(&mut buffer)).await.unwrap();
    let mut told = std::collections::BTreeSet::from([buffer[..bytes].to_vec()]);
    while let Ok(bytes) = timeout(Duration::from_secs(1), crowd.recv(&mut buffer)).await {
        told.insert(buffer[..bytes.unwrap()].to_vec());
    }
    assert!(told.len() <= 256, "{}", told.len());
}

#[tokio::test]
async fn a_few_are_carried_to_a_busy_leader() {
    const CALLERS: u64 = 100;
    let (limits, began) = (Limits::phones(), std::time::Instant::now());
    let [leader, follower] = group(limits, GROUP_KEY, "").await;
    follower.ferry.set_leader(Some(Leader { index: 0, has_time: false }));
    echo(leader.node);
    let (mut phones, dial) =
        (Node::client(), dial_to(&[&follower.node.address, &free_address()], limits));
    (0..CALLERS).for_each(|_| _ = phones.board.dial(dial.clone()));
    let mut welcomed = 0;
    for _ in 0..CALLERS {
        welcomed += u128::from(matches!(phones.next().await, Event::Frame { .. }));
    }
    assert!((1..=3 + began.elapsed().as_millis() / 100).contains(&welcomed), "{welcomed}");
}

#[tokio::test]
async fn nobody_is_carried_by_a_stranger() {
    let limits = Limits::phones();
    let [leader, follower] = group(limits, Secret([8; 32]), "").await;
    echo(leader.node);
    let mut phone = Node::client();
    let connection = phone.board.dial(dial_to(&[&follower.node.address, &free_address()], limits));
    assert_eq!(phone.closed(connection).await, CloseCause::NotAccepting);
    assert_eq!(leader.ferry.carried_in(), 0);
}

#[tokio::test]
async fn a_slow_link_takes_no_detour_while_the_groups_own_links_are_jammed() {
    let limits = Limits::towers();
    let tower = Node::server(limits).await;
    let (path, delay_ms) = slow_path_to(&tower.address).await;
    let [mut leader, _follower] = group(limits, GROUP_KEY, &tower.address).await;
    echo(tower);
    leader.node.board.keep_dialling(dial_to(&[&path], limits));
    assert_comes_up(&mut leader.node, Way::default()).await;
    leader.ferry.set_jammed(true);
    delay_ms.store(800, SeqCst);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(leader.node.board.detours(), []);
    leader.ferry.set_jammed(false);
    assert_comes_up(&mut leader.node, Way { through: Some(1), is_carried: false }).await;
}

#[tokio::test]
async fn a_slow_link_leaves_through_a_follower_and_returns_once_its_own_path_is_mended() {
    let limits = Limits::towers();
    let tower = Node::server(limits).await;
    let (path, delay_ms) = slow_path_to(&tower.address).await;
    let [mut leader, _follower] = group(limits, GROUP_KEY, &tower.address).await;
    echo(tower);
    leader.node.board.keep_dialling(dial_to(&[&path], limits));
    assert_comes_up(&mut leader.node, Way::default()).await;
    delay_ms.store(800, SeqCst);
    assert_comes_up(&mut leader.node, Way { through: Some(1), is_carried: false }).await;
    delay_ms.store(0, SeqCst);
    assert_comes_up(&mut leader.node, Way::default()).await;
}

/// A connection carries nothing more to the server once its dialler has sent a large packet.
async fn narrow_path_to(server: &str) -> String {
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), server.to_owned());
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut dialler, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&server).await.unwrap();
            tokio::spawn(async move {
                let ((from_dialler, mut to_dialler), (mut from_server, mut to_server)) =
                    (dialler.split(), server.split());
                let mut passed = from_dialler.take(1400);
                _ = tokio::join!(
                    copy(&mut passed, &mut to_server),
                    copy(&mut from_server, &mut to_dialler)
                );
            });
        }
    });
    address
}

#[tokio::test]
async fn a_link_leaves_through_a_follower_if_its_own_path_drops_large_packets() {
    let limits = Limits::towers();
    let tower = Node::server(limits).await;
    let path = narrow_path_to(&tower.address).await;
    let [Member { node: leader, .. }, _] = &mut group(limits, GROUP_KEY, &tower.address).await;
    echo(tower);
    leader.board.keep_dialling(dial_to(&[&path], limits));
    eventually(async {
        loop {
            match leader.next().await {
                Event::Dialled { connection, .. } => leader.board.send(connection, vec![5; 3000]),
                Event::Frame { bytes, .. } if bytes.len() == 3000 => return,
                _ => {}
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_link_that_is_as_slow_every_way_is_kept() {
    let limits = Limits::towers();
    let mut tower = Node::server(limits).await;
    let (path, delay_ms) = slow_path_to(&tower.address).await;
    let [mut leader, _follower] = group(limits, GROUP_KEY, &path).await;
    leader.node.board.keep_dialling(dial_to(&[&path], limits));
    let kept = tower.answer(b"welcome").await;
    let Event::Dialled { connection, .. } = leader.node.next().await else { panic!("no link") };
    delay_ms.store(400, SeqCst);
    let mut trials = 0..6;
    while !trials.is_empty() {
        if let Event::Accepted { connection, .. } = tower.next().await {
            tower.board.send(connection, Vec::new());
            trials.next();
        }
    }
    tower.board.send(kept, b"still there".into());
    assert_eq!(leader.node.frame(connection).await, b"welcome");
    assert_eq!(leader.node.frame(connection).await, b"still there");
}

#[tokio::test]
async fn of_many_slow_links_only_eight_are_on_trial_at_once() {
    let long = Duration::from_secs(600);
    let limits = Limits {
        handshake_timeout: long,
        idle_timeout: long,
        max_connections_of_a_key: None,
        ..Limits::towers()
    };
    let mut tower = Node::server(limits).await;
    let (path, delay_ms) = slow_path_to(&tower.address).await;
    let [mut leader, _follower] = group(limits, GROUP_KEY, &free_address()).await;
    for _ in 0..20 {
        leader.node.board.keep_dialling(dial_to(&[&path], limits));
    }
    let mut links = 0..20;
    while !links.is_empty() {
        tokio::select! {
            event = tower.next() => if let Event::Accepted { connection, .. } = event {
                tower.board.send(connection, Vec::new());
            },
            event = leader.node.next() => if let Event::Dialled { .. } = event {
                links.next();
            },
        }
    }
    delay_ms.store(400, SeqCst);
    // The tower answers no more hellos, so no trial ends.
    let mut next_trial = async || {
        while !matches!(tower.next().await, Event::Accepted { .. }) {}
    };
    for _ in 0..8 {
        next_trial().await;
    }
    assert!(timeout(Duration::from_secs(2), next_trial()).await.is_err());
}

/// A dialler waits 16 s for a first record, and this listener's own beat never comes.
#[tokio::test]
async fn a_link_that_carries_only_pings_is_kept() {
    let limits = Limits { keep_alive: Some(Duration::from_secs(600)), ..Limits::towers() };
    let tower = Node::server(limits).await;
    let [mut leader, _follower] = group(limits, GROUP_KEY, &free_address()).await;
    leader.node.board.keep_dialling(dial_to(&[&tower.address], limits));
    echo(tower);
    let Event::Dialled { connection, .. } = leader.node.next().await else { panic!("no link") };
    assert_eq!(leader.node.frame(connection).await, b"welcome");
    stay_quiet(&mut [leader.node], Duration::from_secs(18)).await;
}

#[tokio::test]
async fn a_link_arrives_through_a_follower_of_a_leader_that_no_dialler_reaches() {
    let (limits, nowhere) = (Limits::towers(), free_address());
    let [mut dialler, _its_follower] = group(limits, GROUP_KEY, &nowhere).await;
    let [leader, follower] = group(limits, GROUP_KEY, "").await;
    let dial = dial_to(&[&nowhere, &follower.node.address], limits);
    echo(leader.node);
    dialler.node.board.keep_dialling(dial);
    assert_comes_up(&mut dialler.node, Way { through: None, is_carried: true }).await;
}

#[tokio::test]
async fn a_link_that_has_fallen_silent_gives_way_to_one_that_answers() {
    let limits = Limits { idle_timeout: Duration::from_secs(600), ..Limits::servers() };
    let peer = Node::server(limits).await;
    let (path, delay_ms) = slow_path_to(&peer.address).await;
    let [mut leader, _follower] = group(limits, GROUP_KEY, &path).await;
    echo(peer);
    leader.node.board.keep_dialling(dial_to(&[&path], limits));
    assert_comes_up(&mut leader.node, Way::default()).await;
    delay_ms.store(600_000, SeqCst);
    sleep(Duration::from_millis(900)).await;
    delay_ms.store(0, SeqCst);
    assert_comes_up(&mut leader.node, Way::default()).await;
}

#[tokio::test]
async fn a_link_outlasts_a_peer_that_stands_still_for_seconds() {
    let (limits, address) = (Limits::servers(), free_address());
    let [mut leader, _follower] = group(limits, GROUP_KEY, &address).await;
    leader.node.board.keep_dialling(dial_to(&[&address], limits));
    let (_testing, tested) = tokio::sync::oneshot::channel::<()>();
    let peer = async move {
        let mut peer = Node::server_at(&address, limits).await;
        let link = peer.answer(b"welcome").await;
        peer.frame(link).await;
        std::thread::sleep(Duration::from_millis(2500));
        peer.board.send(link, b"back".into());
        echo(peer);
        tested.await.ok();
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(peer));
    let Event::Dialled { connection, .. } = leader.node.next().await else { panic!("no link") };
    assert_eq!(leader.node.frame(connection).await, b"welcome");
    leader.node.board.send(connection, b"stand still".into());
    assert_eq!(leader.node.frame(connection).await, b"back");
}
