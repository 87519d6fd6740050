//! The path by which the wallet's own commands come in. It takes the door's pass, and no token.

use std::convert::Infallible;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::routing::any;
use futures_util::StreamExt;
use futures_util::stream::poll_fn;
use tallyfern_wire::crypto::sha256;
use tokio::sync::mpsc;

use super::extract::read_body;
use super::{bearer, listener, no_token};
use crate::door::COMMANDS_PATH;
use crate::refusal::Code;
use crate::{Caller, Refusal};

/// A file of wages grows as it is put into JSON.
const MAX_COMMAND_BYTES: usize = 4 * crate::sheet::MAX_BYTES;

pub fn route(pass: &str, commands: mpsc::Sender<(String, Caller)>) -> Router {
    // The time that it takes to compare two hashes tells nothing of the pass.
    let expected = sha256(pass.as_bytes());
    let run = async move |request: Request| {
        if sha256(bearer(&request)?.as_bytes()) != expected {
            return Err(no_token());
        }
        listener::trust(&request);
        let command = String::from_utf8_lossy(&read_body(request, MAX_COMMAND_BYTES).await?).into();
        let (caller, mut lines) = Caller::new();
        let busy = |_| Refusal::new(Code::Busy, "too many commands are running");
        commands.try_send((command, caller)).map_err(busy)?;
        Ok(Body::from_stream(poll_fn(move |it| lines.poll_recv(it)).map(Ok::<_, Infallible>)))
    };
    Router::new().route(COMMANDS_PATH, any(run))
}
