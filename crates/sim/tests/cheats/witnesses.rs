//! A relay and one colluding tower of a group of four, while a second tower stops (R15).

mod lateness;
mod retiring;
mod sites;

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_tower::{FromMate, Reply};
use tallyfern_wire::{Height, codec};

use crate::on_payees::Plot;
use crate::scene::*;

const COLLUDER: Party = Party::Tower(0);
const HONEST: [Party; 3] = [Party::Tower(1), Party::Tower(2), Party::Tower(3)];
/// Two waits for a witness, one after the other.
const PATIENCE_MS: u64 = 130_000;

fn four() -> Shape {
    Shape { towers: 4, ..shape(1) }
}

fn five() -> Shape {
    Shape { towers: 5, ..shape(1) }
}

/// The relay gives the upload to so many towers, and the payee is never seen again.
fn plot(towers: u16) -> Plot {
    plot_in(four(), towers)
}

fn plot_in(shape: Shape, towers: u16) -> Plot {
    let mut plot = Plot::within(World::new(shape), towers);
    plot.world.vanish(PAYEE);
    plot
}

impl Plot {
    fn publish(&mut self) {
        assert!(self.world.confirm_instead(self.commitment.clone()));
    }

    /// The colluder pesters the first honest tower. `victim` stops as soon as the colluder has the key.
    fn pester(&mut self, has_share: bool, seconds: u32, victim: Party) -> bool {
        let (tag, colluder) = (self.forger.state().channel.terms().tag(), &self.colluder);
        let has_key = (0..seconds).any(|_| {
            match has_share {
                true => colluder.offer(&mut self.world.env, tag, HONEST[0], false),
                false => colluder.offer_no_share(&mut self.world.env, tag, HONEST[0]),
            }
            self.world.run_until(1000, |_| colluder.has_opened(tag))
        });
        self.world.kill(victim, Death::Crash);
        has_key
    }

    /// Nothing passes between the first honest tower and the others.
    fn part_honest_towers(&mut self) {
        self.world.tap(move |frame, _| {
            let ends = [frame.from, frame.to];
            let is_cut = ends.contains(&HONEST[0]) && ends.iter().all(|it| HONEST.contains(it));
            if is_cut { Action::Drop } else { Action::Pass }
        });
    }

    /// While the flag is set, the other honest towers hear nothing from the first.
    fn cut_first_honest_tower(&mut self) -> Rc<Cell<bool>> {
        let is_cut = Rc::new(Cell::new(true));
        let cut = is_cut.clone();
        self.world.tap(move |frame, _| {
            let is_lost = cut.get() && frame.from == HONEST[0] && HONEST.contains(&frame.to);
            if is_lost { Action::Drop } else { Action::Pass }
        });
        is_cut
    }

    /// The colluder answers every offer so.
    fn lie(&mut self, reply: Reply) {
        let replies = |count| codec::encode(&FromMate::Replies(vec![reply; count]));
        let (silence, lie) = (replies(0), replies(8));
        self.world.tap(move |frame, _| {
            if frame.from == COLLUDER && frame.bytes == silence {
                frame.bytes = lie.clone();
            }
            Action::Pass
        });
    }

    fn has_leaked(&self) -> bool {
        self.colluder.has_opened(self.forger.state().channel.terms().tag())
    }

    /// The relay absconds with what it has learnt.
    fn assert_not_robbed(mut self) {
        let expiry = self.world.height() + FAR;
        let mut preimages = self.forger.state().preimages.clone();
        preimages.extend(self.colluder.read(&self.world.env, &self.commitment));
        let channels = [self.forger.state().channel.clone(), self.world.hosted_channel(PAYER)];
        abscond(&mut self.world, &channels, &preimages);
        outwait(&mut self.world, expiry);
        let left = coins(&self.world, PAYEE) + cash_out(&mut self.world, PAYER);
        assert!(left >= 2 * START + AMOUNT - COST, "the relay has stolen {}", 2 * START - left);
    }

    /// As `assert_outcome`, with the first blocks after the close at their real pace.
    #[track_caller]
    fn assert_end(mut self, is_paid: bool) {
        if !is_spent(&self.world, &self.forger.state().channel.clone()) {
            self.publish();
        }
        self.world.run_for(PATIENCE_MS);
        self.assert_outcome(is_paid);
    }
}

#[test]
fn a_colluder_and_one_honest_tower_do_not_open_a_reveal() {
    let mut plot = plot(2);
    plot.world.kill(HONEST[0], Death::Crash);
    plot.assert_end(false);
}

#[test]
fn a_colluding_tower_takes_nothing_while_a_second_tower_stays_down() {
    for victim in [HONEST[0], HONEST[2]] {
        let mut plot = plot(3);
        plot.world.kill(victim, Death::Crash);
        plot.assert_end(true);
    }
}

#[test]
fn a_payee_is_paid_whichever_tower_stops_as_the_colluder_gets_the_key() {
    for (has_share, victim) in [(true, HONEST[0]), (true, HONEST[1]), (false, HONEST[0])] {
        let mut plot = plot(1);
        assert!(plot.pester(has_share, 60, victim));
        plot.assert_end(true);
    }
}

