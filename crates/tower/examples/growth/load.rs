//! Uploads as a relay sends them: one update to an envelope, and channels in no order.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyfern_channel::records::penalty_record_bytes;
use tallyfern_wire::Tag;
use tallyfern_wire::envelope::{Finding, Record, RecordKind};
use tallyfern_wire::frame::Frames;
use tallyfern_wire::stamp::RecordHash;
use tokio::sync::mpsc;

use crate::Options;
use crate::breach::stolen_state;
use crate::support::network::seed;
use crate::support::phone::{Channel, Uploader, junk, junk_claim};
use crate::support::sockets::Link;

const SEALING_THREADS: u64 = 3;
const UPLOADS_PER_SEND: usize = 250;
const UPLOADS_IN_FLIGHT: u64 = 16_000;
const SINGLE_UPLOADS: u64 = 1000;

/// Of the relay whose link is used, as a tower takes few records that come any other way.
pub fn uploader(number: u64, tower: usize) -> Uploader {
    let tag = Tag(*seed("tag", number as usize).0.first_chunk().unwrap());
    Uploader::new(tag, number as usize, 0, tower)
}

/// The penalty record for `state`, and the claim record for the next if that has a claim lock.
pub fn update(channel: u64, state: u64, plain: bool) -> Vec<Record> {
    let has_claim = |state: u64| !plain && (channel + state).is_multiple_of(4);
    let pattern = seed("record", (channel << 32 | state) as usize).0;
    let bytes = pattern.into_iter().cycle().take(penalty_record_bytes(has_claim(state).into()));
    let penalty = Record { state, kind: RecordKind::Penalty, bytes: bytes.collect() };
    let claim = has_claim(state + 1).then(|| junk_claim(state + 1, u32::MAX));
    [penalty].into_iter().chain(claim).collect()
}

/// Yields frames, each lot with its count of uploads.
fn seal(options: &Options, victims: &Arc<Vec<Channel>>) -> mpsc::Receiver<(u64, Vec<Vec<u8>>)> {
    let (sealed, receiver) = mpsc::channel(16);
    let Options { records, channels, plain, .. } = *options;
    for thread in 0..SEALING_THREADS {
        let (sealed, victims) = (sealed.clone(), victims.clone());
        std::thread::spawn(move || {
            let own = (thread..channels).step_by(SEALING_THREADS as usize);
            let victim = |channel| victims.get(channel as usize);
            let keys = |it| victim(it).map_or_else(|| uploader(it, 0), |victim| victim.uploader(0));
            let mut uploaders: Vec<_> =
                own.map(|channel| (channel, keys(channel), RecordHash::START)).collect();
            for state in 0..records / channels {
                uploaders.sort_by_cached_key(|(channel, ..)| {
                    seed("order", (channel << 32 | state) as usize)
                });
                for lot in uploaders.chunks_mut(UPLOADS_PER_SEND) {
                    let mut frames = Frames::default();
                    for (channel, uploader, hash) in &mut *lot {
                        let mut records = update(*channel, state, plain);
                        if let Some(real) = victim(*channel).filter(|it| stolen_state(it) == state)
                        {
                            records[0] = real.penalty(state);
                        }
                        frames.push(&uploader.upload_next(hash, &records).message);
                    }
                    sealed.blocking_send((lot.len() as u64, frames.take().collect())).unwrap();
                }
            }
        });
    }
    receiver
}

pub async fn run(link: &mut Link, options: &Options, victims: &Arc<Vec<Channel>>) {
    let (mut sealed, total) =
        (seal(options, victims), options.records / options.channels * options.channels);
    let (mut sent, mut acknowledged, mut started) = (0, 0, None);
    let (mut last_answer, mut longest_pause) = (Instant::now(), Duration::ZERO);
    while acknowledged < total {
        tokio::select! {
            Some((uploads, frames)) = sealed.recv(), if sent < acknowledged + UPLOADS_IN_FLIGHT => {
                started.get_or_insert_with(Instant::now);
                link.send_frames(frames);
                sent += uploads;
            }
            answers = link.receive() => {
                let answers = answers.expect("the link stays up");
                answers.iter().for_each(|it| assert_eq!(it.attestation.finding, Finding::Good));
                if acknowledged > 0 {
                    longest_pause = longest_pause.max(last_answer.elapsed());
                }
                (acknowledged, last_answer) = (acknowledged + answers.len() as u64, Instant::now());
            }
        }
    }
    if let Some(elapsed) = started.map(|started| started.elapsed()) {
        let rate = total as f64 / elapsed.as_secs_f64();
        let records = if options.plain { rate } else { rate * 1.25 };
        println!(
            "uploads: {total} at {rate:.0} a second ({records:.0} records, with claim records), \
             longest pause {longest_pause:.0?}"
        );
    }
}

pub async fn time_single_uploads(link: &mut Link) {
    let (uploader, mut waits) = (uploader(u64::MAX, 0), Vec::new());
    for state in 0..SINGLE_UPLOADS {
        let upload = [uploader.upload(&[junk(state), junk_claim(state + 1, u32::MAX)])];
        let started = Instant::now();
        link.upload(&upload).await;
        waits.push(started.elapsed());
    }
    waits.sort();
    let (median, slow) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    println!("one claim at a time: p50 {median:.2?}, p99 {slow:.2?}");
}
