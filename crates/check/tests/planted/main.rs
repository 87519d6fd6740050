//! Each planted fault is found, and what the manual excuses is still found as a shortfall.

mod drafts;
mod moves;
mod sample;

use bitcoin::OutPoint;
use sample::{PENALTY, RELAY, Sample, VICTIM, VaultSpend, tx};
use serde_json::json;
use tallyfern_check::Kind::{self, *};
use tallyfern_check::Record;
use tallyfern_check::workload::Workload;

fn found(plant: impl FnOnce(&mut Sample)) -> Vec<Kind> {
    let mut sample = Sample::new(&PENALTY);
    plant(&mut sample);
    sample.verdict().kinds()
}

#[test]
fn a_sound_record_passes_and_tests_every_promise() {
    let verdict = Sample::new(&PENALTY).verdict();
    assert_eq!(verdict.kinds(), [], "{verdict}");
    let tested =
        ["payments delivered", "payments refunded", "waits with 30 s of coverage", "breaches"];
    assert_eq!(tested.map(|name| verdict.figure(name)), [1; 4]);
}

#[test]
fn a_payment_with_no_outcome_or_two_is_found() {
    let unsaved = json!({"t": 1000, "op": "pay", "id": 3, "from": 0, "to": 1, "amount": 1});
    assert_eq!(found(|it| it.script.push(unsaved)), [Stuck]);
    assert_eq!(found(|it| it.repeat("refunded", 141_000)), [TwoOutcomes]);
    let refund = json!({"t": 141_000, "ev": "refunded", "id": 1, "decided": 101});
    assert_eq!(found(|it| it.history.push(refund)), [TwoOutcomes]);
}

#[test]
fn only_a_restore_and_a_breach_together_leave_a_payment_elsewhere() {
    let is_lost = |payer: u32, disk: &str, ev: &str| {
        let kinds = found(|it| {
            it.script[3]["from"] = payer.into();
            it.line("refunded")["ev"] = ev.into();
            it.script.push(json!({"t": 12_000, "op": "restart", "phone": payer, "disk": disk}));
        });
        kinds.contains(&SavedThenLost)
    };
    assert!(is_lost(0, "empty", "elsewhere") && is_lost(3, "kept", "elsewhere"));
    assert!(is_lost(3, "empty", "tick") && !is_lost(3, "empty", "elsewhere"));
}

#[test]
fn a_breach_of_a_later_channel_leaves_no_payment_elsewhere() {
    let kinds = found(|it| {
        it.script[3]["from"] = 3.into();
        it.line("refunded")["ev"] = "elsewhere".into();
        it.script.push(json!({"t": 2000, "op": "close", "phone": 3}));
        it.history.push(json!({"t": 5000, "ev": "opened", "phone": 3, "relay": 1}));
        it.script.push(json!({"t": 12_000, "op": "restart", "phone": 3, "disk": "empty"}));
    });
    assert!(kinds.contains(&SavedThenLost));
}

#[test]
fn a_payee_and_a_payer_that_disagree_are_found() {
    assert_eq!(found(|it| it.repeat("received", 6000)), [PaidTwice]);
    assert_eq!(found(|it| it.line("received")["amount"] = 499.into()), [WrongPayeeOrAmount]);
    assert_eq!(found(|it| it.line("received")["phone"] = 2.into()), [WrongPayeeOrAmount]);
    assert!(found(|it| it.remove("received")).contains(&DeliveredNotReceived));
    let both = found(|it| it.line("delivered")["ev"] = "refunded".into());
    assert!(both.contains(&ReceivedNotDelivered));
}

#[test]
fn only_a_restore_in_between_lets_a_wallet_repeat_itself() {
    let restored_at = |t: i64| {
        found(|it| {
            it.repeat("received", 7000);
            it.script.push(json!({"t": t, "op": "restart", "phone": 1, "disk": "empty"}));
        })
    };
    assert_eq!((restored_at(6000), restored_at(8000)), (vec![], vec![PaidTwice]));
}

#[test]
fn a_late_decision_is_excused_only_by_its_own_relays_outage() {
    let late = |dead: &[&str]| {
        found(|it| {
            it.line("refunded")["decided"] = 51.into();
            it.line("refunded")["t"] = 52_000.into();
            it.fault(45_000, "kill", dead);
        })
    };
    assert_eq!(late(&["relay-0.0"]), [DecidedLate]);
    assert_eq!(late(&["relay-1.0", "relay-1.1"]), [DecidedLate]);
    assert_eq!(late(&["relay-0.0", "relay-0.1"]), [Shortfall]);
    assert_eq!(found(|it| it.line("refunded")["decided"] = 19.into()), [RefundedEarly]);
}

