//! Between the admin interface and the driver, which answers in between its turns.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use tallyfern_admin::{
    self as admin, Books, CodeAnswer, Customer, DirectoryFeed, LeaderStatus, RelayStatus, Role,
    Source, Trace,
};
use tallyfern_chain::ChainClient;
use tallyfern_replica::{Observer, Replica};
use tallyfern_wire::directory::{Directory, RelayStatus as Listing};
use tallyfern_wire::features::Features;
use tallyfern_wire::support::SupportCode;
use tallyfern_wire::{Height, PhoneId, Reference};
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::task::spawn_blocking;

use super::auditor::Auditor;
use super::codes::{Guesses, owner_of_code};
use super::terms::Terms;
use crate::config::{Config, Settings};
use crate::parts::archive::Archive;
use crate::relay::Relay;
use crate::sentry::Sentry;
use crate::store::committed_directory;
use crate::upgrade::ReceiptFiles;

const QUEUED_QUESTIONS: usize = 16;

/// A replica that does not lead drops it.
pub(crate) enum Question {
    Status(oneshot::Sender<LeaderStatus>),
    Trace(Reference, oneshot::Sender<Trace>),
    Customer(PhoneId, oneshot::Sender<Box<Customer>>),
}

/// What must not be told before it is committed.
enum News {
    Trace(Trace, oneshot::Sender<Trace>),
    Customer(Box<Customer>, oneshot::Sender<Box<Customer>>),
    Status(Box<LeaderStatus>, oneshot::Sender<LeaderStatus>),
    Halt(String),
}

pub(crate) struct Desk {
    pub questions: mpsc::Receiver<Question>,
    /// Each with the proposal that it waits for.
    held: VecDeque<(u64, News)>,
    committed: u64,
    has_seen_halt: bool,
    terms: Terms,
    summons_blocks_left: watch::Sender<Option<Height>>,
    is_cut_off_from_chain: watch::Sender<bool>,
    _server: admin::Server,
}

impl Desk {
    pub async fn open(
        config: &Config,
        (settings, feed): (&Settings, &DirectoryFeed),
        replica: &Replica,
        chain: ChainClient,
    ) -> Result<Self> {
        let (asked, questions) = mpsc::channel(QUEUED_QUESTIONS);
        let summons_blocks_left = watch::Sender::new(None);
        let is_cut_off_from_chain = watch::Sender::new(true);
        let clerk = Clerk {
            mates_unreached: super::ports::watch_mates(feed, config),
            is_cut_off_from_chain: is_cut_off_from_chain.subscribe(),
            settings: settings.clone(),
            feed: feed.clone(),
            replica: config.replica,
            replicas: config.raft_addresses.len(),
            moves: config.seats.iter().sum(),
            observer: replica.observer(),
            chain,
            questions: asked,
            summons_blocks_left: summons_blocks_left.subscribe(),
            auditor: Auditor::default(),
            guesses: Mutex::default(),
            receipt_files: Arc::new(ReceiptFiles::new(&config.data_dir).into()),
        };
        let _server = admin::serve(config.admin, &config.data_dir, clerk).await?;
        Ok(Self {
            questions,
            held: VecDeque::new(),
            committed: 0,
            has_seen_halt: false,
            terms: Terms::default(),
            summons_blocks_left,
            is_cut_off_from_chain,
            _server,
        })
    }

    /// For whoever times the chain to set.
    pub fn is_cut_off_from_chain(&self) -> watch::Sender<bool> {
        self.is_cut_off_from_chain.clone()
    }

    pub fn begin_term(&mut self, term: u64) {
        self.terms.begin(term, Instant::now());
        (self.held, self.committed, self.has_seen_halt) = Default::default();
    }

