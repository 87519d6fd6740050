//! A stranger whose offers wait for credit.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wire::Amount;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToRelay;

use crate::handset::Handset;
use crate::scene::{PAYEE, shape};

#[test]
fn a_payers_offers_ask_for_no_more_credit_than_he_could_spend() {
    const BALANCE: Amount = 900_000;
    let (relay_funds, trunk_balance) = (Some(12_000_000), 100_000_000);
    let mut world = World::new(Shape { phones: 4, relay_funds, trunk_balance, ..shape(4) });
    let mut stranger = Handset::new(&mut world, 0, 0);
    let channel = stranger.open(&mut world, BALANCE, 0).unwrap();
    stranger.connect(&mut world, Some(&channel));
    let asked = Rc::new(Cell::new(0));
    let sum = asked.clone();
    world.tap(move |frame, _| {
        if (frame.from, frame.to) == (Party::Replica(0, 0), Party::Replica(1, 0)) {
            let draw = |it| if let ToPeer::Ask(_, _, draw, _) = it { draw.sum } else { 0 };
            sum.set(sum.get() + frame.messages().into_iter().map(draw).sum::<Amount>());
        }
        Action::Pass
    });
    let expiry = world.height() + 20_000;
    let offer = |_| ToRelay::Offer(stranger.offer(&world, PAYEE, 600_000, expiry).into());
    let offers = Vec::from_iter((0..20).map(offer));
    stranger.say_all(&mut world, &offers);
    world.run_for(900);
    assert!((1..=BALANCE).contains(&asked.get()), "{} is asked for", asked.get());
}
