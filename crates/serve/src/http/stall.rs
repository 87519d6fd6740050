//! Cancelling a payment, its ticket, and accepting a buyer's.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{Error, Phone, Store};
use tokio::time::Instant;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::{Body, Keyed, Path, Patience, Query};
use super::made;
use super::paying::payment;
use crate::desk::Desk;
use crate::office::{Record, unusable};
use crate::payments::{self, Payment, Status};
use crate::refusal::Code;
use crate::seat::{Seat, SharedPhone};
use crate::tokens::Right::{Read, Receive, Spend};
use crate::tokens::Token;
use crate::{Key, Office, Refusal, Time, Units};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(cancel_payment)).routes(routes!(get_ticket)))
        .routes(routes!(accept, list_accepted))
        .routes(routes!(accept_once))
}

/// For work that needs its turn taken at once. A round of jobs takes one only at its end.
pub(super) async fn alone<T: Send + 'static>(
    desk: &Desk,
    shared: &Arc<SharedPhone>,
    work: impl FnOnce(&Office, &mut Phone) -> Result<T, Refusal> + Send + 'static,
) -> Result<T, Refusal> {
    let mut seat = desk.seat(shared).await?;
    desk.read(move |office, _| work(office, seat.phone_mut())).await
}

/// Cancel a payment that is not saved
///
/// Only the status `cancelled` or `rejected` means that no money moves. While it is `queued`, its relay
/// has yet to say whether it had saved it. While it is `cancelling`, this wallet will never send it, but
/// a restored one would not know that yet. `wait` waits for both. It needs `spend`.
#[utoipa::path(put, path = "/v1/payments/{key}/cancellation", tag = "paying", params(Keyed, Patience),
    responses((status = 200, description = "As it stands.", body = Payment), Refusal))]
async fn cancel_payment(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
) -> Result<Json<Payment>, Refusal> {
    token.needs_any(&[Spend])?;
    let its_key = key.clone();
    alone(&desk, &shared, move |office, phone| Ok(phone.cancel(payments::id(office, &its_key))?))
        .await?;
    let deadline = Instant::now() + wait.into();
    let payment = payment(&desk, key.clone(), wait).await?;
    if payment.status != Status::Cancelling {
        return Ok(Json(payment));
    }
    let budget = (deadline - Instant::now()).max(Seat::PAGE_WAIT);
    let look = move |office: &Office, store: &_| payments::get(office, store, &key);
    desk.read_until(budget, look, |it| it.status != Status::Cancelling).await.map(Json)
}

#[derive(Serialize, ToSchema)]
struct Ticket {
    /// Show it to the payee, as a QR code in upper case.
    ticket: String,
}

/// Get a saved payment's ticket
///
/// The first call asks the relay for it, and `wait` waits for the answer. It needs `spend`.
#[utoipa::path(put, path = "/v1/payments/{key}/ticket", tag = "paying", params(Keyed, Patience),
    responses((status = 200, description = "It is the same each time.", body = Ticket), Refusal))]
async fn get_ticket(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
) -> Result<Json<Ticket>, Refusal> {
    token.needs_any(&[Spend])?;
    let ask = alone(&desk, &shared, move |office, phone| {
        let id = payments::id(office, &key);
        Ok(phone.want_ticket(id).map(|()| id)?)
    });
    let id = ask.await?;
    let look = move |_: &Office, store: &Store| Ok(store.ticket(id));
    let is_final = |it: &_| !matches!(it, Err(Error::NoTicket(cause)) if cause.may_come());
    let ticket = desk.read_until(wait.into(), look, is_final).await??;
    Ok(Json(Ticket { ticket: ticket.to_string() }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Shown {
    /// What the buyer shows.
    code: String,
    /// It is refused unless so long is left to collect it. The default is six hours.
    #[schema(example = "1h")]
    collect_within: Option<String>,
}

/// It is no part of the balance until it is `received`. If it never is, the event `missed` follows.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct Accepted {
    hash: String,
    reference: String,
    amount: Units,
    /// A stranger's text.
    memo: String,
    /// The wallet must reach its relay before then.
    collect_by: Time,
    /// False for open notes, which a cheat can spend twice.
    confirmed: bool,
    /// The time that the wallet presumed, if it could not measure it, as after a reboot with no sync.
    /// If it was in fact later, so much less time is left to collect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    clock_unchecked: Option<Time>,
}

impl Accepted {
    fn of(wallet: &tallyfern_wallet::Wallet, it: &tallyfern_wallet::Accepted) -> Self {
        Self {
            hash: it.face.hash.to_string(),
            reference: it.face.hash.reference().to_string(),
            amount: Units(it.face.amount),
            memo: it.memo.clone(),
            collect_by: wallet.collect_by(it).into(),
            confirmed: it.is_confirmed,
            clock_unchecked: it.presumed_ms().map(Time::from_unix_ms),
        }
    }
}

/// Accept a buyer's ticket or notes, with or without coverage
///
/// A payment is accepted once, so a repeat gets 422 and says how long ago that was. A call with a key
/// can be repeated. It needs `receive`.
#[utoipa::path(post, path = "/v1/accepted", tag = "selling", request_body = Shown,
    responses((status = 201, description = "It is held for this wallet.", body = Accepted), Refusal))]
