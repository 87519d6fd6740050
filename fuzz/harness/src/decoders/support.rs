//! The code that a customer reads out, and what her relay answers to it.

use tallyfern_admin::{CaseFinding, Network};
use tallyfern_wire::support::{Hints, SupportCode};
use tallyfern_wire::{Reference, RelayId};

use super::admin::{node_that_says, run};
use super::spoiled;
use super::text::{mistyped, reread};
use crate::dice::Dice;
use crate::world::{KEYS, Who};

const NOW_SECONDS: u64 = 1_800_000_000;

pub fn sample_code() -> SupportCode {
    let relay = (RelayId(0), &KEYS.links[&Who::Relay(0)]);
    SupportCode::new(&Who::Phone(0).seed().link_key(), relay, Hints::default(), NOW_SECONDS)
}

pub fn code(dice: &mut Dice) -> Option<()> {
    let mut typed = sample_code().to_string().into_bytes();
    if dice.one_in(2) {
        typed = spoiled(typed, dice);
    } else {
        (0..3).for_each(|_| typed[dice.below(19)] = b'0' + dice.byte() % 10);
    }
    let code: SupportCode = reread(&typed)?;
    let (phone, relay_key) = (KEYS.links[&Who::Phone(0)], Who::Relay(0).seed().link_key());
    let is_found = (code.may_be_for(RelayId(0)) && code.phones().contains(&phone))
        && code.is_from(&phone, &relay_key, NOW_SECONDS);
    assert_eq!(is_found, code == sample_code(), "a changed code is taken");
    Some(())
}

pub fn answer(dice: &mut Dice) -> Option<()> {
    let reference = serde_json::to_string(&Reference([7; 8])).unwrap();
    let payment = |stage: &str| {
        format!(
            r#"{{"count":2,"payments":[{{"reference":{reference},"amount":5,"cutoff":9,
            "stage":{stage},"is_unspent_note":false}}]}}"#
        )
    };
    let ended = r#"{"ended":{"ending":"delivered","height":3,"amount":5,"fee":1}}"#;
    let (incoming, outgoing) = (payment(r#""waiting""#), payment(dice.of([r#""held""#, ended])));
    let valid = format!(
        r#"{{"found":{{"relay":0,"height":7,"block_ms":2000,"currency":null,"is_online":true,
        "channels":[{{"stage":"open","balance":5}}],"incoming":{incoming},"outgoing":{outgoing},
        "pass":[{{"name":"basic","payment":5,"day":6,"balance":7}},
            {{"pass":{{"tier":0,"is_suspended":false}},"spent":2,"besides":3}}],
        "setbacks":[{{"height":6,"amount":5,"reference":null,"cause":"uncollected"}}]}}}}"#
    );
    let text = String::from_utf8(mistyped(&valid, dice)).ok()?;
    let case = run(async {
        let network = Network {
            former_chain: None,
            chain: Vec::new(),
            groups: Vec::new(),
            relays: vec![(RelayId(0), vec![node_that_says(text).await])],
            places: Default::default(),
        };
        network.find_customer(sample_code()).await
    });
    case.explain();
    matches!(case.finding, CaseFinding::Found(_)).then_some(())
}
