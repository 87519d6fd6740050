//! Money that comes in: the invoice, orders and refunds.

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyfern_wallet::Span;
use tallyfern_wallet::phone::{Qr, asked_time};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::{Body, Keyed, Limit, Number, Path, Patience, Query, Wait};
use super::made;
use crate::desk::Desk;
use crate::orders::{self, NewOrder, NewRefund, Order, Orders};
use crate::payments::{Payment, span};
use crate::tokens::Right::{Read, Receive, Spend};
use crate::tokens::Token;
use crate::values::AmountText;
use crate::{Key, Office, Refusal};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(get_invoice)).routes(routes!(list_orders)))
        .routes(routes!(put_time_to_collect, get_time_to_collect))
        .routes(routes!(put_order, get_order))
        .routes(routes!(get_order_code))
        .routes(routes!(put_refund))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Asking {
    amount: Option<AmountText>,
    /// Up to 140 bytes.
    memo: String,
}

#[derive(Serialize, ToSchema)]
struct Invoice {
    invoice: String,
    /// The invoice as a URI, with the amount and the memo.
    request: String,
}

/// Get the invoice that anyone can pay, any number of times
///
/// To tell one sale from another, make an order. It needs `read` or `receive`.
#[utoipa::path(get, path = "/v1/invoice", tag = "selling", params(Asking),
    responses((status = 200, description = "It keeps working for good.", body = Invoice), Refusal))]
async fn get_invoice(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Query(Asking { amount, memo }): Query<Asking>,
) -> Result<Json<Invoice>, Refusal> {
    token.needs_any(&[Read, Receive])?;
    let amount = amount.map(|it| it.worth(desk.outline().currency())).transpose()?;
    let request = desk.outline().request(amount, memo)?;
    Ok(Json(Invoice { invoice: request.invoice.to_string(), request: request.to_string() }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewTimeToCollect {
    /// With none, each payer chooses.
    #[schema(example = "4d")]
    collect_within: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct TimeToCollect {
    collect_within_seconds: Option<u64>,
}

/// Ask every payer for at least this time to collect
///
/// It stands in the invoices and requests that are made from now on. It needs `receive`.
#[utoipa::path(put, path = "/v1/time-to-collect", tag = "selling", request_body = NewTimeToCollect,
    responses((status = 200, description = "It is set.", body = TimeToCollect), Refusal))]
async fn put_time_to_collect(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Body(new): Body<NewTimeToCollect>,
) -> Result<Json<TimeToCollect>, Refusal> {
    token.needs_any(&[Receive])?;
    let (asked, its_desk) = (span(new.collect_within)?, desk.clone());
    let set = desk.with_phone(move |_, phone| {
        Ok(phone.set_time_to_collect(asked).map(|()| its_desk.renew_outline(phone))?)
    });
    set.await.map(|()| Json(TimeToCollect { collect_within_seconds: asked.map(Span::seconds) }))
}

/// Get the time to collect that the invoice asks for
///
/// It needs `read` or `receive`.
#[utoipa::path(get, path = "/v1/time-to-collect", tag = "selling",
    responses((status = 200, description = "As it stands.", body = TimeToCollect), Refusal))]
async fn get_time_to_collect(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<TimeToCollect>, Refusal> {
    token.needs_any(&[Read, Receive])?;
    let outline = desk.outline();
    let asked = asked_time(&outline.invoice()?, outline.directory());
    Ok(Json(TimeToCollect { collect_within_seconds: asked.map(Span::seconds) }))
}

async fn order(desk: &Desk, key: Key, wait: Wait) -> Result<Order, Refusal> {
    let (outline, name) = (desk.outline(), key.clone());
    let look = move |office: &Office, store: &_| orders::get(office, store, &outline, &key);
    desk.read_about(Some(&name), wait.into(), look, |it| !it.is_awaited()).await
}

/// Ask to be paid for one sale
///
/// Show its `request` to the payer. It needs `receive`.
#[utoipa::path(put, path = "/v1/orders/{key}", tag = "selling", params(Keyed), request_body = NewOrder,
    responses(
        (status = 201, description = "It is new.", body = Order),
        (status = 200, description = "It was made before.", body = Order),
        Refusal))]
async fn put_order(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Body(new): Body<NewOrder>,
) -> Result<(StatusCode, Json<Order>), Refusal> {
    token.needs_any(&[Receive])?;
    let (outline, its_key) = (desk.outline(), key.clone());
    let put = desk.with_clerk(move |_, store| orders::put(store, &outline, &its_key, new));
    Ok(made(put.await?, order(&desk, key, Wait::default()).await?))
}

/// See whether an order is paid
///
/// `wait` waits until it is neither `unpaid` nor `underpaid`. It needs `read` or `receive`.
#[utoipa::path(get, path = "/v1/orders/{key}", tag = "selling", params(Keyed, Patience),
    responses((status = 200, description = "As it stands.", body = Order), Refusal))]
async fn get_order(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
) -> Result<Json<Order>, Refusal> {
    token.needs_any(&[Read, Receive])?;
    order(&desk, key, wait).await.map(Json)
}

/// Draw an order's request as a QR code
///
/// It needs `read` or `receive`.
#[utoipa::path(get, path = "/v1/orders/{key}/qr.png", tag = "selling", params(Keyed),
    responses((status = 200, description = "The image.", content_type = "image/png"), Refusal))]
async fn get_order_code(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
) -> Result<impl IntoResponse, Refusal> {
    token.needs_any(&[Read, Receive])?;
    let outline = desk.outline();
    let image = desk.read(move |_, store| {
        Ok(Qr::new(&outline.request_for(store, &orders::sale(store, &key)?)?).to_png())
    });
    Ok(([(header::CONTENT_TYPE, "image/png")], image.await?))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Page {
    /// The last page's `next`.
    before: Option<Number>,
    limit: Limit,
}

/// List the orders
///
/// It needs `read`.
#[utoipa::path(get, path = "/v1/orders", tag = "selling", params(Page),
    responses((status = 200, description = "One page.", body = Orders), Refusal))]
async fn list_orders(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Query(Page { before, limit }): Query<Page>,
) -> Result<Json<Orders>, Refusal> {
    token.needs_any(&[Read])?;
    let outline = desk.outline();
    desk.read(move |office, store| {
        orders::page((office, store, &outline), before.map(|it| it.0), limit.0)
    })
    .await
    .map(Json)
}

/// Refund a received payment, wholly or in part
///
/// `number` counts that payment's refunds from 1 to 32, and each is made once. Together they never
/// exceed the payment. It needs `spend`.
#[utoipa::path(put, path = "/v1/history/{reference}/refunds/{number}", tag = "selling",
    params(("reference" = String, Path, example = "3f9a-07c2-55e1-b0d4"), ("number" = u8, Path, maximum = 255, example = 1)),
    request_body = NewRefund,
    responses(
        (status = 201, description = "It is new.", body = Payment),
        (status = 200, description = "It was made before.", body = Payment),
        Refusal))]
async fn put_refund(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path((reference, number)): Path<(String, u8)>,
    Body(new): Body<NewRefund>,
) -> Result<(StatusCode, Json<Payment>), Refusal> {
    token.needs_any(&[Spend])?;
    let order =
        new.read(reference.parse().map_err(Refusal::invalid)?, number, desk.outline().directory())?;
    let refund =
        desk.with_phone(move |office, phone| orders::refund(office, phone, &token, order)).await?;
    let payment = desk.read(move |office, store| {
        Payment::of(office, store.order(refund.id)?.ok_or_else(|| Refusal::not_found("refund"))?)
    });
    Ok(made(!refund.is_repeat, payment.await?))
}
