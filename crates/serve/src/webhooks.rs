//! Webhooks: consumers to which the daemon posts the events itself, in order, until each is taken.
//!
//! Posts are signed as the Standard Webhooks specification says.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use aws_lc_rs::hmac;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{Secret, sha256};
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};
use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{RootCerts, TlsConfig};

use crate::desk::Desk;
use crate::events::{Event, Events};
use crate::office::Record;
use crate::refusal::Code;
use crate::{Key, Office, Refusal, Time};

const MAX_WEBHOOKS: usize = 16;
const MAX_URL_BYTES: usize = 2048;
const EVENTS_IN_A_POST: u32 = 100;
const POST_TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// How often the office is looked at for webhooks that a command has added or removed.
const WATCH_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub struct Webhook {
    name: Key,
    url: String,
    secret: Secret,
    /// The last event that it has taken.
    after: u64,
    /// The last event of the latest post. Until that is taken, each retry has the same events.
    #[serde(default)]
    posted_through: u64,
    /// Why the last post failed.
    trouble: Option<String>,
    #[serde(default)]
    is_paused: bool,
}

/// By a removed webhook's name: the last event that it had taken.
#[derive(Serialize, Deserialize)]
struct Place(u64);

impl Record for Place {
    const KIND: &'static str = "webhook's place";
}

/// Which events a webhook gets that is added.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Start {
    /// All that its name has yet to take. A new name gets those from now on.
    AtItsPlace,
    Now,
}

impl Record for Webhook {
    const KIND: &'static str = "webhook";
}

#[derive(Serialize, utoipa::ToSchema)]
pub struct WebhookStatus {
    pub name: Key,
    /// How many events it has yet to take.
    pub behind: u64,
    /// Why the last post failed.
    pub trouble: Option<String>,
    /// It gets no post until its owner keeps it, as the wallet's office may have come from a backup.
    pub is_paused: bool,
}

impl Webhook {
    pub fn url(&self) -> &str {
        &self.url
    }

    /// As libraries for Standard Webhooks take it.
    pub fn secret(&self) -> String {
        format!("whsec_{}", BASE64_STANDARD.encode(self.secret.0))
    }

    pub fn status(&self, office: &Office) -> Result<WebhookStatus, Refusal> {
        let behind = office.count_events(self.after)?;
        let Self { name, trouble, is_paused, .. } = self.clone();
        Ok(WebhookStatus { name, behind, trouble, is_paused })
    }

    fn next_post(&self, office: &Office) -> Result<Vec<Event>, Refusal> {
        if self.is_paused {
            return Ok(Vec::new());
        }
        let mut events = office.events(self.after, EVENTS_IN_A_POST)?;
        if events.first().is_some_and(|it| it.number <= self.posted_through) {
            events.retain(|it| it.number <= self.posted_through);
        }
        Ok(events)
    }

    fn post(&self, agent: &Agent, events: &Events) -> Result<(), String> {
        let body = serde_json::to_string(events).expect("events are plain data");
        let id = format!("msg_{}", hex::encode(&sha256(body.as_bytes())[..16]));
        #[allow(clippy::disallowed_methods, reason = "its receiver often shares this clock")]
        let timestamp = Time::from(std::time::SystemTime::now()).unix_ms() / 1000;
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.secret.0);
        let signature = hmac::sign(&key, format!("{id}.{timestamp}.{body}").as_bytes());
        let request = (agent.post(&self.url).content_type("application/json"))
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", format!("v1,{}", BASE64_STANDARD.encode(signature)));
        let mut answer = request.send(body).map_err(|error| error.to_string())?;
        // A connection is used again only once its answer has been read.
        _ = answer.body_mut().with_config().limit(4096).read_to_vec();
        let status = answer.status();
        if status.is_success() { Ok(()) } else { Err(format!("it answered {status}")) }
    }
}

/// A known name gets the new address, and keeps its secret.
pub(crate) fn add(office: &Office, name: Key, url: &str, start: Start) -> Result<Webhook, Refusal> {
    let is_web = |it: Uri| {
        matches!(it.scheme_str(), Some("http" | "https"))
            && it.host().is_some_and(|it| !it.is_empty())
    };
    if url.len() > MAX_URL_BYTES || !url.parse().is_ok_and(is_web) {
        return Err(Refusal::invalid(format!(
            "a webhook is an http:// or https:// address of up to {MAX_URL_BYTES} bytes"
        )));
    }
    let known = office.get::<Webhook>(&name)?;
    if known.is_none() && list(office)?.len() >= MAX_WEBHOOKS {
        return Err(Refusal::invalid(format!("a wallet has up to {MAX_WEBHOOKS} webhooks")));
    }
    let place = known.as_ref().map(|it| it.after).or(office.get(&name)?.map(|Place(it)| it));
    let after = place.filter(|_| start == Start::AtItsPlace).unwrap_or(office.last_event()?);
    let (secret, posted_through) =
        known.map_or((Secret::random(), 0), |it| (it.secret, it.posted_through));
    let (url, trouble) = (url.into(), None);
    let webhook = Webhook { name, url, secret, after, posted_through, trouble, is_paused: false };
    office.remove::<Place>(&webhook.name)?;
    office.put(&webhook.name, &webhook).map(|()| webhook)
}

