//! The registrar's code, files, HTTP interface and look-ups.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use serde_json::{Value, json};
use tallyfern_net::datagram::Outlook;
use tallyfern_net::{Dial, Event, Limits, Reservations, Switchboard, own_loopback};
use tallyfern_registrar::{Folder, NewEntry, PassChange};
use tallyfern_wire::checkpoint::{self, Advance};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::pass::WalletId;
use tallyfern_wire::registrar::{Listed, NumberAnswer, NumbersAsked, Registrar};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;

use super::admin::run;
use super::spoiled;
use super::text::{mistyped, reread};
use crate::dice::Dice;
use crate::forge::Language;
use crate::plot::FORGE;
use crate::world::{DIRECTORY, KEYS, POLICY, REGISTRAR_SEED, Who};

const NUMBERS: [&str; 4] = ["0712345678", "+254 712-345 679", "523456", "٠٧١٢٣٤٥٦٧٨"];
const MAX_CALLS: usize = 12;

fn listed_registrar() -> &'static Registrar {
    POLICY.registrar.as_ref().unwrap()
}

fn wallet_id() -> String {
    WalletId(KEYS.links[&Who::Phone(0)]).to_string()
}

pub fn new_folder(directory: &Directory, address: &str) -> (TempDir, Folder) {
    let (dir, signed) =
        (TempDir::new().unwrap(), directory.signed(&Secret([0; 32]).identity_key()));
    let folder = Folder::create(dir.path(), &signed, address, listed_registrar().dialling.clone());
    (dir, folder.unwrap())
}

/// The registrar's, or a wallet's id.
pub fn code(dice: &mut Dice) -> Option<()> {
    if dice.one_in(2) {
        let id: WalletId = reread(&spoiled(wallet_id(), dice))?;
        assert_eq!(id.to_string(), wallet_id(), "a changed id is taken");
    } else {
        let read: Registrar = reread(&spoiled(listed_registrar().to_string(), dice))?;
        assert_eq!(&read, listed_registrar(), "a changed code is taken");
    }
    Some(())
}

/// One of its files is damaged, or one value in its book.
pub fn folder(dice: &mut Dice) -> Option<()> {
    let (dir, folder) = new_folder(&DIRECTORY, "127.0.0.1:7440");
    let (mut book, holder) = (folder.book().unwrap(), KEYS.links[&Who::Phone(0)]);
    let (number, invoice) = (book.number(NUMBERS[0]).unwrap(), KEYS.invoices[0].to_string());
    let entry = [(number, NewEntry { invoice, name: "Tea".into(), ..NewEntry::default() })];
    let change = [(holder, PassChange { tier: Some("firm".into()), is_suspended: None })];
    book.put_all(&entry).and_then(|_| book.put_passes(&change, &POLICY.passes)).unwrap();
    drop(book);
    let path = dir.path().join(dice.of(["registrar.toml", "key", "directory.toml", "numbers.db"]));
    match fs::read_to_string(&path) {
        Ok(text) => fs::write(&path, mistyped(&text, dice)).unwrap(),
        Err(_) => spoil_value(&rusqlite::Connection::open(path).unwrap(), dice),
    }
    let folder = Folder::open(dir.path()).ok()?;
    let (code, directory, mut book) = (folder.entry(), folder.directory(), folder.book().ok()?);
    let reads = [book.wallet(NUMBERS[0]).is_ok(), book.pass(holder, &DIRECTORY).is_ok()];
    let writes = [book.put_all(&entry).is_ok(), book.put_passes(&change, &POLICY.passes).is_ok()];
    (code.is_ok() && directory.is_ok() && reads == [true; 2] && writes == [true; 2]).then_some(())
}

fn spoil_value(book: &rusqlite::Connection, dice: &mut Dice) {
    let (bytes, number) = (spoiled(KEYS.invoices[0].to_bytes(), dice), dice.amount().cast_signed());
    let changes: [(&str, &dyn rusqlite::ToSql); 5] = [
        ("UPDATE numbers SET invoice = ?", &bytes),
        ("UPDATE numbers SET name = CAST(? AS TEXT)", &bytes),
        ("UPDATE numbers SET lookups_a_day = ?", &number),
        ("UPDATE passes SET tier = ?", &number),
        ("INSERT INTO seats SELECT holder, 0, 0, ?, 0, 1, 0 FROM passes", &bytes),
    ];
    let (statement, value) = dice.of(changes);
    book.execute(statement, [value]).unwrap();
}

/// The operator's systems and phones call a registrar. Each call over HTTP is answered, and not with
/// a fault of the server's. A sound look-up is answered after any other.
pub fn calls(dice: &mut Dice) -> Option<()> {
    run(async {
        // The chain's address leads here, and the relays' to stand-ins, so it dials nobody else.
        let deaf = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (chain, later) = (deaf.local_addr().unwrap().to_string(), (&*POLICY).into());
        let mut ports = Reservations::default();
        let address = ports.any_on(own_loopback()).unwrap().to_string();
        let mut directory = Directory { chain, later, ..Directory::clone(&DIRECTORY) };
        let mut witnesses = JoinSet::new();
        for relay in &mut directory.relays {
            let (switchboard, events) = Switchboard::new();
            let key = Arc::new(Who::Relay(relay.id.0.into()).seed().link_key());
            let bound = switchboard.listen("127.0.0.1:0", key, |_| Some(Limits::servers())).await;
            relay.addresses = vec![bound.unwrap().to_string()];
            witnesses.spawn(take_checkpoints(switchboard, events));
        }
        let (dir, folder) = new_folder(&directory, &address);
        let listed_key = String::from_iter(REGISTRAR_SEED.0.map(|it| format!("{it:02x}")));
        fs::write(dir.path().join("key"), listed_key).unwrap();
        let token = fs::read_to_string(dir.path().join("token")).unwrap();
        let started = tallyfern_registrar::start(&folder, (Ipv4Addr::LOCALHOST, 0).into());
        let (http, work) = started.await.unwrap();
        let registrar = folder.entry().unwrap();
        let callers = async {
            let mut is_any_taken = false;
            for _ in 0..MAX_CALLS {
                is_any_taken |= call(http, token.trim(), dice).await;
            }
            let numbers = NUMBERS.map(|it| registrar.dialling.read(it).unwrap()).into();
            let sound = codec::encode(&NumbersAsked { numbers });
            let odd = FORGE.invent(Language::of::<NumbersAsked>(), dice).unwrap_or_default();
            look_up(&registrar, spoiled(if dice.one_in(2) { odd } else { sound.clone() }, dice))
                .await;
            let answers = look_up(&registrar, sound).await.expect("a look-up has no answer");
            assert_eq!(answers.len(), NUMBERS.len());
            is_any_taken.then_some(())
        };
        tokio::select! {
            ended = work => panic!("the registrar has ended: {ended:?}"),
            is_taken = callers => is_taken,
        }
    })
}

