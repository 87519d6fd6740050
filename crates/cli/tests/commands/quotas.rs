//! A relay's quotas and its reserve are full of junk at every tower.

use std::fs;
use std::sync::Arc;

use tallyfern_net::{Dial, Event, Limits, Switchboard};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::diary::{
    DiaryKey, DiaryPage, DiaryRequest, MIN_PAGE_BYTES, PageId, PageUpload,
};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::envelope::{Envelope, Finding, PairKey, Record, RecordKind};
use tallyfern_wire::secrets::ServerSecrets;
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::{FromTower, RequestId, Ticket, ToTower};
use tallyfern_wire::{RelayId, Tag, codec, frame};

use crate::installing::files_in;
use crate::rig::{Rehearsal, Shell};

/// The smallest record and page of one more stranger, as the relay passes on those that are earned.
fn junk(relay: &ServerSecrets, tower: &TowerEntry, number: u32) -> [ToTower; 2] {
    let secret = Secret([7; 32]).derive("stranger", &[&number.to_le_bytes()]);
    let (tag, uploader) = (Tag(*secret.0.first_chunk().unwrap()), secret.link_key());
    let ticket = Ticket::new(RelayId(0), &relay.seed.identity_key(), tag, uploader.public());
    let record = Record { state: 0, kind: RecordKind::Penalty, bytes: vec![1; 96] };
    let parcel =
        Parcel::stamp(&secret.identity_key(), &ticket, RecordHash::START, vec![record], None);
    let pair_key = PairKey::new(&uploader, &tower.link_key, &tag).unwrap();
    let (Envelope { body, keys }, _) = Envelope::seal(secret, &parcel, &[pair_key]);
    let (diary, first) = (DiaryKey::new(secret), PageId::default());
    let page = DiaryPage::new(&diary, first, first, vec![1; MIN_PAGE_BYTES]);
    let upload = PageUpload { diary: diary.name(), page, marks: Vec::new() };
    let request = RequestId { session: 0, number };
    [
        ToTower::Upload { request, ticket: ticket.into(), key: keys[0], body, is_earned: true },
        ToTower::Diary(DiaryRequest::Write { request, ticket, is_earned: true, upload }.into()),
    ]
}

/// Until the tower has refused all of a batch.
async fn fill(relay: &ServerSecrets, tower: &TowerEntry) {
    const BATCH: u32 = 100;
    let (switchboard, mut events) = Switchboard::new();
    let link = switchboard.dial(Dial {
        addresses: vec![tower.address.clone()],
        own_key: Arc::new(relay.seed.link_key()),
        peer_key: tower.link_key,
        hello: Vec::new(),
        limits: Limits::servers(),
    });
    assert!(matches!(events.recv().await, Some(Event::Frame { .. })), "the tower greets");
    for first in (0..).step_by(BATCH as usize) {
        for number in first..first + BATCH {
            switchboard
                .send(link, junk(relay, tower, number).iter().flat_map(codec::encode).collect());
        }
        let mut answers = Vec::<FromTower>::new();
        while answers.len() < 2 * BATCH as usize {
            let Some(Event::Frame { bytes, .. }) = events.recv().await else { panic!("cut off") };
            answers.extend(frame::messages(&bytes).unwrap());
        }
        if answers.iter().all(|it| it.attestation.finding == Finding::Full) {
            return switchboard.close(link);
        }
    }
}

fn pay(shell: &Shell, [payer, payee]: [&str; 2]) {
    let received = || shell.statuses(payee).iter().filter(|it| *it == "received").count();
    let before = received();
    shell.ok(&format!("wallet pay -w {payer} {} 2500 --wait 90", shell.invoice(payee)));
    shell.sync_until(payee, |_| received() > before);
}

#[tokio::test(flavor = "multi_thread")]
async fn older_wallets_pay_collect_and_withdraw_after_strangers_have_filled_the_towers() {
    let shell = Rehearsal::plan("--block-ms 300 --relays 1");
    fs::write(shell.path("tallyfern-data/settings.toml"), "[tower]\nmax_relay_mib = 1").unwrap();
    shell.ok("deploy apply");
    for wallet in ["alice", "bob"] {
        shell.ok(&format!("wallet new -w {wallet} --wait 90"));
    }
    let files = files_in(&shell.path("tallyfern-data/hosts"));
    let file = |name| files.iter().find(|it| it.ends_with(name)).unwrap();
    let relay = ServerSecrets::load(Some(file("relay-0.0.secrets")), None).unwrap();
    for tower in &Directory::read(file("directory.toml"), None).unwrap().towers {
        fill(&relay, tower).await;
    }
    pay(&shell, ["alice", "bob"]);
    // Its splice waits until towers have the pages.
    let to = shell.ok("wallet deposit -w alice --offline");
    let to = to.split_whitespace().find(|it| it.starts_with("bcrt1")).unwrap();
    shell.ok(&format!("wallet withdraw -w bob 5000 {to} --wait 90"));
    pay(&shell, ["bob", "alice"]);
}