pub(crate) fn list(office: &Office) -> Result<Vec<Webhook>, Refusal> {
    office.all()
}

/// The address and the secret of each that is not paused.
pub(crate) fn in_force(office: &Office) -> Result<BTreeSet<(String, [u8; 32])>, Refusal> {
    let running = list(office)?.into_iter().filter(|it| !it.is_paused);
    Ok(running.map(|it| (it.url, it.secret.0)).collect())
}

fn named(office: &Office, name: &Key) -> Result<Webhook, Refusal> {
    office.get(name)?.ok_or_else(|| Refusal::not_found("webhook"))
}

/// Tells how many events it lacks. Its place is kept, so that replacing its secret loses none.
pub(crate) fn remove(office: &Office, name: &Key) -> Result<u64, Refusal> {
    let after = named(office, name)?.after;
    office.put(name, &Place(after))?;
    office.remove::<Webhook>(name)?;
    office.count_events(after)
}

pub(crate) fn keep(office: &Office, name: &Key) -> Result<(), Refusal> {
    office.put(name, &Webhook { is_paused: false, ..named(office, name)? })
}

pub(crate) fn pause_all(office: &Office) -> Result<(), Refusal> {
    let pause = |it: Webhook| office.put(it.name.clone(), &Webhook { is_paused: true, ..it });
    list(office)?.into_iter().try_for_each(pause)
}

/// Keeps one task for each webhook, so that none waits for another.
pub(crate) async fn deliver_all(desk: Desk) {
    let tls = TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build();
    let config = Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
    let agent: Agent = config.timeout_global(Some(POST_TIMEOUT)).tls_config(tls).build().into();
    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::<String, AbortHandle>::new());
    loop {
        while tasks.try_join_next().is_some() {}
        running.retain(|_, task| !task.is_finished());
        for Webhook { name, .. } in desk.read(|office, _| list(office)).await.unwrap_or_default() {
            let start = || tasks.spawn(deliver(desk.clone(), agent.clone(), name.clone()));
            running.entry(name.to_string()).or_insert_with(start);
        }
        sleep(WATCH_PAUSE).await;
    }
}

/// Ends once the webhook has been removed.
async fn deliver(desk: Desk, agent: Agent, name: Key) {
    repeat(&name, || post_next(&desk, &agent, &name)).await;
}

/// A pause counts from the start of the post that failed, which may have hung.
async fn repeat<F: Future<Output = Result<(), Refusal>>>(name: &Key, mut post: impl FnMut() -> F) {
    let mut pause = FIRST_PAUSE;
    loop {
        let started = Instant::now();
        match post().await {
            Ok(()) => pause = FIRST_PAUSE,
            Err(refusal) if refusal.code() == Code::NotFound => return,
            Err(refusal) => {
                if pause == FIRST_PAUSE {
                    tracing::warn!(
                        "the webhook {name} fails, and is tried until it works: {refusal}"
                    );
                }
                sleep_until(started + pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        }
    }
}

async fn post_next(desk: &Desk, agent: &Agent, name: &Key) -> Result<(), Refusal> {
    let (agent, its_name) = (agent.clone(), name.clone());
    let due = move |office: &Office, _: &_| {
        let webhook = named(office, &its_name)?;
        Ok((webhook.next_post(office)?, webhook))
    };
    let (events, webhook) = desk.read_until(LONGEST_PAUSE, due, |it| !it.0.is_empty()).await?;
    let Some(last) = events.last().map(|event| event.number) else { return Ok(()) };
    if webhook.posted_through != last {
        note(desk, name, move |it| it.posted_through = last).await?;
    }
    let post = move || webhook.post(&agent, &Events { events });
    let posted = spawn_blocking(post).await.map_err(Refusal::invalid)?;
    let trouble = posted.clone().err();
    let outcome = move |it: &mut Webhook| {
        if trouble.is_none() {
            it.after = it.after.max(last);
        }
        it.trouble = trouble;
    };
    note(desk, name, outcome).await?;
    posted.map_err(Refusal::invalid)
}

async fn note(
    desk: &Desk,
    name: &Key,
    edit: impl FnOnce(&mut Webhook) + Send + 'static,
) -> Result<(), Refusal> {
    let name = name.clone();
    let store = move |office: &Office, _: &mut _| {
        let mut webhook = named(office, &name)?;
        edit(&mut webhook);
        office.put(&name, &webhook)
    };
    desk.with_clerk(store).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_webhook_that_hangs_is_tried_at_least_once_a_minute() {
        let mut starts = Vec::new();
        let hang = || {
            starts.push(Instant::now());
            let code = if starts.len() < 20 { Code::Invalid } else { Code::NotFound };
            async move {
                sleep(POST_TIMEOUT).await;
                Err(Refusal::new(code, "it hangs"))
            }
        };
        repeat(&"shop".parse().unwrap(), hang).await;
        assert_eq!(starts.windows(2).map(|it| (it[1] - it[0]).as_secs()).max(), Some(60));
    }
}
