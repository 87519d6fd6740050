//! The operator's push gateway, as a relay calls it.

use std::time::Duration;

use anyhow::{Context, Result};
use hyper::Uri;
use hyper::header::{CONTENT_TYPE, HOST};
use serde::{Deserialize, Serialize};

use crate::client::exchange;

const TIMEOUT: Duration = Duration::from_secs(10);

/// How near the first cutoff is among the payments that wait for a phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PushReason {
    Payment,
    Reminder,
    Urgent,
    LastCall,
}

/// A phone's wake token, and why it is woken.
pub type Push = (PushReason, Vec<u8>);

/// An `http://` URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PushGateway {
    /// `host:port`.
    address: String,
    path: String,
}

impl PushGateway {
    pub async fn post(&self, reason: PushReason, tokens: &[Vec<u8>]) -> Result<()> {
        let tokens = Vec::from_iter(tokens.iter().map(hex::encode));
        let body = serde_json::json!({ "reason": reason, "tokens": tokens });
        let request = hyper::Request::post(&self.path)
            .header(HOST, &self.address)
            .header(CONTENT_TYPE, "application/json")
            .body(body.to_string().into())?;
        let answer = tokio::time::timeout(TIMEOUT, exchange(&self.address, request)).await;
        let (status, _) = answer.ok().with_context(|| format!("no answer in {TIMEOUT:?}"))??;
        anyhow::ensure!(status.is_success(), "it answers {status}");
        Ok(())
    }
}

impl TryFrom<String> for PushGateway {
    type Error = &'static str;

    fn try_from(url: String) -> Result<Self, Self::Error> {
        let read = || {
            let url = url.parse::<Uri>().ok().filter(|it| it.scheme_str() == Some("http"))?;
            let host = url.host().filter(|it| !it.is_empty())?;
            let address = format!("{host}:{}", url.port_u16().unwrap_or(80));
            // That leaves out a user's name, and a port that is no number.
            [host, &address].contains(&url.authority()?.as_str()).then_some(())?;
            let query = url.query().map_or(String::new(), |it| format!("?{it}"));
            Some(Self { address, path: format!("{}{query}", url.path()) })
        };
        read().ok_or("a push gateway is a plain HTTP URL, such as http://10.0.0.9:8080/wake")
    }
}

impl From<PushGateway> for String {
    fn from(PushGateway { address, path }: PushGateway) -> Self {
        format!("http://{address}{path}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_http_url_is_taken() {
        let read = |url: &str| PushGateway::try_from(url.to_owned()).map(String::from);
        assert_eq!(read("http://[::1]?key=7").unwrap(), "http://[::1]:80/?key=7");
        for url in ["", "a:80", "https://a/", "http://a:99999/", "http://me@a/", "http://:80/"] {
            assert!(read(url).is_err(), "{url}");
        }
    }
}
