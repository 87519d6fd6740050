//! A payment request: an invoice as a URI, with an optional amount and memo.

use std::fmt;
use std::str::FromStr;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::invoice::{Invoice, InvoiceError, MAX_TEXT_BYTES};
use crate::limits::{MAX_AMOUNT, MAX_MEMO_BYTES};
use crate::registrar::Listing;
use crate::text::{Pasted, numeral, squeezed, visible};
use crate::{Amount, codec};

const SCHEME: &str = "tallyfern";

/// No URI has these, so they end one.
const CLOSERS: [char; 9] = ['"', '>', '`', ']', '”', '“', '’', '»', '」'];
/// At the end of a link, these belong to the sentence.
const PUNCTUATION: &str = ".,;:!?)'*_…。।";

/// Only the invoice is signed, with the amount of its order. Any other amount and the memo are
/// for the payer to confirm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRequest {
    pub invoice: Invoice,
    amount: Option<Amount>,
    memo: String,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum RequestError {
    #[error(transparent)]
    Invoice(#[from] InvoiceError),
    #[error("the request is over {MAX_TEXT_BYTES} bytes")]
    TooLong,
    #[error("the request's amount must be a whole number from 1 to {MAX_AMOUNT}")]
    Amount,
    #[error(
        "the request's amount runs on past a space or a line break; copy the request alone, on one line"
    )]
    BrokenAmount,
    #[error("the request's memo must be text of up to {MAX_MEMO_BYTES} bytes")]
    Memo,
    #[error("the request's memo runs on past a line break; copy the request alone")]
    BrokenMemo,
    #[error("the request gives its {0} twice")]
    Repeated(String),
    #[error("the request needs {0:?}, which this wallet does not know")]
    Unknown(String),
    #[error("the invoice names no amount, so one must be given")]
    NoAmount,
    #[error("the request asks for {asked}, not {given}")]
    OtherAmount { asked: Amount, given: Amount },
}

impl PaymentRequest {
    pub fn new(
        invoice: Invoice,
        amount: Option<Amount>,
        memo: String,
    ) -> Result<Self, RequestError> {
        let amount = match invoice.bill() {
            Some(bill) => Some(agreed(Some(bill.amount()), amount)?),
            None => amount,
        };
        Self::check_terms(amount, &memo).map(|()| Self { invoice, amount, memo })
    }

    pub fn check_terms(amount: Option<Amount>, memo: &str) -> Result<(), RequestError> {
        if amount.is_some_and(|amount| !(1..=MAX_AMOUNT).contains(&amount)) {
            return Err(RequestError::Amount);
        }
        if memo.len() > MAX_MEMO_BYTES {
            return Err(RequestError::Memo);
        }
        Ok(())
    }

    pub fn amount(&self) -> Option<Amount> {
        self.amount
    }

    pub fn memo(&self) -> &str {
        &self.memo
    }

    /// What to pay, if the payer has `given` an amount or none. Two that differ are an error.
    pub fn amount_to_pay(&self, given: Option<Amount>) -> Result<Amount, RequestError> {
        agreed(self.amount, given)
    }

    /// With the scheme and the invoice in capitals, which take a third less room in a QR code.
    pub fn to_upper_uri(&self) -> String {
        let mut uri = self.to_string();
        let query_at = uri.find('?').unwrap_or(uri.len());
        uri[..query_at].make_ascii_uppercase();
        uri
    }
}

fn agreed(asked: Option<Amount>, given: Option<Amount>) -> Result<Amount, RequestError> {
    match (asked, given) {
        (Some(asked), Some(given)) if asked != given => {
            Err(RequestError::OtherAmount { asked, given })
        }
        _ => asked.or(given).ok_or(RequestError::NoAmount),
    }
}

impl From<Invoice> for PaymentRequest {
    fn from(invoice: Invoice) -> Self {
        Self { amount: invoice.bill().map(|it| it.amount()), invoice, memo: String::new() }
    }
}

impl fmt::Display for PaymentRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}:{}", self.invoice)?;
        let mut separator = '?';
        if let Some(listing) = self.invoice.listing() {
            write!(f, "?listing={}", hex::encode(codec::encode(listing)))?;
            separator = '&';
        }
        if let Some(amount) = self.amount {
            write!(f, "{separator}amount={amount}")?;
            separator = '&';
        }
        if !self.memo.is_empty() {
            write!(f, "{separator}memo={}", utf8_percent_encode(&self.memo, NON_ALPHANUMERIC))?;
        }
        Ok(())
    }
}

