//! Serving HTTP within bounds, for the admin interface and the dashboard.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::Full;
use hyper::Response;
pub use hyper::StatusCode;
use hyper::body::{Bytes, Incoming};
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// A connection carries one request, and gets this long in all.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Accepting fails while file descriptors are short, and must not spin.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub type Request = hyper::Request<Incoming>;
pub type Answer = Response<Full<Bytes>>;

pub trait Handler: Send + Sync + 'static {
    fn answer(&self, request: Request) -> impl Future<Output = Answer> + Send;
}

pub async fn serve(listener: TcpListener, handler: Arc<impl Handler>) {
    let mut connections = JoinSet::new();
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok(_) if connections.len() >= MAX_CONNECTIONS => {}
            Ok((stream, _)) => drop(connections.spawn(converse(stream, handler.clone()))),
            Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
        }
    }
}

async fn converse(stream: TcpStream, handler: Arc<impl Handler>) {
    let handler = &handler;
    let service =
        service_fn(|request| async { Ok::<_, Infallible>(handler.answer(request).await) });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    timeout(CONNECTION_TIMEOUT, http.serve_connection(TokioIo::new(stream), service)).await.ok();
}

pub fn text(status: StatusCode, line: &str) -> Answer {
    answer(status, "text/plain; charset=utf-8", format!("{line}\n"))
}

pub fn answer(status: StatusCode, content_type: &'static str, body: String) -> Answer {
    let head = Response::builder().status(status).header(CONTENT_TYPE, content_type);
    head.body(body.into()).expect("the head is well formed")
}
