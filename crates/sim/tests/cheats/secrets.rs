//! Promise 5: a search of all that relays and towers store, log and receive.

mod privacy;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bitcoin::hex::DisplayHex;
use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Party, World};
use tallyfern_wallet::{Direction, Expiry, Order};
use tallyfern_wire::envelope::{PairKey, Subject};
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Amount, codec};

use crate::scene::*;

const MEMO: &str = "school fees for the second term";
/// Long enough in every encoding not to turn up by chance.
const SUM: Amount = 7_654_321_987;
const BALANCE: Amount = 31_415_926_535;
const PAYEES_RELAY: Party = Party::Replica(1, 0);

/// Each party's bytes, as they were at any time.
type Seen = BTreeMap<Party, BTreeSet<Vec<u8>>>;

/// A name, and every form that it could take.
type Needle = (String, Vec<Vec<u8>>);

struct Search {
    world: World,
    received: Rc<RefCell<Seen>>,
    stored: Seen,
}

fn bytes(name: &str, raw: &[u8]) -> Needle {
    let list = format!("{raw:?}");
    let reversed: Vec<_> = raw.iter().rev().copied().collect();
    let texts = [&reversed, raw].map(|it| [it.to_lower_hex_string(), it.to_upper_hex_string()]);
    let texts = texts.into_iter().flatten().chain([list[1..list.len() - 1].to_owned()]);
    (name.into(), texts.map(String::into_bytes).chain([raw.to_vec(), reversed.clone()]).collect())
}

fn amount(name: &str, amount: Amount) -> Needle {
    let (little, big) = (amount.to_le_bytes()[..5].to_vec(), amount.to_be_bytes()[3..].to_vec());
    let texts = [format!("{amount}"), format!("{amount:x}")].map(String::into_bytes);
    (name.into(), texts.into_iter().chain([little, big, codec::encode(&amount)]).collect())
}

impl Search {
    fn new() -> Self {
        let (phone_balance, phone_room, trunk_balance) = (BALANCE, 2 * SUM, 20 * SUM);
        let shape = tallyfern_sim::Shape { phone_balance, phone_room, trunk_balance, ..shape(2) };
        let mut world = World::without_channels(shape);
        let received = Rc::<RefCell<Seen>>::default();
        let log = received.clone();
        world.tap(move |frame, env| {
            let mut log = log.borrow_mut();
            let seen = log.entry(frame.to).or_default();
            seen.insert(frame.bytes.clone());
            // A tower also reads what is sealed to it.
            if let (Party::Tower(_), Party::Replica(..) | Party::Phone(_)) = (frame.to, frame.from)
            {
                for message in frame.messages() {
                    let ToTower::Upload { ticket, key, body, .. } = message else { continue };
                    let own = env.shape.seed_of(frame.to).link_key();
                    let pair = PairKey::new(&own, &ticket.uploader, &ticket.tag).unwrap();
                    let records = pair.open(&Subject::of_body(&body), &key, &body);
                    seen.extend(records.map(|records| codec::encode(&records)));
                }
            }
            Action::Pass
        });
        [PAYER, PAYEE].into_iter().for_each(|phone| world.open(phone));
        let mut search = Self { world, received, stored: Seen::new() };
        search.run_for(12_000);
        [PAYER, PAYEE].into_iter().for_each(|phone| search.world.sleep(phone));
        search
    }

