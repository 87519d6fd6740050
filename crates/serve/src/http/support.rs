//! The code that lets the operator's support see the wallet.

use axum::extract::State;
use axum::{Extension, Json};
use serde::Serialize;
use tallyfern_wallet::phone::support_code;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::Refusal;
use crate::desk::Desk;
use crate::tokens::Right::Read;
use crate::tokens::Token;

pub fn routes() -> OpenApiRouter<Desk> {
    OpenApiRouter::new().routes(routes!(get_support_code))
}

#[derive(Serialize, ToSchema)]
struct SupportCode {
    #[schema(example = "0143-0905-5120-7738")]
    code: String,
}

/// Get a code for the operator's support
///
/// It shows them the wallet's channel, held payments and latest rejections, for 6 to 12 hours. It needs `read`.
#[utoipa::path(get, path = "/v1/support-code", tag = "paying",
    responses((status = 200, description = "Sixteen digits.", body = SupportCode), Refusal))]
async fn get_support_code(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<SupportCode>, Refusal> {
    token.needs_any(&[Read])?;
    let code = desk.read(|_, store| Ok(support_code(&store.wallet()?))).await?;
    Ok(Json(SupportCode { code }))
}
