//! Looking numbers up, and contacts.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{Error, LOOKUP_WAIT, Payees};
use tallyfern_wallet::{LookupError, ShownContact};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::number::Number;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::Path;
use crate::desk::Desk;
use crate::tokens::Right::{Read, Spend};
use crate::tokens::Token;
use crate::{Key, Refusal, Time, batches, payments};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(get_number)).routes(routes!(list_contacts)))
        .routes(routes!(put_contact, delete_contact))
}

/// What a call may repeat, and so need not look up.
pub(super) enum Earlier {
    Payment(Key),
    Batch { key: Key, resend: bool },
}

/// Finds the payees of those `texts` that are numbers.
pub(super) async fn look_up(
    desk: &Desk,
    mut texts: Vec<String>,
    earlier: Option<Earlier>,
) -> Result<Arc<Payees>, Refusal> {
    texts.retain(|it| Number::is_meant_by(it));
    if texts.is_empty() {
        return Ok(Arc::default());
    }
    let known = desk.read(move |office, store| {
        let mut payees = store.payees(texts.iter().map(String::as_str))?;
        match earlier {
            Some(Earlier::Payment(key)) => {
                payees.recall_payment(store, payments::id(office, &key))?
            }
            Some(Earlier::Batch { key, resend }) => {
                batches::recall_payees(office, store, (&key, resend), &mut payees)?
            }
            None => {}
        }
        Ok(payees)
    });
    let mut payees = known.await?;
    payees.look_up(LOOKUP_WAIT).await.map_err(Error::from)?;
    desk.with_phone(move |_, phone| Ok(phone.note_lookups(&payees).map(|()| payees.into())?)).await
}

#[derive(Deserialize, IntoParams)]
struct Typed {
    /// A phone's or a till's, as people type it.
    #[param(example = "0712345678")]
    number: String,
}

#[derive(Serialize, ToSchema)]
struct Contact {
    number: String,
    name: String,
    /// When the registrar said so.
    checked: Time,
    /// The number has since been seen with another wallet or none. Put the contact again to pay it.
    is_outdated: bool,
    /// As a payment's `to`, it pays this very wallet, and the registrar is not asked again.
    request: String,
}

impl From<ShownContact> for Contact {
    fn from(ShownContact { number, name, checked_ms, is_outdated, request }: ShownContact) -> Self {
        Self { number, name, checked: Time::from_unix_ms(checked_ms), is_outdated, request }
    }
}

#[derive(Serialize, ToSchema)]
struct Contacts {
    contacts: Vec<Contact>,
}

async fn find(desk: &Desk, number: String) -> Result<Invoice, Refusal> {
    match look_up(desk, vec![number.clone()], None).await?.invoice(&number) {
        Err(LookupError::Unlisted(_)) => Err(Refusal::not_found("number at the registrar")),
        Err(_) if !Number::is_meant_by(&number) => Err(Refusal::invalid("this is no number")),
        found => Ok(found.map_err(Error::from)?),
    }
}

/// Ask the registrar whose a number is
///
/// A wallet can look up only so many numbers in a day. It needs `spend`.
#[utoipa::path(get, path = "/v1/numbers/{number}", tag = "paying", params(Typed),
    responses((status = 200, description = "As it stands.", body = Contact), Refusal))]
async fn get_number(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Typed { number }): Path<Typed>,
) -> Result<Json<Contact>, Refusal> {
    token.needs_any(&[Spend])?;
    Ok(Json(ShownContact::of(find(&desk, number).await?).into()))
}

/// Save a number with its present owner
///
/// If it changes hands later, payments to it are refused until it is put again. It needs `spend`.
#[utoipa::path(put, path = "/v1/contacts/{number}", tag = "paying", params(Typed),
    responses((status = 200, description = "It is saved.", body = Contact), Refusal))]
async fn put_contact(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Typed { number }): Path<Typed>,
) -> Result<Json<Contact>, Refusal> {
    token.needs_any(&[Spend])?;
    let invoice = find(&desk, number).await?;
    let save =
        desk.with_phone(move |_, phone| Ok(phone.save_contact(&invoice).map(|()| invoice)?));
    Ok(Json(ShownContact::of(save.await?).into()))
}

/// Forget a contact
///
/// It needs `spend`.
#[utoipa::path(delete, path = "/v1/contacts/{number}", tag = "paying", params(Typed),
    responses((status = 204, description = "It is no contact."), Refusal))]
async fn delete_contact(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
    Path(Typed { number }): Path<Typed>,
) -> Result<StatusCode, Refusal> {
    token.needs_any(&[Spend])?;
    let remove = desk.with_phone(move |_, phone| {
        let number = phone.store().payees([])?.number(&number).map_err(Error::from)?;
        Ok(phone.remove_contact(number)?)
    });
    remove.await.map(|()| StatusCode::NO_CONTENT)
}

/// List the contacts
///
/// It needs `read` or `spend`.
#[utoipa::path(get, path = "/v1/contacts", tag = "paying",
    responses((status = 200, description = "All of them.", body = Contacts), Refusal))]
async fn list_contacts(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<Contacts>, Refusal> {
    token.needs_any(&[Read, Spend])?;
    let list =
        desk.read(|_, store| Ok(store.wallet()?.contacts().map(|it| it.shown().into()).collect()));
    Ok(Json(Contacts { contacts: list.await? }))
}
