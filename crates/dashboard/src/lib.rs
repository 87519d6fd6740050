//! A live web page of a whole network. `docs/operating/monitoring.md` is the manual.
//!
//! `cargo test -p tallyfern-dashboard -- --include-ignored` drives the page through failures, and
//! leaves screenshots in `target/tmp`. It needs `chromium` and `chromedriver`.
//!
//! It asks the nodes' admin interfaces, with their tokens, and shows the answers only to whoever
//! has its link. The tokens never reach the browser.

mod cheats;
mod trend;
mod view;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use subtle::ConstantTimeEq;
use tallyfern_admin::Network;
use tallyfern_admin::http::{self, Answer, Request, StatusCode};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::support::SupportCode;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use self::cheats::Cheats;
use self::trend::Trend;

const ROUND: Duration = Duration::from_secs(2);
/// Longer than two rounds in which a node hangs.
const STALE_AFTER: Duration = Duration::from_secs(12);
const KEY_BYTES: usize = 16;
const HEADERS: [(&str, &str); 4] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; \
         img-src data:; base-uri 'none'; form-action 'self'; frame-ancestors 'none'",
    ),
    ("referrer-policy", "no-referrer"),
    ("cache-control", "no-store"),
    ("x-content-type-options", "nosniff"),
];

/// It stops when dropped.
pub struct Dashboard {
    /// With a key that is new at each start.
    pub link: String,
    _tasks: JoinSet<()>,
}

impl Dashboard {
    /// Listens on loopback; port 0 takes a free one. `network` is asked in every round, so that
    /// nodes can come and go.
    pub async fn start(
        port: u16,
        network: impl Fn() -> Result<Network> + Send + Sync + 'static,
    ) -> Result<Self> {
        let listener = (TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await)
            .with_context(|| format!("the dashboard cannot listen on port {port}"))?;
        // Browsers would send a cookie to every port of this host, so the key stays in the path.
        let folder = format!("/{}", hex::encode(&Secret::random().0[..KEY_BYTES]));
        let link = format!("http://{}{folder}/", listener.local_addr()?);
        let (publish, page) = watch::channel(None);
        let mut tasks = JoinSet::new();
        let network: Arc<Networks> = Arc::new(network);
        tasks.spawn(keep_current(network.clone(), publish));
        tasks.spawn(http::serve(listener, Arc::new(Site { folder, page, network })));
        Ok(Self { link, _tasks: tasks })
    }
}

type Networks = dyn Fn() -> Result<Network> + Send + Sync;

/// With the time at which the nodes were asked.
type Page = Option<(Instant, String)>;

/// Readers get the last page that was made, so the nodes do the same work for any number of them.
async fn keep_current(network: Arc<Networks>, publish: watch::Sender<Page>) {
    let (mut trend, mut rounds) = (Trend::default(), interval(ROUND));
    let mut cheats = Cheats::default();
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        rounds.tick().await;
        let asked = Instant::now();
        let page = match network() {
            Ok(network) => {
                let mut overview = network.overview().await;
                trend.record(asked, &overview.relays);
                cheats.record(&overview);
                for relay in cheats.still_serving(&overview) {
                    overview.diagnosis.add_breach_by(relay);
                }
                view::page(&overview, &trend, &cheats)
            }
            Err(error) => view::notice("Cannot tell which nodes to ask", &format!("{error:#}")),
        };
        publish.send_replace(Some((asked, page)));
    }
}

struct Site {
    /// A slash and the key.
    folder: String,
    page: watch::Receiver<Page>,
    network: Arc<Networks>,
}

impl Site {
    async fn support_page(&self, query: &str) -> String {
        let typed = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "code");
        let Some((_, typed)) = typed else { return view::support("", None) };
        let explain = async {
            let code = typed.parse::<SupportCode>()?;
            anyhow::Ok((self.network)()?.find_customer(code).await.explain())
        };
        view::support(&typed, Some(explain.await.map_err(|error| format!("{error:#}"))))
    }

    fn fresh_page(&self) -> String {
        match &*self.page.borrow() {
            Some((asked, page)) if asked.elapsed() < STALE_AFTER => page.clone(),
            _ => view::notice("Asking the nodes…", ""),
        }
    }
}

impl http::Handler for Site {
    async fn answer(&self, request: Request) -> Answer {
        let (folder, file) =
            request.uri().path().split_at_checked(self.folder.len()).unwrap_or_default();
        let has_key = folder.as_bytes().ct_eq(self.folder.as_bytes()).into();
        let found = |kind, body: &str| http::answer(StatusCode::OK, kind, body.into());
        let mut answer = match (has_key, file) {
            (false, _) => http::text(
                StatusCode::FORBIDDEN,
                "open the whole link that was printed when the dashboard started",
            ),
            (true, "") => {
                let mut answer = http::text(StatusCode::TEMPORARY_REDIRECT, "add a slash");
                let whole = format!("{folder}/").try_into().expect("it is plain text");
                answer.headers_mut().insert("location", whole);
                answer
            }
            (true, "/") => found("text/html; charset=utf-8", &self.fresh_page()),
            (true, "/support") => {
                let page = self.support_page(request.uri().query().unwrap_or_default()).await;
                found("text/html; charset=utf-8", &page)
            }
            (true, "/live.js") => found("text/javascript", include_str!("live.js")),
            (true, _) => http::text(StatusCode::NOT_FOUND, "the dashboard has no such page"),
        };
        for (name, value) in HEADERS {
            answer.headers_mut().insert(name, value.try_into().expect("it is plain text"));
        }
        answer
    }
}