    /// `proposal` is the relay's latest. `complete` adds what only the driver knows.
    pub fn answer(
        &mut self,
        question: Question,
        relay: &Relay,
        complete: impl FnOnce(LeaderStatus) -> LeaderStatus,
        proposal: u64,
    ) {
        match question {
            _ if !relay.is_ready() => {}
            Question::Status(asker) => {
                self.summons_blocks_left.send_replace(relay.summons_blocks_left());
                let recent_terms = self.terms.recent(Instant::now());
                let status = LeaderStatus { recent_terms, ..complete(relay.status()) };
                match status.old_disks {
                    Some(_) => self.hold(proposal, News::Status(Box::new(status), asker)),
                    None => _ = asker.send(status),
                }
            }
            Question::Trace(reference, asker) => {
                self.hold(proposal, News::Trace(relay.trace(reference), asker));
            }
            Question::Customer(phone, asker) => {
                if let Some(customer) = relay.customer(phone) {
                    self.hold(proposal, News::Customer(customer.into(), asker));
                }
            }
        }
    }

    /// A replica that does not lead knows of a summons only while it stands sentry.
    pub fn note_sentry(&self, sentry: Option<&Sentry>) {
        self.summons_blocks_left.send_replace(sentry.and_then(Sentry::summons_blocks_left));
    }

    /// After each turn. Logs once a term that the relay's disks are old.
    pub fn look_for_halt(&mut self, relay: &Relay, proposal: u64) {
        if let Some(proof) = relay.old_disks_proof().filter(|_| !self.has_seen_halt) {
            self.has_seen_halt = true;
            self.hold(proposal, News::Halt(proof.into()));
        }
    }

    fn hold(&mut self, proposal: u64, news: News) {
        self.held.push_back((proposal, news));
        self.on_committed(self.committed);
    }

    pub fn on_committed(&mut self, proposal: u64) {
        self.committed = proposal;
        while let Some((_, news)) = self.held.pop_front_if(|(held, _)| *held <= proposal) {
            match news {
                News::Trace(trace, asker) => _ = asker.send(trace),
                News::Customer(customer, asker) => _ = asker.send(customer),
                News::Status(status, asker) => _ = asker.send(*status),
                News::Halt(proof) => {
                    tracing::error!(proof, "the relay's disks are old, so it serves nobody");
                }
            }
        }
    }
}

struct Clerk {
    /// As at the start.
    settings: Settings,
    feed: DirectoryFeed,
    replica: usize,
    replicas: usize,
    moves: u32,
    observer: Observer,
    /// The client with which the driver follows the chain.
    chain: ChainClient,
    questions: mpsc::Sender<Question>,
    summons_blocks_left: watch::Receiver<Option<Height>>,
    is_cut_off_from_chain: watch::Receiver<bool>,
    mates_unreached: watch::Receiver<Vec<usize>>,
    auditor: Auditor,
    /// It is held while a code is tried, so guesses cannot overtake their count.
    guesses: Mutex<Guesses>,
    /// One search at a time, as each reads them whole.
    receipt_files: Arc<Mutex<ReceiptFiles>>,
}

impl Clerk {
    async fn ask<T>(&self, question: impl FnOnce(oneshot::Sender<T>) -> Question) -> Option<T> {
        let (asker, answer) = oneshot::channel();
        self.questions.send(question(asker)).await.ok()?;
        answer.await.ok()
    }

    /// A leader's counts only once it is committed, as the operator's next step rests on it.
    async fn directory_in_use(&self, leads: bool) -> Result<Arc<Directory>> {
        let (latest, state) = (self.feed.latest(), self.observer.applied());
        if !leads {
            return Ok(latest.directory);
        }
        let committed = spawn_blocking(move || committed_directory(&state)).await??;
        let other = committed.filter(|it| *it != *latest.signed);
        let other = other.and_then(|it| it.verified(None).ok().cloned());
        let earlier = other.filter(|it| latest.directory.is_later_than(it));
        Ok(earlier.map_or(latest.directory, Arc::new))
    }
}

