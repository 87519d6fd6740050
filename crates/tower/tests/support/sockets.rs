//! A chain in this process, towers in processes of their own, and a relay's link to them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Transaction;
use tallyfern_chain::{ChainClient, ChainControl};
use tallyfern_net::{ConnectionId, Dial, Event, Limits, Reservations, Switchboard, own_loopback};
use tallyfern_tower::{Config, Stats};
use tallyfern_wire::TowerId;
use tallyfern_wire::channel::ChannelKind::Phone;
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::frame::{self, Frames};
use tallyfern_wire::tower::FromTower;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::mpsc::Receiver;
use tokio::time::{sleep, timeout};

use super::network::{directory, seed};
use super::phone::{Channel, Question, Uploader, grant};

/// Tells this very program to be a tower, and holds its config as JSON.
const CONFIG_VARIABLE: &str = "TOWER_UNDER_TEST";
const PATIENCE: Duration = Duration::from_secs(120);

/// Never returns in a process that `Site::start` made.
pub async fn become_tower_if_asked() {
    if let Ok(config) = std::env::var(CONFIG_VARIABLE) {
        let outcome = tallyfern_tower::run(serde_json::from_str(&config).unwrap()).await;
        panic!("the tower ended: {outcome:?}");
    }
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let polling = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, polling).await.unwrap_or_else(|_| panic!("waited in vain until {what}"));
}

/// Every file under `folder`.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// What `files` take on the disk.
pub fn disk_bytes(files: &[PathBuf]) -> u64 {
    files.iter().filter_map(|file| file.metadata().ok()).map(|it| it.blocks() * 512).sum()
}

pub struct Site {
    pub chain: ChainClient,
    /// Blocks come only when it is told to mine.
    pub control: ChainControl,
    pub configs: Vec<Config>,
    pub penalty_window: u16,
    _server: tallyfern_simchain::Server,
    /// Bound, so that a tower's port stays its own while it is dead.
    _ports: Reservations,
    _folder: TempDir,
}

impl Site {
    pub async fn new(parent: &Path, towers: usize, penalty_window: u16) -> Self {
        let folder = tempfile::tempdir_in(parent).unwrap();
        let mut config =
            tallyfern_simchain::Config::new("127.0.0.1:0", folder.path().join("chain"));
        (config.control, config.block_ms) = (Some("127.0.0.1:0".into()), 24 * 60 * 60 * 1000);
        let server = tallyfern_simchain::Server::start(config).await.unwrap();
        let (mut ports, host) = (Reservations::default(), own_loopback());
        let addresses =
            Vec::from_iter((0..towers).map(|_| ports.any_on(host).unwrap().to_string()));
        let (chain, file) = (server.address().to_string(), folder.path().join("directory.toml"));
        let authority = seed("authority", 0).identity_key();
        let signed = directory(&chain, &addresses, penalty_window).signed_toml(&authority);
        std::fs::write(&file, signed).unwrap();
        let config = |(id, address): (usize, &String)| {
            let data_dir = folder.path().join(format!("tower-{id}"));
            let path = folder.path().join(format!("tower-{id}.secrets"));
            let seed = serde_json::to_string(&seed("tower", id)).unwrap();
            std::fs::write(&path, format!("seed = {seed}")).unwrap();
            Config::new(TowerId(id as u16), address, &file, data_dir, path)
        };
        Self {
            chain: ChainClient::new(chain),
            control: ChainControl::new(server.control_address().unwrap().to_string()),
            configs: addresses.iter().enumerate().map(config).collect(),
            penalty_window,
            _server: server,
            _ports: ports,
            _folder: folder,
        }
    }

    /// The process is killed when the `Child` is dropped.
    pub fn start(&self, tower: usize) -> Child {
        self.start_after("true", tower)
    }

