//! One phone's keys, a payment to itself, and the channel and tower records that carry it.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use serde::Serialize;
use serde_json::{Value, json};
use tallyfern_channel::tx::Farewell;
use tallyfern_channel::{Basis, Channel, ChannelKeys, Draft, Stake, records};
use tallyfern_wire::channel::{Changes, ChannelKind, ClaimLock, Lock, Open, Side};
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::directory::{Directory, FeeRate, RelayEntry, RelayStatus, TowerEntry};
use tallyfern_wire::envelope::{Envelope, Finding, GatedReveal, PairKey, Record, RecordKind};
use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::payment::{Face, Note, Notice, PaymentSecret};
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{GroupId, Preimage, RefundToken, RelayId, TowerId, codec};

use super::assert_published;
use crate::phone::Words;
use crate::records::coins::payout_secret;
use crate::records::home::uploader;
use crate::{Setup, Wallet};

const WORDS: &str = "legal winner thank year wave sausage worth useful legal winner thank yellow";
const AUTHORITY: Secret = Secret([1; 32]);
const RELAY: Secret = Secret([2; 32]);
const EPHEMERAL: Secret = Secret([3; 32]);
const ENVELOPE_KEY: Secret = Secret([4; 32]);
const REVEAL_KEY: Secret = Secret([5; 32]);
const INDEX: u32 = 1;
const CHANNEL_SEED: Secret = Secret([6; 32]);
const PENALTY_WINDOW: u16 = 1800;

fn encoded(value: &impl Serialize) -> String {
    hex::encode(codec::encode(value))
}

pub(crate) fn directory() -> Directory {
    let tower = |id| TowerEntry {
        id: TowerId(id),
        group: GroupId(0),
        link_key: Secret([10 + id as u8; 32]).link_key().public(),
        address: format!("tower{id}.example:7000"),
    };
    let relay = RelayEntry {
        id: RelayId(0),
        link_key: RELAY.link_key().public(),
        identity_key: RELAY.identity_key().public(),
        addresses: vec!["relay.example:7000".into()],
        fee: FeeRate { base: 1, parts_per_million: 1000 },
        status: RelayStatus::Serving,
    };
    Directory {
        authority: AUTHORITY.identity_key().public(),
        serial: 1,
        chain: "chain.example:7000".into(),
        block_ms: 2000,
        penalty_window: PENALTY_WINDOW,
        group_changes: Vec::new(),
        margins: Default::default(),
        currency: None,
        features: Default::default(),
        rotations: Default::default(),
        treasury: Default::default(),
        later: Default::default(),
        relays: vec![relay],
        towers: (0..3).map(tower).collect(),
    }
}

fn payment(wallet: &Wallet) -> (Face, Preimage, Value) {
    let (ephemeral, payee) = (DhKey::new(EPHEMERAL), wallet.invoice().payee);
    let secret = PaymentSecret::for_payer(&ephemeral, &payee).unwrap();
    let face = Face { hash: secret.preimage().hash(), amount: 2500, expiry: 50_000 };
    let note = Note::new(RefundToken([9; 32]).hash(), "chai ☕".into());
    let to = (&RELAY.link_key().public(), &payee.phone, &payee.identity_key);
    let (notice, spare) = Notice::seal(&ephemeral, &secret, to, &face, &note).unwrap();
    let vectors = json!({
        "ephemeral secret": EPHEMERAL,
        "face": face,
        "note": note,
        "preimage": secret.preimage(),
        "release token": secret.release_token(),
        "notice": encoded(&notice),
        "spare": spare,
        "letter": encoded(&notice.open(&RELAY.link_key(), face).unwrap().1),
    });
    (face, secret.preimage(), vectors)
}

/// The host's channel and the guest's.
fn opening(seed: &Secret) -> ([Channel; 2], Value) {
    let stake = |keys, owner: &Secret, balance, byte| {
        let coin = (OutPoint::new(Txid::from_byte_array([byte; 32]), 1), 500_000, owner.coin_key());
        Stake::new(keys, balance, vec![coin], owner.coin_key().public())
    };
    let guest =
        stake(ChannelKeys::with_signer(CHANNEL_SEED, payout_secret(seed, INDEX)), seed, 100_000, 7);
    let host = stake(ChannelKeys::new(RELAY), &RELAY, 200_000, 8);
    let basis = Basis { kind: ChannelKind::Phone, penalty_window: PENALTY_WINDOW, splice: None };
    let contribution = guest.contribution.clone();
    let (host, accept) = Draft::accept(basis, host, contribution.clone()).unwrap();
    let (guest, commit) = Draft::commit(basis, guest, accept.clone()).unwrap();
    let (host, fund) = host.fund(commit.clone()).unwrap();
    let (guest, tx) = guest.sign(fund.clone()).unwrap();
    let (channel, payout) = (&guest.channel, seed.coin_key().public());
    let farewell = Farewell::new(channel.terms(), channel.state(), &payout).unwrap();
    let (tag, uploader) = (channel.terms().tag(), uploader(channel.keys()));
    let vectors = json!({
        "index": INDEX,
    "channel seed": encoded(&CHANNEL_SEED),
        "guest's contribution": encoded(&contribution),
        "accept": encoded(&accept),
        "commit": encoded(&commit),
        "fund": encoded(&fund),
        "signed": encoded(&Open::Signed(tx)),
        "ticket": encoded(&Ticket::new(RelayId(0), &RELAY.identity_key(), tag, uploader)),
        "digest of a friendly close to the coin key": hex::encode(farewell.digest()),
    });
    ([host.channel, guest.channel], vectors)
}

