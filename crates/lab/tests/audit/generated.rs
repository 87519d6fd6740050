//! What generated scripts hold.

use std::collections::{BTreeSet, HashMap};

use tallyfern_lab::generate::{self, FaultKind, LinkOptions, Options};
use tallyfern_lab::script::{Disk, Event, Line, Link, Pay, Reader, Target, World};

fn bytes(options: &Options) -> Vec<u8> {
    let mut bytes = Vec::new();
    generate::write(options, &mut bytes).unwrap();
    bytes
}

/// A script that has passed the check.
fn script(options: &Options) -> (World, Vec<Line>) {
    let bytes = bytes(options);
    let checked = Reader::new(&bytes[..]).unwrap().check().unwrap();
    assert_eq!(checked.warnings, [""; 0]);
    (checked.world, Reader::new(&bytes[..]).unwrap().map(Result::unwrap).collect())
}

fn pays(lines: &[Line]) -> impl Iterator<Item = (i64, Pay)> {
    lines.iter().filter_map(|line| match line.event {
        Event::Pay(pay) => Some((line.t, pay)),
        _ => None,
    })
}

fn minute() -> Options {
    Options { phones: 10_000, rate: 400.0, ..Options::default() }
}

#[test]
fn a_seed_decides_the_script() {
    let seeded = |seed| bytes(&Options { seed, ..Options::default() });
    assert!(seeded(1) == seeded(1) && seeded(1) != seeded(2));
}

#[test]
fn links_vary_by_their_shares_and_leave_the_traffic_as_it_was() {
    let link = LinkOptions {
        loss_percent: Some(3.5),
        no_udp_share: Some(0.1),
        far_share: Some(0.2),
        rtt_spread: Some(2.0),
        ..LinkOptions::default()
    };
    let plain = Options { rtt_ms: 300, cycle_s: 120, ..minute() };
    let (world, lines) = script(&Options { link, ..plain.clone() });
    let links = Vec::from_iter(lines.iter().filter_map(|line| line.event.link(&world)));
    let percent = |is: fn(&&Link) -> bool| links.iter().filter(is).count() * 100 / links.len();
    assert_eq!(percent(|link| link.loss_percent == 3.5), 100);
    assert!((8..12).contains(&percent(|link| !link.udp)));
    assert!((18..22).contains(&percent(|link| (1000..=3000).contains(&link.rtt_ms))));
    assert!((37..43).contains(&percent(|link| (150..300).contains(&link.rtt_ms))));
    assert!((37..43).contains(&percent(|link| (300..=600).contains(&link.rtt_ms))));
    assert!(pays(&lines).eq(pays(&script(&plain).1)));
}

#[test]
fn a_minute_delivers_about_as_fast_as_it_is_paid() {
    let (world, lines) = script(&minute());
    let mut awake = vec![false; world.phones as usize];
    let mut waiting = vec![0; world.phones as usize];
    let (mut delivered, mut taps, mut taps_awake) = (0, 0, 0);
    for line in &lines {
        match line.event {
            Event::Wake { phone, .. } => awake[phone as usize] = true,
            Event::Sleep { phone, .. } => awake[phone as usize] = false,
            Event::Pay(pay) => {
                waiting[pay.to as usize] += i32::from(pay.expiry.is_none());
                taps += i32::from(line.t >= 0);
                taps_awake += i32::from(awake[pay.from as usize]);
            }
            _ => {}
        }
        for phone in line.event.phones().filter(|&phone| awake[phone as usize]) {
            delivered += std::mem::take(&mut waiting[phone as usize]);
        }
    }
    assert!((23_000..25_000).contains(&taps), "{taps}");
    assert!((20_000..28_000).contains(&delivered), "{delivered}");
    assert!((23..28).contains(&(taps_awake * 100 / taps)), "{taps_awake}");
    assert!((400..600).contains(&awake.iter().filter(|&&awake| awake).count()));
    assert!((350..650).contains(&pays(&lines).filter(|(_, pay)| pay.expiry.is_some()).count()));
}

#[test]
fn amounts_are_heavy_tailed_and_fit_every_balance() {
    let (world, lines) = script(&minute());
    let (mut spent, mut received) = (HashMap::new(), HashMap::new());
    for (_, pay) in pays(&lines) {
        assert_ne!(pay.from, pay.to);
        *spent.entry(pay.from).or_insert(0) += pay.amount + pay.amount / 100 + 10;
        *received.entry(pay.to).or_insert(0) += pay.amount;
    }
    assert!(spent.values().all(|&total| total <= world.phone_balance));
    assert!(received.values().all(|&total| total <= world.phone_inbound));
    assert!(pays(&lines).filter(|(_, pay)| pay.to == 0).count() > 2000);
    let mut amounts: Vec<_> = pays(&lines).map(|(_, pay)| pay.amount).collect();
    amounts.sort_unstable();
    assert!(amounts[amounts.len() * 99 / 100] > 20 * amounts[amounts.len() / 2]);
}