#[test]
fn a_tower_shows_the_colluder_nothing_that_no_honest_mate_has() {
    for (towers, has_share, is_published) in [(1, true, false), (1, true, true), (2, false, false)]
    {
        let mut plot = plot(towers);
        plot.part_honest_towers();
        if is_published {
            plot.publish();
        }
        assert!(!plot.pester(has_share, if is_published { 50 } else { 130 }, HONEST[0]));
        plot.assert_end(false);
    }
}

/// A block comes while the first honest tower passes the record on.
#[test]
fn an_offer_at_the_last_block_that_one_tower_takes_reaches_the_others() {
    let window = Height::from(MARGINS.window());
    for (has_share, left) in [(true, window / 3), (false, window / 2)] {
        let mut plot = plot(1);
        plot.world.run_for(1100);
        plot.world.env.chain.is_mining = false;
        plot.publish();
        let tag = plot.forger.state().channel.terms().tag();
        let blocks = plot.window_end() - left - 1 - plot.world.height();
        pass_blocks(&mut plot.world, blocks);
        plot.world.tap(|frame, _| {
            match HONEST.contains(&frame.from) && HONEST.contains(&frame.to) {
                true => Action::Delay(1000),
                false => Action::Pass,
            }
        });
        match has_share {
            true => plot.colluder.offer(&mut plot.world.env, tag, HONEST[0], false),
            false => plot.colluder.offer_no_share(&mut plot.world.env, tag, HONEST[0]),
        }
        plot.world.run_for(100);
        pass_blocks(&mut plot.world, 1);
        plot.world.env.chain.is_mining = true;
        assert!(plot.pester(has_share, 60, HONEST[0]));
        plot.assert_end(true);
    }
}

/// The only honest tower with the record stops, and so many tenths of the lock's last window pass.
/// With `has_key`, it has had the colluder's share.
fn lone_holder_is_down_for(tenths: Height, has_key: bool) -> Plot {
    let mut plot = plot(if has_key { 1 } else { 2 });
    let is_cut = plot.cut_first_honest_tower();
    assert!(!plot.pester(true, if has_key { 3 } else { 0 }, HONEST[0]));
    is_cut.set(false);
    plot.publish_and_pass(tenths);
    plot
}

impl Plot {
    fn publish_and_pass(&mut self, tenths: Height) {
        self.publish();
        self.pass_to(tenths);
    }

    /// Just after the close.
    fn window_end(&self) -> Height {
        let end = self.world.height() + Height::from(MARGINS.window()) - 1;
        self.forger.state().channel.state().claims[0].timeout.max(end)
    }

    /// Likewise.
    fn pass_to(&mut self, tenths: Height) {
        let window = Height::from(MARGINS.window());
        let blocks = self.window_end() + window * tenths / 10 - window - self.world.height();
        pass_blocks(&mut self.world, blocks);
    }

    /// By a bare offer, the colluder passes for a witness.
    fn bring_back(&mut self, offers: bool) {
        self.world.start(HONEST[0], Disk::Kept);
        let tag = self.forger.state().channel.terms().tag();
        for _ in 0..if offers { 10 } else { 0 } {
            self.world.run_for(1000);
            self.colluder.offer_no_share(&mut self.world.env, tag, HONEST[0]);
        }
    }

    /// Either nobody learns the preimage, or the payee is paid.
    #[track_caller]
    fn assert_no_theft(mut self) {
        self.world.run_for(PATIENCE_MS);
        let has_key = self.has_leaked();
        self.assert_outcome(has_key);
    }
}

fn come_back_at(tenths: Height, has_key: bool) {
    for offers in [false, true] {
        let mut plot = lone_holder_is_down_for(tenths, has_key);
        plot.bring_back(offers);
        // After the window a thief has taken the lock, so no tower may come by the key.
        if tenths < 10 { plot.assert_no_theft() } else { plot.assert_end(false) }
    }
}

#[test]
fn a_tower_that_returns_too_late_for_a_bare_offer_lets_nobody_steal() {
    come_back_at(6, false);
}

#[test]
fn a_tower_that_returns_too_late_to_offer_its_share_lets_nobody_steal() {
    come_back_at(8, false);
}

#[test]
fn a_tower_that_returns_after_the_window_lets_nobody_steal() {
    come_back_at(11, false);
}

#[test]
fn a_tower_that_returns_with_the_key_within_the_window_still_has_the_payee_paid() {
    let mut plot = lone_holder_is_down_for(8, true);
    plot.bring_back(true);
    assert!(plot.pester(true, 60, HONEST[0]));
    plot.assert_end(true);
}

#[test]
fn a_tower_that_returns_with_the_key_after_the_window_lets_nobody_steal() {
    come_back_at(11, true);
}

#[test]
fn a_colluder_in_a_group_of_five_takes_nothing_whichever_tower_stops_as_it_gets_the_key() {
    for victim in HONEST {
        let mut plot = plot_in(five(), 2);
        assert!(plot.pester(true, 60, victim));
        plot.assert_end(true);
    }
}

#[test]
fn a_payment_ends_with_one_tower_of_four_down() {
    let mut world = World::new(four());
    world.kill(HONEST[0], Death::Crash);
    hold(&mut world, FAR);
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |world| shows(world, PAYEE, is_received)));
}
