//! Reading a request's parts, with a [`Refusal`] for each fault.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use futures_util::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use crate::refusal::Code;
use crate::{Key, Refusal};

const USUAL_BODY_BYTES: usize = 64 * 1024;
/// A kilobyte for each row of the largest batch.
pub const BATCH_BODY_BYTES: usize = 8 * 1024 * 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// The bytes that all bodies together may have beyond the usual.
static ROOM: Semaphore = Semaphore::const_new(16 * BATCH_BODY_BYTES);

/// It keeps its share of the room for as long as it is in memory.
#[derive(Default)]
struct HeldBody(Vec<u8>, Vec<SemaphorePermit<'static>>);

impl HeldBody {
    fn add(&mut self, chunk: &[u8]) -> Result<(), Refusal> {
        self.0.extend(chunk);
        while self.0.len() > (1 + self.1.len()) * USUAL_BODY_BYTES {
            let busy = |_| Refusal::new(Code::Busy, "too many large bodies are on their way");
            self.1.push(ROOM.try_acquire_many(USUAL_BODY_BYTES as u32).map_err(busy)?);
        }
        Ok(())
    }
}

impl AsRef<[u8]> for HeldBody {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

fn malformed(cause: impl std::fmt::Display) -> Refusal {
    Refusal::new(Code::Malformed, cause)
}

pub async fn read_body(request: Request, most: usize) -> Result<Bytes, Refusal> {
    let read = async {
        let (mut chunks, mut body) = (request.into_body().into_data_stream(), HeldBody::default());
        while let Some(chunk) = chunks.next().await {
            body.add(&chunk.map_err(malformed)?)?;
            if body.as_ref().len() > most {
                return Err(Refusal::new(Code::TooLarge, format!("the body is over {most} bytes")));
            }
        }
        Ok(Bytes::from_owner(body))
    };
    let slow = |_| Refusal::new(Code::TooSlow, format!("the body took over {BODY_TIMEOUT:?}"));
    timeout(BODY_TIMEOUT, read).await.map_err(slow)?
}

/// A JSON object, whatever its content type says.
pub struct Body<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &S) -> Result<Self, Refusal> {
        Self::parse(read_body(request, USUAL_BODY_BYTES).await?)
    }
}

impl<T: DeserializeOwned> Body<T> {
    pub fn parse(body: Bytes) -> Result<Self, Refusal> {
        // Serde would take a list for the fields in their order.
        if !body.trim_ascii_start().starts_with(b"{") {
            return Err(malformed("the body must be a JSON object"));
        }
        Json::from_bytes(&body).map(|Json(it)| Self(it)).map_err(|it| malformed(it.body_text()))
    }
}

pub struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let read = extract::Path::from_request_parts(parts, state).await;
        read.map(|it| Self(it.0)).map_err(|it| malformed(it.body_text()))
    }
}

pub struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let read = extract::Query::try_from_uri(&parts.uri);
        read.map(|it| Self(it.0)).map_err(|it| malformed(it.body_text()))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Keyed {
    pub key: Key,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Patience {
    #[serde(default)]
    pub wait: Wait,
}

fn within(number: u64, range: std::ops::RangeInclusive<u64>) -> Result<u64, String> {
    let rule = || format!("it must be from {} to {}", range.start(), range.end());
    range.contains(&number).then_some(number).ok_or_else(rule)
}

/// How many seconds the call may wait for what it names. It then answers with things as they stand.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(try_from = "u64")]
#[schema(maximum = 60, default = 0)]
pub struct Wait(u64);

impl TryFrom<u64> for Wait {
    type Error = String;

    fn try_from(seconds: u64) -> Result<Self, String> {
        within(seconds, 0..=60).map(Self)
    }
}

impl From<Wait> for Duration {
    fn from(wait: Wait) -> Self {
        Self::from_secs(wait.0)
    }
}

/// The most entries in a page.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(try_from = "u32")]
#[schema(minimum = 1, maximum = 1000, default = 100)]
pub struct Limit(pub u32);

impl Default for Limit {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<u32> for Limit {
    type Error = String;

    fn try_from(count: u32) -> Result<Self, String> {
        within(count.into(), 1..=1000).map(|_| Self(count))
    }
}

/// The number of an event, or a place in a list. Any JSON reader keeps it exact.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(try_from = "u64")]
#[schema(maximum = 9007199254740991_u64)]
pub struct Number(pub u64);

impl TryFrom<u64> for Number {
    type Error = String;

    fn try_from(number: u64) -> Result<Self, String> {
        within(number, 0..=(1 << 53) - 1).map(Self)
    }
}