#[test]
fn the_chains_replicas_excuse_a_late_decision_only_without_a_majority() {
    let late = |dead: &[&str]| {
        found(|it| {
            it.script[0]["world"]["chain_replicas"] = 3.into();
            it.line("refunded")["decided"] = 51.into();
            it.line("refunded")["t"] = 52_000.into();
            it.fault(45_000, "kill", dead);
        })
    };
    assert_eq!(late(&["chain.0"]), [DecidedLate]);
    assert_eq!(late(&["chain.0", "chain.2"]), [Shortfall]);
}

#[test]
fn a_pair_that_lacks_a_member_falls_short() {
    let late = |faults: &[(i64, &str, &str)]| {
        found(|it| {
            it.line("refunded")["decided"] = 51.into();
            it.line("refunded")["t"] = 52_000.into();
            faults.iter().for_each(|&(t, op, node)| it.fault(t, op, &[node]));
        })
    };
    let [third, member] = ["relay-0.0", "relay-0.1"];
    let restarted_at =
        |t| late(&[(7000, "kill", third), (t, "kill", member), (t, "start", member)]);
    assert_eq!((restarted_at(19_000), restarted_at(20_000)), (vec![Shortfall], vec![DecidedLate]));
    let lost_at = |t| late(&[(7000, "pause", third), (t, "kill", member), (t, "resume", third)]);
    assert_eq!((lost_at(15_000), lost_at(16_000)), (vec![DecidedLate], vec![Shortfall]));
    let back = [(7000, "pause", third), (20_000, "resume", third), (21_000, "kill", member)];
    assert_eq!(late(&back), [DecidedLate]);
}

#[test]
fn a_saved_payment_that_is_lost_is_found() {
    assert_eq!(found(|it| it.remove("refunded")), [SavedThenLost]);
    assert_eq!(found(|it| it.line("refunded")["ev"] = "rejected".into()), [SavedThenLost]);
}

#[test]
fn a_slow_delivery_is_excused_only_while_servers_are_out() {
    let paid_at = |t: i64, dead: &[&str]| {
        found(|it| {
            it.line("received")["t"] = t.into();
            it.fault(6000, "kill", dead);
            it.fault(8000, "start", dead);
        })
    };
    assert_eq!(paid_at(35_000, &[]), []);
    assert_eq!(paid_at(35_100, &["relay-0.0", "relay-1.2", "tower-0"]), [NotPaidIn30s]);
    for dead in [&["chain"][..], &["relay-1.0", "relay-1.1"], &["tower-0", "tower-1"]] {
        assert_eq!(
            (paid_at(47_000, dead), paid_at(49_000, dead)),
            (vec![Shortfall], vec![NotPaidIn30s])
        );
    }
}

#[test]
fn a_restart_only_begins_the_30_seconds_again() {
    let paid_at = |t: i64| {
        found(|it| {
            it.line("received")["t"] = t.into();
            it.script.push(json!({"t": 9000, "op": "restart", "phone": 1}));
        })
    };
    assert_eq!((paid_at(38_000), paid_at(40_000)), (vec![Shortfall], vec![NotPaidIn30s]));
}

#[test]
fn a_payer_that_is_awake_and_not_told_is_found() {
    assert_eq!(found(|it| it.line("delivered")["t"] = 37_000.into()), [PayerNotTold]);
}

#[test]
fn a_cutoff_that_does_not_fit_the_margins_is_found() {
    assert_eq!(found(|it| it.line("saved")["cutoff"] = 101.into()), [ImpossibleLine]);
}

#[test]
fn a_delivery_past_the_cutoff_is_found() {
    let with_dead = |dead: &[&str]| {
        found(|it| {
            it.line("saved")["cutoff"] = 3.into();
            it.line("saved")["expiry"] = 33.into();
            it.fault(3500, "kill", dead);
        })
    };
    assert_eq!(with_dead(&[]), [PaidPastCutoff]);
    assert_eq!(with_dead(&["relay-0.0", "relay-1.0", "relay-1.1"]), [PaidPastCutoff]);
    assert_eq!(with_dead(&["chain"]), [PaidPastCutoff]);
}

