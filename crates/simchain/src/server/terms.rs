//! Following, leading, and starting again on an empty store if this one is damaged.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tallyfern_chain::protocol::Lead;
use tallyfern_net::Ferry;
use tallyfern_replica::{Error, Event, Observer, Replica, Standing};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::admin::Clerk;
use super::log::{Deposed, Log};
use super::node::Node;
use super::passing::{Carried, WaysToLeader, start_ferry};
use super::{Config, Replicas, bearings, disk};

/// How often a follower looks who leads.
const LOOK_EVERY: Duration = Duration::from_millis(25);

/// What this replica does for its callers. Each change ends their connections.
#[derive(Clone, Default)]
pub(super) enum Post {
    /// It knows no leader, so they wait.
    #[default]
    Vacant,
    Leader(Arc<Node>),
    Follower(WaysToLeader),
}

pub(super) struct Terms {
    config: Config,
    /// `None` for an only replica.
    ferry: Option<Ferry>,
    post: watch::Sender<Post>,
    /// `None` while it changes stores.
    observer: watch::Sender<Option<Observer>>,
    /// One for each past term. It closes once that term's work has let go of the store.
    unfinished: Vec<mpsc::Receiver<anyhow::Error>>,
}

/// A running replica, and its events.
pub(super) struct Duty(Replica, mpsc::Receiver<Event>);

impl Terms {
    pub async fn start(config: Config, port: mpsc::Sender<Carried>) -> Result<(Self, Duty)> {
        let ferry = config.replicas.as_ref().map(|it| start_ferry(it, port)).transpose()?;
        let (post, observer, unfinished) = Default::default();
        let terms = Self { config, ferry, post, observer, unfinished };
        let duty = terms.start_replica().await;
        let duty = duty.with_context(|| disk::cannot_open(&terms.config.data_dir))?;
        Ok((terms, duty))
    }

    pub fn post(&self) -> watch::Receiver<Post> {
        self.post.subscribe()
    }

    pub fn clerk(&self) -> Clerk {
        Clerk::new(self.config.clone(), self.post(), self.observer.subscribe())
    }

    /// Until storage fails, or `stop` ends. The data folder is free when it returns.
    pub async fn run(mut self, mut duty: Duty, mut stop: oneshot::Receiver<()>) -> Result<()> {
        loop {
            let bearings =
                bearings::keep_reporting(duty.0.liaison(), self.config.directory.clone());
            let (liaison, replicas) = (duty.0.liaison(), self.config.replicas.clone());
            let mates = || replicas.iter().flat_map(Replicas::mates).collect();
            let served = tokio::select! {
                _ = &mut stop => None,
                never = bearings => match never {},
                never = liaison.keep_knocking(mates) => match never {},
                served = self.serve(&mut duty) => Some(served),
            };
            self.post.send_replace(Post::Vacant);
            self.observer.send_replace(None);
            let stopped = spawn_blocking(move || duty.0.stop()).await?;
            for mut failures in self.unfinished.drain(..) {
                while failures.recv().await.is_some() {}
            }
            match (served.transpose()?, stopped) {
                (Some(()), Err(error)) => self.give_up_store(error)?,
                (_, stopped) => return Ok(stopped?),
            }
            duty = self.start_replica().await?;
        }
    }

    async fn start_replica(&self) -> Result<Duty> {
        loop {
            let config = self.config.replica();
            let started = match spawn_blocking(move || disk::open(&config)).await? {
                Ok(store) => Replica::start_on(self.config.replica(), Arc::new(store)).await,
                Err(error) => Err(error),
            };
            match started {
                Ok((replica, events)) => {
                    self.observer.send_replace(Some(replica.observer()));
                    self.ferry.iter().for_each(|it| replica.liaison().pass_tunnels_to(it.clone()));
                    return Ok(Duty(replica, events));
                }
                Err(error) => self.give_up_store(error)?,
            }
        }
    }

    /// Fails with `error` unless a copy from the others can mend it.
    fn give_up_store(&self, error: Error) -> Result<(), Error> {
        if !matches!(error, Error::Damaged(_)) || !self.config.replica().condemn_store()? {
            return Err(error);
        }
        tracing::error!(%error, "starting again, to copy the other replicas' state");
        Ok(())
    }

    /// Until the replica stops.
    async fn serve(&mut self, Duty(replica, events): &mut Duty) -> Result<()> {
        loop {
            match timeout(LOOK_EVERY, events.recv()).await {
                Ok(None) => return Ok(()),
                Ok(Some(Event::Leading { term, state })) => {
                    // It would keep every later write in memory.
                    drop(state);
                    let Err(end) = self.lead(term, replica, events).await;
                    self.post.send_replace(Post::Vacant);
                    match end.downcast_ref() {
                        Some(Error::Damaged(cause)) if self.config.replicas.is_some() => {
                            replica.give_way(cause.clone())
                        }
                        _ if end.is::<Deposed>() => {}
                        _ => return Err(end),
                    }
                }
                _ => self.follow(replica.observer().standing()),
            }
        }
    }

    fn follow(&self, Standing { leader, .. }: Standing) {
        let (Some(replicas), Some(ferry)) = (&self.config.replicas, &self.ferry) else { return };
        let post = match (&*self.post.borrow(), leader.filter(|&it| it != replicas.index)) {
            (Post::Vacant, None) => return,
            (Post::Follower(ways), Some(now)) if ways.leader() == now => return,
            (_, None) => Post::Vacant,
            (_, Some(now)) => Post::Follower(WaysToLeader::new(now, replicas, ferry.clone())),
        };
        self.post.send_replace(post);
    }

    async fn lead(
        &mut self,
        term: u64,
        replica: &Replica,
        events: &mut mpsc::Receiver<Event>,
    ) -> Result<Infallible> {
        let (config, observer) = (self.config.clone(), replica.observer());
        let lead = Lead { term, replica: config.replica().index as u8 };
        let (log, proposer) = Log::new(lead, config.replicas.is_some(), replica.liaison());
        let (own_log, directory) = (log.clone(), config.directory.clone());
        let (failed, failures) = mpsc::channel(1);
        self.unfinished.retain(|failures| !failures.is_closed());
        self.unfinished.insert(0, failures);
        let work = async {
            let opening = spawn_blocking(move || Node::open(&config, log, observer, failed));
            let node = Arc::new(opening.await??);
            tracing::info!(height = node.tip().height, "this replica mines");
            self.post.send_replace(Post::Leader(node.clone()));
            tokio::select! {
                Some(failure) = self.unfinished[0].recv() => Err(failure),
                failure = node.clone().keep_directory(directory) => failure,
                failure = node.mine_on_time() => failure,
            }
        };
        tokio::select! {
            () = proposer.run(replica, events) => Err(Deposed.into()),
            Err(deposed) = own_log.keep_vouched() => Err(deposed.into()),
            failure = work => failure,
        }
    }
}
