//! Webhooks: consumers to which the daemon posts the events itself, in order, until each is taken.
//!
//! Posts are signed as the Standard Webhooks specification says.

use std::collections::BTreeMap;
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
use crate::events::Events;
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
    /// Why the last post failed.
    trouble: Option<String>,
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
        Ok(WebhookStatus { name: self.name.clone(), behind, trouble: self.trouble.clone() })
    }

    fn post(&self, agent: &Agent, events: &Events) -> Result<(), String> {
        let body = serde_json::to_string(events).expect("events are plain data");
        let id = format!("msg_{}", hex::encode(&sha256(body.as_bytes())[..16]));
        let timestamp = Time::now().unix_ms() / 1000;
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

/// It gets the events from now on. A known name gets the new address, and keeps its secret and its place.
pub fn add(office: &Office, name: Key, url: &str) -> Result<Webhook, Refusal> {
    let is_web = |it: Uri| {
        matches!(it.scheme_str(), Some("http" | "https"))
            && it.host().is_some_and(|it| !it.is_empty())
    };
    if url.len() > MAX_URL_BYTES || !url.parse().is_ok_and(is_web) {
        return Err(Refusal::invalid(format!(
            "a webhook is an http:// or https:// address of up to {MAX_URL_BYTES} bytes"
        )));
    }
    office.transact(|| {
        let known = office.get(&name)?.map(|Webhook { secret, after, .. }| (secret, after));
        if known.is_none() && list(office)?.len() >= MAX_WEBHOOKS {
            return Err(Refusal::invalid(format!("a wallet has up to {MAX_WEBHOOKS} webhooks")));
        }
        let (secret, after) = known.unwrap_or((Secret::random(), office.last_event()?));
        let webhook = Webhook { name, url: url.into(), secret, after, trouble: None };
        office.put(&webhook.name, &webhook).map(|()| webhook)
    })
}

pub fn list(office: &Office) -> Result<Vec<Webhook>, Refusal> {
    office.all()
}

pub fn remove(office: &Office, name: &Key) -> Result<(), Refusal> {
    office.remove::<Webhook>(name)?.then_some(()).ok_or_else(|| Refusal::not_found("webhook"))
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
    let (agent, name) = (agent.clone(), name.clone());
    let due = move |office: &Office, _: &_| {
        let webhook: Webhook = office.get(&name)?.ok_or_else(|| Refusal::not_found("webhook"))?;
        Ok((office.events(webhook.after, EVENTS_IN_A_POST)?, webhook))
    };
    let (events, webhook) = desk.read_until(LONGEST_PAUSE, due, |it| !it.0.is_empty()).await?;
    let Some(last) = events.last().map(|event| event.number) else { return Ok(()) };
    let post = move || (webhook.post(&agent, &Events { events }), webhook.name);
    let (posted, name) = spawn_blocking(post).await.map_err(Refusal::invalid)?;
    let trouble = posted.clone().err();
    let note = move |office: &Office, _: &mut _| {
        let Some(known) = office.get::<Webhook>(&name)? else { return Ok(()) };
        let after = if trouble.is_none() { known.after.max(last) } else { known.after };
        office.put(&name, &Webhook { after, trouble, ..known })
    };
    desk.with_clerk(note).await?;
    posted.map_err(Refusal::invalid)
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