#[test]
fn a_penalty_that_is_missing_late_or_misdirected_is_found() {
    let kinds = |spend| Sample::new(&spend).verdict().kinds();
    assert_eq!(kinds(VaultSpend { height: 60, with_secret: false, to: RELAY }), [Unpunished]);
    assert_eq!(kinds(VaultSpend { height: 61, ..PENALTY }), [Unpunished]);
    assert_eq!(kinds(VaultSpend { to: RELAY, ..PENALTY }), [ThiefPaid]);
    assert_eq!(kinds(VaultSpend { to: 6, ..PENALTY }), [ThiefPaid]);
}

#[test]
fn a_thief_gets_back_no_more_than_the_budget_of_a_claim_that_pays_the_victim() {
    let claimed = |outputs: &[(u8, u64)]| {
        found(|it| {
            let lock = OutPoint::new(it.chain[1].1.compute_txid(), 3);
            it.chain.push((11, tx(lock, &[], outputs)));
        })
    };
    assert_eq!(claimed(&[(VICTIM, 2000), (RELAY, 12_000)]), []);
    assert_eq!(claimed(&[(VICTIM, 1999), (RELAY, 12_001)]), [ThiefPaid]);
    assert_eq!(claimed(&[(RELAY, 12_000)]), [ThiefPaid]);
}

#[test]
fn a_thief_sweeps_only_the_rest_of_a_claims_budget() {
    let swept = |vout, amount| {
        found(|it| {
            let lock = OutPoint::new(it.chain[1].1.compute_txid(), 3);
            let mut claim = tx(lock, &[], &[(VICTIM, 1000), (8, 13_000)]);
            claim.output[1].script_pubkey = bitcoin::ScriptBuf::new().to_p2wsh();
            let sweep = tx(OutPoint::new(claim.compute_txid(), vout), &[], &[(RELAY, amount)]);
            it.chain.extend([(11, claim), (12, sweep)]);
        })
    };
    assert_eq!(swept(1, 10_000), []);
    assert_eq!(swept(1, 12_001), [ThiefPaid]);
    assert_eq!(swept(0, 800), [ThiefPaid]);
}

#[test]
fn only_the_loss_of_every_acknowledging_tower_excuses_a_theft() {
    let without = |tower| {
        let mut sample = Sample::new(&VaultSpend { height: 60, with_secret: false, to: RELAY });
        sample.fault(8000, "kill", &[tower]);
        sample.verdict().kinds()
    };
    assert_eq!((without("tower-0"), without("tower-1")), (vec![], vec![Unpunished]));
}

#[test]
fn a_delay_that_a_tower_can_watch_through_excuses_no_theft() {
    let delayed_by = |ms: u32| {
        let mut sample = Sample::new(&VaultSpend { height: 60, with_secret: false, to: RELAY });
        let nodes = ["chain", "tower-0"];
        sample
            .history
            .push(json!({"t": 8000, "ev": "fault", "op": "delay", "nodes": nodes, "ms": ms}));
        sample.verdict().kinds()
    };
    assert_eq!((delayed_by(4999), delayed_by(5000)), (vec![Unpunished], vec![]));
}

#[test]
fn a_revoked_state_that_nobody_was_told_to_publish_is_found() {
    assert_eq!(found(|it| it.script.retain(|line| line["op"] != "breach")), [UnprovokedBreach]);
}

#[test]
fn a_loss_is_found_wherever_the_balance_hides_it() {
    assert_eq!(found(|it| it.balance(1)["channel"] = 1_000_499.into()), [WrongBalance]);
    for (key, value) in [("penalty", -1), ("chain_fees", 1)] {
        let hidden = found(|it| {
            it.balance(1)["channel"] = 1_000_499.into();
            it.balance(1)[key] = value.into();
        });
        assert_eq!(hidden, [WrongBalance], "{key}");
    }
    assert_eq!(found(|it| it.remove("balance")), [WrongBalance]);
}

#[test]
fn money_that_the_chain_does_not_have_is_found() {
    assert_eq!(found(|it| it.balance(3)["coins"] = json!([])), [MoneyNotOnChain]);
    let shared = found(|it| it.balance(1)["funding"] = it.balance(0)["funding"].clone());
    assert_eq!(shared, [MoneyNotOnChain]);
}

#[test]
fn a_history_that_contradicts_the_chain_is_found() {
    assert!(found(|it| it.remove("published")).contains(&ChainDisagrees));
    assert_eq!(found(|it| it.line("published")["by"] = "phone".into()), [ChainDisagrees]);
    let double_spend = Sample::new(&VaultSpend { to: RELAY, ..PENALTY }).chain.remove(2);
    assert!(found(|it| it.chain.push(double_spend)).contains(&ChainDisagrees));
}

