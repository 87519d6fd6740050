//! Money that goes out: quotes, payments and batches.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{Error, Payees, payee_name};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::number::Number;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::{BATCH_BODY_BYTES, Body, Keyed, Path, Patience, Query, Wait, read_body};
use super::made;
use super::numbers::{Earlier, look_up};
use crate::batches::{self, Batch, Batches, Row, Wishes};
use crate::desk::Desk;
use crate::payments::{self, NewPayment, Payment, Status, Terms, lifetime};
use crate::seat::SharedPhone;
use crate::tokens::Right::{Read, Spend};
use crate::tokens::Token;
use crate::values::AmountText;
use crate::{Key, Office, Refusal, Units};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(quote)))
        .routes(routes!(put_payment, get_payment))
        .routes(routes!(put_batch, get_batch))
        .routes(routes!(list_batches))
}

#[derive(Serialize, ToSchema)]
struct Quote {
    /// The same for all invoices of one wallet.
    payee: String,
    payee_name: Option<payments::Name>,
    order: Option<Key>,
    amount: Units,
    memo: String,
    fee: Units,
    total: Units,
    collect_within_seconds: u64,
}

/// Check a payment, and show its fee
///
/// It pays nothing. Any token will do, but a number needs `spend`, as the wallet's look-ups are limited.
#[utoipa::path(post, path = "/v1/quotes", tag = "paying", request_body = NewPayment,
    responses((status = 200, description = "What it would cost.", body = Quote), Refusal))]
async fn quote(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Body(new): Body<NewPayment>,
) -> Result<Json<Quote>, Refusal> {
    if Number::is_meant_by(&new.to) {
        token.needs_any(&[Spend])?;
    }
    let payees = look_up(&desk, vec![new.to.clone()], None).await?;
    let (terms, lifetime) = new.read(&payees, desk.outline().directory())?;
    let order = terms.order(0, lifetime.expiry());
    let quote = desk.with_phone(move |_, phone| {
        phone.wallet().check_terms(&order).map_err(Error::from)?;
        phone.wallet().check_listing(&order.invoice).map_err(Error::from)?;
        let (amount, fee) = (Units(order.amount), Units(phone.wallet().fee(order.amount)));
        let lifetime = lifetime.for_payee(&order.invoice, phone.directory());
        Ok(Quote {
            payee: hex::encode(order.invoice.payee.payment_key.0),
            payee_name: payee_name(&order.invoice, phone.directory(), phone.wallet().date())
                .map(Into::into),
            order: order.invoice.bill().map(|bill| bill.order().into()),
            amount,
            memo: order.memo,
            fee,
            total: [amount, fee].into_iter().sum(),
            collect_within_seconds: lifetime.to_collect().seconds(),
        })
    });
    quote.await.map(Json)
}

pub(super) async fn payment(desk: &Desk, key: Key, wait: Wait) -> Result<Payment, Refusal> {
    let look = move |office: &Office, store: &_| payments::get(office, store, &key);
    desk.read_until(wait.into(), look, |it| it.status != Status::Queued).await
}

/// Pay once
///
/// The payment is on the disk before the answer. A key is never paid again, even if its payment was
/// refunded or rejected. `wait` waits until it is no longer `queued`. It needs `spend`.
#[utoipa::path(put, path = "/v1/payments/{key}", tag = "paying", params(Keyed, Patience),
    request_body = NewPayment,
    responses(
        (status = 201, description = "It is new.", body = Payment),
        (status = 200, description = "It was made before.", body = Payment),
        Refusal))]
async fn put_payment(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
    Body(new): Body<NewPayment>,
) -> Result<(StatusCode, Json<Payment>), Refusal> {
    token.needs_any(&[Spend])?;
    let payees = look_up(&desk, vec![new.to.clone()], Some(Earlier::Payment(key.clone()))).await?;
    let (terms, its_key) = (new.read(&payees, desk.outline().directory())?, key.clone());
    let put =
        desk.with_phone(move |office, phone| payments::put(office, phone, &token, its_key, terms));
    Ok(made(put.await?, payment(&desk, key, wait).await?))
}

/// Look a payment up by its key
///
/// `wait` waits until it is no longer `queued`. It needs `read` or `spend`.
#[utoipa::path(get, path = "/v1/payments/{key}", tag = "paying", params(Keyed, Patience),
    responses((status = 200, description = "As it stands.", body = Payment), Refusal))]
