//! In a real browser, the page says what has been seen, and no more.

use tallyfern_admin::{Breach, BreachLog, BreachOutcome, Holdup, Holdups, Load, Role, Wait};
use tallyfern_dashboard::Dashboard;
use tallyfern_wire::{GroupId, Tag};

use crate::browser::Browser;
use crate::nodes::Nodes;
use crate::wait_for;

struct Screen {
    browser: Browser,
    dashboard: Dashboard,
}

impl Screen {
    fn of(nodes: &Nodes) -> Self {
        let dashboard = nodes.dashboard();
        Self { browser: Browser::open(&dashboard.link), dashboard }
    }

    #[track_caller]
    fn sees(&self, words: &str) -> String {
        wait_for(words, || self.browser.text("main"))
    }

    fn look_up(&self, code: &str) -> String {
        self.browser.go(&format!("{}support?code={code}", self.dashboard.link));
        self.browser.text("main")
    }
}

fn wait(holdup: Holdup, ms: u64) -> Wait {
    let (mut wait, mut holdups) = (Wait::default(), Holdups::default());
    holdups.add(holdup, ms);
    wait.record(&holdups);
    wait
}

#[test]
#[ignore = "needs chromium and chromedriver on the PATH"]
fn the_capacity_is_shown_under_load_and_slow_payments_are_not_well() {
    let nodes = Nodes::start(1, 1);
    let screen = Screen::of(&nodes);
    nodes.edit_leader("relay-0.0", |it| {
        let (traffic, quick) = (&mut it.recent_traffic, || wait(Holdup::Commit, 40));
        (traffic.paid, traffic.saved, traffic.stored) = (quick(), quick(), quick());
        it.load = Some(Load { logic_percent: 100, cores_percent: 20 });
    });
    let page = screen.sees("0%, at relay-0.0. It is full.");
    assert!(page.contains("All is well") && !page.contains('`'), "{page}");

    nodes.edit_leader("relay-0.0", |it| it.recent_traffic.saved = wait(Holdup::Commit, 25_000));
    let page = screen.sees("Payments have been slow");
    assert!(page.contains("within 30 s") && page.contains("most of all at relay-0. "), "{page}");

    nodes.edit_leader("relay-0.0", |it| {
        (it.recent_traffic.saved, it.recent_terms) = (wait(Holdup::Commit, 40), 3);
    });
    let page = screen.sees("The waits are not known at relay-0");
    assert!(!page.contains("All is well") && !page.contains("Pay to saved"), "{page}");
}

#[test]
#[ignore = "needs chromium and chromedriver on the PATH"]
fn silent_nodes_are_blamed_and_their_disks_are_not_given_up() {
    let mut nodes = Nodes::start(2, 1);
    let screen = Screen::of(&nodes);
    let slow = wait(Holdup::Towers(Some(GroupId(0))), 900);
    nodes.edit_leader("relay-0.0", |it| it.recent_traffic.paid = slow);
    screen.sees("most of all at group-0.");
    nodes.stop("tower-2");
    screen.sees("most of all at tower-2.");

    (0..3).for_each(|at| nodes.stop(&format!("relay-1.{at}")));
    let page = screen.sees("relay-1.0, relay-1.1, relay-1.2, whose disks may be sound");
    assert!(
        ["lacks the stores", "recover", "abandon"].iter().all(|it| !page.contains(it)),
        "{page}"
    );
}

#[test]
#[ignore = "needs chromium and chromedriver on the PATH"]
fn a_breach_says_that_it_was_punished_once_the_towers_do() {
    let nodes = Nodes::start(1, 1);
    let screen = Screen::of(&nodes);
    let summary = |outcome| {
        let mut log = BreachLog::default();
        log.note(Breach { tag: Tag([1; 16]), height: 900, penalty: 5, outcome });
        log.summary()
    };
    nodes.edit_leader("relay-0.0", |it| it.own_breaches = summary(BreachOutcome::Penalized));
    assert!(!screen.sees("has published an old state").contains("has been punished"));
    nodes.edit("tower-0", |role| {
        let Role::Tower(tower) = role else { unreachable!() };
        tower.breaches = summary(BreachOutcome::Penalized);
    });
    screen.sees("relay-0 has published an old state, and has been punished");
}

#[test]
#[ignore = "needs chromium and chromedriver on the PATH"]
fn support_keeps_the_focus_and_tells_nothing_of_a_code_that_no_relay_has_proved() {
    let mut nodes = Nodes::start(2, 1);
    let screen = Screen::of(&nodes);
    screen.sees("All is well");
    screen.browser.run("document.querySelector('a[href=support]').focus()");
    nodes.stop("tower-0");
    screen.sees("tower-0 does not answer");
    screen.browser.press_enter();
    screen.sees("Where is my money?");

    for code in ["4111111111111111", "1212348123456787", "0112345123456786"] {
        let page = screen.look_up(code);
        assert!(page.contains("this code"), "{page}");
        assert!(!page.contains("Her phone says") && !page.contains("Her relay"), "{page}");
    }
    let page = screen.look_up("5336-e2ae-9f13-482a");
    assert!(page.contains("tallyfern payment 5336-e2ae-9f13-482a"), "{page}");
}