#[test]
fn a_penalty_may_be_missing_only_if_a_reorg_has_let_another_take_its_place() {
    let with = |has_reorg: bool, is_replaced: bool| {
        found(|it| {
            let real = it.chain[2].1.compute_txid().to_string();
            let noted = |t: i64, txid: &str| json!({"t": t, "ev": "penalized", "phone": 3, "state": 1, "txid": txid});
            it.history.push(noted(20_000, &"0".repeat(64)));
            has_reorg.then(|| it.fault(21_000, "reorg", &["chain"]));
            it.history.extend(is_replaced.then(|| noted(22_000, &real)));
        })
    };
    assert_eq!(with(true, true), []);
    assert_eq!(with(false, true), [ChainDisagrees]);
    assert_eq!(with(true, false), [ChainDisagrees]);
}

#[test]
fn a_history_that_no_wallet_could_have_written_is_found() {
    assert_eq!(found(|it| it.line("received")["t"] = 4000.into()), [ImpossibleLine]);
    assert_eq!(found(|it| it.line("saved")["t"] = 500.into()), [ImpossibleLine]);
    assert_eq!(found(|it| it.remove("offline")), [ScriptNotPlayed]);
    assert_eq!(found(|it| it.remove("drain")), [ScriptNotPlayed]);
    assert_eq!(found(|it| it.script.retain(|line| line["t"] != 5000)), [ScriptNotPlayed]);
}

#[test]
fn an_unreadable_line_is_named() {
    let error = Record::read(&b"{\"world\": {}}\n"[..], &b"\n{\"t\": 1"[..]).err().unwrap();
    assert_eq!(error.to_string(), "line 2 of the history");
}

fn workload(seed: u64) -> Workload {
    Workload {
        seed,
        phones: 100,
        rate: 5,
        seconds: 100,
        room: 1000,
        lost_phones: 3,
        rtt_ms: 80,
        sleep_s: 130,
        storm_percent: 0,
        no_server_faults: false,
    }
}

#[test]
fn a_storm_wakes_its_phones_around_the_breach() {
    let script =
        Workload { sleep_s: 3600, storm_percent: 100, seconds: 200, ..workload(1) }.lines();
    let t = |line: &serde_json::Value| line["t"].as_i64().unwrap();
    let breach_t = t(script.iter().find(|line| line["op"] == "breach").unwrap());
    let near = script.iter().filter(|it| it["op"] == "wake" && (t(it) - breach_t).abs() <= 35_000);
    // The first 40 are shops, which are awake anyway.
    assert!(near.filter(|line| line["phone"].as_u64() >= Some(40)).count() >= 55);
}

#[test]
fn a_seed_gives_one_script_with_every_kind_of_fault() {
    let lines = |seed| workload(seed).lines();
    let script = lines(1);
    assert!(script == lines(1) && script[1..] != lines(2)[1..]);
    for op in ["kill", "pause", "partition", "snapshot", "breach", "cheat", "close", "restart"] {
        assert!(script.iter().any(|line| line["op"] == op), "{op}");
    }
}

#[test]
fn a_long_delay_excuses_a_wait_only_if_it_is_as_good_as_a_cut() {
    assert_eq!(found_with_a_delay(20_000), [Shortfall]);
    assert_eq!(found_with_a_delay(4999), [NotPaidIn30s]);
}

fn found_with_a_delay(ms: u32) -> Vec<Kind> {
    found(|it| {
        it.line("received")["t"] = 47_000.into();
        let pairs = (0..3).flat_map(|from| (0..3).map(move |to| (from, to)));
        for ((from, to), (t, ms)) in pairs.flat_map(|it| [(it, (4000, ms)), (it, (20_000, 0))]) {
            let nodes = [format!("relay-0.{from}"), format!("relay-1.{to}")];
            it.history
                .push(json!({"t": t, "ev": "fault", "op": "delay", "nodes": nodes, "ms": ms}));
        }
    })
}

/// Outputs that are worth less than their sweep stay on chain, and the wallet counts them as fees.
#[test]
fn a_close_with_thousands_of_tiny_holds_is_no_wrong_balance() {
    assert_eq!(found_with_2000_left_in_outputs_of(1, None), []);
    assert_eq!(found_with_2000_left_in_outputs_of(100, None), [WrongBalance]);
}

