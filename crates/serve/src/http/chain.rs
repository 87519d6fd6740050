//! Money to and from the chain.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Serialize;
use tallyfern_wallet::phone::{Status, TransferStatus};
use tokio::time::timeout;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::{Body, Keyed, Path, Patience, Query, Wait};
use super::made;
use super::reading::Balance;
use crate::desk::Desk;
use crate::history::Transfer;
use crate::refusal::Code;
use crate::seat::SharedPhone;
use crate::tokens::Right::{Read, Spend};
use crate::tokens::Token;
use crate::withdrawals::{self, NewWithdrawal};
use crate::{Key, Office, Refusal, Seat, Units};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(deposit)).routes(routes!(close)))
        .routes(routes!(put_withdrawal, get_withdrawal))
}

#[derive(Serialize, ToSchema)]
struct Deposit {
    address: String,
    /// What has been found, and is not yet in the channel.
    on_chain: Units,
}

/// Take in the coins that were sent to the wallet's address
///
/// It costs 700, and a `deposited` event follows. A wallet with no channel opens one. It needs `spend`.
#[utoipa::path(post, path = "/v1/deposits", tag = "chain",
    responses((status = 200, description = "The chain has been asked.", body = Deposit), Refusal))]
async fn deposit(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
) -> Result<Json<Deposit>, Refusal> {
    token.needs_any(&[Spend])?;
    let mut seat = desk.seat(&shared).await?;
    let slow = |_| Refusal::new(Code::NotReady, "the chain does not answer");
    let phone = seat.phone_mut();
    timeout(Seat::LONGEST_CALL, phone.find_coins()).await.map_err(slow)??;
    if matches!(phone.wallet().status(), Status::NoChannel | Status::Closed) && !phone.is_leaving()
    {
        phone.open_with_coins()?;
    }
    let (address, on_chain) = (phone.wallet().address(), phone.wallet().holdings().on_chain);
    Ok(Json(Deposit { address: address.to_string(), on_chain: Units(on_chain) }))
}

async fn withdrawal(desk: &Desk, key: Key, wait: Wait) -> Result<Transfer, Refusal> {
    let look = move |office: &Office, store: &_| withdrawals::get(office, store, &key);
    desk.read_until(wait.into(), look, |it| it.status != TransferStatus::Withdrawing.name()).await
}

/// Send money to an address on chain, once
///
/// It takes about three blocks, and one runs at a time. `wait` waits for its end. It needs `spend`.
#[utoipa::path(put, path = "/v1/withdrawals/{key}", tag = "chain", params(Keyed, Patience),
    request_body = NewWithdrawal,
    responses(
        (status = 201, description = "It is new.", body = Transfer),
        (status = 200, description = "It was made before.", body = Transfer),
        Refusal))]
async fn put_withdrawal(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
    Body(new): Body<NewWithdrawal>,
) -> Result<(StatusCode, Json<Transfer>), Refusal> {
    token.needs_any(&[Spend])?;
    let its_key = key.clone();
    let put = desk
        .with_phone(move |office, phone| withdrawals::put(office, phone, &token, its_key, &new));
    Ok(made(put.await?, withdrawal(&desk, key, wait).await?))
}

/// Look a withdrawal up by its key
///
/// `wait` waits for its end. It needs `read` or `spend`.
#[utoipa::path(get, path = "/v1/withdrawals/{key}", tag = "chain", params(Keyed, Patience),
    responses((status = 200, description = "As it stands.", body = Transfer), Refusal))]
async fn get_withdrawal(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Query(Patience { wait }): Query<Patience>,
) -> Result<Json<Transfer>, Refusal> {
    token.needs_any(&[Read, Spend])?;
    withdrawal(&desk, key, wait).await.map(Json)
}

/// Close a channel without the relay's help
///
/// The money waits for the penalty window, and the wallet opens its next channel by itself. A repeat
/// leaves that one alone. It needs `spend`, with no limit.
#[utoipa::path(put, path = "/v1/closes/{channel}", tag = "chain",
    params(("channel" = u32, Path, description = "Its number, which the balance shows.")),
    responses((status = 200, description = "The close is stored, or over.", body = Balance), Refusal))]
async fn close(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Path(channel): Path<u32>,
) -> Result<Json<Balance>, Refusal> {
    token.needs_no_limit()?;
    let mut seat = desk.seat(&shared).await?;
    seat.phone_mut().close_numbered(channel)?;
    Ok(Json(Balance::of(seat.phone())))
}
