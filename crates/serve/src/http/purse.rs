//! Notes: keeping a purse, paying from it, and the cap on open notes that are accepted.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::Phone;
use tallyfern_wallet::{Order, PurseWish, Wallet};
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::request::PaymentRequest;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::extract::{Body, Keyed, Path};
use super::made;
use super::stall::alone;
use crate::desk::Desk;
use crate::office::Record;
use crate::payments::{self, Names, Status, Terms};
use crate::seat::SharedPhone;
use crate::tokens::Right::{Read, Receive, Spend};
use crate::tokens::Token;
use crate::values::AmountText;
use crate::vouchers::Voucher;
use crate::{Key, Office, Refusal, Time, Units};

pub fn routes() -> OpenApiRouter<Desk> {
    (OpenApiRouter::new().routes(routes!(put_purse, get_purses)).routes(routes!(pay_in_notes)))
        .routes(routes!(withhold_notes))
        .routes(routes!(put_till, get_till))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewPurse {
    /// 0 ends it.
    keep: AmountText,
    /// An invoice. The notes are bound to its payee, and stay locked for all their time.
    #[serde(rename = "for")]
    payee: Option<String>,
    /// The default is three days.
    #[schema(example = "7d")]
    lasting: Option<String>,
    /// How many prices they must pay exactly before a refill. The default is 4.
    #[serde(default, deserialize_with = "count")]
    #[schema(maximum = 255)]
    sales: Option<u8>,
    /// If every price is a multiple of this, fewer notes are needed.
    step: Option<AmountText>,
}

/// JSON Schema takes `4.0` for an integer too.
fn count<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<u8>, D::Error> {
    let whole = |number: f64| {
        (0..=u8::MAX)
            .find(|&count| f64::from(count) == number)
            .ok_or_else(|| serde::de::Error::custom("expected a whole number from 0 to 255"))
    };
    Option::<f64>::deserialize(from)?.map(whole).transpose()
}

#[derive(Serialize, ToSchema)]
struct Purses {
    /// What is refilled under coverage.
    kept: Vec<KeptPurse>,
    /// What is locked now, nearest cutoff first.
    purses: Vec<Purse>,
}

#[derive(Serialize, ToSchema)]
struct KeptPurse {
    keep: Units,
    /// As in a quote. Open notes have none.
    payee: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Purse {
    payee: Option<String>,
    spendable: Units,
    /// All of its notes, with their fees.
    locked: Units,
    /// The block after which unspent notes come back.
    cutoff: u32,
}

impl Purses {
    fn of(wallet: &Wallet) -> Self {
        let name = |payee: Option<Payee>| payee.map(|it| hex::encode(it.payment_key.0));
        let kept = |it: &PurseWish| KeptPurse { keep: Units(it.amount), payee: name(it.payee) };
        let purses = wallet.purses().into_iter().map(|it| Purse {
            payee: name(it.payee),
            spendable: Units(it.notes.iter().sum()),
            locked: Units(it.locked),
            cutoff: it.cutoff,
        });
        Self { kept: wallet.purse_wishes().iter().map(kept).collect(), purses: purses.collect() }
    }
}

/// Keep money in notes
///
/// It replaces the purse for the same payee. The notes are locked under coverage. It needs `spend`, and
/// the token's limits must allow a payment of that size. Its daily limit must also cover all its purses
/// together, with the bound notes that they have replaced.
#[utoipa::path(put, path = "/v1/purse", tag = "paying", request_body = NewPurse,
    responses((status = 200, description = "As they stand.", body = Purses), Refusal))]
async fn put_purse(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Body(new): Body<NewPurse>,
) -> Result<Json<Purses>, Refusal> {
    token.needs_any(&[Spend])?;
    let outline = desk.outline();
    let usual = PurseWish::of(new.keep.worth_or_zero(outline.currency())?);
    let request = new.payee.as_deref().map(str::parse::<PaymentRequest>).transpose();
    let wish = PurseWish {
        payee: request.map_err(Refusal::invalid)?.map(|it| it.invoice.payee),
        sales: new.sales.unwrap_or(usual.sales),
        step: new.step.map_or(Ok(usual.step), |it| it.worth(outline.currency()))?,
        ..usual
    };
    let wish = wish.lasting(payments::span(new.lasting)?, outline.directory());
    let wish = wish.map_err(Refusal::invalid)?;
    let mut seat = desk.seat(&shared).await?;
    if wish.amount > 0 {
        seat.renew_pass().await;
    }
    let keep = desk.read(move |office, _| {
        let phone = seat.phone_mut();
        token.admit_purse(office, phone, &wish)?;
        phone.keep_purse(wish)?;
        Ok(Purses::of(phone.wallet()))
    });
    keep.await.map(Json)
}

/// List the purses
///
/// It needs `read` or `spend`.
#[utoipa::path(get, path = "/v1/purse", tag = "paying",
    responses((status = 200, description = "As they stand.", body = Purses), Refusal))]
