//! One process of the fleet: it plays its share of the script and writes its share of the history.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::iter::Peekable;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tallyfern_net::{ConnectionId, Dial, Event, Switchboard};
use tallyfern_wire::codec::{decode, encode};
use tallyfern_wire::directory::Directory;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::link::{self, Hello, JOIN_TIMEOUT, LIMITS, Question, Share, ToFleet};
use super::robbery::Robbery;
use super::{Fleet, Recorder, set_up_block};
use crate::cluster::{Folder, Shape, Usage};
use crate::history::Writer;
use crate::script::{self, Line, LineError, Links, Reader};

const REDIAL_PAUSE: Duration = Duration::from_millis(250);
const HISTORY_CHUNK_BYTES: usize = 4 << 20;

struct Member {
    share: Share,
    fleet: Fleet,
    recorder: Recorder,
    directory: Arc<Directory>,
    robbery: Robbery,
    lines: Mutex<Peekable<Reader>>,
    history: PathBuf,
}

/// Joins the run that listens at `address`, and serves it to its end. `dir` is a copy of the
/// run's folder, or the folder itself.
pub async fn join(dir: &Path, address: &str, threads: NonZeroUsize) -> anyhow::Result<()> {
    let reader = Reader::open(&dir.join(script::FILE_NAME))?;
    let shape = Shape::from(reader.world());
    let threads = threads.get().try_into().context("too many threads")?;
    let dial = Dial {
        addresses: vec![address.into()],
        own_key: link::fleets_key(&shape),
        peer_key: link::runs_key(&shape).public(),
        hello: encode(&Hello { fingerprint: link::fingerprint(dir)?, threads }),
        limits: LIMITS,
    };
    let (switchboard, mut events) = Switchboard::new();
    let connection = connect(&switchboard, &mut events, &dial).await?;
    let member = match next_message(&mut events).await? {
        ToFleet::Join(share, links) => Arc::new(Member::start(dir, reader, share, links)?),
        ToFleet::Refuse(cause) => bail!("{address} refused this process: {cause}"),
        _ => bail!("{address} is a run of another release"),
    };
    let mut answers = JoinSet::new();
    loop {
        tokio::select! {
            message = next_message(&mut events) => match message? {
                ToFleet::Ask(number, question) => {
                    let member = member.clone();
                    answers.spawn(async move { (number, member.answer(question).await) });
                }
                ToFleet::Leave => return Ok(fs::remove_file(&member.history)?),
                notice => member.note(notice).await?,
            },
            Some(answered) = answers.join_next() => {
                let (number, answer) = answered?;
                switchboard.send(connection, [&number.to_le_bytes()[..], &answer?].concat());
            }
        }
    }
}

async fn connect(
    switchboard: &Switchboard,
    events: &mut mpsc::Receiver<Event>,
    dial: &Dial,
) -> anyhow::Result<ConnectionId> {
    let began = Instant::now();
    loop {
        let connection = switchboard.dial(dial.clone());
        let Some(Event::Closed { cause, .. }) = events.recv().await else { return Ok(connection) };
        let address = &dial.addresses[0];
        ensure!(began.elapsed() < JOIN_TIMEOUT, "no run of this script is at {address}: {cause}");
        sleep(REDIAL_PAUSE).await;
    }
}

async fn next_message(events: &mut mpsc::Receiver<Event>) -> anyhow::Result<ToFleet> {
    match events.recv().await {
        Some(Event::Frame { bytes, .. }) => decode(&bytes).context("a run of another release"),
        _ => bail!("the run has gone, so its phones stop"),
    }
}