impl Source for Clerk {
    fn features(&self) -> Features {
        self.settings.features
    }

    fn directory_feed(&self) -> Option<&DirectoryFeed> {
        Some(&self.feed)
    }

    async fn status(&self) -> Result<Role> {
        let (leader, standing) = (self.ask(Question::Status).await, self.observer.standing());
        let (id, state) = (&self.settings.id, self.observer.applied());
        let directory = self.directory_in_use(standing.in_step > 0).await?;
        // The logic halts before that directory is committed, and must not seem to have old disks.
        let abandoned =
            Some(self.feed.latest().directory.status(*id)).filter(|it| *it == Listing::Abandoned);
        let summons_blocks_left = *self.summons_blocks_left.borrow();
        let mates_unreached = self.mates_unreached.borrow().clone();
        let is_cut_off_from_chain = *self.is_cut_off_from_chain.borrow();
        Ok(Role::Relay(RelayStatus {
            id: *id,
            replica: self.replica,
            replicas: self.replicas,
            directory_serial: directory.serial,
            listed_as: abandoned.unwrap_or(directory.status(*id)),
            height: spawn_blocking(move || Sentry::committed_cursor(&state)).await??.height,
            term: standing.term,
            is_recovering: standing.is_recovering,
            is_damaged: standing.is_damaged,
            is_refilling: standing.is_refilling,
            is_ready: standing.is_ready,
            replica_away: standing.away,
            is_growing: standing.is_growing,
            moves: self.moves,
            awaits_chain: standing.in_step > 0 && leader.is_none(),
            mates_unreached,
            is_cut_off_from_chain,
            chain_lacks_blocks: self.chain.lacks_blocks(),
            summons_blocks_left,
            leader: leader
                .map(|it| LeaderStatus { replicas_in_step: standing.in_step, ..it }.into()),
        }))
    }

    async fn books(&self) -> Result<Option<Books>> {
        self.auditor.books(&self.observer, &self.settings.under(self.feed.latest())).await
    }

    async fn customer(&self, code: SupportCode) -> Result<CodeAnswer> {
        let mut guesses = self.guesses.lock().await;
        if guesses.are_too_many(Instant::now()) {
            return Ok(CodeAnswer::TooManyGuesses);
        }
        let (settings, state) = (self.settings.under(self.feed.latest()), self.observer.applied());
        let unix_seconds = UNIX_EPOCH.elapsed()?.as_secs();
        let owner = spawn_blocking(move || owner_of_code(code, &settings, &state, unix_seconds));
        let Some(phone) = owner.await?? else {
            guesses.count(Instant::now());
            return Ok(CodeAnswer::Unknown);
        };
        drop(guesses);
        let customer = self.ask(|asker| Question::Customer(phone, asker)).await;
        Ok(customer.map_or(CodeAnswer::NotServing, CodeAnswer::Found))
    }

    async fn trace(&self, reference: Reference) -> Result<Trace> {
        let trace = self.ask(|asker| Question::Trace(reference, asker)).await.unwrap_or_default();
        if trace.outgoing.is_some() || trace.ended.is_some() {
            return Ok(trace);
        }
        let (state, is_serving) = (self.observer.applied(), trace.height.is_some());
        let ended = spawn_blocking(move || Archive::find(&state, reference, is_serving)).await?;
        if let Some(ended) = ended.context("cannot read the receipts")? {
            return Ok(Trace { ended: Some(ended.map_sums(Some)), ..trace });
        }
        let files = self.receipt_files.clone().lock_owned().await;
        let ended = spawn_blocking(move || files.find(reference)).await?;
        let ended = ended.context("cannot read the receipts from before 0.7.0")?;
        let state = self.observer.applied();
        let mates_may_know = spawn_blocking(move || Archive::begins_late(&state)).await??;
        Ok(Trace { ended: ended.map(|it| it.map_sums(|()| None)), mates_may_know, ..trace })
    }
}
