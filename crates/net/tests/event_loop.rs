//! One thread for logic and sockets.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use tallyfern_net::event_loop::{Beat, doze_until, run};
use tokio::sync::oneshot;

const NEVER: Duration = Duration::from_secs(3600);
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn tasks_go_on_while_the_logic_is_stuck_and_afterwards() {
    let rounds = run(async {
        for _ in 0..3 {
            let (done, is_done) = mpsc::channel();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(10)).await;
                done.send(thread::current().id())
            });
            assert_ne!(is_done.recv_timeout(PATIENCE).unwrap(), thread::current().id());
        }
        let own = thread::current().id();
        let back_home = async {
            while tokio::spawn(async { thread::current().id() }).await.unwrap() != own {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(PATIENCE, back_home).await.is_ok()
    });
    assert!(rounds.unwrap(), "the stand-in never left");
}

#[test]
fn another_thread_ends_a_doze() {
    let (news, has_news) = oneshot::channel();
    thread::spawn(move || {
        thread::sleep(Duration::from_millis(50));
        news.send(7)
    });
    let heard = run(async {
        tokio::select! {
            heard = has_news => heard.ok(),
            () = doze_until(Instant::now() + NEVER) => None,
        }
    });
    assert_eq!(heard.unwrap(), Some(7));
}

#[test]
fn what_the_logic_has_started_runs_before_a_doze() {
    let has_run = run(async {
        tokio::select! {
            joined = tokio::spawn(async {}) => joined.is_ok(),
            () = doze_until(Instant::now() + NEVER) => false,
        }
    });
    assert!(has_run.unwrap());
}

#[test]
fn beats_come_no_faster_than_their_interval_once_the_spare_ones_are_used() {
    let (interval, started) = (Duration::from_millis(5), Instant::now());
    let beats = async {
        let mut beat = Beat::new(interval);
        for _ in 0..25 {
            beat.due_asleep().await;
            beat.take();
        }
    };
    run(beats).unwrap();
    assert!(started.elapsed() >= 20 * interval);
}
