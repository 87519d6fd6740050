//! The HTTP side. It only reads: nothing that it serves can change a node.

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Limited};
use hyper::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use hyper::{Method, StatusCode};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tallyfern_wire::Reference;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::features::Features;
use tallyfern_wire::support::SupportCode;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::http::{self, Answer, Handler, Request, answer, text};
use crate::{Access, Books, CodeAnswer, DirectoryFeed, Disk, Role, Status, Trace, metrics};

pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(4);
pub(crate) const WRONG_TOKEN: &str = "the token is missing or wrong";
pub(crate) const FOREIGN_DISK: &str = "it has stopped, as its disk is not its own";
pub(crate) const CHECK_DIRECTORY: &str = "/check-directory";
/// Several times the largest network's.
const MAX_DIRECTORY_BYTES: usize = 4 << 20;
const BIND_AGAIN_PAUSE: Duration = Duration::from_secs(1);

/// The `[admin]` table of a node's config.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub listen: SocketAddr,
    // Off, as a drawn token needs no config and no secret to be kept. A fixed one lets another
    // machine scrape the node across restarts: set it for that, as `deploy` does. The gain was not
    // measured (journal 160).
    /// By default a new one is drawn at each start.
    pub token: Option<Secret>,
}

impl Default for Config {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 0).into(), token: None }
    }
}

impl Config {
    /// Such a table is left out of a config, which then suits every release.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// A node, as its admin interface sees it.
pub trait Source: Send + Sync + 'static {
    fn features(&self) -> Features {
        Features::KNOWN
    }

    /// The chain has none.
    fn directory_feed(&self) -> Option<&DirectoryFeed> {
        None
    }

    fn status(&self) -> impl Future<Output = Result<Role>> + Send;

    /// Only relays know of payments.
    fn trace(&self, _: Reference) -> impl Future<Output = Result<Trace>> + Send {
        async { Ok(Trace::default()) }
    }

    fn customer(&self, _: SupportCode) -> impl Future<Output = Result<CodeAnswer>> + Send {
        async { Ok(CodeAnswer::Unknown) }
    }

    /// `None` while they are still being added up.
    fn books(&self) -> impl Future<Output = Result<Option<Books>>> + Send {
        async { anyhow::bail!("only a relay keeps books") }
    }
}

/// It stops when dropped.
pub struct Server {
    pub access: Access,
    task: JoinSet<()>,
}

impl Server {
    /// Returns once the port is free.
    pub async fn stop(mut self) {
        self.task.shutdown().await;
    }
}

struct Desk<S> {
    source: S,
    token: Secret,
    data_dir: PathBuf,
    run: u32,
    started: Instant,
}

/// Call it once the node has locked `data_dir`: the address and token are left there for local tools.
///
/// A node works without this interface, so a fixed address that cannot be had is tried again.
pub async fn serve(config: Config, data_dir: &Path, source: impl Source) -> Result<Server> {
    let bound = TcpListener::bind(config.listen).await;
    let address = match &bound {
        Ok(listener) => listener.local_addr()?,
        Err(error) => {
            let problem = format!("the admin interface cannot listen on {}", config.listen);
            ensure!(config.listen.port() != 0, "{problem}: {error}");
            tracing::error!(%error, "{problem}; the node runs on, and keeps trying");
            config.listen
        }
    };
    let token = config.token.unwrap_or_else(Secret::random);
    let access = Access { address: address.to_string(), token };
    let mut task = JoinSet::new();
    // A tower on a full disk must still watch.
    if let Err(error) = leave(&access, data_dir) {
        tracing::warn!(%error, "cannot write {}; the node runs on, and keeps trying", Access::FILE);
        let (access, data_dir) = (access.clone(), data_dir.to_owned());
        task.spawn(async move {
            while leave(&access, &data_dir).is_err() {
                sleep(BIND_AGAIN_PAUSE).await;
            }
        });
    }
    let run = u32::from_le_bytes(*Secret::random().0.first_chunk().expect("it is longer"));
    let desk = Desk { source, token, data_dir: data_dir.into(), run, started: Instant::now() };
    task.spawn(async move {
        let mut bound = bound;
        let listener = loop {
            match bound {
                Ok(listener) => break listener,
                Err(_) => sleep(BIND_AGAIN_PAUSE).await,
            }
            bound = TcpListener::bind(address).await;
        };
        tracing::info!(%address, "the admin interface is listening");
        http::serve(listener, Arc::new(desk)).await
    });
    Ok(Server { access, task })
}

/// For a node that cannot start on the disk that it has. It gives every asker the `cause`.
pub async fn explain_foreign_disk(
    config: Config,
    data_dir: &Path,
    cause: String,
) -> Result<Server> {
    struct Stopped(String);

    impl Source for Stopped {
        async fn status(&self) -> Result<Role> {
            anyhow::bail!("{FOREIGN_DISK}; {}", self.0)
        }
    }
    serve(config, data_dir, Stopped(cause)).await
}