impl Member {
    fn start(dir: &Path, reader: Reader, share: Share, links: Links) -> anyhow::Result<Self> {
        let (folder, world) = (Folder(dir.into()), reader.world());
        let history = folder.shares().join(format!("{}.jsonl", share.first));
        let writer = fs::create_dir_all(folder.shares()).and_then(|()| Writer::create(&history));
        let recorder = writer.and_then(Recorder::new);
        let recorder = recorder.with_context(|| format!("cannot write {}", history.display()))?;
        let directory = Arc::new(Directory::read(&folder.directory(), None)?);
        // Wallets look for their funding as often as their directory says that blocks come.
        let block_ms = set_up_block(world).as_millis() as u64;
        let hurried = Arc::new(Directory { block_ms, ..Directory::clone(&directory) });
        let fleet = Fleet::start(world, hurried, recorder.clone(), share, links)?;
        let robbery = Robbery::new(Shape::from(world), &directory.chain, recorder.clone());
        let lines = Mutex::new(reader.peekable());
        Ok(Self { share, fleet, recorder, directory, robbery, lines, history })
    }

    async fn note(&self, notice: ToFleet) -> anyhow::Result<()> {
        match notice {
            ToFleet::Open(coins) => {
                for (phone, coin) in coins {
                    self.fleet.open(phone, coin).await?;
                }
            }
            ToFleet::Base(height) => self.recorder.set_base(height),
            ToFleet::Tip(height) => self.recorder.set_tip(height),
            ToFleet::Published(publication) => self.fleet.published(publication).await?,
            _ => bail!("the run spoke out of turn"),
        }
        Ok(())
    }

    async fn answer(&self, question: Question) -> anyhow::Result<Vec<u8>> {
        let Self { fleet, robbery, .. } = self;
        Ok(match question {
            Question::Prepare(needs) => encode(&fleet.prepare(&self.directory, needs).await?),
            Question::Reopened => encode(&fleet.reopened().await?),
            Question::Hold => encode(&self.play(|line| line.t < 0).await?),
            Question::Play { starts_in } => {
                self.recorder.start(Instant::now() + starts_in);
                encode(&self.play(|_| true).await?)
            }
            Question::Case => encode(&robbery.case().await?),
            Question::Steal(phones) => encode(&robbery.steal(phones).await),
            Question::Pursue => encode(&robbery.pursue().await),
            Question::Round(guests) => encode(&fleet.round(guests).await?),
            Question::Pulse => encode(&fleet.pulse()),
            Question::Survey => encode(&fleet.survey().await?),
            Question::Tally => encode(&fleet.tally().await?),
            Question::Usage { forget_peak } => {
                if forget_peak {
                    Usage::forget_peak(process::id());
                }
                encode(&Usage::of(process::id()))
            }
            Question::RecordBalances => encode(&fleet.record_balances().await?),
            Question::History { offset } => encode(&self.history_from(offset)?),
        })
    }

    /// Hands this process's events to its phones, each a moment before it is due.
    async fn play(&self, go_on: impl Fn(&Line) -> bool) -> anyhow::Result<()> {
        let mut lines = self.lines.lock().await;
        let is_wanted = |line: &Result<Line, LineError>| line.as_ref().map_or(true, &go_on);
        while let Some(Line { t, event }) = lines.next_if(is_wanted).transpose()? {
            let due = self.recorder.approach(t).await;
            match event {
                script::Event::Breach { relay, .. } => {
                    self.robbery.plan_breach(relay, self.fleet.rob(due, relay).await?).await;
                }
                script::Event::Cheat { phone } => {
                    self.robbery.plan_cheat(phone, self.fleet.cheat(due, phone).await?).await;
                }
                script::Event::Pay(pay) if t < 0 => self.fleet.hold(pay).await?,
                _ if event.phones().any(|phone| self.share.place_of(phone).is_some()) => {
                    self.fleet.play(due, event).await?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whole lines. None are left at the end.
    fn history_from(&self, offset: u64) -> anyhow::Result<String> {
        self.recorder.flush()?;
        let (mut file, mut lines) = (BufReader::new(File::open(&self.history)?), String::new());
        file.seek(SeekFrom::Start(offset))?;
        while lines.len() < HISTORY_CHUNK_BYTES && file.read_line(&mut lines)? > 0 {}
        if lines.is_empty() {
            // The run has it all now, and a large history must not need its room twice.
            File::create(&self.history)?;
        }
        Ok(lines)
    }
}
