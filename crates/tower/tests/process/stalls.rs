//! A relay's uploads that keep a tower from watching. These towers are processes.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bitcoin::Amount;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::envelope::Finding::{Full, Good, Spent};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::limits::MAX_FRAME_MESSAGES;
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Height, Tag, codec};
use tokio::time::timeout;

use crate::support::phone::{Channel, Uploader, junk};
use crate::support::shapes::{ballast, reshaped};
use crate::support::sockets::{Link, Site, until};
use crate::{expect_penalty, site};

/// Thirty blocks. It takes under a second, and a stalled tower five minutes.
const PATIENCE: Duration = Duration::from_secs(60);

async fn expect_penalty_unstalled(site: &Site, victim: &Channel) {
    site.publish(vec![victim.commitment(0)]).await;
    timeout(PATIENCE, expect_penalty(site, victim)).await.expect("the watch is stalled");
}

fn empty(state: u64) -> Record {
    Record { bytes: Vec::new(), ..junk(state) }
}

/// The relay has filled the shelf of a channel with itself. It sends one frame of further records.
async fn penalty_after_one_frame(is_sham_closed: bool) {
    let mut site = site(1).await;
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
    let (ask, finding) = ([sham.uploader(0).ask()], if is_sham_closed { Spent } else { Good });
    until("it has read the block", async || link.exchange(&ask).await == [finding]).await;
    link.send_frames([message.repeat(MAX_FRAME_MESSAGES)]);
    link.receive().await.expect("the tower has begun that frame");
    expect_penalty_unstalled(&site, victim).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn control_a_frame_of_refused_records_for_an_open_channel_holds_up_no_penalty() {
    penalty_after_one_frame(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frame_of_refused_records_for_a_closed_channel_holds_up_no_penalty() {
    penalty_after_one_frame(true).await;
}

const OTHERS_CHANNELS: usize = 2000;
const FRAMES_IN_FLIGHT: usize = 4;

/// They have no proper key, so the tower can remember nothing of them.
fn dear_questions(count: usize) -> Vec<u8> {
    let mut question = Uploader::new(Tag([0; 16]), 0, 0, 0).ask().message;
    if let ToTower::Ask { uploader, .. } = &mut question {
        *uploader = DhPublic([0; 32]);
    }
    codec::encode(&question).repeat(count)
}

/// Each frame adds an empty record to a shelf of the relay's own under each tag. The rest of it is
/// questions, so that the tower is never idle. It counts the answers that are from `height` on.
async fn keep_uploading(
    mut link: Link,
    shelves: Vec<(Uploader, Parcel)>,
    (height, answered): (Height, Arc<AtomicUsize>),
) {
    let (questions, mut unanswered) = (dear_questions(MAX_FRAME_MESSAGES - shelves.len()), 0);
    for state in 1.. {
        let upload = |(uploader, first): &(Uploader, Parcel)| {
            // Only a shelf's first stamp is checked.
            let mut parcel = first.clone();
            parcel.run.penalties[0].state = state;
            codec::encode(&uploader.seal(&parcel).message)
        };
        let frame = Vec::from_iter(shelves.iter().flat_map(upload).chain(questions.clone()));
        link.send_frames([frame]);
        unanswered += MAX_FRAME_MESSAGES;
        while unanswered >= FRAMES_IN_FLIGHT * MAX_FRAME_MESSAGES {
            let answers = link.receive().await.expect("the link stays up");
            unanswered -= answers.len();
            answered.fetch_add(
                answers.iter().filter(|it| it.attestation.height >= height).count(),
                Relaxed,
            );
        }
    }
}

/// The relay writes itself tickets for the tags of other channels, which anybody reads off the chain.
async fn penalty_during_uploads(are_closed: bool) {
    let site = site(1).await;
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
    let answered = Arc::new(AtomicUsize::new(0));
    let uploads = tokio::spawn(keep_uploading(link, shelves, (0, answered.clone())));
    until("a frame is answered", async || answered.load(Relaxed) >= MAX_FRAME_MESSAGES).await;
    expect_penalty_unstalled(&site, victim).await;
    // The tower is up and at the tip all along.
    let ask = [victim.uploader(0).ask()];
    assert!(!uploads.is_finished() && site.connect(0).await.exchange(&ask).await != [Good]);
    uploads.abort();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn control_junk_for_open_channels_holds_up_no_penalty() {
    penalty_during_uploads(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn junk_for_closed_channels_holds_up_no_penalty() {
    penalty_during_uploads(true).await;
}

const DECOYS: usize = 20_000;

/// The breach comes behind a mass of closes that have more outputs, as a claim would. A lookup costs
/// about what a question does, and with one step for each frame there would be 21 to a lookup.
#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn one_relays_questions_do_not_hold_a_mass_of_closes_up_past_the_shortest_window() {
    let site = site(1).await;
    let channels = site.open_channels(1 + DECOYS).await;
    let (victim, shams) = channels.split_first().unwrap();
    let decoys = shams.iter().map(|it| reshaped(it, |tx| tx.output.extend(vec![ballast(); 9])));
    let closes = Vec::from_iter(decoys.chain([victim.commitment(0)]));
    let _tower = site.start(0);
    let mut link = site.connect(0).await;
    link.upload(&[victim.uploader(0).upload(&[victim.penalty(0)])]).await;
    let (height, answered) =
        (site.chain.tip().await.unwrap().height + 1, Arc::new(AtomicUsize::new(0)));
    let questions = tokio::spawn(keep_uploading(link, Vec::new(), (height, answered.clone())));
    site.publish(closes).await;
    until("a penalty is offered", async || site.control.mempool_len().await.unwrap() > 0).await;
    let answered = answered.load(Relaxed);
    assert!(!questions.is_finished() && answered < 10 * DECOYS, "{answered} questions came first");
    questions.abort();
    expect_penalty(&site, victim).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn one_relays_question_does_not_wait_behind_anothers_frames() {
    const FRAMES: usize = 100;
    let site = site(1).await;
    let _tower = site.start(0);
    let (mut busy, mut other) = (site.connect_as(0, 0).await, site.connect_as(1, 0).await);
    busy.send_frames(vec![dear_questions(MAX_FRAME_MESSAGES); FRAMES]);
    let (mut answered, ask) = (0, [Uploader::new(Tag([1; 16]), 1, 1, 0).ask()]);
    // By then the rest has arrived.
    while answered < 3 * MAX_FRAME_MESSAGES {
        answered += busy.receive().await.unwrap().len();
    }
    let count = async {
        loop {
            answered += busy.receive().await.unwrap().len();
            assert!(answered < FRAMES / 2 * MAX_FRAME_MESSAGES, "the other still waits");
        }
    };
    tokio::select! { biased; _ = other.exchange(&ask) => {}, () = count => {} }
}