/// Takes a URI or a bare invoice, in either letter case and with stray spaces and line breaks, alone
/// or within other text. Only the memo keeps its case and its inner spaces.
impl FromStr for PaymentRequest {
    type Err = RequestError;

    fn from_str(text: &str) -> Result<Self, RequestError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(RequestError::TooLong);
        }
        let (invoice, Pasted { before, after, .. }) = Invoice::find(text)?;
        let is_alone = ["", SCHEME].contains(&squeezed(before).trim_end_matches([':', '/']));
        let query = match after.split_once('?') {
            Some((gap, query)) if squeezed(gap).trim_matches('/').is_empty() => query,
            _ => "",
        };
        let (mut amount, mut memo, mut listing) = (None, None, None);
        for field in query.replace("&amp;", "&").split('&') {
            let (name, value) = field.split_once('=').unwrap_or((field, ""));
            let name = squeezed(name);
            let is_repeat = match name.as_str() {
                "amount" => amount.replace(read_amount(value)?).is_some(),
                "memo" => memo.replace(read_memo(value, is_alone)?).is_some(),
                "listing" => listing.replace(read_listing(value)?).is_some(),
                // As in BIP 21, only this prefix makes an unknown field matter.
                _ if name.starts_with("req-") => return Err(RequestError::Unknown(name)),
                _ => false,
            };
            if is_repeat {
                return Err(RequestError::Repeated(name));
            }
            if runs_into_another_link(value) {
                break;
            }
        }
        let invoice = listing.into_iter().try_fold(invoice, Invoice::with_listing)?;
        Self::new(invoice, amount, memo.unwrap_or_default())
    }
}

fn read_listing(value: &str) -> Result<Listing, InvoiceError> {
    let bytes = hex::decode(squeezed(value)).or(Err(InvoiceError::Listing))?;
    codec::decode(&bytes).or(Err(InvoiceError::Listing))
}

/// The fields after such a value are that link's.
fn runs_into_another_link(value: &str) -> bool {
    let mut later_words = value.split_whitespace().skip(1);
    later_words.any(|word| word.split_once('?').is_some_and(|(_, query)| !query.is_empty()))
}

/// Punctuation and words may follow it. Digits after a gap may be the rest of the amount, or other
/// text that was copied with it.
fn read_amount(value: &str) -> Result<Amount, RequestError> {
    let value = numeral(value);
    let rest = value.trim_start_matches(|it: char| it.is_ascii_digit());
    let gap = &rest[..rest.find(char::is_alphanumeric).unwrap_or(rest.len())];
    match (gap.contains(char::is_whitespace), rest[gap.len()..].chars().next()) {
        (true, Some(next)) if next.is_numeric() => Err(RequestError::BrokenAmount),
        (false, Some(next)) if next.is_numeric() || !gap.starts_with(CLOSERS) => {
            Err(RequestError::Amount)
        }
        _ => value[..value.len() - rest.len()].parse().or(Err(RequestError::Amount)),
    }
}

