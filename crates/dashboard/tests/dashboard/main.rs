//! The dashboard over stand-in nodes with real admin interfaces.

mod advice;
mod browser;
mod diagnosis;
mod health;
mod mates;
mod nodes;
mod sightings;
mod truths;

use std::time::{Duration, Instant};

use serde_json::json;
use tallyfern_admin::{Breach, BreachLog, BreachOutcome, Role};
use tallyfern_wire::Tag;

use browser::Browser;
use nodes::{HOSTILE_TEXT, Nodes};

/// Only a test that has already failed waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[track_caller]
fn wait_for(words: &str, read: impl Fn() -> String) -> String {
    let started = Instant::now();
    loop {
        let text = read();
        if text.contains(words) {
            return text;
        }
        assert!(started.elapsed() < PATIENCE, "no {words:?} in:\n{text}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn client() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}

fn get(url: &str) -> (u16, String) {
    let mut answer = client().get(url).call().unwrap();
    (answer.status().as_u16(), answer.body_mut().read_to_string().unwrap())
}

#[test]
fn only_the_whole_link_opens_it_and_no_token_is_on_the_page() {
    let nodes = Nodes::start(1, 1);
    let dashboard = nodes.dashboard();
    let link = &dashboard.link;
    let page = wait_for("All is well", || get(link).1);
    assert!(nodes.tokens().all(|token| !page.contains(&token)));

    let (root, key) = link.trim_end_matches('/').rsplit_once('/').unwrap();
    let wrong = key.replace(&key[..1], "g");
    for path in ["", "live.js", "status", &format!("{}/", &key[1..]), &format!("{wrong}/")] {
        let (status, body) = get(&format!("{root}/{path}"));
        assert_eq!((status, body.contains("relay-0")), (403, false), "{path}");
    }
    assert!(get(link.trim_end_matches('/')).1.contains("relay-0"));
    assert!(!nodes.dashboard().link.contains(key));
}

#[test]
#[ignore = "needs chromium and chromedriver on the PATH"]
fn a_browser_follows_a_full_size_network_through_its_failures() {
    let mut nodes = Nodes::start(100, 50).in_sites();
    let dashboard = nodes.dashboard();
    let browser = Browser::open(&dashboard.link);
    let sees = |place: &str, words: &str| wait_for(words, || browser.text(place));
    sees("#verdict", "All is well");
    browser.run("window.isFirstLoad = true");
    sees(".tiles", "100 of 100");
    sees("#relay-99 .leads", "0");
    sees("#held", "10 min 3,000 7.50 M");
    sees(".tiles", "≤ 1.50 s");
    sees("#service", "Users are being paid.");
    browser.screenshot("well");

    browser.run("getSelection().selectAllChildren(document.querySelector('#service'))");
    sees("#paused", " s old");
    assert_ne!(
        browser.run("return getComputedStyle(document.querySelector('main')).filter"),
        "none"
    );
    browser.run("getSelection().empty()");

    nodes.fail("tower-10");
    sees("#problems", HOSTILE_TEXT);
    assert_eq!(browser.run("return document.querySelectorAll('main img, main b').length"), 0);

    nodes.stop("relay-1.0");
    nodes.make_leader("relay-1.2");
    ["relay-4.0", "relay-4.1", "tower-4", "tower-9"].into_iter().for_each(|it| nodes.stop(it));
    nodes.edit_leader("relay-5.0", |it| it.reaches_no_group = true);
    let mut log = BreachLog::default();
    for (at, outcome) in [(1, BreachOutcome::Penalized), (2, BreachOutcome::Open)] {
        log.note(Breach { tag: Tag([at; 16]), height: 900, penalty: 123_456, outcome });
    }
    for tower in ["tower-0", "tower-1", "tower-2"] {
        nodes.edit(tower, |role| {
            let Role::Tower(tower) = role else { unreachable!() };
            tower.breaches = log.summary();
        });
    }
    sees("#relay-1 .leads", "2");
    sees("#relay-1", "no slack");
    sees("#relay-4", "no leader");
    sees("#relay-5", "no towers");
    sees(".tiles", "98 of 100");
    sees("#group-3", "no quorum");
    sees("#breaches", "01010101 penalized 123,456");
    sees(".tiles", "1 of 2");
    sees("#service", "the phones of relay-4, relay-5 are not served");
    browser.screenshot("failing");

    (1..100).step_by(2).for_each(|relay| nodes.stop(&format!("relay-{relay}.1")));
    (3..50).step_by(2).for_each(|group| nodes.stop(&format!("tower-{}", 3 * group + 1)));
    sees("#problems li", "host b1 in site north is down");
    sees("#problems li", "To do: Check its power and network, and bring it back with its disks.");
    sees("#sites", "north 74 of 150");
    browser.screenshot("host-down");

    browser.resize(360);
    assert_eq!(browser.run("return [innerWidth, document.body.scrollWidth]"), json!([360, 360]));
    browser.run("document.querySelector('#relays .scroll').scrollLeft = 50");
    browser.run("document.querySelector('#relays .scroll').focus()");
    nodes.stop("chain");
    sees("header", "The chain does not answer");
    assert_eq!(browser.run("return document.querySelector('#relays .scroll').scrollLeft"), 50);
    assert_eq!(browser.run("return document.activeElement.matches('#relays .scroll')"), true);
    browser.screenshot("narrow");

    let asked = browser.run("return performance.getEntriesByType('resource').map(it => it.name)");
    let is_own = |url: &serde_json::Value| url.as_str().unwrap().starts_with(&dashboard.link);
    assert!(asked.as_array().unwrap().iter().all(is_own), "{asked}");
    assert_eq!(browser.run("return window.isFirstLoad"), true);
    assert_eq!(browser.text("#lost"), "");
    drop(dashboard);
    sees("#lost", "What you see is old");
    assert_eq!(browser.run("return document.title"), "The dashboard does not answer");
}
