//! What the wallet is, has and has done.

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyfern_wallet::Update;
use tallyfern_wallet::phone::{Phone, Selection, Status};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::{Body, Limit, Number, Path, Query, Wait};
use crate::consumers::{self, Consumers, Cursor};
use crate::desk::Desk;
use crate::events::Events;
use crate::history::{self, History};
use crate::payments::{Direction, Payment};
use crate::tokens::Right::Read;
use crate::tokens::Token;
use crate::webhooks::{self, WebhookStatus};
use crate::{Key, Office, Refusal, Time, Units};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(get_info)).routes(routes!(get_balance)))
        .routes(routes!(get_history))
        .routes(routes!(find_payment))
        .routes(routes!(get_events))
        .routes(routes!(list_consumers))
        .routes(routes!(put_consumer, delete_consumer))
}

#[derive(Serialize, ToSchema)]
struct Info {
    /// Of the program.
    version: &'static str,
    /// The key that signs the network's directory.
    network: String,
    #[schema(example = "KES")]
    currency: Option<String>,
    /// With 2, amounts count hundredths of the currency.
    decimals: u8,
    relay: String,
    /// Whether the relay is connected.
    online: bool,
    /// What holds payments up, if anything does.
    trouble: Option<String>,
    update: Option<UpdateNotice>,
    /// Where coins are sent for a deposit.
    address: String,
    last_event: u64,
    /// Empty unless the token may read.
    webhooks: Vec<WebhookStatus>,
    /// The caller's own.
    token: Token,
}

/// The network requires a feature that this wallet lacks.
#[derive(Serialize, ToSchema)]
struct UpdateNotice {
    /// The block from which the wallet can make no payment. Null once that has come.
    from_height: Option<u32>,
    message: String,
}

impl From<Update> for UpdateNotice {
    fn from(update: Update) -> Self {
        let from_height = match update {
            Update::Soon { from, .. } => Some(from),
            Update::Needed { .. } => None,
        };
        Self { from_height, message: update.to_string() }
    }
}

/// Describe the wallet, and say whether it is online
///
/// Any token will do.
#[utoipa::path(get, path = "/v1/info", tag = "reading",
    responses((status = 200, description = "As it stands.", body = Info), Refusal))]
async fn get_info(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<Info>, Refusal> {
    let statuses = |office: &Office, _: &_| {
        webhooks::list(office)?.iter().map(|it| it.status(office)).collect()
    };
    let webhooks = if token.may.contains(&Read) { desk.read(statuses).await? } else { Vec::new() };
    let info = desk.with_phone(|office, phone| {
        let (wallet, currency) = (phone.wallet(), phone.directory().currency.as_ref());
        let outage = phone.relay_outage().or(phone.chain_outage()).map(|it| it.cause.clone());
        Ok(Info {
            version: env!("CARGO_PKG_VERSION"),
            network: hex::encode(phone.directory().authority.0),
            currency: currency.map(|it| it.code().into()),
            decimals: currency.map_or(0, |it| it.decimals()),
            relay: wallet.relay().to_string(),
            online: wallet.has_reached_relay(),
            trouble: (wallet.read_only().map(|it| it.to_string()).or(outage))
                .or(phone.obstacle().map(|it| it.to_string())),
            update: wallet.update().map(UpdateNotice::from),
            address: wallet.address().to_string(),
            last_event: office.last_event()?,
            webhooks,
            token,
        })
    });
    info.await.map(Json)
}

#[derive(Serialize, ToSchema)]
pub struct Balance {
    /// `open` while the wallet can pay and be paid. The manual lists the others.
    #[schema(value_type = String)]
    status: Status,
    /// The number of its channel.
    channel: Option<u32>,
    spendable: Units,
    /// Held for payees.
    sending: Units,
    /// Being collected.
    pending: Units,
    /// Taken on tickets, and yet to arrive.
    accepted: Units,
    /// Likewise, in open notes.
    unconfirmed: Units,
    /// Locked in notes that are not known to be spent, with their fees.
    purse: Units,
    withdrawing: Units,
    /// What closed channels have yet to pay out.
    closing: Units,
    on_chain: Units,
    /// `spendable + purse + pending + closing + on_chain`
    total: Units,
    /// A restore has yet to learn what the old channel is worth, and the sums leave that out.
    incomplete: bool,
}

impl Balance {
    pub fn of(phone: &Phone) -> Self {
        let it = phone.wallet().holdings();
        Self {
            status: it.status,
            channel: phone.channel_number(),
            spendable: Units(it.spendable),
            sending: Units(it.sending),
            pending: Units(it.pending),
            accepted: Units(it.accepted),
            unconfirmed: Units(it.unconfirmed),
            purse: Units(it.purse),
            withdrawing: Units(it.withdrawing),
            closing: Units(it.closing),
            on_chain: Units(it.on_chain),
            total: Units(it.total()),
            incomplete: it.incomplete,
        }
    }
}

/// Show the balance and the channel
///
/// It needs `read`.
#[utoipa::path(get, path = "/v1/balance", tag = "reading",
    responses((status = 200, description = "As it stands.", body = Balance), Refusal))]
