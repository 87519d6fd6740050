//! A webhook misses no event, and a post that is repeated is the same post.

use std::sync::{Arc, Mutex};

use super::rig::{Daemon, Inbox, receiver, token};
use super::shillings;
use crate::rig::eventually;

#[test]
fn a_retry_keeps_its_id_and_a_new_secret_loses_no_event() {
    let (shell, _up, bob) = shillings();
    let inbox = Arc::new(Mutex::new(Inbox { is_down: true, ..Inbox::default() }));
    let add = format!("wallet webhook add -w bob till {}", receiver(inbox.clone()));
    let (old, reader) = (shell.ok(&add), token(&shell, "bob", "reader --may read"));
    let until = |is_done: &dyn Fn(&Inbox) -> bool| {
        eventually(|| is_done(&inbox.lock().unwrap()).then_some(()).ok_or("no such post".into()))
    };
    // Each sale has a daemon of its own.
    for (amount, sum) in [(500, "1000500"), (600, "1001100")] {
        let daemon = Daemon::start(&shell, "bob");
        shell.ok(&format!("wallet pay -w alice {bob} {amount} --wait 90"));
        daemon.client(&reader).get_until("/v1/balance", |it| it["spendable"] == sum);
        let posts = inbox.lock().unwrap().refused_posts;
        until(&|it| it.refused_posts > posts);
    }
    assert_eq!(inbox.lock().unwrap().ids.len(), 1, "a retry has another id");

    assert!(shell.ok("wallet webhook remove -w bob till").contains("catches up if you add it"));
    assert_ne!(shell.ok(&add), old);
    inbox.lock().unwrap().is_down = false;
    let daemon = Daemon::start(&shell, "bob");
    until(&|inbox| {
        let sales = inbox.events.iter().filter(|it| it["kind"] == "received");
        sales.map(|it| it["amount"].as_str().unwrap()).eq(["500", "600"])
    });

    drop(daemon);
    shell.ok(&format!("wallet pay -w alice {bob} 700 --wait 90"));
    shell.sync_until("bob", |it| it["spendable"] == 1_001_800);
    assert_ne!(shell.json("wallet webhook list -w bob")[0]["behind"], 0);
    shell.ok(&format!("{add} --from-now"));
    assert_eq!(shell.json("wallet webhook list -w bob")[0]["behind"], 0);
}