async fn accept(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Body(Shown { code, collect_within }): Body<Shown>,
) -> Result<(StatusCode, Json<Accepted>), Refusal> {
    token.needs_any(&[Receive])?;
    let least = payments::span(collect_within)?;
    let accepted = alone(&desk, &shared, move |_, phone| {
        let accepted = phone.accept(&code, least)?;
        Ok(Accepted::of(phone.wallet(), &accepted))
    });
    Ok(made(true, accepted.await?))
}

/// By the caller's key: a digest of the call's body, and its answer.
#[derive(Serialize, Deserialize)]
struct Acceptance([u8; 16], Accepted);

impl Record for Acceptance {
    const KIND: &'static str = "acceptance";
}

/// The wallet stores a sale's key with the sale, and keeps it until the next. So a kill cannot part them.
fn file_receipt(office: &Office, store: &Store) -> Result<(), Refusal> {
    let Some(receipt) = store.last_receipt()? else { return Ok(()) };
    let (key, acceptance): (Key, Acceptance) =
        serde_json::from_slice(&receipt).map_err(unusable)?;
    office.get::<Acceptance>(&key)?.map_or_else(|| office.put(&key, &acceptance), |_| Ok(()))
}

/// Accept a buyer's ticket or notes under a key
///
/// Give each sale its own key. A repeat gets the first answer, and the same code under another key
/// gets 422. It needs `receive`.
#[utoipa::path(put, path = "/v1/accepted/{key}", tag = "selling", params(Keyed), request_body = Shown,
    responses(
        (status = 201, description = "It is held for this wallet.", body = Accepted),
        (status = 200, description = "It was accepted before, under this key.", body = Accepted),
        Refusal))]
async fn accept_once(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Body(Shown { code, collect_within }): Body<Shown>,
) -> Result<(StatusCode, Json<Accepted>), Refusal> {
    token.needs_any(&[Receive])?;
    let least = payments::span(collect_within)?;
    let accept = alone(&desk, &shared, move |office, phone| {
        let least_s = least.map_or(0, |it| it.seconds());
        let body = office.digest("acceptance", &[code.as_bytes(), &least_s.to_le_bytes()]);
        file_receipt(office, phone.store())?;
        let is_new = office.get::<Acceptance>(&key)?.is_none();
        if is_new {
            phone.accept_with_receipt(&code, least, |wallet, it| {
                let receipt = (&key, Acceptance(body, Accepted::of(wallet, it)));
                serde_json::to_vec(&receipt).expect("it has no map")
            })?;
            file_receipt(office, phone.store())?;
        }
        match office.get(&key)? {
            Some(Acceptance(first, answer)) if first == body => Ok(made(is_new, answer)),
            _ => Err(Refusal::new(Code::KeyTaken, "this key was used before, with another body")),
        }
    });
    accept.await
}

#[derive(Serialize, ToSchema)]
struct AllAccepted {
    /// The most urgent first.
    accepted: Vec<Accepted>,
}

/// List the accepted payments that have yet to arrive
///
/// It needs `read` or `receive`.
#[utoipa::path(get, path = "/v1/accepted", tag = "selling",
    responses((status = 200, description = "As they stand.", body = AllAccepted), Refusal))]
async fn list_accepted(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<AllAccepted>, Refusal> {
    token.needs_any(&[Read, Receive])?;
    let list = desk.with_phone(|_, phone| {
        let wallet = phone.wallet();
        Ok(wallet.accepted_sales().iter().map(|it| Accepted::of(wallet, it)).collect())
    });
    Ok(Json(AllAccepted { accepted: list.await? }))
}