/// The relay's coins take the money's way through its closes with other phones.
#[test]
fn the_tiny_holds_of_another_phones_close_hide_no_loss() {
    let is_wrong = |it| found_with_2000_left_in_outputs_of(1, Some(it)).contains(&WrongBalance);
    assert_eq!((is_wrong(0), is_wrong(3)), (false, true));
}

/// Holds lie in the split that follows a commitment, and its publisher's balance comes with them.
#[test]
fn the_tiny_holds_in_the_split_of_another_phones_close_hide_no_loss() {
    let is_wrong = |phone: u32| {
        let kinds = found(|it| {
            let funding = OutPoint::new(it.chain[0].1.compute_txid(), 0);
            let close = tx(funding, &[], &[(8, 2_100_000)]);
            let mut outputs = vec![(3, 997_498), (4, 1_100_502)];
            outputs.extend([(3, 1); 2000]);
            let split = tx(OutPoint::new(close.compute_txid(), 0), &[], &outputs);
            let coin = OutPoint::new(split.compute_txid(), 0);
            it.script.push(json!({"t": 100_000, "op": "close", "phone": 0}));
            it.history.push(json!({"t": 105_000, "ev": "opened", "phone": 0, "relay": 0}));
            it.history.push(json!({"t": 101_000, "ev": "published", "phone": phone, "by": "relay",
                "state": 0, "revoked": false, "txid": close.compute_txid()}));
            it.chain.extend([(101, close), (102, split)]);
            *it.balance(0) = json!({"t": 200_000, "ev": "balance", "phone": 0, "channel": 0,
                "onchain": 997_498, "chain_fees": 2000, "penalty": 0, "coins": [coin]});
        });
        kinds.contains(&WrongBalance)
    };
    assert_eq!((is_wrong(0), is_wrong(3)), (false, true));
}

fn found_with_2000_left_in_outputs_of(amount: u64, published_for: Option<u32>) -> Vec<Kind> {
    found(|it| {
        let (fundings, count) = (it.chain[0].1.compute_txid(), 2000 / amount as u32);
        let mut outputs = vec![(3, amount); count as usize];
        outputs.extend([(3, 997_498), (4, 1_100_502)]);
        let close = tx(OutPoint::new(fundings, 0), &[], &outputs);
        let coin = OutPoint::new(close.compute_txid(), count);
        it.script.push(json!({"t": 100_000, "op": "close", "phone": 0}));
        it.history.push(json!({"t": 105_000, "ev": "opened", "phone": 0, "relay": 0}));
        it.history.extend(published_for.map(|phone| {
            json!({"t": 101_000, "ev": "published", "phone": phone, "by": "phone", "state": 0,
                "revoked": false, "txid": coin.txid})
        }));
        it.chain.push((101, close));
        *it.balance(0) = json!({"t": 200_000, "ev": "balance", "phone": 0, "channel": 0,
            "onchain": 997_498, "chain_fees": 2000, "penalty": 0, "coins": [coin]});
    })
}

#[test]
fn a_summons_needs_a_restore_before_it_and_a_commitment_after_it() {
    let summoned = |is_restored: bool, is_answered: bool| {
        found(|it| {
            let funding = tx(OutPoint::null(), &[], &[(9, 2_100_000), (6, 670)]);
            let at = |vout| OutPoint::new(funding.compute_txid(), vout);
            let summons = tx(at(1), &[b"\x04bell", &[0; 33]], &[(6, 330)]);
            let mut ending = it.chain[1].1.clone();
            ending.input[0].previous_output = at(0);
            if is_answered {
                let txid = ending.compute_txid();
                it.history.push(json!({"t": 160_000, "ev": "published", "phone": 2, "by": "relay",
                    "state": 0, "revoked": false, "txid": txid}));
            } else {
                ending.lock_time = bitcoin::absolute::LockTime::ZERO;
            }
            let disk = if is_restored { "empty" } else { "kept" };
            it.script.push(json!({"t": 100_000, "op": "restart", "phone": 2, "disk": disk}));
            it.chain.extend([(155, funding), (158, summons), (160, ending)]);
        })
    };
    let has = |kinds: Vec<Kind>| [NeedlessClose, UnansweredSummons].map(|it| kinds.contains(&it));
    assert_eq!(has(summoned(true, true)), [false, false]);
    assert_eq!(has(summoned(false, true)), [true, false]);
    assert_eq!(has(summoned(true, false)), [false, true]);
}
