//! Links that are cut, slow or narrow, on real processes. A run's drain mends every link, so a payment
//! that comes only then was held up by the fault.

use serde_json::{Value, json};
use socket2::{SockFilter, SockRef};
use tallyfern_chain::ChainClient;
use tallyfern_channel::tx::recoin;
use tallyfern_simchain::{Config, Server};
use tallyfern_wire::channel::Coin;
use tallyfern_wire::crypto::Secret;
use tokio::net::{TcpListener, TcpStream};

use crate::rig::Shell;

fn pay(t: i64, id: u64, from: u64, to: u64) -> Value {
    json!({"t": t, "op": "pay", "id": id, "from": from, "to": to, "amount": 100})
}

fn wake(t: i64, phone: u64) -> Value {
    json!({"t": t, "op": "wake", "phone": phone})
}

fn with(mut event: Value, key: &str, value: impl Into<Value>) -> Value {
    event[key] = value.into();
    event
}

fn two_relays(phones: u64) -> Value {
    json!({"phones": phones, "relays": 2, "towers": 3, "rtt_ms": 100})
}

/// The audit may fail.
fn play(world: &Value, mut events: Vec<Value>, end_ms: i64) -> Shell {
    events.sort_by_key(|event| event["t"].as_i64());
    let lines = [json!({"world": world})].into_iter().chain(events);
    let lines = lines.chain([json!({"t": end_ms, "op": "end"})]);
    let lab = Shell::with_script(&lines.map(|line| line.to_string() + "\n").collect::<String>());
    let output = lab.command("run script --out out").output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
    lab
}

/// Payments 0 to `count` - 1 have had 35 s of coverage by the end.
fn assert_paid_before_the_drain(world: &Value, events: Vec<Value>, count: u64, end_ms: i64) {
    let received = play(world, events, end_ms).lines("received");
    let is_paid = |id| received.iter().any(|it| it["id"] == id && it["t"].as_i64() < Some(end_ms));
    assert!((0..count).all(is_paid), "a payee is not paid while the fault lasts");
}

fn assert_paid_despite(mut faults: Vec<Value>) {
    faults.extend([wake(0, 0), wake(0, 1), pay(15_000, 0, 1, 0)]);
    assert_paid_before_the_drain(&two_relays(2), faults, 1, 50_000);
}

/// The payer is at relay 3. Three leaders are cut off, as one may be replaced by chance on a busy machine.
fn assert_paid_though_leaders_lose(nodes: &[&str]) {
    let cut = |relay| json!({"t": 3000, "op": "partition", "sides": [[format!("relay-{relay}.leader")], nodes]});
    let each = |it| [cut(it), wake(0, it), with(pay(15_000, it, 3, it), "expiry", 100)];
    let events = (0..3).flat_map(each).chain([wake(0, 3)]).collect();
    assert_paid_before_the_drain(&with(two_relays(4), "relays", 4), events, 3, 50_000);
}

#[test]
fn a_leader_that_alone_loses_the_chain_hands_over() {
    assert_paid_though_leaders_lose(&["chain"]);
}

#[test]
fn a_leader_that_alone_loses_a_peer_takes_a_detour() {
    assert_paid_though_leaders_lose(&["relay-3"]);
}

#[test]
fn a_leader_that_alone_loses_the_towers_takes_a_detour() {
    assert_paid_though_leaders_lose(&["tower-0", "tower-1", "tower-2"]);
}

fn apart(nodes: &[&str], ms: u32) -> Vec<Value> {
    let pairs = nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to)));
    let delay = |(from, to)| json!({"t": 1000, "op": "delay", "from": from, "to": to, "ms": ms});
    let failover = json!({"t": 3000, "op": "kill", "node": "relay-1.leader"});
    pairs.filter(|(from, to)| from != to).map(delay).chain([failover]).collect()
}

#[test]
fn relays_that_are_600_ms_apart_get_a_new_link() {
    assert_paid_despite(apart(&["relay-0", "relay-1"], 600));
}

#[test]
fn replicas_that_are_700_ms_apart_serve() {
    assert_paid_despite(apart(&["relay-0.0", "relay-0.1", "relay-0.2"], 700));
}

