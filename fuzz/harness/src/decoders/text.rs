//! What people type, and the files that they edit.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use bitcoin::bech32::{self, Bech32m, Hrp};
use tallyfern_deploy::deployment::PlanCopy;
use tallyfern_lab::{history, script};
use tallyfern_wallet::phone::{Address, Period, Qr, Words};
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::directory::{Directory, DirectoryDifference, DirectoryDigests};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::{Card, Certificate, Name};
use tallyfern_wire::number::Dialling;
use tallyfern_wire::payment::ticket::{PaymentTicket, TicketTerms};
use tallyfern_wire::payment::{Note, PaymentSecret};
use tallyfern_wire::purse::{NoteSecret, SealedTender, Tender, TenderedNote};
use tallyfern_wire::registrar::Listed;
use tallyfern_wire::request::PaymentRequest;
use tallyfern_wire::sale::{Bill, Moment, Slip};
use tallyfern_wire::secrets::{MAX_LINK_KEYS, ServerSecrets};
use tallyfern_wire::{PaymentHash, Reference, RefundToken, Tag, codec};
use tempfile::NamedTempFile;

use super::spoiled;
use crate::dice::Dice;
use crate::forge::Language;
use crate::plot::FORGE;
use crate::world::{DIRECTORY, KEYS, Who};

fn file(bytes: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    file
}

/// Damaged, or well formed with other numbers.
pub fn mistyped(valid: &str, dice: &mut Dice) -> Vec<u8> {
    if dice.one_in(2) {
        return spoiled(valid, dice);
    }
    let mut parts: Vec<String> =
        valid.split_inclusive(|it: char| !it.is_ascii_alphanumeric()).map(str::to_owned).collect();
    let digits = |part: &str| part.bytes().take_while(u8::is_ascii_digit).count();
    let is_number = |part: &str| {
        digits(part) > 0 && part[digits(part)..].starts_with([',', '}', ']', '\n', '&'])
    };
    let numbers: Vec<_> = (0..parts.len()).filter(|&at| is_number(&parts[at])).collect();
    for _ in 0..=dice.below(3) {
        let Some(&at) = numbers.get(dice.below(numbers.len())) else { break };
        let limit = u64::MAX >> dice.of([0, 1, 32, 48, 56]);
        let (length, number) = (digits(&parts[at]), dice.of([0, 1, 2, 7, limit - 1, limit, limit]));
        parts[at].replace_range(..length, &number.to_string());
    }
    parts.concat().into()
}

/// What is taken is written again, and reads the same.
pub fn reread<T: FromStr + Display + PartialEq + Debug>(text: &[u8]) -> Option<T> {
    let value: T = String::from_utf8_lossy(text).parse().ok()?;
    assert_eq!(value.to_string().parse().ok().as_ref(), Some(&value));
    Some(value)
}

pub fn request(dice: &mut Dice) -> Option<()> {
    let invoice = &KEYS.invoices[0];
    let (bare, query) = (format!("tallyfern:{invoice}"), "?amount=2500&memo=T%C3%A9+2&req=1");
    let request: PaymentRequest = reread(&match dice.one_in(4) {
        true => spoiled(bare + query, dice),
        false => [bare.into(), mistyped(query, dice)].concat(),
    })?;
    assert_eq!(request.invoice.payee, invoice.payee, "a changed invoice is taken");
    drop(Qr::new(&request));
    Some(())
}

pub fn name(dice: &mut Dice) -> Option<()> {
    if dice.one_in(2) {
        let valid: Certificate = codec::decode(&[7; 69]).unwrap();
        return reread::<Certificate>(&spoiled(valid.to_string(), dice)).map(drop);
    }
    let name = reread::<Name>(&spoiled("Café d'Or #2 चाय", dice))?.to_string();
    assert_eq!(tallyfern_wallet::phone::text::quoted(&name), format!("\"{name}\""));
    Some(())
}

/// Whatever a slip can say of a name and an order fits a request and its picture.
pub fn named_order(dice: &mut Dice) -> Option<()> {
    let (seed, now) = (Who::Phone(0).seed(), Moment::of_ms(1 << 40));
    let bill = Bill::new(&seed.payment_key(), "A17".parse().unwrap(), 2500, Some(now));
    let valid =
        (now, Some((Some(bill), Some("Tea"), Some(KEYS.invoices[0].payee), None::<Reference>)));
    let slip: Slip = codec::decode_padded(&spoiled(codec::encode(&valid), dice)).ok()?;
    let card = Card { name: slip.details().payer_name.clone()?, certificate: None };
    let invoice =
        KEYS.invoices[0].clone().with_card(&seed, card).with_bill(&seed, slip.bill()?.clone());
    let request = PaymentRequest::new(invoice, None, String::new()).ok()?;
    assert_eq!(request.to_string().parse().as_ref(), Ok(&request));
    drop(Qr::new(&request));
    Some(())
}

