//! A relay's uploads that keep a tower from watching. These towers are processes.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use bitcoin::{Amount, Transaction};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::envelope::Finding::{Full, Good};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::limits::MAX_FRAME_MESSAGES;
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Tag, codec};
use tokio::time::{sleep, timeout};

use crate::support::phone::{Channel, Uploader, junk};
use crate::support::shapes::{ballast, reshaped};
use crate::support::sockets::{Link, Site};

/// Thirty blocks: six times the shortest claim window. `WAIT_S` sets another.
fn patience() -> Duration {
    Duration::from_secs(std::env::var("WAIT_S").map_or(60, |it| it.parse().unwrap()))
}

/// Publishes the breach, mines a block every 2 s, and says how soon a penalty was offered.
async fn time_to_penalty(
    site: &Site,
    victim: &Channel,
    mut others: Vec<Transaction>,
) -> Option<Duration> {
    others.push(victim.commitment(0));
    site.publish(others).await;
    let started = Instant::now();
    let offered = async {
        loop {
            for _ in 0..40 {
                if site.control.mempool_len().await.unwrap() > 0 {
                    return;
                }
                sleep(Duration::from_millis(50)).await;
            }
            site.control.mine(1).await.unwrap();
            if site.chain.coins(&victim.phone_key()).await.unwrap().iter().any(|it| it.amount > 0) {
                return;
            }
        }
    };
    let took = timeout(patience(), offered).await.ok().map(|()| started.elapsed());
    println!("a penalty after {took:?}");
    took
}

fn empty(state: u64) -> Record {
    Record { bytes: Vec::new(), ..junk(state) }
}

