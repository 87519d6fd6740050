//! The figures of a run's folder.

use serde_json::{Value, json};
use tallyfern_lab::audit::audit;
use tallyfern_lab::report::{self, ByRole, DiskWrites, Measured, Percentiles, Report};

use crate::run::{Run, at};

#[test]
fn a_folder_gets_a_report_with_every_key_of_the_contract() {
    let dir = tempfile::tempdir().unwrap();
    assert!(format!("{:#}", audit(dir.path()).err().unwrap()).contains("script.jsonl"));
    let mut run = Run::clean();
    run.script[0]["world"]["rtt_ms"] = json!(100);
    run.save_in(dir.path());
    let extra = [("set_up_s".to_owned(), json!(3))].into();
    let cpu_s = ByRole { tower: 0.002, ..ByRole::default() };
    let disk_writes = DiskWrites { device_bytes: Some(35_000), file_bytes: None, fsyncs: Some(3) };
    let measured = Measured { tower_updates: 9, cpu_s, disk_writes, extra, ..Measured::default() };
    let summary = report::write(dir.path(), &measured).unwrap().to_string();
    assert!(summary.contains("1 delivered") && summary.contains("clean (history only"));

    let written = std::fs::read(dir.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&written).unwrap();
    let expected = json!({
        "/payments": 3, "/delivered": 1, "/refunded": 1, "/rejected": 1, "/force_closes": 0,
        "/violations": 0, "/missed": 0, "/delivered_in_drain": 0, "/wake_to_paid_ms/p999": 600,
        "/wake_to_paid_round_trips/p99": 6, "/pay_to_saved_ms/p50": 400, "/pay_to_saved_ms/max": 500,
        "/cpu_s/relay": 0, "/peak_rss_mb/phones": 0, "/tower_updates": 9, "/tower_disk_bytes": 0,
        "/phone_bytes": 0, "/script_lag_ms/p99": 0, "/set_up_s": 3, "/disk_writes/fsyncs": 3,
        "/per_payment/cpu_ms": 2, "/per_payment/device_kb": 35, "/per_payment/fsyncs": 3,
    });
    for (key, value) in expected.as_object().unwrap() {
        assert_eq!(report.pointer(key).and_then(Value::as_f64), value.as_f64(), "{key}");
    }
    assert!((report["delivered_per_s"].as_f64().unwrap() * 300.0 - 1.0).abs() < 1e-9);
}

#[test]
fn waits_start_at_saved_if_that_is_later_and_leave_out_the_drain() {
    let moved = |ev, s| {
        let run = Run::clean().edit(json!({"ev": ev}), at(s, json!({})));
        Report::new(&run.audit(), &Measured::default())
    };
    let awake = moved("saved", 10.4);
    assert_eq!((awake.wake_to_paid_ms.max, awake.held_wake_to_paid_ms.count), (200.0, 0));
    let drained = moved("received", 301.0);
    assert_eq!((drained.wake_to_paid_ms.count, drained.delivered_in_drain), (0, 1));
    assert_eq!(drained.delivered_per_s, 0.0);
}

#[test]
fn each_wait_counts_for_the_link_that_its_phone_had_then() {
    let wake = |t, rtt_ms| json!({"t": t, "op": "wake", "phone": 1, "rtt_ms": rtt_ms, "loss_percent": 1, "udp": false});
    let run = Run::clean().scripted(wake(10_000, 1200)).scripted(wake(20_000, 5000));
    let by_link = Report::new(&run.audit(), &Measured::default()).waits_by_link;
    assert_eq!(Vec::from_iter(by_link.keys()), ["1 to 3 s, loss, no UDP", "under 1 s"]);
    let (payee, payer) = (by_link["1 to 3 s, loss, no UDP"], by_link["under 1 s"]);
    assert_eq!((payee.wake_to_paid_ms.max, payee.wake_to_paid_round_trips.max), (600.0, 0.5));
    assert_eq!((payer.wake_to_paid_ms.count, payer.pay_to_saved_ms.max), (0, 500.0));
}

#[test]
fn the_plots_show_each_wait_and_payment_where_it_ended_and_mark_the_faults() {
    let dir = tempfile::tempdir().unwrap();
    let run = Run::clean().outage(&["relay-1.2"], 20.0, 30.0).fault(350.0, "pause", &["tower-1"]);
    let breach =
        json!({"ev": "published", "trunk": "<b>", "by": "relay", "state": 1, "revoked": true});
    run.with(at(40.0, breach)).save_in(dir.path());
    let timeline = report::write(dir.path(), &Measured::default()).unwrap().timeline;
    let seen = |plot: usize, series: usize| -> Vec<_> {
        let points = timeline.plots[plot].1.series[series].points.iter();
        points.filter_map(|&(x, y)| Some((x, y?))).filter(|&(_, y)| y > 0.0).collect()
    };
    assert_eq!(timeline.step_ms, 2000);
    assert_eq!(
        [seen(0, 1), seen(1, 0), seen(1, 1)],
        [[(11.0, 600.0)], [(11.0, 0.5)], [(5.0, 1.0)]]
    );
    assert_eq!([seen(2, 0), seen(2, 2)], [[(5.0, 400.0)], [(5.0, 500.0)]]);
    let marks: Vec<_> = timeline.faults.iter().map(|it| (it.x, &*it.label, it.is_harm)).collect();
    assert_eq!(marks, [(20.0, "kill relay-1.2", true), (30.0, "start relay-1.2", false)]);

    let read = |name: &str| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let page = read("report.html");
    for name in ["wake-to-paid", "throughput", "pay-to-saved", "penalties"] {
        assert!(page.contains(&read(&format!("plots/{name}.svg"))), "{name}");
    }
    assert!(read("plots/throughput.svg").contains("kill relay-1.2"));
    assert!(page.contains("&lt;b&gt;") && !page.contains("<b>") && !page.contains(" src="));
}

#[test]
fn the_page_lists_rejections_and_says_when_the_lab_has_lengthened_the_waits() {
    let dir = tempfile::tempdir().unwrap();
    Run::clean().save_in(dir.path());
    for (lag_ms, is_overstated) in [(3, false), (4, true)] {
        let extra = [("link_lag_ms".to_owned(), json!({"p99": lag_ms}))].into();
        let report = report::write(dir.path(), &Measured { extra, ..Measured::default() }).unwrap();
        let page = std::fs::read_to_string(dir.path().join("report.html")).unwrap();
        assert_eq!(page.contains("waits are overstated"), is_overstated);
        assert_eq!(report.to_string().contains("waits are overstated"), is_overstated);
        assert!(page.contains(report.rejections.keys().next().unwrap()));
    }
}

#[test]
fn percentiles_go_by_nearest_rank() {
    let Percentiles { p50, p99, p999, max, .. } = Percentiles::of((1..=2000).rev().map(f64::from));
    assert_eq!([p50, p99, p999, max], [1000.0, 1980.0, 1998.0, 2000.0]);
}
