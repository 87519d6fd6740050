//! Serving HTTP within bounds, for the admin interface and the dashboard.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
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
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::{sleep, timeout};

const MAX_ASKERS: usize = 64;
/// Each of an import's workers can be between its connecting and its request.
const MAX_SILENT: usize = 256;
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

/// No caller that has asked is dropped: while [`MAX_ASKERS`] are answered, the others wait in the
/// listener's queue. A newcomer takes the place of the oldest of [`MAX_SILENT`] that have not asked.
pub async fn serve(listener: TcpListener, handler: Arc<impl Handler>) {
    let mut tasks = JoinSet::new();
    let mut silent = VecDeque::<(AbortHandle, Arc<AtomicBool>)>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        loop {
            while tasks.try_join_next().is_some() {}
            silent.retain(|(task, asked)| !task.is_finished() && !asked.load(Ordering::Relaxed));
            if tasks.len() < silent.len() + MAX_ASKERS {
                break;
            }
            tasks.join_next().await;
        }
        if silent.len() >= MAX_SILENT {
            silent.pop_front().expect("it is full").0.abort();
        }
        let asked = Arc::new(AtomicBool::new(false));
        silent.push_back((tasks.spawn(converse(stream, handler.clone(), asked.clone())), asked));
        // Its request is read before a burst behind it can take its place.
        yield_now().await;
    }
}

async fn converse(stream: TcpStream, handler: Arc<impl Handler>, asked: Arc<AtomicBool>) {
    let handler = &handler;
    let service = service_fn(|request| {
        asked.store(true, Ordering::Relaxed);
        async { Ok::<_, Infallible>(handler.answer(request).await) }
    });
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

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Semaphore;

    use super::*;

    /// Answers as it is allowed to.
    struct Slow {
        asked: Semaphore,
        allowed: Semaphore,
    }

    impl Handler for Slow {
        async fn answer(&self, _: Request) -> Answer {
            self.asked.add_permits(1);
            self.allowed.acquire().await.unwrap().forget();
            text(StatusCode::OK, "ok")
        }
    }

    #[tokio::test]
    async fn silent_sockets_keep_out_no_request_and_cut_none_short() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let handler = Arc::new(Slow { asked: Semaphore::new(0), allowed: Semaphore::new(0) });
        tokio::spawn(serve(listener, handler.clone()));
        let (mut askers, mut silent) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            for _ in 0..MAX_SILENT + 36 {
                silent.push(TcpStream::connect(address).await.unwrap());
            }
            let mut asker = TcpStream::connect(address).await.unwrap();
            asker.write_all(b"GET /health HTTP/1.1\r\n\r\n").await.unwrap();
            tokio::select! {
                asked = handler.asked.acquire() => asked.unwrap().forget(),
                _ = asker.read_u8() => panic!("it was turned away"),
            }
            askers.push(asker);
        }
        handler.allowed.add_permits(askers.len());
        for mut asker in askers {
            let mut answer = String::new();
            asker.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with("HTTP/1.1 200"), "{answer:?}");
        }
    }

    #[tokio::test]
    async fn more_callers_than_places_are_all_answered() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let handler = Arc::new(Slow { asked: Semaphore::new(0), allowed: Semaphore::new(0) });
        tokio::spawn(serve(listener, handler.clone()));
        let mut askers = Vec::new();
        for _ in 0..MAX_ASKERS + 36 {
            askers.push(TcpStream::connect(address).await.unwrap());
            askers.last_mut().unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
        handler.allowed.add_permits(askers.len());
        for mut asker in askers {
            let mut answer = String::new();
            asker.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with("HTTP/1.1 200"), "{answer:?}");
        }
    }
}
