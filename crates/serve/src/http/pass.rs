//! The wallet's pass.

use axum::extract::State;
use axum::{Extension, Json};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::desk::Desk;
use crate::tokens::Right::{Read, Spend};
use crate::tokens::Token;
use crate::{Refusal, Units};

pub fn routes() -> OpenApiRouter<Desk> {
    OpenApiRouter::new().routes(routes!(get_pass))
}

#[derive(Serialize, ToSchema)]
struct Pass {
    tier: String,
    /// It can then only collect what is held, withdraw, close and leave.
    is_suspended: bool,
    payment_limit: Units,
    day_limit: Units,
    balance_limit: Units,
    /// Within the day before the wallet last connected to its relay.
    spent: Units,
}

#[derive(Serialize, ToSchema)]
struct PassStatus {
    /// The id that the operator needs to give a first pass.
    wallet: String,
    is_required: bool,
    pass: Option<Pass>,
}

/// Get the wallet's id and its pass
///
/// It needs `read` or `spend`.
#[utoipa::path(get, path = "/v1/pass", tag = "paying",
    responses((status = 200, description = "As its relay has last told it.", body = PassStatus), Refusal))]
async fn get_pass(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<PassStatus>, Refusal> {
    token.needs_any(&[Read, Spend])?;
    let status = desk.read(|_, store| {
        let wallet = store.wallet()?;
        let pass = wallet.pass().map(|it| Pass {
            tier: it.tier,
            is_suspended: it.is_suspended,
            payment_limit: Units(it.payment_limit),
            day_limit: Units(it.day_limit),
            balance_limit: Units(it.balance_limit),
            spent: Units(it.spent),
        });
        let is_required = wallet.directory().pass_rules().is_some();
        Ok(PassStatus { wallet: wallet.id().to_string(), is_required, pass })
    });
    status.await.map(Json)
}
