//! A large tower that copies a mate's records, and then punishes by them, under a steady load.

use std::time::{Duration, Instant};

use tallyfern_wire::diary::{
    DiaryKey, DiaryPage, DiaryRequest, MIN_PAGE_BYTES, PageId, PageMark, PageUpload, pair_key,
};
use tallyfern_wire::envelope::{Finding, PairKey};
use tallyfern_wire::frame::Frames;
use tallyfern_wire::stamp::RecordHash;
use tallyfern_wire::tower::{RequestId, ToTower};
use tokio::sync::oneshot;
use tokio::time::{interval, sleep};

use crate::support::network::seed;
use crate::support::phone::{Channel, Uploader};
use crate::support::sockets::{Link, Site, disk_bytes, files};
use crate::{Options, breach, drop_from_page_cache, load, peak_memory_mb};

pub const LARGE: usize = 1;
pub const MATE: usize = 0;
/// Ten times a tower's share of 100 million updates a day.
const UPDATE_GAP: Duration = Duration::from_micros(1_000_000 / 600);
const PAGES_PER_UPDATE: u64 = 2;
const PHONES: u64 = 20_000;

struct Phone {
    channel: u64,
    uploader: Uploader,
    hash: RecordHash,
    state: u64,
    diary: DiaryKey,
    pair_key: PairKey,
}

impl Phone {
    fn new(channel: u64) -> Self {
        let diary = DiaryKey::new(seed("diary", channel as usize));
        let tower = seed("tower", LARGE).link_key().public();
        let pair_key = pair_key(diary.link(), &tower, &diary.name()).unwrap();
        let uploader = load::uploader(channel, LARGE);
        Self { channel, uploader, hash: RecordHash::START, state: 0, diary, pair_key }
    }

    /// Its next update's messages, numbered from `first`.
    fn update(&mut self, first: u64) -> Vec<ToTower> {
        let records = load::update(self.channel, self.state, false);
        let upload = self.uploader.upload_next(&mut self.hash, &records).numbered(first as usize);
        let pages = (0..PAGES_PER_UPDATE).map(|at| {
            let id = PageId { volume: 0, number: (self.state * PAGES_PER_UPDATE + at) as u32 };
            let sealed = std::iter::repeat_with(rand::random).take(MIN_PAGE_BYTES).collect();
            let page = DiaryPage::new(&self.diary, id, PageId::default(), sealed);
            let marks = vec![PageMark::new(&self.pair_key, &page.subject())];
            ToTower::Diary(Box::new(DiaryRequest::Write {
                request: RequestId { session: first + 1 + at, number: 0 },
                ticket: self.uploader.ticket,
                is_earned: true,
                upload: PageUpload { diary: self.diary.name(), page, marks },
            }))
        });
        let messages = [upload.message].into_iter().chain(pages).collect();
        self.state += 1;
        messages
    }
}

/// Each wait counts from when its update was due, so a sender that is held up hides nothing.
/// `ended` brings the time at which the breach began.
async fn keep_loaded(mut link: Link, first_channel: u64, mut ended: oneshot::Receiver<Instant>) {
    let (mut ticks, mut phones, mut updates) = (interval(UPDATE_GAP), Vec::new(), 0);
    let (mut due, mut waits, mut refused, mut breached) = (Vec::new(), Vec::new(), 0, None);
    while breached.is_none() || waits.len() < due.len() {
        tokio::select! {
                    at = &mut ended, if breached.is_none() => breached = Some(at.unwrap()),
                    at = ticks.tick(), if breached.is_none() => {
                        phones.extend((updates < PHONES).then(|| Phone::new(first_channel + updates)));
                        let mut frames = Frames::default();
                        for message in phones[(updates % PHONES) as usize].update(due.len() as u64) {
                            frames.push(&message);
                            due.push(at.into_std());
                        }
                        link.send_frames(frames.take());
                        updates += 1;
                    }
                    answers = link.receive() => {
                        for answer in answers.expect("the link stays up") {
                            let due_at = due[answer.request.session as usize];
        waits.push((due_at.elapsed(), due_at));
                            refused += u64::from(answer.attestation.finding != Finding::Good);
                        }
                    }
                }
    }
    waits.sort();
    println!("steady load: {updates} updates with their pages, {refused} refused");
    let (early, late): (Vec<_>, _) = waits.into_iter().partition(|it| Some(it.1) < breached);
    for (phase, waits) in [("refill", early), ("breach", late)] {
        let wait = |percent: usize| waits.get(waits.len().saturating_sub(1) * percent / 100);
        let [median, slow, longest] =
            [50, 99, 100].map(|it| wait(it).map_or(Duration::ZERO, |it| it.0));
        println!(
            "its waits in the {phase}: p50 {median:.0?}, p99 {slow:.0?}, longest {longest:.0?}"
        );
    }
}

/// The mate has had all uploads, and is stopped.
pub async fn run(site: &Site, options: &Options, victims: &[Channel]) {
    let tower = site.start(LARGE);
    let (end, ended) = oneshot::channel();
    let load = tokio::spawn(keep_loaded(site.connect(LARGE).await, options.channels, ended));
    let (mut mate, started) = (site.start(MATE), Instant::now());
    while !site.stats(LARGE).is_refilled {
        sleep(Duration::from_millis(100)).await;
    }
    let (took, bytes) = (started.elapsed(), disk_bytes(&files(&site.data_dir(LARGE))));
    let (rate, gb) = (options.records as f64 / took.as_secs_f64(), bytes as f64 / 1e9);
    println!("refill: {took:.0?}, at {rate:.0} records a second, into a store of {gb:.1} GB");
    mate.kill().await.unwrap();
    if options.cold {
        drop_from_page_cache(&site.data_dir(LARGE));
    }
    let breached = Instant::now();
    breach::run(site, victims).await;
    end.send(breached).unwrap();
    load.await.unwrap();
    println!("memory: {} MB at most at the large tower", peak_memory_mb(&tower));
}