/// The relay has filled the shelf of a channel with itself. It sends one frame of further records.
async fn penalty_after_one_frame(is_sham_closed: bool) -> Option<Duration> {
    let mut site = Site::new(&std::env::temp_dir(), 1, 150).await;
    // The usual 1,024 only take longer to fill.
    site.configs[0].max_ticket_mib = NonZeroU32::new(1);
    let channels = site.open_channels(2).await;
    let (victim, sham) = (&channels[0], &channels[1]);
    let _tower = site.start(0);
    let mut link = site.connect(0).await;
    link.upload(&[victim.uploader(0).upload(&[victim.penalty(0)])]).await;
    let mut states = 10..;
    for bytes in [50_000, 500] {
        let mut filler = || Record { bytes: vec![0; bytes], ..junk(states.next().unwrap()) };
        while link.exchange(&[sham.uploader(0).upload(&[filler()])]).await != [Full] {}
    }
    if is_sham_closed {
        // It pays the usual rate for its 200 kB.
        let commitment = reshaped(sham, |tx| {
            tx.output[0].value -= Amount::from_sat(200_000);
            tx.output.extend(vec![ballast(); 20_000]);
        });
        assert_eq!(site.chain.broadcast(vec![vec![commitment]]).await.unwrap(), [Ok(())]);
        site.control.mine(1).await.unwrap();
    }
    let records = Vec::from_iter(states.take(64).map(empty));
    let message = codec::encode(&sham.uploader(0).upload(&records).message);
    sleep(Duration::from_secs(1)).await;
    link.send_frames([message.repeat(MAX_FRAME_MESSAGES)]);
    sleep(Duration::from_secs(1)).await;
    time_to_penalty(&site, victim, Vec::new()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn control_a_frame_of_refused_records_for_an_open_channel_holds_up_no_penalty() {
    assert!(penalty_after_one_frame(false).await.is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the tower is still in that frame")]
async fn a_frame_of_refused_records_for_a_closed_channel_holds_up_no_penalty() {
    assert!(penalty_after_one_frame(true).await.is_some(), "the tower is still in that frame");
}

const OTHERS_CHANNELS: usize = 2000;
const FRAMES_IN_FLIGHT: usize = 4;

/// Each frame adds an empty record to a shelf of the relay's own under each tag. The rest of it is
/// questions with no proper key, so that the tower is never idle.
async fn keep_uploading(mut link: Link, shelves: Vec<(Uploader, Parcel)>) {
    let mut question = Uploader::new(Tag([0; 16]), 0, 0, 0).ask().message;
    if let ToTower::Ask { uploader, .. } = &mut question {
        *uploader = DhPublic([0; 32]);
    }
    let questions = codec::encode(&question).repeat(MAX_FRAME_MESSAGES - shelves.len());
    let (mut unanswered, mut sent_bytes, started) = (0, 0, Instant::now());
    for state in 1.. {
        let upload = |(uploader, first): &(Uploader, Parcel)| {
            // Only a shelf's first stamp is checked.
            let mut parcel = first.clone();
            parcel.run.penalties[0].state = state;
            codec::encode(&uploader.seal(&parcel).message)
        };
        let frame = Vec::from_iter(shelves.iter().flat_map(upload).chain(questions.clone()));
        sent_bytes += frame.len();
        link.send_frames([frame]);
        unanswered += MAX_FRAME_MESSAGES;
        while unanswered >= FRAMES_IN_FLIGHT * MAX_FRAME_MESSAGES {
            unanswered -= link.receive().await.expect("the link stays up").len();
        }
        if state.is_multiple_of(100) {
            println!("{:.1} MB/s", sent_bytes as f64 / 1e6 / started.elapsed().as_secs_f64());
        }
    }
}

/// The relay writes itself tickets for the tags of other channels, which anybody reads off the chain.
async fn penalty_during_uploads(are_closed: bool) -> Option<Duration> {
    let site = Site::new(&std::env::temp_dir(), 1, 150).await;
    let channels = site.open_channels(1 + OTHERS_CHANNELS).await;
    let (victim, others) = channels.split_first().unwrap();
    if are_closed {
        site.publish(others.iter().map(|it| it.commitment(0)).collect()).await;
    }
    let shelf = |channel: &Channel| {
        let uploader = Uploader::new(channel.terms.tag(), 1_000_000, 0, 0);
        let first = uploader.stamp(RecordHash::START, &[empty(0)]);
        (uploader, first)
    };
    let shelves = Vec::from_iter(others.iter().map(shelf));
    let firsts = Vec::from_iter(shelves.iter().map(|(uploader, first)| uploader.seal(first)));
    let _tower = site.start(0);
    let mut link = site.connect(0).await;
    link.exchange(&firsts).await;
    link.upload(&[victim.uploader(0).upload(&[victim.penalty(0)])]).await;
    let uploads = tokio::spawn(keep_uploading(link, shelves));
    sleep(Duration::from_secs(3)).await;
    let took = time_to_penalty(&site, victim, Vec::new()).await;
    // The tower is up and at the tip all along.
    let ask = [victim.uploader(0).ask()];
    assert!(!uploads.is_finished() && site.connect(0).await.exchange(&ask).await != [Good]);
    uploads.abort();
    took
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn control_junk_for_open_channels_holds_up_no_penalty() {
    assert!(penalty_during_uploads(false).await.is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[should_panic(expected = "the breach was never looked up")]
async fn junk_for_closed_channels_holds_up_no_penalty() {
    assert!(penalty_during_uploads(true).await.is_some(), "the breach was never looked up");
}

const DECOYS: usize = 20_000;
/// Of five blocks.
const SHORTEST_WINDOW: Duration = Duration::from_secs(10);

/// The breach comes behind a mass of closes that have more outputs, as a claim would.
async fn penalty_behind_decoys(is_link_busy: bool) -> Option<Duration> {
    let site = Site::new(&std::env::temp_dir(), 1, 150).await;
    let channels = site.open_channels(1 + DECOYS).await;
    let (victim, shams) = channels.split_first().unwrap();
    let decoys = shams.iter().map(|it| reshaped(it, |tx| tx.output.extend(vec![ballast(); 9])));
    let decoys = Vec::from_iter(decoys);
    let _tower = site.start(0);
    let mut link = site.connect(0).await;
    link.upload(&[victim.uploader(0).upload(&[victim.penalty(0)])]).await;
    let questions = is_link_busy.then(|| tokio::spawn(keep_uploading(link, Vec::new())));
    let took = time_to_penalty(&site, victim, decoys).await;
    questions.inspect(|it| it.abort());
    took
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "it needs a release build"]
async fn control_an_idle_tower_gets_through_a_mass_of_closes_within_the_shortest_window() {
    assert!(penalty_behind_decoys(false).await.is_some_and(|took| took < SHORTEST_WINDOW));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "it needs a release build"]
async fn one_relays_questions_do_not_hold_a_mass_of_closes_up_past_the_shortest_window() {
    assert!(penalty_behind_decoys(true).await.is_some_and(|took| took < SHORTEST_WINDOW));
}
