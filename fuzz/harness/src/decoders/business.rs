//! What a business gives its wallet: spreadsheets, and calls to the daemon.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use serde_json::{Value, json};
use tallyfern_serve::sheet::{self, Stated};
use tallyfern_serve::tokens::Token;
use tallyfern_serve::{Access, Daemon, Office};
use tallyfern_wallet::phone::{Address, FolderKeystore, Key, Phone};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{PaymentHash, RelayId};
use tempfile::TempDir;
use tokio::sync::oneshot;

use super::spoiled;
use crate::dice::Dice;
use crate::world::{DIRECTORY, KEYS, Who};

const NUMBERS: [&str; 14] = [
    "25",
    "1250.50",
    "1.250,50",
    "\"1,250.50\"",
    "1\u{a0}250",
    "25.50 KES",
    "KES 1",
    "٢٥",
    "-1",
    "1e3",
    "0",
    "",
    "18446744073709551615",
    "184467440737095516.15",
];

fn now_and_then_spoiled(text: String, dice: &mut Dice) -> String {
    if dice.one_in(4) { String::from_utf8_lossy(&spoiled(text, dice)).into() } else { text }
}

/// A sheet that is taken has the total that its payer has stated.
pub fn sheet(dice: &mut Dice) -> Option<()> {
    let mark = dice.of(["", ".", ","]).parse().ok();
    let (total, currency) = (dice.one_in(4).then_some(2500), dice.of(["KES:2", "UGX:0", ""]));
    let amount = dice.of(["amount (KES)", "Amount", "amount (units)", "amount_kes"]);
    let (delimiter, columns) = (dice.of([",", ";", "\t", "|"]), 2 + dice.below(4));
    let mut rows = vec![["invoice", amount, "name", "memo", "currency"]];
    for _ in 0..=dice.below(5) {
        let (invoice, name) =
            (dice.of(["@", "@", "@?amount=2500"]), dice.of(["A", "\"B, \"\"C\"", ""]));
        rows.push([invoice, dice.of(NUMBERS), name, dice.of(NUMBERS), dice.of(["KES", ""])]);
    }
    rows.extend(dice.one_in(3).then(|| ["Total", dice.of(NUMBERS), "", "", ""]));
    let rows = Vec::from_iter(rows.iter().map(|row| row[..columns].join(delimiter)));
    let text = dice.of(["", "sep=;\n", "Wages\n\n"]).to_owned()
        + &rows.join(dice.of(["\n", "\r\n", "\r"]));
    let text = now_and_then_spoiled(text, dice).replace('@', &KEYS.invoices[0].to_string());
    let rows = sheet::read(
        &text,
        currency.parse().ok().as_ref(),
        Stated { mark, total },
        &Default::default(),
    )
    .ok()?;
    let sum: u128 = rows.iter().map(|row| u128::from(row.terms.amount)).sum();
    assert!(total.is_none_or(|total| sum == total.into()), "a sheet with another total is taken");
    Some(())
}

static DOCUMENT: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(&tallyfern_serve::openapi()).unwrap());

/// Calls that the OpenAPI document describes, more or less, to a daemon whose wallet has no channel.
/// Each must be answered, and not with a fault of the server's.
pub fn calls(dice: &mut Dice) -> Option<()> {
    let ((tell, told), (stop, stopped)) = (mpsc::channel(), oneshot::channel::<()>());
    let daemon = std::thread::spawn(move || serve(&tell, stopped));
    let (address, token) = told.recv().unwrap();
    let mut is_any_taken = false;
    while !dice.0.is_empty() {
        let (line, body) = call(dice);
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        let head = format!("authorization: Bearer {token}\r\ncontent-length: {}", body.len());
        let request =
            format!("{line} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n{head}\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).unwrap();
        let mut status = *b"HTTP/1.1 500";
        _ = stream.read_exact(&mut status);
        assert!(status[9] != b'5', "{line} {body} is not answered");
        is_any_taken |= status[9] == b'2' && body.starts_with('{');
    }
    drop(stop);
    daemon.join().unwrap();
    is_any_taken.then_some(())
}

fn serve(tell: &mpsc::Sender<(SocketAddr, String)>, stopped: oneshot::Receiver<()>) {
    // Every server's address leads here, so the wallet dials nobody else.
    let (dir, deaf) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut directory = (**DIRECTORY).clone();
    directory.chain = deaf.local_addr().unwrap().to_string();
    directory.relays.iter_mut().for_each(|it| it.addresses = vec![directory.chain.clone()]);
    directory.towers.iter_mut().for_each(|it| it.address.clone_from(&directory.chain));
    let (key, keystore) = (Key::Raw(Secret([7; 32])), Arc::new(FolderKeystore::new(dir.path())));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let path = dir.path().join("w");
        let phone = Phone::create(&path, &key, keystore.clone(), directory, RelayId(0)).unwrap();
        let (store, office) = (phone.store(), Office::open(phone.store()).unwrap());
        let token = Access::new(office, store, keystore.clone()).add_token(Token::owner()).unwrap();
        let daemon = Daemon::bind(phone, keystore, ([127, 0, 0, 1], 0).into()).unwrap();
        tell.send((daemon.address(), token)).unwrap();
        tokio::select! {
            ended = daemon.run(async |_, _, _| {}, std::future::pending()) => ended.unwrap(),
            _ = stopped => {}
        }
    });
}

