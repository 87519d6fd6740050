//! Who is awake, and who pays whom.

use std::ops::Range;

use rand::Rng;
use serde_json::json;

use super::{Draft, Workload};
use crate::record::Margins;

/// The first phones. They are nearly always awake, and get a quarter of the payments.
const SHOPS: u32 = 40;
const TICK_MS: i64 = 100;
/// Counted from the breach.
const STORM_MS: Range<i64> = -25_000..35_000;

pub(super) fn add(draft: &mut Draft, workload: &Workload, storm_t: Option<i64>) {
    let stays_of = |phone| {
        let is_roused = |_: &i64| draft.dice.random_ratio(workload.storm_percent, 100);
        let roused_t = storm_t.filter(is_roused).map(|t| t + draft.dice.random_range(STORM_MS));
        add_stays(draft, workload, phone, roused_t)
    };
    let stays: Vec<_> = (0..workload.phones).map(stays_of).collect();
    let (mut id, mut owed) = (0, 0.0);
    for tick in (0..draft.end_ms).step_by(TICK_MS as usize) {
        let burst = if tick % 23_000 >= 21_000 { 3.0 } else { 1.0 };
        owed += burst * f64::from(workload.rate) * TICK_MS as f64 / 1000.0;
        while owed >= 1.0 {
            (id, owed) = (id + 1, owed - 1.0);
            let t = tick + draft.dice.random_range(0..TICK_MS);
            add_payment(draft, &stays, id, t);
        }
    }
    for _ in 0..workload.lost_phones {
        let phone = skewed(draft, workload.phones);
        let t = draft.dice.random_range(5000..draft.end_ms - 10_000);
        draft.at(t, json!({"op": "restart", "phone": phone, "disk": "empty"}));
    }
}

fn add_stays(
    draft: &mut Draft,
    workload: &Workload,
    phone: u32,
    roused_t: Option<i64>,
) -> Vec<Range<i64>> {
    let gap_ms = if phone < SHOPS { 500..4000 } else { 5000..workload.sleep_s * 1000 };
    let wake_after = |slept_t: i64, sleep_ms| {
        roused_t.filter(|&t| t > slept_t).unwrap_or(i64::MAX).min(slept_t + sleep_ms)
    };
    let mut t = wake_after(0, draft.dice.random_range(0..gap_ms.end * 2 / 3));
    let mut stays = Vec::new();
    while t < draft.end_ms {
        // Only a stay of over 30 s tests the third promise.
        let is_long = phone < SHOPS || draft.dice.random_bool(0.1);
        let length_ms = draft.dice.random_range(if is_long { 35_000..60_000 } else { 300..7000 });
        let mut wake = json!({"op": "wake", "phone": phone});
        match draft.dice.random_range(0..20) {
            0 if !is_long => wake["cut_after"] = draft.dice.random_range(1..12).into(),
            1 => wake["rtt_ms"] = draft.dice.random_range(300..1200).into(),
            2 => wake["kbit_s"] = draft.dice.random_range(30..200).into(),
            _ => {}
        }
        draft.at(t, wake);
        let during = t + draft.dice.random_range(1..length_ms.min(1500));
        match draft.dice.random_range(0..40) {
            0 => draft.at(during, json!({"op": "restart", "phone": phone})),
            1 => draft.at(during, json!({"op": "replay", "phone": phone})),
            _ => {}
        }
        let silent = draft.dice.random_bool(0.1);
        draft.at(t + length_ms, json!({"op": "sleep", "phone": phone, "silent": silent}));
        stays.push(t..t + length_ms);
        t = wake_after(t + length_ms, draft.dice.random_range(gap_ms.clone()));
    }
    stays
}

fn add_payment(draft: &mut Draft, stays: &[Vec<Range<i64>>], id: i64, t: i64) {
    let phones = stays.len() as u32;
    let mut from = skewed(draft, phones);
    if draft.dice.random_bool(0.9) {
        for _ in 0..100 {
            if stays[from as usize].iter().any(|stay| stay.contains(&t)) {
                break;
            }
            from = draft.dice.random_range(0..phones);
        }
    }
    let among = if draft.dice.random_bool(0.25) { SHOPS } else { phones };
    let to = Some(skewed(draft, among)).filter(|&to| to != from).unwrap_or((from + 1) % phones);
    let amount = (10.0 * 300f64.powf(draft.dice.random())) as u64;
    let mut pay = json!({"op": "pay", "id": id, "from": from, "to": to, "amount": amount});
    if draft.dice.random_bool(0.1) {
        pay["expiry"] = (Margins::Long.cutoff_blocks() + draft.dice.random_range(1..30)).into();
    }
    draft.at(t, pay);
}

/// Low numbers come up far more often.
fn skewed(draft: &mut Draft, among: u32) -> u32 {
    (draft.dice.random::<f64>().powf(1.6) * f64::from(among)) as u32
}
