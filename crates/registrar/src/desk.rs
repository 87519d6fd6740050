//! The HTTP interface, for the operator's own systems. It lists nothing.

use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;
use tallyfern_admin::http::{Answer, Handler, Request, StatusCode, answer};
use tallyfern_wire::directory::Directory;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::bulk::Bulk;
use crate::{Book, BookError, Folder, NewEntry, Witnesses};

const MAX_BODY_BYTES: usize = 2 << 20;
const MAX_ENTRIES: usize = 1000;
/// For a call's turn at the book, and for all of it. The server hangs up after 10 s.
const TURN_WAIT: Duration = Duration::from_secs(4);
const CALL_WAIT: Duration = Duration::from_secs(9);

type Outcome = Result<(StatusCode, Value), (StatusCode, String)>;

impl From<BookError> for (StatusCode, String) {
    fn from(error: BookError) -> Self {
        let status = match error {
            BookError::Invalid(_) => StatusCode::UNPROCESSABLE_ENTITY,
            BookError::Taken(_) | BookError::Twice(..) => StatusCode::CONFLICT,
            BookError::Unvouched | BookError::Unconfirmed => StatusCode::SERVICE_UNAVAILABLE,
            BookError::Unlisted(_) | BookError::NoPass => StatusCode::NOT_FOUND,
            BookError::Storage(_) | BookError::Mark(_) | BookError::Copy | BookError::Old => {
                StatusCode::INTERNAL_SERVER_ERROR
            }
        };
        (status, error.to_string())
    }
}

pub(crate) struct Desk {
    book: Arc<Mutex<Book>>,
    token: String,
    directory: watch::Receiver<Directory>,
    witnesses: Witnesses,
}

impl Desk {
    pub fn open(
        folder: &Folder,
        directory: watch::Receiver<Directory>,
        witnesses: Witnesses,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            book: Arc::new(folder.book()?.into()),
            token: folder.token()?,
            directory,
            witnesses,
        })
    }

    fn admits(&self, request: &Request) -> bool {
        let header = request.headers().get("authorization").and_then(|it| it.to_str().ok());
        header.and_then(|it| it.split_once(' ')).is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer")
                && token.trim().as_bytes().ct_eq(self.token.as_bytes()).into()
        })
    }

    async fn carry_out(&self, request: Request) -> Outcome {
        if !self.admits(&request) {
            return Err((StatusCode::UNAUTHORIZED, "this needs the registrar's token".into()));
        }
        let (head, body) = request.into_parts();
        let too_large =
            |_| (StatusCode::PAYLOAD_TOO_LARGE, format!("a body has up to {MAX_BODY_BYTES} bytes"));
        let body =
            Limited::new(body, MAX_BODY_BYTES).collect().await.map_err(too_large)?.to_bytes();
        let (book, directory) = (self.book.clone(), self.directory.borrow().clone());
        let is_change = head.method != "GET";
        let work = move |book: &mut Book| {
            let path = percent_decode_str(head.uri.path()).decode_utf8_lossy();
            let outcome = route(book, &directory, head.method.as_str(), &path, &body);
            book.check_mark()?;
            outcome
        };
        let work = async {
            let mut book = timeout(TURN_WAIT, book.lock_owned()).await.or(Err(busy()))?;
            spawn_blocking(move || work(&mut book))
                .await
                .map_err(|it| (StatusCode::SERVICE_UNAVAILABLE, it.to_string()))?
        };
        self.witnesses.confirm(is_change, work).await
    }
}

impl Handler for Desk {
    async fn answer(&self, request: Request) -> Answer {
        let outcome = timeout(CALL_WAIT, self.carry_out(request)).await.unwrap_or(Err(busy()));
        let (status, body) =
            outcome.unwrap_or_else(|(status, it)| (status, json!({"message": it})));
        answer(status, "application/json", body.to_string())
    }
}

fn busy() -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, "the registrar is busy. Repeat the call".into())
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, (StatusCode, String)> {
    serde_json::from_slice(body).map_err(|cause| (StatusCode::BAD_REQUEST, cause.to_string()))
}

fn route(book: &mut Book, directory: &Directory, method: &str, path: &str, body: &[u8]) -> Outcome {
    let rules = &directory.policy().passes;
    match (method, &Vec::from_iter(path.split('/'))[..]) {
        ("PUT", ["", "v1", "numbers", number]) => {
            let number = book.number(number)?;
            let is_new = book.put_all(&[(number, parse(body)?)])? > 0;
            Ok((stored(is_new), json!(book.get(number)?)))
        }
        ("GET", ["", "v1", "numbers", number]) => {
            let number = book.number(number)?;
            Ok((StatusCode::OK, json!(book.get(number)?.ok_or(BookError::Unlisted(number))?)))
        }
        ("DELETE", ["", "v1", "numbers", number]) => {
            book.remove(book.number(number)?)?;
            Ok((StatusCode::OK, json!({})))
        }
        ("POST", ["", "v1", "numbers"]) => {
            let entries: Vec<(_, NewEntry)> = parse_many(body, |it| book.number(it))?;
            Ok((StatusCode::OK, json!({"new": book.put_all(&entries)?})))
        }
        ("PUT", ["", "v1", "passes", wallet]) => {
            let wallet = book.wallet(wallet)?;
            let is_new = book.put_passes(&[(wallet, parse(body)?)], rules)? > 0;
            Ok((stored(is_new), json!(book.pass(wallet, directory)?)))
        }
        ("GET", ["", "v1", "passes", wallet]) => {
            Ok((StatusCode::OK, json!(book.pass(book.wallet(wallet)?, directory)?)))
        }
        ("POST", ["", "v1", "passes"]) => {
            let changes = parse_many(body, |it| book.wallet(it))?;
            Ok((StatusCode::OK, json!({"new": book.put_passes(&changes, rules)?})))
        }
        _ => Err((StatusCode::NOT_FOUND, "there is no such call".into())),
    }
}

fn stored(is_new: bool) -> StatusCode {
    if is_new { StatusCode::CREATED } else { StatusCode::OK }
}

fn parse_many<Key: Ord, T: DeserializeOwned + PartialEq>(
    body: &[u8],
    read_key: impl Fn(&str) -> Result<Key, BookError>,
) -> Result<Vec<(Key, T)>, (StatusCode, String)> {
    let entries: Bulk<T> = parse(body)?;
    if entries.len() > MAX_ENTRIES {
        let cause = format!("a call has up to {MAX_ENTRIES} entries");
        return Err((StatusCode::PAYLOAD_TOO_LARGE, cause));
    }
    Ok(entries.read(read_key)?)
}