    /// Copies the stores more often than a round trip, so that passing records are seen too.
    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 20 {
            self.world.run_for(20);
            for party in self.world.env.shape.servers() {
                let pairs: Vec<_> = match party {
                    Party::Tower(tower) => Vec::from_iter(self.world.tower_store(tower).contents()),
                    _ => Vec::from_iter(self.world.replica_state(party).scan(&[]).map(|pair| {
                        pair.map(|(key, value)| (key.to_vec(), value.to_vec())).unwrap()
                    })),
                };
                let entries = pairs.into_iter().map(|(key, value)| [key, value].concat());
                self.stored.entry(party).or_default().extend(entries);
            }
        }
    }

    fn visit(&mut self, phone: usize, duration_ms: u64) {
        self.world.wake(phone);
        self.run_for(duration_ms);
        self.world.sleep(phone);
    }

    fn pay(&mut self) {
        let (invoice, expiry) = (self.world.wallet(PAYEE).invoice(), Expiry::After(FAR));
        let order = Order { id: 0, invoice, amount: SUM, memo: MEMO.into(), expiry };
        self.world.with_wallet(PAYER, |wallet| wallet.pay(order)).unwrap();
        self.visit(PAYER, 1500);
    }

    /// Where any of `parties` has had any of `needles`.
    fn find(&self, parties: &[Party], needles: &[Needle]) -> BTreeSet<String> {
        let (received, mut found) = (self.received.borrow(), BTreeSet::new());
        for party in parties {
            let lines = self.world.env.history.logs.iter().filter(|it| it.party == *party);
            let logged = lines.map(|it| it.what.clone().into_bytes()).collect();
            for (place, all) in
                [("stores", &self.stored[party]), ("receives", &received[party]), ("logs", &logged)]
            {
                let has = |form: &Vec<u8>| {
                    all.iter().any(|it| it.windows(form.len()).any(|window| window == form))
                };
                let names = needles.iter().filter(|(_, forms)| forms.iter().any(has));
                found.extend(names.map(|(name, _)| format!("{party:?} {place} {name}")));
            }
        }
        found
    }

    fn never_known(&self) -> Vec<Needle> {
        let secret = codec::encode(&payment_secret(&self.world, PAYER, 0));
        vec![bytes("the secret", &secret), bytes("the memo", MEMO.as_bytes())]
    }

    fn preimage(&self) -> Needle {
        bytes("the preimage", &payment_secret(&self.world, PAYER, 0).preimage().0)
    }

    fn phone_id(&self, phone: usize) -> Needle {
        let seed = self.world.env.shape.seed_of(Party::Phone(phone));
        bytes("a phone's id", &seed.link_key().public().0)
    }

    fn channel_contents(&self) -> Vec<Needle> {
        let secret = payment_secret(&self.world, PAYER, 0);
        let mut all = vec![self.preimage(), bytes("the hash", &secret.preimage().hash().0)];
        all.extend([SUM, BALANCE, 2 * SUM].map(|it| amount("an amount", it)));
        for phone in [PAYER, PAYEE] {
            let channel = own_channel(&self.world, phone);
            let (terms, balances) = (channel.terms(), channel.state().balances);
            let keys = [terms.keys.host, terms.keys.guest, terms.funding_key];
            all.extend(keys.map(|key| bytes("a channel key", &key.0)));
            all.extend(
                [terms.capacity, balances.host, balances.guest].map(|it| amount("an amount", it)),
            );
            all.extend([bytes("the funding", terms.funding.txid.as_ref()), self.phone_id(phone)]);
            all.extend(channel.their_secret(0).map(|it| bytes("a revocation secret", &it.0)));
        }
        all
    }
}

#[test]
fn relays_and_towers_learn_no_secret_and_no_preimage_before_its_reveal() {
    let mut search = Search::new();
    let servers = search.world.env.shape.servers();
    search.pay();
    // One tower gets the envelope through the relay, and none directly.
    search.world.partition(&[&[Party::Phone(PAYEE)], &TOWERS]);
    search.world.tap(|frame, _| match frame.messages().first() {
        Some(ToTower::Upload { .. })
            if TOWERS[1..].contains(&frame.to) && frame.from == PAYEES_RELAY =>
        {
            Action::Drop
        }
        _ => Action::Pass,
    });
    search.visit(PAYEE, 1500);
    assert!(shows(&search.world, PAYEE, is_pending));
    let needles = [search.never_known(), vec![search.preimage()]].concat();
    assert_eq!(search.find(&servers, &needles), BTreeSet::new());

    search.world.heal();
    search.visit(PAYEE, 8000);
    search.visit(PAYER, 1500);
    assert_eq!(search.world.wallet(PAYEE).balance().spendable, BALANCE + SUM);
    assert_eq!(search.find(&servers, &search.never_known()), BTreeSet::new());
    assert_eq!(search.find(&TOWERS, &search.channel_contents()), BTreeSet::new());
    assert_eq!(search.find(&[RELAY], &[search.phone_id(PAYEE)]), BTreeSet::new());
    assert_eq!(search.find(&[PAYEES_RELAY], &[search.phone_id(PAYER)]), BTreeSet::new());
}

