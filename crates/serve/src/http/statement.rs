//! A period's statement.

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::Value;
use tallyfern_wallet::phone::Period;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::Query;
use crate::Refusal;
use crate::desk::Desk;
use crate::tokens::Right::Read;
use crate::tokens::Token;

pub fn routes() -> OpenApiRouter<Desk> {
    OpenApiRouter::new().routes(routes!(get_statement))
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Days {
    /// The first day. The default is the last.
    #[param(format = Date)]
    from: Option<String>,
    /// The last day. The default is today.
    #[param(format = Date)]
    to: Option<String>,
    /// The default is the machine's.
    #[param(example = "Africa/Nairobi")]
    zone: Option<String>,
    /// For a spreadsheet.
    csv: bool,
}

/// Get a statement for whole days
///
/// It has the fields of `wallet statement --json`, with amounts as strings. It needs `read`.
#[utoipa::path(get, path = "/v1/statement", tag = "reading", params(Days),
    responses(
        (status = 200, description = "Once a day is over, its figures never change.",
            content((Object = "application/json"), (String = "text/csv"))),
        Refusal))]
async fn get_statement(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Query(Days { from, to, zone, csv }): Query<Days>,
) -> Result<Response, Refusal> {
    token.needs_any(&[Read])?;
    let outline = desk.outline();
    let answer = desk.read(move |office, store| {
        let period =
            Period::as_of(store.date_ms()?, from.as_deref(), to.as_deref(), zone.as_deref());
        let mut statement = store.statement(&period.map_err(Refusal::invalid)?)?;
        crate::payments::name_lines(office, &mut statement)?;
        if csv {
            let kind = [(header::CONTENT_TYPE, "text/csv; charset=utf-8")];
            return Ok((kind, statement.to_csv(outline.currency())).into_response());
        }
        let mut fields = serde_json::to_value(statement).expect("it is plain data");
        spell_amounts(&mut fields);
        Ok(Json(fields).into_response())
    });
    answer.await
}

/// JavaScript rounds large numbers. Each of a statement's is an amount, but for a line's `number`.
fn spell_amounts(value: &mut Value) {
    match value {
        Value::Number(amount) => *value = amount.to_string().into(),
        Value::Array(items) => items.iter_mut().for_each(spell_amounts),
        Value::Object(fields) => {
            fields.iter_mut().filter(|it| it.0 != "number").for_each(|it| spell_amounts(it.1))
        }
        _ => {}
    }
}