/// Only its owner can read a temporary file.
fn leave(access: &Access, data_dir: &Path) -> Result<()> {
    let path = tallyfern_wire::files::behind_links(&data_dir.join(Access::FILE))?;
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
    file.write_all(toml::to_string(access)?.as_bytes())?;
    Ok(file.persist(path).map(drop)?)
}

impl<S: Source> Handler for Desk<S> {
    async fn answer(&self, request: Request) -> Answer {
        if !self.admits(&request) {
            let mut refusal = text(StatusCode::UNAUTHORIZED, WRONG_TOKEN);
            refusal.headers_mut().insert(WWW_AUTHENTICATE, "Bearer".try_into().expect("plain"));
            return refusal;
        }
        if (request.method(), request.uri().path()) == (&Method::POST, CHECK_DIRECTORY) {
            let answer = self.check_directory(request).await;
            return answer.unwrap_or_else(|it| text(StatusCode::BAD_REQUEST, &format!("{it:#}")));
        } else if request.method() != Method::GET {
            return text(StatusCode::METHOD_NOT_ALLOWED, "only GET is served");
        }
        let answer = timeout(NODE_TIMEOUT, self.get(request.uri().path())).await;
        let answer = answer.context("the node is too busy to answer").flatten();
        answer.unwrap_or_else(|error| text(StatusCode::SERVICE_UNAVAILABLE, &format!("{error:#}")))
    }
}

impl<S: Source> Desk<S> {
    fn admits(&self, request: &Request) -> bool {
        let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let offered = header.and_then(|header| header.split_once(' '));
        let offered = offered.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let token = offered.and_then(|(_, token)| hex::decode(token.trim()).ok());
        token.is_some_and(|token| token.ct_eq(&self.token.0).into())
    }

    /// Answers why the node would refuse the directory in the body, or `null`.
    async fn check_directory(&self, request: Request) -> Result<Answer> {
        let body = Limited::new(request.into_body(), MAX_DIRECTORY_BYTES).collect().await;
        let signed = toml::from_slice(&body.map_err(anyhow::Error::from_boxed)?.to_bytes())?;
        json(&self.source.directory_feed().and_then(|feed| feed.check(&signed).err()))
    }

    async fn get(&self, path: &str) -> Result<Answer> {
        if let Some(reference) = path.strip_prefix("/payments/") {
            return match reference.parse() {
                Ok(reference) => json(&self.source.trace(reference).await?),
                Err(error) => Ok(text(StatusCode::BAD_REQUEST, &error.to_string())),
            };
        }
        if let Some(code) = path.strip_prefix("/customers/") {
            return match code.parse() {
                Ok(code) => json(&self.source.customer(code).await?),
                Err(error) => Ok(text(StatusCode::BAD_REQUEST, &error.to_string())),
            };
        }
        Ok(match path {
            "/status" => json(&self.status().await?)?,
            "/books" => json(&self.source.books().await?)?,
            "/metrics" => answer(
                StatusCode::OK,
                metrics::CONTENT_TYPE,
                metrics::encode(self.status().await?)?,
            ),
            "/health" => match &self.status().await?.problems()[..] {
                [] => text(StatusCode::OK, "ok"),
                problems => text(StatusCode::SERVICE_UNAVAILABLE, &problems.join("\n")),
            },
            _ => text(
                StatusCode::NOT_FOUND,
                "try /status, /health, /metrics, /books, /payments/REFERENCE or /customers/CODE",
            ),
        })
    }

    async fn status(&self) -> Result<Status> {
        let folder = self.data_dir.clone();
        let disk = tokio::task::spawn_blocking(move || -> io::Result<_> {
            let stats = fs4::statvfs(&folder)?;
            let disk =
                Disk { free_bytes: stats.available_space(), total_bytes: stats.total_space() };
            Ok((disk, tallyfern_disk::aside::count(&folder), crate::Usage::own()))
        });
        let (disk, damaged_stores, usage) =
            disk.await?.context("cannot look at the data folder")?;
        Ok(Status {
            version: env!("CARGO_PKG_VERSION").into(),
            features: self.source.features(),
            run: self.run,
            uptime_ms: self.started.elapsed().as_millis() as u64,
            disk,
            damaged_stores,
            fsyncs: tallyfern_disk::syncs(),
            fsync_ms: tallyfern_disk::sync_time().as_millis() as u64,
            usage,
            directory_refusal: self.source.directory_feed().and_then(DirectoryFeed::refusal),
            role: self.source.status().await?,
        })
    }
}

fn json(value: &impl Serialize) -> Result<Answer> {
    Ok(answer(StatusCode::OK, "application/json", serde_json::to_string(value)? + "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_address_is_left_once_the_disk_takes_it() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join(Access::FILE);
        std::fs::create_dir(&file).unwrap();
        let _server =
            explain_foreign_disk(Config::default(), folder.path(), String::new()).await.unwrap();
        std::fs::remove_dir(&file).unwrap();
        let is_left = async {
            while !file.exists() {
                sleep(BIND_AGAIN_PAUSE / 10).await;
            }
        };
        tokio::time::timeout(60 * BIND_AGAIN_PAUSE, is_left).await.unwrap();
    }
}