#[test]
fn the_search_finds_what_a_relay_does_know_and_a_planted_leak_in_each_place() {
    let mut search = Search::new();
    search.pay();
    search.visit(PAYEE, 1500);
    for needle in search.channel_contents().chunks(1).filter(|it| it[0].0 != "a revocation secret")
    {
        assert!(!search.find(&[RELAY, PAYEES_RELAY], needle).is_empty(), "{}", needle[0].0);
    }

    let secret = payment_secret(&search.world, PAYER, 0);
    search.world.wake(PAYER);
    search.run_for(500);
    let leak = ToRelay::Decline(codec::decode(&codec::encode(&secret)).unwrap());
    let (env, phone) = (&mut search.world.env, Party::Phone(PAYER));
    env.send(env.connection(phone, RELAY).unwrap(), codec::encode(&leak));
    // Whatever a node logs while it runs is put down to it.
    let logged = codec::encode(&secret);
    search.world.tap(move |frame, _| {
        if frame.from == RELAY {
            tracing::debug!(secret = ?logged, "careless");
        }
        Action::Pass
    });
    say(&mut search.world.env, phone, RELAY, &ToRelay::Ping);
    let writes = [(b"leak".to_vec(), Some(MEMO.as_bytes().to_lower_hex_string().into_bytes()))];
    tallyfern_tower::Store::write(search.world.tower_store(2), &writes.into()).unwrap();
    search.run_for(500);
    let expected =
        ["relay-0.0 logs the secret", "relay-0.0 receives the secret", "tower-2 stores the memo"];
    let servers = search.world.env.shape.servers();
    assert_eq!(search.find(&servers, &search.never_known()), expected.map(String::from).into());
}

#[test]
fn labels_backups_and_a_restore_give_away_no_secret_and_no_key_of_a_phone() {
    let mut search = Search::new();
    let servers = search.world.env.shape.servers();
    search.pay();
    let (mut secrets, preimage) = (search.never_known(), [search.preimage()]);
    // A restore closes the old channel, which anyone can then read on chain.
    assert_eq!(search.find(&TOWERS, &search.channel_contents()), BTreeSet::new());
    let mut contents = Vec::new();
    let hash = payment_secret(&search.world, PAYER, 0).preimage().hash();
    let told = overhear(&mut search.world, (RELAY, Party::Phone(PAYER)));
    for phone in [PAYER, PAYEE] {
        let old = own_channel(&search.world, phone);
        let seed = search.world.env.shape.seed_of(Party::Phone(phone));
        lose_phone(&mut search.world, phone);
        search.visit(phone, 12_000);
        let new = search.world.wallet(phone).channel().unwrap().clone();
        assert_ne!(new.terms(), old.terms());
        secrets.push(bytes("the token", &seed.derive("refund token", &[&hash.0]).0));
        secrets.push(bytes("a seed", &seed.0));
        secrets.push(bytes("a live secret", &new.last_secret().0));
        for keys in [old.keys(), new.keys()] {
            let keys = [keys.signing_secret(), keys.uploader_secret()];
            secrets.extend(keys.map(|key| bytes("a private key", &key.0)));
        }
        contents.push(bytes("the new funding", new.terms().funding.txid.as_ref()));
        contents.push(bytes("the new channel key", &new.terms().keys.guest.0));
        if phone == PAYER {
            assert_eq!(search.find(&servers, &preimage), BTreeSet::new());
        }
    }
    assert_eq!(search.find(&servers, &secrets), BTreeSet::new());
    assert_eq!(search.find(&TOWERS, &contents), BTreeSet::new());

    // The memo did come back, and the label that carried it was among what was searched.
    let mut payments = search.world.env.phone_stores[PAYER].payments.values();
    assert!(
        payments.any(|it| matches!(&it.direction, Direction::Outgoing(sent) if sent.memo == MEMO))
    );
    let backup = first_backup(&told.borrow());
    let label = bytes("the label", &backup.unwrap().channels[0].sent[0].label);
    let expected = ["relay-0.0 receives the label", "relay-0.0 stores the label"];
    assert_eq!(search.find(&servers, &[label]), expected.map(String::from).into());
}