    /// `setup` is a shell command whose limits the tower inherits.
    pub fn start_after(&self, setup: &str, tower: usize) -> Child {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{setup} && exec \"$@\""), "sh"]);
        command.arg(std::env::current_exe().unwrap());
        command.args(["--exact", "tower_process", "--ignored", "--nocapture"]);
        command.env(CONFIG_VARIABLE, serde_json::to_string(&self.configs[tower]).unwrap());
        command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap()
    }

    pub fn data_dir(&self, tower: usize) -> PathBuf {
        self.configs[tower].data_dir.clone()
    }

    pub fn stats(&self, tower: usize) -> Stats {
        Stats::read(&self.data_dir(tower)).unwrap_or_default()
    }

    pub async fn open_channels(&self, count: usize) -> Vec<Channel> {
        let mut coins = Vec::new();
        for grants in vec![grant(Phone); count].chunks(100) {
            coins.extend(self.chain.faucet(grants.to_vec()).await.unwrap());
        }
        let open = |(number, coin)| Channel::open(Phone, number, coin, self.penalty_window);
        let (channels, fundings) = coins.into_iter().enumerate().map(open).unzip();
        self.publish(fundings).await;
        channels
    }

    /// In one block, outside its cap.
    pub async fn publish(&self, txs: Vec<Transaction>) {
        self.control.force(txs).await.unwrap().into_iter().for_each(Result::unwrap);
        self.control.mine(1).await.unwrap();
    }

    /// Returns once the tower is on duty.
    pub async fn connect(&self, tower: usize) -> Link {
        self.connect_as(0, tower).await
    }

    pub async fn connect_as(&self, relay: usize, tower: usize) -> Link {
        let mut link = self.dial_as(relay, tower).await;
        let ask = [Uploader::new(tallyfern_wire::Tag([0; 16]), 0, 0, tower).ask()];
        until("the tower is at the tip", async || link.exchange(&ask).await == [Finding::Good])
            .await;
        link
    }

    /// Asks nothing, so the tower may yet close the link.
    pub async fn dial_as(&self, relay: usize, tower: usize) -> Link {
        let (switchboard, mut events) = Switchboard::new();
        let dial = Dial {
            addresses: vec![self.configs[tower].listen.clone()],
            own_key: Arc::new(seed("relay", relay).link_key()),
            peer_key: seed("tower", tower).link_key().public(),
            hello: Vec::new(),
            // A loaded machine can stall either end for longer than a server would wait.
            limits: Limits { idle_timeout: PATIENCE, ..Limits::servers() },
        };
        let mut connection = ConnectionId(0);
        until("the tower listens", async || {
            connection = switchboard.dial(dial.clone());
            matches!(events.recv().await, Some(Event::Frame { .. }))
        })
        .await;
        Link { switchboard, events, connection }
    }
}

pub struct Link {
    switchboard: Switchboard,
    events: Receiver<Event>,
    connection: ConnectionId,
}

impl Link {
    /// Numbers them from `first`.
    pub fn send(&self, questions: &[Question], first: usize) {
        let mut frames = Frames::default();
        for (number, question) in (first..).zip(questions) {
            frames.push(&question.clone().numbered(number).message);
        }
        self.send_frames(frames.take());
    }

    pub fn send_frames(&self, frames: impl IntoIterator<Item = Vec<u8>>) {
        frames.into_iter().for_each(|frame| self.switchboard.send(self.connection, frame));
    }

    /// `None` once the link has closed.
    pub async fn receive(&mut self) -> Option<Vec<FromTower>> {
        match timeout(PATIENCE, self.events.recv()).await.expect("the tower answers")? {
            Event::Frame { bytes, .. } => Some(frame::messages(&bytes).unwrap()),
            _ => None,
        }
    }

    pub async fn exchange(&mut self, questions: &[Question]) -> Vec<Finding> {
        self.send(questions, 0);
        let mut answers = Vec::new();
        while answers.len() < questions.len() {
            answers.extend(self.receive().await.expect("the link stays up"));
        }
        answers.sort_by_key(|answer| answer.request.session);
        questions.iter().zip(&answers).map(|(question, answer)| question.finding(answer)).collect()
    }

    /// Sends again what a tower that had fallen behind the chain could not acknowledge.
    pub async fn upload(&mut self, questions: &[Question]) {
        for chunk in questions.chunks(5000) {
            until("the records are acknowledged", async || {
                let findings = self.exchange(chunk).await;
                assert!(findings.iter().all(|it| matches!(it, Finding::Good | Finding::Behind)));
                !findings.contains(&Finding::Behind)
            })
            .await;
        }
    }
}
