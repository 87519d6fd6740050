//! Money that comes in: the invoice and orders.

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::Qr;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::{Body, Keyed, Limit, Number, Path, Patience, Query, Wait};
use super::made;
use crate::desk::Desk;
use crate::orders::{self, NewOrder, Order, Orders};
use crate::tokens::Right::{Read, Receive};
use crate::tokens::Token;
use crate::values::AmountText;
use crate::{Key, Office, Refusal};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(get_invoice)).routes(routes!(list_orders)))
        .routes(routes!(put_order, get_order))
        .routes(routes!(get_order_code))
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

async fn order(desk: &Desk, key: Key, wait: Wait) -> Result<Order, Refusal> {
    let look = move |office: &Office, _: &_| orders::get(office, &key);
    desk.read_until(wait.into(), look, |it| !it.is_awaited()).await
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
    let put = desk.with_clerk(move |office, _| orders::put(office, &outline, its_key, new));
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
    let image = desk.read(move |office, _| {
        let request = orders::get(office, &key)?.request().parse().map_err(Refusal::invalid)?;
        Ok(Qr::new(&request).to_png())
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
    desk.read(move |office, _| orders::page(office, before.map(|it| it.0), limit.0)).await.map(Json)
}