/// Adds a hold and a claim lock. The steps come from the host and the guest in turn.
fn update(channels: &mut [Channel; 2], Face { hash, amount, expiry }: Face) -> Vec<String> {
    let changes = Changes {
        added: vec![Lock { hash, amount: amount + 3, expiry, offered_by: Side::Guest }],
        claims: vec![ClaimLock {
            hashes: vec![hash],
            amount,
            timeout: expiry - 15,
            window: 900,
            is_waivable: false,
        }],
        ..Changes::default()
    };
    let (mut next, mut steps) = (channels[0].propose(changes, None).ok(), Vec::new());
    while let Some(step) = next {
        steps.push(encoded(&step));
        next = channels[steps.len() % 2].receive(step, |_| Ok(())).unwrap().reply;
    }
    steps
}

fn towers([host, guest]: &[Channel; 2], preimage: Preimage) -> Value {
    let (terms, state, key) = (guest.terms(), guest.state(), guest.keys().signer());
    let penalty = records::penalty_record(terms, state, key, Side::Guest, &host.last_secret());
    let claim = records::claim_record(terms, guest.publishable(), key, &[preimage]).unwrap();
    let deadline = directory().margins.payee_deadline(&state.claims[0]);
    let records = [(RecordKind::Penalty, penalty), (RecordKind::Claim { deadline }, claim)]
        .map(|(kind, bytes)| Record { state: state.number, kind, bytes });
    let uploader = DhKey::new(guest.keys().uploader_secret());
    let pair = |tower: &TowerEntry| PairKey::new(&uploader, &tower.link_key, &terms.tag()).unwrap();
    let pairs: Vec<_> = directory().towers.iter().map(pair).collect();
    let ticket = Ticket::new(RelayId(0), &RELAY.identity_key(), terms.tag(), uploader.public());
    let ([penalty, _], stamp_key) = (records.clone(), records::stamp_signer(terms, key));
    let (live, gate) =
        ((guest, guest.publishable()), (stamp_key.public(), RecordHash::START, &pairs[..]));
    let claim = records::gated_claim_record(live, &[preimage], directory().margins, gate);
    let parcel = Parcel::stamp(&stamp_key, &ticket, RecordHash::START, vec![penalty], claim);
    let (envelope, subject) = Envelope::seal(ENVELOPE_KEY, &parcel, &pairs);
    let shares: Vec<_> = pairs.iter().map(|pair| pair.share(&subject)).collect();
    let attestation = pairs[0].attest(&subject, 7000, Finding::Good, 2);
    json!({
        "records of state 1": encoded(&records.to_vec()),
        "funding": encoded(&terms.funding),
        "host key": terms.keys.host,
        "parcel": encoded(&parcel),
        "envelope key": ENVELOPE_KEY,
        "envelope": encoded(&envelope),
        "attestation of tower 0": encoded(&attestation),
        "reveal key": REVEAL_KEY,
        "gated reveal": encoded(&GatedReveal::seal(REVEAL_KEY, &[preimage], &shares)),
    })
}

#[test]
fn keys_seals_signatures_and_records_are_as_published() {
    let seed = WORDS.parse::<Words>().unwrap().seed();
    let setup = Setup { directory: Arc::new(directory()), seed, entropy: seed };
    let wallet = Wallet::new(setup, RelayId(0));
    let (face, preimage, payment) = payment(&wallet);
    let (mut channels, opening) = opening(&seed);
    let steps = update(&mut channels, face);
    let forwarding = Forwarding::new(&seed.identity_key(), RelayId(0), RelayId(1), 1);
    let mut vectors = json!({
        "phone": {
            "words": WORDS,
            "seed": seed,
            "directory": encoded(&directory().signed(&AUTHORITY.identity_key())),
            "invoice": wallet.invoice().to_string(),
            "forwarding": encoded(&forwarding),
            "bucket": encoded(&forwarding.bucket()),
        },
        "payment": payment,
        "opening": opening,
        "update": { "steps": steps, "mirror": hex::encode(channels[0].mirror()) },
        "towers": towers(&channels, preimage),
    });
    // Another crate of the workspace could switch serde_json to keeping the order.
    vectors.sort_all_objects();
    assert_published("wire-vectors.json", &format!("{vectors:#}\n"));
}