async fn get_balance(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<Balance>, Refusal> {
    token.needs_any(&[Read])?;
    desk.with_phone(|_, phone| Ok(Balance::of(phone))).await.map(Json)
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct HistoryPage {
    /// The last page's `next`.
    before: Option<Number>,
    limit: Limit,
    /// Only lines from this time on. It ends in `Z` or an offset.
    #[param(example = "2027-01-08T00:00:00Z")]
    from: Option<String>,
    /// Only lines before this time.
    #[param(example = "2027-01-09T00:00:00Z")]
    to: Option<String>,
    /// Only payments, and only those that came in or went out.
    payments: Option<Direction>,
    /// Only lines that have this status now.
    #[param(example = "refunded")]
    status: Option<String>,
}

/// List payments, deposits, withdrawals and closes
///
/// It needs `read`.
#[utoipa::path(get, path = "/v1/history", tag = "reading", params(HistoryPage),
    responses((status = 200, description = "One page.", body = History), Refusal))]
async fn get_history(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Query(page): Query<HistoryPage>,
) -> Result<Json<History>, Refusal> {
    token.needs_any(&[Read])?;
    let unix_ms = |text: Option<String>, or| {
        text.map_or(Ok(or), |it| Time::try_from(it).map(Time::unix_ms)).map_err(Refusal::invalid)
    };
    let selection = Selection {
        before: page.before.map(|it| it.0),
        limit: page.limit.0,
        created_ms: unix_ms(page.from, 0)?..unix_ms(page.to, u64::MAX)?,
        is_incoming: page.payments.map(|it| it == Direction::In),
    };
    let status = page.status.map(|it| it.parse()).transpose().map_err(Refusal::invalid)?;
    desk.read(move |office, store| history::page(office, store, &selection, status)).await.map(Json)
}

/// Look a payment up by its reference or its hash
///
/// It needs `read`.
#[utoipa::path(get, path = "/v1/history/{reference}", tag = "reading",
    params(("reference" = String, Path, example = "3f9a-07c2-55e1-b0d4")),
    responses((status = 200, description = "As it stands.", body = Payment), Refusal))]
async fn find_payment(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(reference): Path<String>,
) -> Result<Json<Payment>, Refusal> {
    token.needs_any(&[Read])?;
    let reference = reference.parse().map_err(Refusal::invalid)?;
    desk.with_clerk(move |office, store| history::find(office, store, reference)).await.map(Json)
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct EventPage {
    /// Only events with a higher number.
    after: Option<Number>,
    /// With no `after`, start at this consumer's cursor.
    consumer: Option<Key>,
    limit: Limit,
    wait: Wait,
}

/// Read the events
///
/// Reading moves no cursor, so handle them first, and then put the last one's number as yours. They
/// are kept for 90 days. `wait` waits until there is one. It needs `read`.
#[utoipa::path(get, path = "/v1/events", tag = "events", params(EventPage),
    responses((status = 200, description = "One page.", body = Events), Refusal))]
async fn get_events(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Query(EventPage { after, consumer, limit, wait }): Query<EventPage>,
) -> Result<Json<Events>, Refusal> {
    token.needs_any(&[Read])?;
    let look = move |office: &Office, store: &_| {
        let cursor = match (after, &consumer) {
            (None, Some(name)) => Consumers::of(office, &token)?.cursor(name),
            _ => Cursor { after: after.map_or(0, |it| it.0) }.checked(office, store)?,
        };
        office.events(cursor.after, limit.0)
    };
    Ok(Json(Events { events: desk.read_until(wait.into(), look, |it| !it.is_empty()).await? }))
}

/// List this token's consumers
///
/// It needs `read`.
#[utoipa::path(get, path = "/v1/consumers", tag = "events",
    responses((status = 200, description = "With their cursors.", body = Consumers), Refusal))]
async fn list_consumers(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<Consumers>, Refusal> {
    token.needs_any(&[Read])?;
    desk.read(move |office, _| Consumers::of(office, &token)).await.map(Json)
}

/// Store how far a consumer has come
///
/// Each token has up to 100 consumers of its own. It needs `read`.
#[utoipa::path(put, path = "/v1/consumers/{name}", tag = "events", params(("name" = Key, Path)),
    request_body = Cursor,
    responses((status = 200, description = "It is stored.", body = Cursor), Refusal))]
async fn put_consumer(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(name): Path<Key>,
    Body(cursor): Body<Cursor>,
) -> Result<Json<Cursor>, Refusal> {
    token.needs_any(&[Read])?;
    desk.with_clerk(move |office, store| {
        consumers::set(office, store, &token, &name, Some(cursor))
    })
    .await?;
    Ok(Json(cursor))
}

/// Forget a consumer
///
/// It needs `read`.
#[utoipa::path(delete, path = "/v1/consumers/{name}", tag = "events", params(("name" = Key, Path)),
    responses((status = 204, description = "It is gone."), Refusal))]
async fn delete_consumer(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(name): Path<Key>,
) -> Result<StatusCode, Refusal> {
    token.needs_any(&[Read])?;
    desk.with_clerk(move |office, store| consumers::set(office, store, &token, &name, None))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}
