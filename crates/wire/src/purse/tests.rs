use super::*;
use crate::crypto::SignKey;
use crate::directory::{Directory, FeeRate, RelayEntry, RelayStatus};
use crate::invoice::{Invoice, tests::directory};

const RELAY: Secret = Secret([1; 32]);
const TRADER: Secret = Secret([2; 32]);
const RIVAL: Secret = Secret([3; 32]);

fn network() -> Directory {
    let relay = RelayEntry {
        id: RelayId(0),
        link_key: RELAY.link_key().public(),
        identity_key: RELAY.identity_key().public(),
        addresses: Vec::new(),
        fee: FeeRate { base: 1, parts_per_million: 0 },
        status: RelayStatus::Serving,
    };
    Directory { relays: vec![relay], ..directory(1) }
}

fn payee(seed: Secret) -> Payee {
    Invoice::new(&network(), RelayId(0), &seed).payee
}

/// Of a purse of 11 notes, which may be bound to the trader.
fn tender(is_bound: bool, places: &[u8], to: Secret) -> Tender {
    let (network, key) = (network(), SignKey::new(Secret([4; 32])));
    let purse = PurseName { relay: RelayId(0), key: key.public(), expiry: 9000 };
    let note =
        |place: u8| TenderedNote { place, secret: NoteSecret([place; 16]), amount: 1 << place };
    let leaf = |TenderedNote { secret, amount, .. }| {
        let face = Face { hash: secret.hash(), amount, expiry: purse.expiry };
        let to = (&payee(TRADER), &network.relays[0].link_key);
        let address = secret.address(&face, to, &SaleWords::default()).unwrap();
        secret.leaf(amount, is_bound.then(|| address.binding()))
    };
    let leaves = Vec::from_iter((0..11).map(note).map(leaf));
    let backing = Backing::sign((&RELAY, &RELAY.identity_key()), &network, 7, &purse, &leaves);
    let words = SaleWords { memo: "tea".into(), ..SaleWords::default() };
    let (notes, row) = (places.iter().copied().map(note).collect(), backing.nodes(&leaves));
    Tender::sign((&key, purse, is_bound), (backing, &row), notes, (&payee(to), words), &network)
        .unwrap()
        .0
}

fn check(tender: &Tender, by: Secret) -> Result<Funded, TenderError> {
    tender.check((&payee(by), &by.payment_key()), &network())
}

#[test]
fn any_notes_of_a_purse_are_funded_and_their_letters_open_for_the_payee_alone() {
    for places in [&[0][..], &[10], &[1, 4, 5, 9], &Vec::from_iter(0..11)] {
        let code = tender(false, places, TRADER).seal(&payee(TRADER)).unwrap().to_string();
        let code: SealedTender = code.to_uppercase().parse().unwrap();
        assert_eq!(code.open(&RIVAL.payment_key()), Err(TenderError::NotMine));
        let funded = check(&code.open(&TRADER.payment_key()).unwrap(), TRADER).unwrap();
        assert_eq!(funded.payments.len(), places.len());
        for ((face, note), (_, address)) in funded.payments.into_iter().zip(funded.assignment.notes)
        {
            let (_, letter) = address.unwrap().notice.open(&RELAY.link_key(), face).unwrap();
            assert_eq!(letter.open(&RELAY.link_key()), None);
            assert_eq!(letter.open(&TRADER.payment_key()).unwrap().1, note);
        }
    }
}

#[test]
fn a_bound_notes_letter_has_its_sales_words_and_opens_whatever_its_rider_is() {
    let Funded { mut payments, mut assignment, .. } =
        check(&tender(true, &[3], TRADER), TRADER).unwrap();
    let ((face, _), honest) = (payments.remove(0), assignment.notes.remove(0).1.unwrap());
    let (longest, slip) = ("x".repeat(MAX_MEMO_BYTES), crate::sale::tests::longest_slip());
    let saying = |memo, slip| NoteSecret([3; 16]).rider(&SaleWords { memo, slip });
    let riders = [
        (honest.rider.clone(), "tea"),
        (saying(longest.clone(), slip), &longest),
        (saying(longest.clone() + "x", Slip::default()), ""),
        (vec![1; 40], ""),
        (vec![1; MAX_RIDER_BYTES + 1], ""),
        (Vec::new(), ""),
    ];
    for (rider, memo) in riders {
        let notice = NoteAddress { rider, ..honest.clone() }.whole_notice();
        let key = notice.key_from(&honest.spare, &payee(TRADER).identity_key).unwrap();
        let (_, letter) = notice.open_with(key, face).unwrap();
        assert_eq!(letter.open(&TRADER.payment_key()).unwrap().1.memo, memo);
    }
    let open = check(&tender(false, &[3], TRADER), TRADER).unwrap().assignment.notes.remove(0).1;
    let open = NoteAddress { rider: honest.rider, ..open.unwrap() };
    assert_eq!(open.whole_notice(), open.notice);
}

#[test]
fn no_byte_of_a_tender_can_be_changed() {
    let honest = tender(false, &[2, 7], TRADER);
    let bytes = codec::encode(&honest);
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        let forged = codec::decode::<Tender>(&changed).ok().filter(|it| *it != honest);
        assert!(forged.is_none_or(|it| check(&it, TRADER).is_err()), "byte {at}");
    }
    let twice = tender(false, &[7, 7], TRADER);
    assert_eq!(check(&twice, TRADER), Err(TenderError::Malformed));
    assert_eq!(check(&honest, RIVAL), Err(TenderError::Unfunded));
}

#[test]
fn a_bound_note_is_funded_only_for_its_payee() {
    assert!(check(&tender(true, &[3], TRADER), TRADER).is_ok());
    assert_eq!(check(&tender(true, &[3], RIVAL), RIVAL), Err(TenderError::Unfunded));
}

#[test]
fn notes_that_are_sealed_to_an_unknown_key_are_funded_and_say_so() {
    let mut later = network();
    later.relays[0].link_key = RIVAL.link_key().public();
    for is_bound in [false, true] {
        let code = tender(is_bound, &[3], TRADER).seal(&payee(TRADER)).unwrap();
        let tender = code.open(&TRADER.payment_key()).unwrap();
        assert!(check(&tender, TRADER).unwrap().is_key_known);
        assert!(
            !tender.check((&payee(TRADER), &TRADER.payment_key()), &later).unwrap().is_key_known
        );
    }
}

#[test]
fn only_two_fates_of_one_note_prove_a_double_spend() {
    let spend = |places, to| check(&tender(false, places, to), to).unwrap().assignment.spend();
    let own = spend(&[1, 2], TRADER);
    assert!(DoubleSpend::of(own.clone(), spend(&[2, 3], RIVAL)).is_some());
    assert_eq!(DoubleSpend::of(own.clone(), spend(&[3], RIVAL)), None);
    assert_eq!(DoubleSpend::of(own.clone(), spend(&[2], TRADER)), None);
    let mut framed = own.clone();
    framed.notes[0].1 = None;
    assert_eq!(DoubleSpend::of(own, framed), None);
}