async fn get_payment(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
) -> Result<Json<Payment>, Refusal> {
    token.needs_any(&[Read, Spend])?;
    payment(&desk, key, wait).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewBatch {
    #[schema(min_items = 1, max_items = 8192)]
    rows: Vec<NewRow>,
    /// If it is given, the rows' amounts must add up to it.
    total: Option<AmountText>,
    /// How long the payees have to collect. The default is a day. A row's invoice can ask for more.
    #[schema(example = "1h")]
    collect_within: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewRow {
    /// The payee's invoice, a request, a phone number or a till number.
    to: String,
    /// If a request names one too, they must agree.
    amount: AmountText,
    memo: Option<String>,
    /// For your reports and events: up to 200 bytes. The payee does not see it. A number must be
    /// registered to it.
    #[serde(default)]
    name: String,
}

impl NewBatch {
    fn read_rows(self, payees: &Payees, currency: Option<&Currency>) -> Result<Vec<Row>, Refusal> {
        let read = |(number, NewRow { to, amount, memo, name })| {
            let terms = |request| Terms::read(request, Some(amount), memo, currency);
            (number, Row::new(number, payees, (&to, &name), terms))
        };
        let rows = Row::unless_any((1..).zip(self.rows).map(read))?;
        if let Some(total) = self.total {
            batches::check_total(&rows, total.worth(currency)?, currency)?;
        }
        Ok(rows)
    }
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct BatchOptions {
    wait: Wait,
    /// Only check it, and store nothing.
    dry_run: bool,
    /// Also pay the rows again that were refunded or rejected.
    resend: bool,
}

async fn batch(desk: &Desk, key: Key, wait: Wait) -> Result<Batch, Refusal> {
    let look = move |office: &Office, store: &_| batches::get(office, store, &key);
    desk.read_until(wait.into(), look, |it| it.queued().is_empty()).await
}

/// Pay many, once each
///
/// Every row, the total, the token's limits and the wallet's pass are checked first, and then all rows are queued or
/// none. A repeat may have its rows in another order, and passes over a row with an `obstacle`. `wait` waits until none is `queued`. It needs `spend`.
#[utoipa::path(put, path = "/v1/batches/{key}", tag = "paying", params(Keyed, BatchOptions),
    request_body = NewBatch,
    responses(
        (status = 201, description = "Rows were queued.", body = Batch),
        (status = 200, description = "Nothing more was paid.", body = Batch),
        Refusal))]
async fn put_batch(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(BatchOptions { wait, dry_run, resend }): Query<BatchOptions>,
    request: Request,
) -> Result<(StatusCode, Json<Batch>), Refusal> {
    token.needs_any(&[Spend])?;
    let body = read_body(request, BATCH_BODY_BYTES).await?;
    let permit = desk.admit_batch().await?;
    let Body(mut new) = Body::<NewBatch>::parse(body)?;
    let (outline, its_key) = (desk.outline(), key.clone());
    let expiry = lifetime(new.collect_within.take(), outline.directory())?.expiry();
    batches::check_size(new.rows.len(), MAX_HOLDS)?;
    let earlier = Some(Earlier::Batch { key: key.clone(), resend });
    let payees = look_up(&desk, new.rows.iter().map(|it| it.to.clone()).collect(), earlier).await?;
    // Each invoice has a signature to check, which takes too long for this thread or the wallet's.
    let rows = desk.read(move |_, _| new.read_rows(&payees, outline.currency())).await?;
    let mut seat = desk.seat(&shared).await?;
    let is_pass_fresh = seat.renew_pass().await;
    let wishes = Wishes { expiry, resend, dry_run, is_pass_fresh, in_parts: false };
    let put = desk.read(move |office, _| {
        let _permit = permit;
        batches::put(office, seat.phone_mut(), &token, &its_key, rows, wishes)
    });
    let batches::Put { before, due, .. } = put.await?;
    Ok(if dry_run { made(false, before) } else { made(due > 0, batch(&desk, key, wait).await?) })
}

/// Report each row of a batch
///
/// `wait` waits until none is `queued`. It needs `read` or `spend`.
#[utoipa::path(get, path = "/v1/batches/{key}", tag = "paying", params(Keyed, Patience),
    responses((status = 200, description = "As it stands.", body = Batch), Refusal))]
async fn get_batch(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
) -> Result<Json<Batch>, Refusal> {
    token.needs_any(&[Read, Spend])?;
    batch(&desk, key, wait).await.map(Json)
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct BatchPage {
    /// The last page's `next`.
    before: Option<super::extract::Number>,
}

/// List the batches, up to twenty at a time
///
/// It needs `read`.
#[utoipa::path(get, path = "/v1/batches", tag = "paying", params(BatchPage),
    responses((status = 200, description = "One page.", body = Batches), Refusal))]
async fn list_batches(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Query(BatchPage { before }): Query<BatchPage>,
) -> Result<Json<Batches>, Refusal> {
    token.needs_any(&[Read])?;
    desk.read(move |office, store| batches::list(office, store, before.map(|it| it.0)))
        .await
        .map(Json)
}