/// Phone 0 has ordered `count` payments at `ordered_ms`, and wakes to one at 8 kbit/s.
fn assert_paid_on_a_narrow_link(count: u64, ordered_ms: i64) {
    let orders = (0..count).map(|n| with(pay(ordered_ms, n + 1, 0, 2 + n % 10), "amount", 10));
    let narrow = with(with(wake(10_000, 0), "kbit_s", 8), "rtt_ms", 300);
    let events =
        orders.chain((1..12).map(|phone| wake(0, phone))).chain([pay(1000, 0, 1, 0), narrow]);
    assert_paid_before_the_drain(
        &with(two_relays(12), "links", "packets"),
        events.collect(),
        1,
        45_000,
    );
}

#[test]
fn old_outcomes_do_not_keep_a_phone_on_a_narrow_link_from_being_paid() {
    assert_paid_on_a_narrow_link(500, -1);
}

#[test]
fn a_full_outbox_does_not_keep_a_phone_on_a_narrow_link_from_being_paid() {
    assert_paid_on_a_narrow_link(100, 0);
}

fn assert_backlog_is_paid_at_8_kbit_s(count: u64, faults: Vec<Value>, end_ms: i64) {
    let orders = (0..count).map(|id| with(pay(-1, id, 0, 1), "amount", 10));
    let events = orders.chain(faults).chain([with(wake(0, 1), "kbit_s", 8)]).collect();
    let world = with(with(two_relays(2), "links", "packets"), "penalty_window", 60);
    assert_paid_before_the_drain(&world, events, count, end_ms);
}

#[test]
fn a_backlog_on_a_narrow_link_is_paid_to_its_end() {
    assert_backlog_is_paid_at_8_kbit_s(60, Vec::new(), 50_000);
}

/// With no limit, its fourth batch has 33 payments, and a claim record of 4 kB.
#[test]
fn a_narrow_link_is_given_no_batch_whose_record_it_cannot_carry() {
    assert_backlog_is_paid_at_8_kbit_s(80, Vec::new(), 60_000);
}

/// The towers are cut off once they have given the height, and before the first claim.
#[test]
fn records_that_go_directly_do_not_jam_a_narrow_link() {
    let sides = json!([["relay-1"], ["tower-0", "tower-1", "tower-2"]]);
    let cut = json!({"t": 6000, "op": "partition", "sides": sides});
    assert_backlog_is_paid_at_8_kbit_s(20, vec![cut], 50_000);
}

#[test]
fn a_restored_payers_close_ends_once_its_tiny_holds_are_delivered() {
    let orders = (0..60).map(|id| with(pay(-1, id, 0, 1), "amount", 5));
    let restore = json!({"t": 1000, "op": "restart", "phone": 0, "disk": "empty"});
    let events = orders.chain([wake(0, 0), restore, wake(5000, 1)]).collect();
    let world = with(with(two_relays(2), "block_ms", 200), "penalty_window", 30);
    let report = play(&world, events, 25_000).read_json("out/report.json");
    assert_eq!(report["delivered"], 60);
    assert_eq!(report["drain_gave_up"], Value::Null, "the wallet stays closing");
}

/// At 8 kbit/s the link carries 120 kB by the end, which is over twice a diary and a backup of 100 payments.
fn assert_restored_before_the_drain(open_payments: u64, kbit_s: u32) {
    let orders = (0..open_payments).map(|id| with(pay(-1, id, 0, 1), "amount", 1000));
    let restore = json!({"t": 1000, "op": "restart", "phone": 0, "disk": "empty"});
    let events = orders.chain([restore, with(wake(2000, 0), "kbit_s", kbit_s)]).collect();
    let (world, end_ms) = (with(two_relays(2), "links", "packets"), 122_000);
    let opened = play(&world, events, end_ms).lines("opened");
    let is_restored = opened.iter().any(|it| it["phone"] == 0 && it["t"].as_i64() < Some(end_ms));
    assert!(is_restored, "the restored wallet gets no channel on the narrow link");
}

#[test]
fn a_restore_finishes_at_8_kbit_s_with_100_open_payments() {
    assert_restored_before_the_drain(100, 8);
}

#[test]
fn a_restore_finishes_at_8_kbit_s_with_one_open_payment() {
    assert_restored_before_the_drain(1, 8);
}

#[test]
fn control_a_restore_finishes_at_64_kbit_s_with_100_open_payments() {
    assert_restored_before_the_drain(100, 64);
}

#[test]
fn control_a_payee_is_paid_though_leaders_lose_what_they_can_spare() {
    assert_paid_though_leaders_lose(&["tower-0"]);
}

#[test]
fn control_relays_that_are_100_ms_apart_get_a_new_link() {
    assert_paid_despite(apart(&["relay-0", "relay-1"], 100));
}