/// As a relay does. It says nothing of passes.
async fn take_checkpoints(switchboard: Switchboard, mut events: Receiver<Event>) {
    while let Some(event) = events.recv().await {
        match event {
            Event::Accepted { connection, hello, .. } if hello == checkpoint::HELLO => {
                switchboard.send(connection, Vec::new())
            }
            Event::Frame { connection, bytes } => {
                let Advance { to, .. } = codec::decode(&bytes).unwrap();
                switchboard.send(connection, codec::encode(&Some(to)));
            }
            _ => {}
        }
    }
}

/// Tells whether it has stored something new.
async fn call(address: SocketAddr, token: &str, dice: &mut Dice<'_>) -> bool {
    let text = |valid: &str, dice: &mut Dice| match dice.one_in(6) {
        true => String::from_utf8_lossy(&spoiled(valid, dice)).into_owned(),
        false => valid.to_owned(),
    };
    let invoice = KEYS.invoices[dice.below(2)].to_string();
    let (table, key, entry) = if dice.one_in(2) {
        let (invoice, name) = (text(&invoice, dice), text("Café d'Or", dice));
        let (limit, replace) = (dice.one_in(4).then(|| dice.amount()), dice.one_in(2));
        let entry =
            json!({"invoice": invoice, "name": name, "lookups_a_day": limit, "replace": replace});
        ("numbers", text(dice.of(NUMBERS), dice), entry)
    } else {
        let tier = dice.of([Some("basic"), Some(" FIRM"), Some("gold"), None]);
        let entry = json!({"tier": tier, "is_suspended": dice.of([None, Some(true), Some(false)])});
        ("passes", text(dice.of([&wallet_id(), &invoice, NUMBERS[0]]), dice), entry)
    };
    let escaped = String::from_iter(key.bytes().map(|it| format!("%{it:02x}")));
    let (line, body) = match dice.of(["PUT", "PUT", "GET", "DELETE", "POST"]) {
        "POST" => (format!("POST /v1/{table}"), Value::from_iter([(key, entry)])),
        method => (format!("{method} /v1/{table}/{escaped}"), entry),
    };
    let body = text(&body.to_string(), dice);
    let head = format!("authorization: Bearer {token}\r\ncontent-length: {}", body.len());
    let request =
        format!("{line} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n{head}\r\n\r\n{body}");
    let (mut stream, mut status) = (TcpStream::connect(address).await.unwrap(), *b"HTTP/1.1 500");
    stream.write_all(request.as_bytes()).await.unwrap();
    _ = stream.read_exact(&mut status).await;
    assert!(status[9] != b'5', "{line} {body} is not answered");
    status.ends_with(b"201")
}

async fn look_up(registrar: &Registrar, hello: Vec<u8>) -> Option<Vec<NumberAnswer>> {
    let (switchboard, mut events) = Switchboard::new();
    let dial = Dial {
        addresses: vec![registrar.address.clone()],
        own_key: Arc::new(Who::Phone(0).seed().link_key()),
        peer_key: registrar.link_key,
        hello,
        limits: Limits::phones(),
    };
    switchboard.dial_by_datagram(dial, Outlook::default());
    let Event::Frame { bytes, .. } = events.recv().await? else { return None };
    Some(codec::decode(&bytes).expect("the registrar's answer can be read"))
}

/// As a phone reads them. Whoever has the registrar's key can list any number.
pub fn number_answers(dice: &mut Dice) -> Option<()> {
    let (key, invoice) = (REGISTRAR_SEED.identity_key(), KEYS.invoices[0].to_bytes());
    let invoice = if dice.one_in(4) { spoiled(invoice, dice) } else { invoice };
    let listed =
        Listed::new(&key, (FORGE.value(dice)?, "Tea".parse().unwrap()), invoice, dice.amount());
    let valid = codec::encode(&vec![NumberAnswer::Listed(listed.into()), NumberAnswer::OverLimit]);
    let bytes = if dice.one_in(2) { spoiled(valid, dice) } else { valid };
    let answers: Vec<NumberAnswer> = codec::decode_padded(&bytes).ok()?;
    let NumberAnswer::Listed(listed) = answers.first()? else { return None };
    let invoice = listed.open().ok()?;
    assert_eq!(invoice.payee, KEYS.invoices[0].payee, "a changed invoice is taken");
    let listing = invoice.listing()?;
    listed_registrar().dialling.read(&listing.number().to_string()).ok()?;
    listing.name().fits(&String::from_utf8_lossy(&spoiled("tea", dice))).then_some(())
}