/// A number that is taken reads the same once it is written out, and a changed listing is refused.
pub fn number(dice: &mut Dice) -> Option<()> {
    let (dialling, key) = (Dialling::new(254, "0", vec![9]), Who::Phone(0).seed().identity_key());
    let typed = spoiled(dice.of(["+254 (0)712-345678", "0712345678", "523456"]), dice);
    let number = dialling.read(&String::from_utf8_lossy(&typed)).ok()?;
    assert_eq!(dialling.read(&number.to_string()), Ok(number));
    let listed =
        Listed::new(&key, (number, "Tea".parse().unwrap()), KEYS.invoices[0].to_bytes(), 1);
    let request = PaymentRequest::from(listed.open().unwrap());
    let answer = codec::decode::<Listed>(&spoiled(codec::encode(&listed), dice)).ok();
    let read = answer.and_then(|it| it.open().ok());
    let read = read
        .or(reread::<PaymentRequest>(&spoiled(request.to_string(), dice)).map(|it| it.invoice))?;
    assert!(read.listing().is_none_or(|it| it == listed.listing()), "a changed listing is taken");
    Some(())
}

pub fn reference(dice: &mut Dice) -> Option<()> {
    let forms = [PaymentHash([0xab; 32]).reference().to_string(), "ab".repeat(32)];
    reread::<Reference>(&spoiled(&*forms[dice.below(2)], dice)).map(drop)
}

pub fn address(dice: &mut Dice) -> Option<()> {
    let valid = Address::of(Who::Phone(0).seed().coin_key().public())?;
    reread::<Address>(&spoiled(valid.to_string(), dice)).map(drop)
}

pub fn period(dice: &mut Dice) -> Option<()> {
    let (mut texts, at) = (["2027-01-01", "2027-01-31", "+03:00"].map(String::from), dice.below(3));
    texts[at] = String::from_utf8_lossy(&spoiled(&*texts[at], dice)).into();
    Period::as_of(0, Some(&texts[0]), Some(&texts[1]), Some(&texts[2])).ok().map(drop)
}

pub fn words(dice: &mut Dice) -> Option<()> {
    let valid = "flat amateur cruise art more home announce canyon mule become enough sting";
    String::from_utf8_lossy(&spoiled(valid, dice)).parse::<Words>().ok().map(drop)
}

pub fn invoice(dice: &mut Dice) -> Option<()> {
    let valid = &KEYS.invoices[0];
    let text = if dice.one_in(2) {
        String::from_utf8_lossy(&spoiled(valid.to_string(), dice)).into_owned()
    } else {
        let payload = spoiled(codec::encode_versioned(1, valid), dice);
        bech32::encode::<Bech32m>(Hrp::parse_unchecked("tally"), &payload).ok()?
    };
    assert_eq!(text.parse::<Invoice>().ok()?.payee, valid.payee, "a changed invoice is taken");
    Some(())
}

/// Sealed to its reader, with terms that no relay has signed.
pub fn ticket(dice: &mut Dice) -> Option<()> {
    let terms: TicketTerms = codec::decode_padded(&spoiled(vec![0; 120], dice)).ok()?;
    let secret = PaymentSecret::for_payer(&DhKey::new(terms.ephemeral), &KEYS.invoices[0].payee)?;
    let note = Note::new(RefundToken([1; 32]).hash(), "é".repeat(dice.below(100)));
    let code = PaymentTicket::seal(&secret, &terms, &note).to_string();
    let ticket: PaymentTicket =
        reread(&if dice.one_in(2) { spoiled(code, dice) } else { code.into() })?;
    assert!(ticket.check(&Who::Phone(0).seed(), &DIRECTORY).is_err(), "a made-up ticket is taken");
    Some(())
}

/// Likewise.
pub fn notes(dice: &mut Dice) -> Option<()> {
    let mut tender: Tender = codec::decode_padded(&spoiled(vec![0; 240], dice)).ok()?;
    let note = |at| TenderedNote { place: at as u8, secret: NoteSecret([at as u8; 16]), amount: 1 };
    tender.notes.extend((0..dice.below(4)).map(note));
    let (payee, key) = (&KEYS.invoices[0].payee, &Who::Phone(0).seed().payment_key());
    let code = tender.seal(payee)?.to_string();
    let code: SealedTender =
        reread(&if dice.one_in(2) { spoiled(code, dice) } else { code.into() })?;
    let checked = code.open(key).ok()?.check((payee, key), &DIRECTORY);
    assert!(checked.is_err(), "made-up notes are taken");
    Some(())
}