#[test]
fn control_a_phone_on_a_narrow_link_is_paid() {
    assert_paid_on_a_narrow_link(1, 0);
}

/// Ten payees, as the losses are drawn by chance.
#[test]
#[ignore = "a known issue that passes if all ten are lucky; the simulator's `lossy_links` always shows it"]
fn a_real_slow_link_that_loses_packets_is_topped_up_and_paid_in_time() {
    let slow = |phone| with(with(wake(5000, phone), "rtt_ms", 3000), "loss_percent", 10);
    let events = (0..10).flat_map(|id| [pay(1000, id, 0, id + 1), slow(id + 1)]);
    let world = with(with(two_relays(11), "links", "packets"), "phone_inbound", 0);
    assert_paid_before_the_drain(&world, events.chain([wake(0, 0)]).collect(), 10, 40_000);
}

/// With no UDP, a greeting with ten letters needs full segments.
fn assert_paid_over_tcp(mtu: u32) {
    let narrow = with(with(wake(5000, 1), "udp", false), "mtu", mtu);
    let events = (0..10).map(|id| pay(1000, id, 0, 1)).chain([wake(0, 0), narrow]);
    let world = with(two_relays(2), "links", "packets");
    assert_paid_before_the_drain(&world, events.collect(), 10, 40_000);
}

#[test]
fn a_phone_with_only_tcp_is_paid_on_a_path_with_a_small_mtu() {
    assert_paid_over_tcp(1000);
}

#[test]
fn control_a_phone_with_only_tcp_is_paid() {
    assert_paid_over_tcp(1280);
}

/// The firewall passes new connections. The kernel drops all that comes on the old one, unacknowledged.
#[tokio::test]
async fn a_broadcast_takes_a_new_link_if_a_firewall_has_forgotten_the_old_one() {
    let folder = tempfile::TempDir::new().unwrap();
    let chain = Server::start(Config::new("127.0.0.1:0", folder.path())).await.unwrap();
    let (to, firewall) = (chain.address(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let client = ChainClient::new(firewall.local_addr().unwrap().to_string());
    let (opened, mut links) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = firewall.accept().await {
            opened.send(SockRef::from(&near).try_clone().unwrap()).unwrap();
            let mut far = TcpStream::connect(to).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let key = Secret([7; 32]).coin_key();
    let granted = client.faucet(vec![(key.public(), 50_000)]).await.unwrap()[0];
    let coin = Coin { outpoint: granted.outpoint, amount: granted.amount, key: key.public() };

    // In a socket's filter, this is "return 0".
    let drop_all = SockFilter::new(0x06, 0, 0, 0);
    links.recv().await.unwrap().attach_filter(&[drop_all]).unwrap();
    let answer = client.broadcast(vec![vec![recoin(&coin, &key, &[], 1, 0).unwrap()]]).await;
    assert!(answer.is_ok(), "the broadcast is given up: {answer:?}");
}

/// The chain reads nothing for a while, so its window fills and its kernel takes no more.
#[tokio::test]
async fn a_large_broadcast_keeps_its_link_to_a_chain_that_is_only_busy() {
    let folder = tempfile::TempDir::new().unwrap();
    let chain = Server::start(Config::new("127.0.0.1:0", folder.path())).await.unwrap();
    let (to, door) = (chain.address(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    SockRef::from(&door).set_recv_buffer_size(32 << 10).unwrap();
    let client = ChainClient::new(door.local_addr().unwrap().to_string());
    let (key, (pause, paused)) = (Secret([7; 32]).coin_key(), tokio::sync::oneshot::channel());
    let (resume, resumed) = tokio::sync::oneshot::channel();
    // It takes one link, and refuses any other.
    tokio::spawn(async move {
        let (mut near, _) = door.accept().await.unwrap();
        drop(door);
        let mut far = TcpStream::connect(to).await.unwrap();
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => return,
            _ = paused => resume.send(()).unwrap(),
        }
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
    });
    let granted = client.faucet(vec![(key.public(), 50_000)]).await.unwrap()[0];
    let coin = Coin { outpoint: granted.outpoint, amount: granted.amount, key: key.public() };
    let mut large = recoin(&coin, &key, &[], 1, 0).unwrap();
    large.input[0].witness.push([0; 20_000]);
    pause.send(()).unwrap();
    resumed.await.unwrap();
    let answer = client.broadcast(vec![vec![large]; 20]).await;
    assert!(answer.is_ok(), "the link is given up: {answer:?}");
}