/// A method with its target, and a body. None waits for the network.
fn call(dice: &mut Dice) -> (String, String) {
    let paths = DOCUMENT["paths"].as_object().unwrap().iter().filter(|it| it.0 != "/v1/deposits");
    let all = paths.flat_map(|(path, it)| it.as_object().unwrap().iter().map(move |it| (path, it)));
    let all = Vec::from_iter(all);
    let (path, (method, operation)) = all[dice.below(all.len())];
    let mut target = format!("{path}?");
    for parameter in operation["parameters"].as_array().into_iter().flatten() {
        let name = parameter["name"].as_str().unwrap();
        let value = sample(name, &parameter["schema"], dice);
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        let text = String::from_iter(text.bytes().map(|it| format!("%{it:02x}")));
        if parameter["in"] == "path" {
            target = target.replace(&format!("{{{name}}}"), &text);
        } else if name == "wait" {
            target += "wait=0&";
        } else if dice.one_in(2) {
            target += &format!("{name}={text}&");
        }
    }
    let schema = operation.pointer("/requestBody/content/application~1json/schema");
    let body = schema.map(|it| sample("", it, dice).to_string()).unwrap_or_default();
    (format!("{} {target}", method.to_uppercase()), now_and_then_spoiled(body, dice))
}

fn sample(name: &str, schema: &Value, dice: &mut Dice) -> Value {
    let named = schema["$ref"].as_str().and_then(|it| DOCUMENT.pointer(&it[1..]));
    let schema = named.unwrap_or(schema);
    if let Some(properties) = schema["properties"].as_object() {
        let field = |(name, schema): (&String, _)| {
            (!dice.one_in(5)).then(|| (name.clone(), sample(name, schema, dice)))
        };
        return Value::Object(properties.iter().filter_map(field).collect());
    }
    let kind = schema["type"].to_string();
    let text = match name {
        _ if kind.contains("array") => {
            return (0..dice.below(4)).map(|_| sample(name, &schema["items"], dice)).collect();
        }
        _ if kind.contains("integer") || dice.one_in(32) => return json!(dice.amount()),
        _ if kind.contains("boolean") => return json!(dice.one_in(2)),
        "to" | "invoice" | "code" if !dice.one_in(4) => KEYS.invoices[0].to_string(),
        "from" | "to" => {
            dice.of(["2027-01-01", "9999-12-31", "0000-01-01", "2027-01-01T00:00:00Z"]).into()
        }
        "zone" => dice.of(["+03:00", "-25:59", "Africa/Nairobi"]).into(),
        "address" => Address::of(Who::Phone(0).seed().coin_key().public()).unwrap().to_string(),
        "reference" => PaymentHash([0xab; 32]).reference().to_string(),
        "collect_within" | "expires_in" | "lasting" => {
            format!("{}{}", dice.amount(), dice.of(["h", "s", "ms", "d"]))
        }
        _ if dice.one_in(4) => dice.of(NUMBERS).into(),
        _ => dice.amount().to_string(),
    };
    now_and_then_spoiled(text, dice).into()
}
