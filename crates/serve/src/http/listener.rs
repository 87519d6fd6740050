//! Connections, and their bounds.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::header::{CONNECTION, HeaderValue};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

const MAX_CONNECTIONS: u64 = 4096;
/// For the wallet's own files, links and webhooks.
const RESERVED_FILES: u64 = 512;
const MAX_HEAD_BYTES: usize = 64 * 1024;
/// For a request's head to come, so also the life of an idle connection.
const HEAD_TIMEOUT: Duration = Duration::from_secs(120);
/// Accepting fails while file descriptors are short, and must not spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Whether a connection has shown a token.
#[derive(Clone, Default)]
struct Trust(Arc<AtomicBool>);

pub(super) fn trust(request: &Request) {
    request.extensions().get::<Trust>().inspect(|it| it.0.store(true, Ordering::Relaxed));
}

/// A wallet that cannot open its own files ends, so callers never get them all.
fn most_connections() -> usize {
    let files = rlimit::Resource::NOFILE.get_soft().expect("every process has this limit");
    (files - RESERVED_FILES.min(files / 2)).min(MAX_CONNECTIONS) as usize
}

/// Its queue takes as many callers as it serves, who may all come at once after a restart.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTIONS as u32)
}

/// When it is full, the oldest connection that has shown no token makes room. If all have shown
/// one, the newcomer is closed.
pub async fn serve(listener: TcpListener, router: Router) {
    let (mut tasks, mut open) = (JoinSet::new(), VecDeque::<(AbortHandle, Trust)>::new());
    let most = most_connections();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        while tasks.try_join_next().is_some() {}
        if open.len() >= most {
            open.retain(|(task, _)| !task.is_finished());
        }
        if open.len() >= most {
            let stranger = open.iter().position(|(_, it)| !it.0.load(Ordering::Relaxed));
            let Some((task, _)) = stranger.and_then(|at| open.remove(at)) else { continue };
            task.abort();
            // Its descriptor is free only once it has ended.
            tasks.join_next().await;
        }
        let trust = Trust::default();
        open.push_back((tasks.spawn(converse(stream, router.clone(), trust.clone())), trust));
    }
}

async fn converse(stream: TcpStream, router: Router, trust: Trust) {
    _ = stream.set_nodelay(true);
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(trust.clone());
        let (has_body, answer) = (!request.body().is_end_stream(), router.call(request));
        async move {
            let mut answer = answer.await?;
            // A refusal can leave the body unread, which ends the connection. A caller that is not
            // told so sends its next request there, and gets no answer.
            if has_body && !answer.status().is_success() {
                answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(answer)
        }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
    _ = http.serve_connection(TokioIo::new(stream), service).await;
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_refusal_that_comes_before_the_body_says_that_the_connection_ends() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        tokio::spawn(converse(stream, Router::new(), Trust::default()));
        caller.write_all(b"PUT / HTTP/1.1\r\nhost: a\r\ncontent-length: 2\r\n\r\n").unwrap();
        let mut answer = String::new();
        caller.read_to_string(&mut answer).unwrap();
        assert!(answer.contains("404") && answer.contains("connection: close"), "{answer}");
    }

    #[tokio::test]
    async fn a_burst_of_callers_waits_in_the_queue_while_none_is_accepted() {
        let most = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        for caller in 0..most.trim().parse::<u32>().unwrap().min(1000) {
            let call = std::net::TcpStream::connect_timeout(&address, Duration::from_secs(20));
            assert!(call.is_ok(), "caller {caller}: {call:?}");
        }
    }
}