/// Damaged after it was signed, or altered and then signed.
pub fn directory(dice: &mut Dice) -> Option<()> {
    let authority = Secret([0; 32]).identity_key();
    let text = if dice.one_in(2) {
        spoiled(DIRECTORY.signed_toml(&authority), dice)
    } else {
        let altered =
            FORGE.alter(Language::of::<Directory>(), &codec::encode(&**DIRECTORY), dice)?;
        let altered: Directory = codec::decode(&altered).ok()?;
        i64::try_from(altered.block_ms).ok()?;
        altered.signed_toml(&authority).into()
    };
    let directory = Directory::read(file(&text).path(), None).ok()?;
    assert!(directory.quorum(directory.home_group(&Tag([dice.byte(); 16]))) > 0);
    Some(())
}

/// Whatever a relay makes of a difference, only the signed directory comes of it.
pub fn directory_difference(dice: &mut Dice) -> Option<()> {
    let mut later = Directory::clone(&DIRECTORY);
    later.relays[0].fee.base += u32::from(dice.byte() % 2);
    let digests = codec::encode(&DirectoryDigests::of(&DIRECTORY));
    let digests = if dice.one_in(2) { spoiled(digests, dice) } else { digests };
    let signed = later.signed(&Secret([0; 32]).identity_key());
    let honest = DirectoryDifference::new(signed, &codec::decode(&digests).ok()?);
    let sent: DirectoryDifference = codec::decode(&spoiled(codec::encode(&honest), dice)).ok()?;
    let made = sent.applied_to(&DIRECTORY);
    assert_eq!(made.verified(Some(&DIRECTORY.authority)).ok()?, &later);
    Some(())
}

pub fn configs(dice: &mut Dice) -> Option<()> {
    let node = format!("id = 0\ndirectory = 'directory.toml'\nseed = '{}'\n", "ab".repeat(32));
    let own = [
        node.clone() + "replica = 0\nraft_addresses = ['a:1']\nmax_room = 5\n",
        node + "max_disk_mib = 1\nbury_blocks = 100\n",
        "control = 'a:2'\nblock_ms = 200\nblock_txs = 10\nmax_mempool_mib = 1\n".into(),
    ];
    let text = format!("listen = 'a:1'\ndata_dir = 'data'\n{}", own[dice.below(3)]);
    let file = file(&spoiled(text, dice));
    let read = [
        tallyfern_relay::Config::read(&file).is_ok(),
        tallyfern_tower::Config::read(&file).is_ok(),
        tallyfern_simchain::Config::read(&file).is_ok(),
    ];
    read.contains(&true).then_some(())
}

pub fn secrets(dice: &mut Dice) -> Option<()> {
    let key = format!("'{}',", "ab".repeat(32));
    let text = format!("seed = {}\nlink_keys = [{}]\n", &key[..66], key.repeat(dice.below(12)));
    let secrets = ServerSecrets::load(Some(file(&spoiled(text, dice)).path()), None).ok()?;
    assert!(secrets.link_keys.len() <= MAX_LINK_KEYS);
    Some(())
}

pub fn plan_copy(dice: &mut Dice) -> Option<()> {
    let (secret, text) = (Secret([3; 32]), "version = 2\n".to_owned());
    let valid = PlanCopy { deployment: text.clone(), signed_directory: text };
    let bytes = spoiled(valid.seal(&secret), dice);
    let opened = PlanCopy::open(&String::from_utf8_lossy(&bytes), &secret).ok()?;
    assert_eq!(opened, valid, "a changed copy opens");
    Some(())
}

pub fn script(dice: &mut Dice) -> Option<()> {
    let valid = r#"{"world": {"phones": 4, "relays": 2, "towers": 3, "block_ms": 200, "seed": 1}}
        {"t": -1, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 500, "expiry": 40}
        {"t": 0, "op": "wake", "phone": 0, "cut_after": 3, "kbit_s": 64}
        {"t": 1, "op": "kill", "nodes": ["relay-0.leader", "tower-1"]}
        {"t": 2, "op": "start", "nodes": ["relay-0"], "disk": "old"}
        {"t": 3, "op": "partition", "sides": [["relay-0.1"], ["relay-1", "chain"]]}
        {"t": 4, "op": "sleep", "phone": 0, "silent": true}
        {"t": 8000, "op": "end"}"#;
    let checked = script::Reader::new(&spoiled(valid, dice)[..]).ok()?.check().ok()?;
    tallyfern_lab::cluster::Shape::from(&checked.world).check().ok()
}

pub fn history(dice: &mut Dice) -> Option<()> {
    let valid = r#"{"t": 0, "height": 0, "ev": "start", "base_height": 7}
        {"t": 4, "height": 1, "ev": "saved", "id": 1, "expiry": 130, "cutoff": 100, "fee": 2}
        {"t": 5, "height": 1, "ev": "fault", "op": "kill", "nodes": ["relay-0.1"]}
        {"t": 6, "height": 2, "ev": "published", "phone": 0, "by": "relay", "state": 1, "revoked": true}
        {"t": 7, "height": 3, "ev": "tower_ack", "phone": 0, "state": 1, "tower": 2}"#;
    history::Reader::new(&spoiled(valid, dice)[..]).try_for_each(|line| line.ok().map(drop))
}
