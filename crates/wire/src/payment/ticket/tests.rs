use super::*;
use crate::directory::{FeeRate, RelayEntry, RelayStatus};
use crate::invoice::Invoice;
use crate::limits::{MAX_AMOUNT, MAX_MEMO_BYTES};
use crate::payment::SpareKey;
use crate::sale::tests::longest_slip;
use crate::{RefundToken, ReleaseToken};

const TRADER: Secret = Secret([2; 32]);
const STRANGER: Secret = Secret([3; 32]);
const RELAY: Secret = Secret([4; 32]);
const EPHEMERAL: Secret = Secret([5; 32]);
const ID: RelayId = RelayId(0);

fn directory() -> Directory {
    let relay = RelayEntry {
        id: ID,
        link_key: RELAY.link_key().public(),
        identity_key: RELAY.identity_key().public(),
        addresses: Vec::new(),
        fee: FeeRate { base: 1, parts_per_million: 0 },
        status: RelayStatus::Serving,
    };
    Directory { relays: vec![relay], ..crate::invoice::tests::directory(1) }
}

fn note(memo: &str) -> Note {
    Note::new(RefundToken([6; 32]).hash(), memo.into())
}

/// A buyer can change what it has offered to its relay, and what it then tells the trader.
fn bent(
    note: &Note,
    signer: Secret,
    offer: fn(&mut Promised),
    tell: fn(&mut TicketTerms),
) -> String {
    let (directory, ephemeral) = (directory(), DhKey::new(EPHEMERAL));
    let payee = Invoice::new(&directory, ID, &TRADER).payee;
    let secret = PaymentSecret::for_payer(&ephemeral, &payee).unwrap();
    let (amount, expiry) = (MAX_AMOUNT, 300_000_000);
    let face = Face { hash: secret.preimage().hash(), amount, expiry };
    let to = (&directory.relays[0].link_key, &payee.phone, &payee.identity_key);
    let (notice, spare) = Notice::seal(&ephemeral, &secret, to, &face, note).unwrap();
    let (release_hash, bucket) = (secret.release_token().hash(), Bucket::of(to.2, ID));
    let mut promised = Promised { face, release_hash, notice: &notice, spare, bucket };
    offer(&mut promised);
    let promise = Promise::sign(&directory, (ID, &signer.identity_key()), ID, expiry - 9, promised);
    let relay_key = Some(*to.0);
    let mut terms =
        TicketTerms { ephemeral: EPHEMERAL, amount, expiry, invoice_relay: ID, promise, relay_key };
    tell(&mut terms);
    PaymentTicket::seal(&secret, &terms, note).to_string()
}

fn honest(note: &Note) -> String {
    bent(note, RELAY, |_| {}, |_| {})
}

fn check(code: &str, seed: Secret) -> Result<ProvedTicket, TicketError> {
    code.parse::<PaymentTicket>()?.check(&seed, &directory())
}

#[test]
fn the_longest_ticket_proves_its_payment_however_it_was_pasted() {
    let slip = longest_slip().checked(&TRADER.payment_key());
    let note = Note { slip, ..note(&"x".repeat(MAX_MEMO_BYTES)) };
    let code = honest(&note);
    let pasted = format!("Here: <{}\r\n {}>.", code[..70].to_uppercase(), &code[70..]);
    let proved = check(&pasted, TRADER).unwrap();
    assert_eq!((proved.face.amount, proved.note), (MAX_AMOUNT, note));
    assert_eq!(check(&code[..code.len() - 1], TRADER), Err(TicketError::Checksum));
    assert_eq!(check(&format!("{code}, {code}"), TRADER), Err(TicketError::Several));
    assert_eq!(check("tally1qqq", TRADER), Err(TicketError::NotATicket));
}

#[test]
fn a_ticket_tells_nobody_else_anything() {
    let code = honest(&note("two kilos of rice"));
    assert_eq!(check(&code, STRANGER), Err(TicketError::OtherPayee));
    let (bytes, proved) = (read_bytes(&code, PREFIX).unwrap(), check(&code, TRADER).unwrap());
    for hidden in [&EPHEMERAL.0[..], &proved.face.hash.0, b"two kilos"] {
        assert!(!bytes.windows(8).any(|it| it == &hidden[..8]));
    }
}

#[test]
fn a_ticket_for_a_payment_that_could_not_be_collected_as_shown_is_false() {
    let offers: [fn(&mut Promised); 5] = [
        |it| it.face.amount = 1,
        |it| it.face.hash.0[0] ^= 1,
        |it| it.release_hash = ReleaseToken([0; 32]).hash(),
        |it| it.spare = SpareKey([0; 48]),
        |it| it.bucket = Bucket::of(&STRANGER.identity_key().public(), ID),
    ];
    let tales: [fn(&mut TicketTerms); 2] =
        [|it| it.expiry += 1, |it| it.invoice_relay = RelayId(1)];
    let tea = &note("tea");
    let mut codes = Vec::from(offers.map(|offer| bent(tea, RELAY, offer, |_| {})));
    codes.extend(tales.map(|tell| bent(tea, RELAY, |_| {}, tell)));
    codes.push(bent(tea, STRANGER, |_| {}, |_| {}));
    codes.push(honest(&note(&"x".repeat(MAX_MEMO_BYTES + 1))));
    codes.iter().for_each(|code| assert_eq!(check(code, TRADER), Err(TicketError::Unsigned)));
}

#[test]
fn a_true_ticket_is_not_called_false_where_the_directory_has_another_link_key() {
    let mut other = directory();
    other.relays[0].link_key = STRANGER.link_key().public();
    let check_there = |code: &str| code.parse::<PaymentTicket>().unwrap().check(&TRADER, &other);
    assert_eq!(check_there(&honest(&note("tea"))).unwrap().note, note("tea"));
    let keyless = bent(&note("tea"), RELAY, |_| {}, |it| it.relay_key = None);
    assert_eq!(check_there(&keyless), Err(TicketError::Unchecked));
    assert!(check(&keyless, TRADER).is_ok());
}