#[test]
fn a_storm_wakes_half_of_its_phones_in_its_first_tenth() {
    let storm = Options { storm_phones: 4000, storm_at_s: Some(20), ..minute() };
    let (_, lines) = script(&Options { storm_near_cutoff: 300, held: Some(1000), ..storm });
    let wakes = lines.iter().filter(|line| matches!(line.event, Event::Wake { .. }));
    assert!(
        (1800..2100).contains(&wakes.filter(|line| (20_000..24_000).contains(&line.t)).count())
    );
    assert_eq!(pays(&lines).filter(|(t, _)| *t < 0).count(), 1300);
    assert_eq!(pays(&lines).filter(|(_, pay)| pay.expires_at.is_some()).count(), 300);
}

#[test]
fn the_phones_of_a_storm_wake_with_payments_to_send() {
    let (world, lines) = script(&Options { storm_phones: 4000, storm_at_s: Some(20), ..minute() });
    let (mut has_tapped, mut with_outbox) = (vec![false; world.phones as usize], 0);
    for line in lines.iter().filter(|line| line.t >= 0) {
        match line.event {
            Event::Pay(pay) => has_tapped[pay.from as usize] = true,
            Event::Wake { phone, .. } => with_outbox += u32::from(has_tapped[phone as usize]),
            _ => {}
        }
    }
    assert!(with_outbox > 3000, "{with_outbox}");
}

#[test]
fn tills_share_their_part_evenly_and_take_nothing_from_the_merchants() {
    let (_, lines) = script(&Options { tills: 1000, expiring_share: 0.0, ..minute() });
    let payees = Vec::from_iter(pays(&lines).filter(|(t, _)| *t >= 0).map(|(_, pay)| pay.to));
    let per_mille = |phones: std::ops::Range<u32>| {
        payees.iter().filter(|&payee| phones.contains(payee)).count() * 1000 / payees.len()
    };
    assert!((95..110).contains(&per_mille(0..1)) && (290..310).contains(&per_mille(0..10)));
    assert!([10..510, 510..1010].into_iter().all(|half| (68..82).contains(&per_mille(half))));
}

#[test]
fn faults_take_every_form_and_lose_one_disk_at_a_time() {
    let faults = Options { faults: vec![FaultKind::All], breach_channels: 5, ..Options::default() };
    let (_, lines) =
        script(&Options { seconds: 900, kill_all_at_s: Some(70), rate: 1.0, ..faults });
    let (mut down, mut most_down, mut refilled_t) = (0, 0, 0);
    for line in &lines {
        match line.event {
            Event::Kill { .. } => {
                assert!(line.t >= refilled_t);
                down += 1;
                most_down = down.max(most_down);
            }
            Event::Start { node, disk } => {
                down -= 1;
                if disk != Disk::Kept {
                    assert!(down == 0 && node != Target::Chain);
                    refilled_t = line.t + 10_000;
                }
            }
            _ => {}
        }
    }
    assert_eq!(most_down, 4 + 8 + 1);
    let shown: BTreeSet<_> = lines.iter().map(|line| format!("{:?}", line.event)).collect();
    let forms =
        "Pause,Partition,Old,Empty,Leader,Breach,Replay,Restart,cut_after: Some,silent: true";
    for form in forms.split(',') {
        assert!(shown.iter().any(|event| event.contains(form)), "{form}");
    }
}

#[test]
fn extreme_options_give_a_sound_script_or_a_clear_refusal() {
    let faults = vec![FaultKind::All];
    let tiny = Options { phones: 2, cycle_s: 1, seconds: 1, faults, ..Options::default() };
    script(&Options { storm_phones: 2, storm_near_cutoff: 2, fault_gap_s: 0, ..tiny.clone() });
    script(&Options { phone_balance: 0, replicas: 1, towers: 1, seconds: 30, ..tiny.clone() });
    assert_eq!(pays(&script(&Options { rate: 0.0, ..tiny.clone() }).1).count(), 0);
    for (options, name) in [
        (Options { phones: 1, ..tiny.clone() }, "--phones"),
        (Options { rate: f64::NAN, ..tiny.clone() }, "--rate"),
        (Options { kill_all_at_s: Some(1), ..tiny.clone() }, "--kill-all-at-s"),
        (Options { lose_site_at_s: Some(0), ..tiny.clone() }, "--sites"),
        (Options { tills: 1, till_share: 0.8, ..tiny.clone() }, "--till-share"),
        (Options { relays: 0, ..tiny.clone() }, "relays"),
    ] {
        let mut out = Vec::new();
        let error = generate::write(&options, &mut out).unwrap_err().to_string();
        assert!(error.contains(name) && out.is_empty(), "{error}");
    }
}

#[test]
fn the_payee_of_a_short_expiry_sleeps_through_it() {
    let (world, lines) = script(&Options { cycle_s: 120, expiring_share: 0.5, ..minute() });
    let mut cutoffs_t = HashMap::new();
    for line in &lines {
        match line.event {
            Event::Pay(Pay { to, expiry: Some(expiry), .. }) => {
                let cutoff_t =
                    line.t + i64::from(world.margins().cutoff(expiry)) * world.block_ms as i64;
                cutoffs_t.insert(to, cutoff_t);
            }
            Event::Wake { phone, .. } => {
                assert!(cutoffs_t.get(&phone).is_none_or(|&t| t < line.t), "{line:?}");
            }
            _ => {}
        }
    }
}