/// A request that stands alone may have been typed, with plain spaces in its memo. Any other ends
/// as a link in a sentence does. Many URI libraries write a space as `+`.
fn read_memo(value: &str, is_alone: bool) -> Result<String, RequestError> {
    let value = value.trim();
    let word = value.split([' ', '\t']).next().unwrap_or_default();
    let value = if is_alone {
        let is_encoded = word.contains("%20");
        (if is_encoded { word } else { value }).replace(['\r', '\n'], "")
    } else {
        let link = visible(word.split(CLOSERS).next().unwrap_or_default());
        let link = link.trim_end_matches(|it: char| it.is_whitespace() || PUNCTUATION.contains(it));
        if link.contains(['\r', '\n']) {
            return Err(RequestError::BrokenMemo);
        }
        link.into()
    };
    let value = value.replace('+', " ");
    Ok(percent_decode_str(&value).decode_utf8().or(Err(RequestError::Memo))?.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Secret;
    use crate::directory::Directory;
    use crate::invoice::tests::{directory, invoice};
    use crate::name::{Card, Certificate, MAX_NAME_BYTES};
    use crate::sale::{Bill, Moment};

    fn request(amount: Option<Amount>, memo: &str) -> PaymentRequest {
        PaymentRequest::new(invoice(), amount, memo.into()).unwrap()
    }

    #[test]
    fn a_request_reads_back_however_it_was_copied() {
        for request in [request(None, ""), request(Some(7), ""), request(None, " a+b &c=?% चाय")]
        {
            assert_eq!(request.to_string().parse(), Ok(request.clone()));
            assert_eq!(request.to_upper_uri().parse(), Ok(request));
        }
        let text = invoice().to_string();
        let (start, end) = text.split_at(50);
        for copied in [
            format!(
                "\u{feff} TallyFern: {start}\r\n\u{200b}{end} ? AMOUNT = 2500 &Memo=Hot%2\n0tea\r\n"
            ),
            format!("tallyfern://{text}/?memo=Hot+tea&shop=7&amount=2500&"),
            format!("{text}?amount=2500&memo=Hot tea"),
        ] {
            assert_eq!(copied.parse(), Ok(request(Some(2500), "Hot tea")), "{copied}");
        }
        assert_eq!(text.parse(), Ok(request(None, "")));
    }

    #[test]
    fn the_longest_order_reads_back_and_its_amount_cannot_be_changed() {
        let (seed, name) = (Secret([7; 32]), "é".repeat(MAX_NAME_BYTES / 2).parse().unwrap());
        let (key, end) = (seed.identity_key(), Moment::of_ms(u64::MAX));
        let network = Directory { authority: key.public(), ..directory(1) };
        let certificate = Certificate::new(&network, &key, (&key.public(), &name), end);
        let order = "x".repeat(128).parse().unwrap();
        let bill = Bill::new(&seed.payment_key(), order, MAX_AMOUNT, Some(end));
        let invoice = invoice().with_card(&seed, Card { name, certificate }).with_bill(&seed, bill);
        let invoice = invoice.with_blocks_to_collect(&seed, u32::MAX);
        let read: PaymentRequest = invoice.to_string().parse().unwrap();
        assert_eq!((&read.invoice, read.amount()), (&invoice, Some(MAX_AMOUNT)));
        let changed = format!("{invoice}?amount=5").parse::<PaymentRequest>();
        assert_eq!(changed, Err(RequestError::OtherAmount { asked: MAX_AMOUNT, given: 5 }));
    }

    #[test]
    fn a_listing_reads_back_and_fits_no_other_invoice() {
        let number = crate::number::Dialling::new(254, "0", vec![9]).read("523456").unwrap();
        let (key, entry) = (Secret([9; 32]).identity_key(), (number, "Tea".parse().unwrap()));
        let listed = crate::registrar::Listed::new(&key, entry, invoice().to_bytes(), 1);
        let asked = PaymentRequest::new(listed.open().unwrap(), Some(5), "a".into()).unwrap();
        assert_eq!(asked.to_string().parse(), Ok(asked.clone()));
        let other = Invoice::new(&directory(1), crate::RelayId(3), &Secret([8; 32]));
        let swapped = asked.to_string().replace(&invoice().to_string(), &other.to_string());
        assert_eq!(swapped.parse::<PaymentRequest>(), Err(InvoiceError::Listing.into()));
        let name = asked.invoice.payee_name(&directory(1), Moment::default()).unwrap();
        assert!(!name.is_certified, "that key is not the directory's registrar");
    }

    #[test]
    fn a_doubtful_request_is_refused_and_never_guessed() {
        let error = |query| format!("{}?{query}", invoice()).parse::<PaymentRequest>().unwrap_err();
        for amount in ["", "0", "-5", "2.500", "2,500", "2’500", "1e3", "2100000000000001"] {
            assert_eq!(error(format!("amount={amount}")), RequestError::Amount, "{amount}");
        }
        assert_eq!(error("amount=1&AMOUNT=2".into()), RequestError::Repeated("amount".into()));
        assert_eq!(error("memo=%ff".into()), RequestError::Memo);
        assert_eq!(error(format!("memo={}", "x".repeat(141))), RequestError::Memo);
        assert_eq!(error("req-by=9".into()), RequestError::Unknown("req-by".into()));
        assert_eq!(error("x".repeat(5000)), RequestError::TooLong);
        let foreign = "bitcoin:bc1qqq?amount=5".parse::<PaymentRequest>();
        assert_eq!(foreign, Err(InvoiceError::NotAnInvoice.into()));
    }

    #[test]
    fn a_request_is_found_within_a_message() {
        for asked in [request(None, ""), request(Some(25), ""), request(Some(25), "Hot tea, 2.")] {
            for message in [
                "<@>",
                "\"@\"",
                "'@'",
                "“@”",
                "(@).",
                "[pay](@)",
                "`@`",
                "Pay me here: @.",
                "Can you pay @? Thanks",
                "Lipa:@, asante sana",
                "My tally 1 day ago was wrong.\r\nUse @ and tell me when it's done & dusted",
                "@ thanks",
                "Pay @ as on https://shop.example/bill?table=1&amount=7&memo=other",
                "<a href=\"@\">pay</a>",
            ] {
                let message = message.replace('@', &asked.to_string());
                assert_eq!(message.parse(), Ok(asked.clone()), "{message}");
                assert_eq!(message.replace('&', "&amp;").parse(), Ok(asked.clone()), "{message}");
                assert_eq!(message.parse(), Ok(invoice()), "{message}");
            }
        }
    }

    #[test]
    fn a_message_that_leaves_a_doubt_is_refused_with_its_cause() {
        let error = |text: String| text.parse::<PaymentRequest>().unwrap_err();
        let (bare, tea) = (invoice().to_string(), request(None, "tea"));
        assert_eq!(error(format!("{bare} or {bare}")), InvoiceError::Several.into());
        assert_eq!(error(format!("{} or {bare}", &bare[..99])), InvoiceError::Several.into());
        assert_eq!(error(format!("Pay {} now", &bare[..99])), InvoiceError::Checksum.into());
        assert_eq!(error(format!("Pay {tea}\nThanks")), RequestError::BrokenMemo);
        assert_eq!(error(format!("> {bare}?amount=25\n> 00")), RequestError::BrokenAmount);
    }

    #[test]
    fn an_amount_is_never_read_across_a_gap() {
        let read = |amount| format!("{}?amount={amount}", invoice()).parse::<PaymentRequest>();
        for gap in ["\n", "\r\n\r\n", " ", "\t", "\u{a0}", "\u{2028}", "\u{200b}\n"] {
            assert_eq!(read(format!("2500{gap}14")), Err(RequestError::BrokenAmount), "{gap:?}");
            assert_eq!(read(format!("2500{gap}")), Ok(request(Some(2500), "")), "{gap:?}");
        }
    }

    #[test]
    fn an_amount_that_may_be_shown_in_another_order_is_refused() {
        for amount in ["\u{202e}9001", "\u{202e}9001\u{202c}", "\u{200f}90\u{200f}01"] {
            let read = format!("{}?amount={amount}", invoice()).parse::<PaymentRequest>();
            assert_eq!(read, Err(RequestError::Amount), "{amount:?}");
        }
    }

    #[test]
    fn invisible_marks_round_a_request_or_an_invoice_are_passed_over() {
        let asked = request(Some(2500), "");
        for (start, end) in
            [('\u{202a}', '\u{202c}'), ('\u{2066}', '\u{2069}'), ('\u{ad}', '\u{2060}')]
        {
            assert_eq!(format!("{start}{asked}{end}").parse(), Ok(asked.clone()));
            assert_eq!(format!("{start}{}{end}", invoice()).parse(), Ok(invoice()));
        }
    }

    #[test]
    fn the_payer_and_the_request_must_agree_on_the_amount() {
        let (open, fixed) = (request(None, ""), request(Some(5), ""));
        assert_eq!([None, Some(5)].map(|given| fixed.amount_to_pay(given)), [Ok(5), Ok(5)]);
        assert_eq!(
            fixed.amount_to_pay(Some(6)),
            Err(RequestError::OtherAmount { asked: 5, given: 6 })
        );
        assert_eq!(open.amount_to_pay(Some(6)), Ok(6));
        assert_eq!(open.amount_to_pay(None), Err(RequestError::NoAmount));
    }
}
