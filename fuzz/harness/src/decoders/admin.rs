//! Both ends of the admin interface, over this process's own loopback sockets.

use std::net::Ipv4Addr;
use std::sync::Arc;

use tallyfern_admin::http::{self, Answer, Handler, Request, StatusCode};
use tallyfern_admin::{
    Access, ChainStatus, Config, Disk, Ended, Ending, Endpoint, HeldBand, LeaderStatus, Network,
    Peer, RelayStatus, Role, Source, Status, Tally, TowerStatus, Trace,
};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{GroupId, Reference, RelayId, TowerId, directory};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::text::mistyped;
use super::{spoiled, support};
use crate::dice::Dice;
use crate::world::DIRECTORY;

const TOKEN: Secret = Secret([0x77; 32]);

pub fn run<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

struct Node(Role);

impl Source for Node {
    async fn status(&self) -> anyhow::Result<Role> {
        Ok(self.0.clone())
    }
}

/// Every request is answered, and none without the token is served.
pub fn request(dice: &mut Dice) -> Option<()> {
    let customer = format!("/customers/{}", support::sample_code());
    let path =
        dice.of(["/status", "/metrics", "/health", "/payments/0011-2233-4455-6677", &customer]);
    let token = "77".repeat(32);
    let headers = format!("HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n");
    let valid = format!("GET {path} {headers}\r\n");
    let request = if dice.one_in(4) {
        let body = mistyped(&DIRECTORY.signed_toml(&Secret([0; 32]).identity_key()), dice);
        let head = format!("POST /check-directory {headers}Content-Length: {}\r\n\r\n", body.len());
        [head.into(), body].concat()
    } else {
        // The tail ends any head, so the server never waits for more.
        [&spoiled(valid, dice)[..], b"\r\n\r\n.\r\n\r\n"].concat()
    };
    let (dir, node) = (TempDir::new().unwrap(), Node(roles()[dice.below(3)].clone()));
    let answer = run(async {
        let config = Config { token: Some(TOKEN), ..Config::default() };
        let server = tallyfern_admin::serve(config, dir.path(), node).await.unwrap();
        let mut stream = TcpStream::connect(&server.access.address).await.unwrap();
        stream.write_all(&request).await.ok()?;
        let mut status_line = [0; 12];
        Some(stream.read_exact(&mut status_line).await.map(|_| status_line))
    })?;
    let request = String::from_utf8_lossy(&request);
    let is_http_2 = request.trim_start().starts_with("PRI * HTTP/2");
    assert!(answer.is_ok() || is_http_2, "a request has no answer");
    let is_served = answer.ok()?.ends_with(b"200");
    assert!(!is_served || request.contains(&token), "a stranger is served");
    is_served.then_some(())
}

struct Recording(String);

impl Handler for Recording {
    async fn answer(&self, _: Request) -> Answer {
        http::answer(StatusCode::OK, "application/json", self.0.clone())
    }
}

/// A node that gives this answer to every request.
pub async fn node_that_says(text: String) -> (String, Endpoint) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(http::serve(listener, Arc::new(Recording(text))));
    (address.clone(), Endpoint::At(Access { address, token: TOKEN }))
}

/// An operator's tools ask a network in which the nodes of one role give a damaged answer.
pub fn answer(dice: &mut Dice) -> Option<()> {
    let disk = Disk { free_bytes: 5, total_bytes: 9 };
    let status = |role| {
        let version = "1".into();
        serde_json::to_string(&Status {
            directory_refusal: Some("refuses directory 2".into()),
            fsync_ms: 0,
            usage: Default::default(),
            features: Default::default(),
            version,
            run: 1,
            uptime_ms: 1,
            disk,
            damaged_stores: 0,
            fsyncs: 0,
            role,
        })
    };
    let mut texts = roles().map(|role| status(role).unwrap());
    let at = dice.below(3);
    if dice.one_in(4) {
        let ended = Some(Ended {
            amount: Some(2500),
            fee: Some(3),
            ending: Ending::RefundedInDoubt,
            height: 5,
        });
        texts[at] =
            serde_json::to_string(&Trace { height: Some(7), ended, ..Trace::default() }).ok()?;
    }
    texts[at] = String::from_utf8(mistyped(&texts[at], dice)).ok()?;
    run(async {
        let mut nodes = Vec::new();
        for text in texts {
            nodes.push(node_that_says(text).await);
        }
        let network = Network {
            former_chain: None,
            chain: vec![nodes[0].clone(); 3],
            groups: vec![(GroupId(0), vec![nodes[1].clone(); 2])],
            relays: vec![(RelayId(0), vec![nodes[2].clone(); 2])],
            places: Default::default(),
        };
        network.find_payment(Reference([0; 8])).await;
        let overview = network.overview().await;
        overview.reports().for_each(|it| _ = (it.problems(), overview.why_needed(&it.node)));
        overview.diagnosis.is_well().then_some(())
    })
}

fn roles() -> [Role; 3] {
    let chain = ChainStatus {
        directory_serial: None,
        height: 7,
        block_ms: Some(200),
        mempool_txs: 1,
        fee_rate: 1,
        block_slots: 2000,
        used_slots: 3,
        replica: None,
    };
    let tower = TowerStatus {
        diary_quota_percent: 0,
        chain_lacks_blocks: false,
        days_left: Some(400),
        id: TowerId(0),
        group: GroupId(0),
        directory_serial: 1,
        height: 7,
        is_fresh: true,
        is_writable: true,
        inherited_from: vec![TowerId(1)],
        is_refilled: true,
        was_refilled: true,
        is_salvaging: false,
        mates_unreached: Vec::new(),
        is_joining: false,
        has_witnesses: false,
        records: 1,
        record_bytes: 96,
        quota_bytes: 1 << 30,
        fullest_relay_bytes: 96,
        relay_quota_bytes: 1 << 29,
        fee_coins: Some(Tally::one(5)),
        open_cases: 1,
        case_blocks_left: Some(3),
        breaches: Default::default(),
    };
    let leader = LeaderStatus {
        is_fresh: true,
        replicas_in_step: 3,
        held: vec![HeldBand { within_blocks: 300, payments: Tally::one(5) }],
        peers: vec![Peer {
            relay: RelayId(1),
            is_linked: true,
            should_serve: true,
            open_trunks: 1,
            spare: 5,
            owed: 1,
        }],
        ..LeaderStatus::default()
    };
    let relay = RelayStatus {
        is_growing: false,
        moves: 0,
        mates_unreached: Vec::new(),
        is_cut_off_from_chain: false,
        chain_lacks_blocks: false,
        summons_blocks_left: None,
        id: RelayId(0),
        replica: 0,
        replicas: 3,
        directory_serial: 1,
        listed_as: directory::RelayStatus::Serving,
        height: 7,
        term: 1,
        is_recovering: false,
        is_damaged: false,
        is_refilling: false,
        replica_away: None,
        is_ready: true,
        awaits_chain: false,
        leader: Some(Box::new(leader)),
    };
    [Role::Chain(chain), Role::Tower(tower), Role::Relay(relay)]
}