async fn get_purses(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<Purses>, Refusal> {
    token.needs_any(&[Read, Spend])?;
    desk.with_phone(|_, phone| Ok(Purses::of(phone.wallet()))).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewNotes {
    /// The payee's invoice, or a request, such as a contact's.
    to: String,
    /// It is needed unless the request names one, and must then agree.
    amount: Option<AmountText>,
    memo: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Notes {
    /// Show it to the payee, as a QR code in upper case.
    code: String,
    fee: Units,
    bound: bool,
    /// The code is good only while this is `queued` or `saved`.
    status: Status,
}

/// By the sale's id. The wallet forgets a code once its notes have ended.
impl Record for Notes {
    const KIND: &'static str = "notes";
}

/// Pay once from the purse, with or without coverage
///
/// A repeat gives the same code, or 409 once the sale has failed.
/// The key's payment is the whole sale. It needs `spend`.
#[utoipa::path(put, path = "/v1/payments/{key}/notes", tag = "paying", params(Keyed),
    request_body = NewNotes,
    responses(
        (status = 201, description = "It is new.", body = Notes),
        (status = 200, description = "It was made before.", body = Notes),
        Refusal))]
async fn pay_in_notes(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
    Body(NewNotes { to, amount, memo }): Body<NewNotes>,
) -> Result<(StatusCode, Json<Notes>), Refusal> {
    token.needs_any(&[Spend])?;
    let terms = Terms::read(
        to.parse().map_err(Refusal::invalid)?,
        amount,
        memo,
        desk.outline().currency(),
    )?;
    let expiry = payments::lifetime(None, desk.outline().directory())?.expiry();
    let pay = alone(&desk, &shared, move |office, phone| {
        let order = terms.order(payments::id(office, &key), expiry);
        let is_new = phone.made(&order)?.is_none();
        Ok(made(is_new, sell(office, phone, &token, key, order)?))
    });
    pay.await
}

fn sell(
    office: &Office,
    phone: &mut Phone,
    token: &Token,
    key: Key,
    order: Order,
) -> Result<Notes, Refusal> {
    let (id, amount) = (order.id, order.amount);
    let voucher = |fee| Voucher {
        names: Names::of_key(key.clone()),
        total: amount.saturating_add(fee),
        ..Voucher::default()
    };
    let status = |phone: &Phone| payments::get(office, phone.store(), &key).map(|it| it.status);
    let made = phone.store().order(id)?.map(|it| Time::from_unix_ms(it.created_ms));
    if made.is_none() {
        // Before the notes are spent, so that a crash cannot lift a limit.
        let voucher = voucher(phone.fee_from_purse(&order)?);
        office
            .transact(|| voucher.admit(office, token, id, None, token.catch_up(office, phone)?))?;
    } else if phone.wallet().paid_in_notes(id).is_none()
        && !status(phone)?.has_failed()
        && let Some(first) = office.get(id.to_le_bytes())?
    {
        return Ok(Notes { status: status(phone)?, ..first });
    }
    let paid = phone.pay_from_purse(order)?;
    let (code, fee) = (paid.code.to_string(), Units(paid.fee));
    let notes = Notes { code, fee, bound: paid.is_bound, status: status(phone)? };
    office.transact(|| {
        let now = token.catch_up(office, phone)?;
        made.map_or(Ok(()), |made| voucher(paid.fee).put_if_lost(office, token, id, made, now))?;
        office.put(id.to_le_bytes(), &notes).map(|()| notes)
    })
}

/// Withhold notes whose code the payee has refused
///
/// This wallet then does not submit them, so they come back at their cutoff unless the payee does. Under
/// coverage it submits them at once, and the answer is then 422. It needs `spend`.
#[utoipa::path(put, path = "/v1/payments/{key}/withholding", tag = "paying", params(Keyed),
    responses((status = 204, description = "They are withheld."), Refusal))]
async fn withhold_notes(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Path(Keyed { key }): Path<Keyed>,
) -> Result<StatusCode, Refusal> {
    token.needs_any(&[Spend])?;
    let withhold = alone(&desk, &shared, move |office, phone| {
        payments::get(office, phone.store(), &key)?;
        match phone.withhold_sale(payments::id(office, &key))? {
            true => Ok(StatusCode::NO_CONTENT),
            false => Err(Refusal::invalid("this payment is not in notes, or has been submitted")),
        }
    });
    withhold.await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewTill {
    cap: AmountText,
}

#[derive(Serialize, ToSchema)]
struct Till {
    /// The most that may be `unconfirmed`. It is 0 at first.
    cap: Units,
    /// Accepted in open notes, which a cheat can spend twice.
    unconfirmed: Units,
}

impl Till {
    fn of(wallet: &Wallet) -> Self {
        Self { cap: Units(wallet.note_cap()), unconfirmed: Units(wallet.holdings().unconfirmed) }
    }
}

/// Set the cap on open notes
///
/// A cheat can cost the wallet that much, so it needs `spend`.
#[utoipa::path(put, path = "/v1/till", tag = "selling", request_body = NewTill,
    responses((status = 200, description = "As it stands.", body = Till), Refusal))]
async fn put_till(
    State(desk): State<Desk>,
    Extension(shared): Extension<Arc<SharedPhone>>,
    Extension(token): Extension<Token>,
    Body(NewTill { cap }): Body<NewTill>,
) -> Result<Json<Till>, Refusal> {
    token.needs_any(&[Spend])?;
    let cap = cap.worth_or_zero(desk.outline().currency())?;
    let set = alone(&desk, &shared, move |_, phone| {
        phone.set_note_cap(cap)?;
        Ok(Till::of(phone.wallet()))
    });
    set.await.map(Json)
}

/// Show the cap on open notes
///
/// It needs `read` or `receive`.
#[utoipa::path(get, path = "/v1/till", tag = "selling",
    responses((status = 200, description = "As it stands.", body = Till), Refusal))]
async fn get_till(
    State(desk): State<Desk>,
    Extension(token): Extension<Token>,
) -> Result<Json<Till>, Refusal> {
    token.needs_any(&[Read, Receive])?;
    desk.with_phone(|_, phone| Ok(Till::of(phone.wallet()))).await.map(Json)
}
