//! Asking one node.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use http_body_util::{BodyExt, Full, Limited};
use hyper::Method;
use hyper::body::Bytes;
use hyper::header::{AUTHORIZATION, HOST};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyfern_net::names;
use tallyfern_wire::Reference;
use tallyfern_wire::config::read_toml;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::support::SupportCode;

use crate::server::{CHECK_DIRECTORY, NODE_TIMEOUT};
use crate::{Books, CodeAnswer, Status, Trace};

const TIMEOUT: Duration = NODE_TIMEOUT.saturating_add(Duration::from_secs(1));
const MAX_ANSWER_BYTES: usize = 4 << 20;

/// What it takes to ask a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Access {
    /// `host:port`.
    pub address: String,
    pub token: Secret,
}

impl Access {
    /// A running node leaves its own in its data folder, under this name.
    pub const FILE: &str = "admin.toml";
}

#[derive(Clone, Debug)]
pub enum Endpoint {
    At(Access),
    /// A node on this machine, by its data folder.
    Local(PathBuf),
}

impl Endpoint {
    pub async fn status(&self) -> Result<Status> {
        self.get("/status").await
    }

    pub async fn trace(&self, reference: Reference) -> Result<Trace> {
        self.get(&format!("/payments/{reference}")).await
    }

    pub(crate) async fn customer(&self, code: SupportCode) -> Result<CodeAnswer> {
        self.get(&format!("/customers/{code}")).await
    }

    /// `None` while the replica is still adding them up.
    pub(crate) async fn books(&self) -> Result<Option<Books>> {
        self.get("/books").await
    }

    /// Why the node would refuse the directory in this text.
    pub(crate) async fn check_directory(&self, signed: &str) -> Result<Option<String>> {
        self.ask(Method::POST, CHECK_DIRECTORY, signed.to_owned().into()).await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.ask(Method::GET, path, Bytes::new()).await
    }

    async fn ask<T: DeserializeOwned>(&self, method: Method, path: &str, body: Bytes) -> Result<T> {
        let access = match self {
            Self::At(access) => access,
            Self::Local(data_dir) => &left_in(data_dir)?,
        };
        let body = tokio::time::timeout(TIMEOUT, fetch(access, (method, path), body)).await;
        let body = body.map_err(|_| anyhow!("no answer in {TIMEOUT:?}")).flatten();
        let answer =
            body.and_then(|body| serde_json::from_slice(&body).context("a strange answer"));
        answer.context(access.address.clone())
    }
}

/// What a node has said in place of an answer.
#[derive(Debug)]
pub(crate) struct Refusal(String);

impl std::fmt::Display for Refusal {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(&self.0)
    }
}

fn left_in(data_dir: &Path) -> Result<Access> {
    Ok(read_toml(&data_dir.join(Access::FILE))?)
}

async fn fetch(
    Access { address, token }: &Access,
    (method, path): (Method, &str),
    body: Bytes,
) -> Result<Bytes> {
    let request = hyper::Request::builder()
        .method(method)
        .uri(path)
        .header(HOST, address)
        .header(AUTHORIZATION, format!("Bearer {}", hex::encode(token.0)))
        .body(Full::new(body))?;
    let (status, body) = exchange(address, request).await?;
    ensure!(status.is_success(), Refusal(String::from_utf8_lossy(&body).trim().into()));
    Ok(body)
}

/// One request, on a connection of its own.
pub(crate) async fn exchange(
    address: &str,
    request: hyper::Request<Full<Bytes>>,
) -> Result<(hyper::StatusCode, Bytes)> {
    let stream = TokioIo::new(names::connect(address).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    let exchange = async move {
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
        let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
        Ok((head.status, body))
    };
    tokio::join!(exchange, connection).0
}
