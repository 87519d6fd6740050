//! The HTTP interface, and the OpenAPI document that is made from its handlers.

mod chain;
mod commands;
mod extract;
mod listener;
mod numbers;
mod pass;
mod paying;
mod purse;
mod reading;
mod selling;
mod stall;
mod statement;
mod support;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};
use utoipa::{IntoResponses, OpenApi};
use utoipa_axum::router::OpenApiRouter;

pub(crate) use self::listener::{listen, serve};
use crate::desk::Desk;
use crate::refusal::Code;
use crate::seat::SharedPhone;
use crate::tokens::{Bearer, no_token};
use crate::{Caller, Refusal};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tallyfern wallet",
        description = "A wallet that stays online. Every call is safe to repeat: a `PUT` with the \
            same key and body does nothing more, and one with another body gets 409. Ids and amounts \
            are strings. A webhook is posted the same `Events` that `GET /v1/events` gives."
    ),
    components(schemas(Refusal, crate::Key, crate::values::AmountText, extract::Wait, extract::Limit, extract::Number)),
    security(("token" = []))
)]
struct Document;

fn routes() -> (Router<Desk>, Value) {
    let parts = [
        reading::routes(),
        selling::routes(),
        paying::routes(),
        numbers::routes(),
        pass::routes(),
        support::routes(),
        stall::routes(),
        purse::routes(),
        statement::routes(),
        chain::routes(),
    ];
    let start = OpenApiRouter::with_openapi(Document::openapi());
    let (router, mut document) =
        parts.into_iter().fold(start, OpenApiRouter::merge).split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let mut document = json!(document);
    let nested = document.clone();
    let schemas = document["components"]["schemas"].as_object_mut().expect("it has schemas");
    schemas.values_mut().for_each(|it| *it = flattened(it, &nested));
    (router, document)
}

/// Makes one object of an `allOf` of objects. Client generators fail on one that lies within another.
fn flattened(schema: &Value, document: &Value) -> Value {
    let mut whole = schema.clone();
    if let Some(Value::Array(choices)) = whole.get_mut("oneOf") {
        choices.iter_mut().for_each(|it| *it = flattened(it, document));
    }
    let Some(Value::Array(parts)) = whole.as_object_mut().and_then(|it| it.remove("allOf")) else {
        return whole;
    };
    let mut required = Vec::new();
    for part in &parts {
        let named = part["$ref"].as_str().and_then(|it| document.pointer(&it[1..]));
        let part = flattened(named.unwrap_or(part), document);
        required.extend(part["required"].as_array().into_iter().flatten().cloned());
        for (name, property) in part["properties"].as_object().expect("each part is an object") {
            whole["properties"][name] = property.clone();
        }
    }
    (whole["type"], whole["required"]) = ("object".into(), required.into());
    whole
}

/// The OpenAPI document, as JSON.
pub fn openapi() -> String {
    format!("{:#}", routes().1)
}

pub(crate) fn router(
    desk: Desk,
    phone: Arc<SharedPhone>,
    pass: &str,
    commands: mpsc::Sender<(String, Caller)>,
) -> Router {
    let (router, document) = routes();
    let wrong_method = async || Refusal::new(Code::WrongMethod, "this path takes other methods");
    (router.route("/openapi.json", get(async move || Json(document))))
        .method_not_allowed_fallback(wrong_method)
        .fallback(async || Refusal::not_found("path; /openapi.json lists them"))
        .layer(Extension(phone))
        .layer(from_fn_with_state(desk.clone(), admit))
        .with_state(desk)
        .merge(commands::route(pass, commands))
}

fn bearer(request: &Request) -> Result<&str, Refusal> {
    let text = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
    let parts =
        text.and_then(|it| it.split_once(' ')).filter(|it| it.0.eq_ignore_ascii_case("bearer"));
    parts.map(|(_, secret)| secret.trim()).ok_or_else(no_token)
}

/// No handler runs, and no body is read, without a token.
async fn admit(
    State(desk): State<Desk>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let (bearer, only_reads) = (Bearer::of(bearer(&request)?), request.method().is_safe());
    let token = desk.read(move |office, _| bearer.token(office)).await?;
    request.extensions_mut().insert(token);
    listener::trust(&request);
    Ok(Desk::on_behalf_of(bearer, only_reads, next.run(request)).await)
}

/// 201 for what the call has made, and 200 for a repeat.
fn made<T>(is_new: bool, body: T) -> (StatusCode, Json<T>) {
    (if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(body))
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (status, extra) = match self.code() {
            Code::Malformed => (StatusCode::BAD_REQUEST, None),
            Code::NoToken => (StatusCode::UNAUTHORIZED, Some((header::WWW_AUTHENTICATE, "Bearer"))),
            Code::Forbidden | Code::OverLimit => (StatusCode::FORBIDDEN, None),
            Code::NotFound => (StatusCode::NOT_FOUND, None),
            Code::WrongMethod => (StatusCode::METHOD_NOT_ALLOWED, None),
            Code::TooSlow => (StatusCode::REQUEST_TIMEOUT, None),
            Code::KeyTaken => (StatusCode::CONFLICT, None),
            Code::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, None),
            Code::Invalid | Code::TooLittleMoney | Code::NotReady | Code::ReadOnly => {
                (StatusCode::UNPROCESSABLE_ENTITY, None)
            }
            Code::Busy => (StatusCode::SERVICE_UNAVAILABLE, Some((header::RETRY_AFTER, "1"))),
            Code::Storage => (StatusCode::INTERNAL_SERVER_ERROR, None),
        };
        let headers = extra.map(|(name, value)| [(name, HeaderValue::from_static(value))]);
        (status, headers, Json(self)).into_response()
    }
}

impl IntoResponses for Refusal {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let meanings = [
            ("400", "The request does not fit this document."),
            ("401", "The token is missing, unknown or off."),
            ("403", "The token may not do this, or not so much."),
            ("404", "There is no such thing."),
            ("408", "The body took too long to come."),
            ("409", "The key was used before, with other terms or ones that a restore has lost."),
            ("413", "The body is too large."),
            ("422", "It cannot be done, or not yet. The key stays free."),
            ("500", "A file cannot be used. Repeat the call to learn whether it was done."),
            ("503", "Too many calls are waiting."),
        ];
        let response = |(status, meaning): (&str, &str)| {
            let body = Content::new(Some(Ref::from_schema_name("Refusal")));
            let response = ResponseBuilder::new().description(meaning);
            (status.into(), response.content("application/json", body).into())
        };
        meanings.map(response).into()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_lines_of_a_history_are_built_from_plain_objects() {
        let schemas = super::routes().1["components"]["schemas"].take();
        for line in [0, 1].map(|at| &schemas["Line"]["oneOf"][at]) {
            let has = |field| line["properties"][field].is_object();
            assert!(["kind", "time", "key", "amount"].into_iter().all(has), "{line}");
        }
    }
}
