//! Finding the payees of numbers, and keeping contacts. See `docs/guides/numbers.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tallyfern_net::datagram::Outlook;
use tallyfern_net::{Dial, Event, Limits, Switchboard};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::{DhKey, DhPublic};
use tallyfern_wire::invoice::{Invoice, Payee};
use tallyfern_wire::name::Name;
use tallyfern_wire::number::Number;
use tallyfern_wire::registrar::{MAX_ASKED_NUMBERS, NumberAnswer, NumbersAsked, Registrar};
use tallyfern_wire::request::PaymentRequest;

use super::{Error, Phone, Store};
use crate::{LookupError, Wallet};

/// For one answer of the registrar's, on the slowest link.
pub const LOOKUP_WAIT: Duration = Duration::from_secs(15);

/// A restored line has only a mark of its payee. Nobody can pay this key.
const FORGOTTEN_KEY: DhPublic = DhPublic([0; 32]);

/// Whether `invoice` stands for whomever the payment that it repeats has gone to.
pub fn names_no_payee(invoice: &Invoice) -> bool {
    invoice.payee.payment_key == FORGOTTEN_KEY && *invoice == Invoice::unsigned(invoice.payee)
}

/// Gives an invoice that [`names_no_payee`].
pub fn without_payee(mut payee: Payee) -> Invoice {
    payee.payment_key = FORGOTTEN_KEY;
    Invoice::unsigned(payee)
}

/// The numbers among some payees' texts, and whom they stand for. It holds no lock on the wallet.
#[derive(Default)]
pub struct Payees {
    /// With the wallet's link key, by which the registrar knows its customer.
    registrar: Option<(Registrar, Arc<DhKey>)>,
    unanswered: BTreeSet<Number>,
    /// From the wallet's contacts.
    known: BTreeMap<Number, Result<Invoice, LookupError>>,
    /// The wallets that an earlier order has meant by these numbers.
    recalled: BTreeMap<Number, Invoice>,
    /// See [`Self::nobody`].
    nobody: Option<Invoice>,
    /// The id of the payment that is repeated, and the name under which its payee was found.
    repeated: Option<(u64, Name)>,
    looked_up: BTreeMap<Number, Result<Invoice, LookupError>>,
}

impl Store {
    /// Texts that are no numbers are passed over, and [`Payees::request`] reads them.
    pub fn payees<'a>(&self, texts: impl IntoIterator<Item = &'a str>) -> Result<Payees, Error> {
        let registrar = self.directory()?.policy().registrar;
        let registrar = registrar.map(|it| (it, Arc::new(self.seed().link_key())));
        let payees = Payees { registrar, ..Payees::default() };
        let numbers = texts.into_iter().filter(|it| Number::is_meant_by(it));
        let unanswered = numbers.filter_map(|it| payees.number(it).ok()).collect();
        Ok(Payees { unanswered, ..payees })
    }
}

impl Payees {
    pub fn number(&self, text: &str) -> Result<Number, LookupError> {
        Ok(self.registrar.as_ref().ok_or(LookupError::NoRegistrar)?.0.dialling.read(text)?)
    }

    pub fn has_numbers(&self) -> bool {
        self.unanswered.len() + self.known.len() + self.recalled.len() + self.looked_up.len() > 0
    }

    /// If the payment with this id went to one of the numbers, its repeat has the same payee,
    /// whoever has that number now.
    pub fn recall_payment(&mut self, store: &Store, id: u64) -> Result<(), Error> {
        let stored = store.order(id)?;
        let Some(sent) = stored.as_ref().and_then(|it| it.payment.outgoing()) else {
            return Ok(());
        };
        let key = sent.payee.map_or(FORGOTTEN_KEY, |it| it.payment_key);
        self.repeated = sent.purchase.payee_name.clone().map(|it| (id, it.name));
        self.recall(store, sent.purchase.number.map(|it| (it, key, false)))
    }

    /// Each number stands for the wallet with that payment key, whoever has the number now. Its
    /// invoice only tells a repeat, and is not to be paid. So a number that may yet be paid, which
    /// has `true`, is still looked up. It gets the registrar's invoice if that is the same wallet's.
    pub fn recall(
        &mut self,
        store: &Store,
        meant: impl IntoIterator<Item = (Number, DhPublic, bool)>,
    ) -> Result<(), Error> {
        let mut stand_in: Payee = store.account()?.invoice().payee;
        self.nobody = Some(without_payee(stand_in));
        let mut due = BTreeSet::new();
        for (number, key, is_due) in meant {
            if self.unanswered.contains(&number) {
                stand_in.payment_key = key;
                self.recalled.insert(number, Invoice::unsigned(stand_in));
                due.extend(is_due.then_some(number));
            }
        }
        self.unanswered.retain(|it| due.contains(it) || !self.recalled.contains_key(it));
        Ok(())
    }

    /// After [`Self::recall`], it can stand for a number that the registrar no longer has.
    pub fn nobody(&self) -> Option<&Invoice> {
        self.nobody.as_ref()
    }

    /// What has kept the registrar from saying whose that number is, unless it was not asked.
    pub fn lookup_trouble(&self, number: Number) -> Option<&LookupError> {
        self.looked_up.get(&number)?.as_ref().err().filter(|it| it.may_pass())
    }

    /// In place of [`Self::look_up`]. Tell the user that the numbers were not checked.
    pub fn take_contacts(&mut self, wallet: &Wallet) {
        for number in std::mem::take(&mut self.unanswered) {
            let saved = wallet.contact(number).ok_or(LookupError::NoContact(number));
            self.known.insert(number, saved.map(|it| it.invoice()));
        }
    }

    /// Asks the registrar, in one round trip for each 256 numbers. Each may take `wait`.
    /// Give the result to [`Phone::note_lookups`].
    pub async fn look_up(&mut self, wait: Duration) -> Result<(), LookupError> {
        let Some((registrar, own_key)) = &self.registrar else { return Ok(()) };
        for numbers in Vec::from_iter(self.unanswered.clone()).chunks(MAX_ASKED_NUMBERS) {
            let asked = tokio::time::timeout(wait, ask(registrar, own_key, numbers)).await;
            let answers = asked.unwrap_or_else(|_| Err("the registrar does not answer".into()));
            for (&number, answer) in numbers.iter().zip(answers.map_err(LookupError::Unreachable)?)
            {
                self.looked_up.insert(number, judge(registrar, number, answer));
                self.unanswered.remove(&number);
            }
        }
        Ok(())
    }

    pub fn invoice(&self, text: &str) -> Result<Invoice, LookupError> {
        let number = self.number(text)?;
        let now = self.looked_up.get(&number).or(self.known.get(&number));
        match (self.recalled.get(&number), now) {
            (Some(then), Some(Ok(now))) if then.payee.payment_key == now.payee.payment_key => {
                Ok(now.clone())
            }
            (Some(then), _) => Ok(then.clone()),
            (None, now) => now.cloned().unwrap_or(Err(LookupError::NoContact(number))),
        }
    }

    /// `text` is a number, an invoice or a request. If there is a `name`, the number must have it.
    pub fn request(&self, text: &str, name: Option<&str>) -> Result<PaymentRequest, Error> {
        let is_number = Number::is_meant_by(text);
        let request: PaymentRequest = match is_number {
            true => self.invoice(text)?.into(),
            false => text.parse().map_err(super::SaleError::from)?,
        };
        match (request.invoice.listing(), name) {
            (None, Some(name)) if is_number => match &self.repeated {
                Some((id, paid)) if !paid.fits(name) => Err(Error::IdTaken(*id)),
                _ => Ok(request),
            },
            (Some(it), Some(name)) if !it.name().fits(name) => {
                Err(LookupError::OtherName(it.number(), it.name().clone()).into())
            }
            (None, Some(_)) => Err(LookupError::NoNumber.into()),
            _ => Ok(request),
        }
    }
}

async fn ask(
    registrar: &Registrar,
    own_key: &Arc<DhKey>,
    numbers: &[Number],
) -> Result<Vec<NumberAnswer>, String> {
    let (switchboard, mut events) = Switchboard::new();
    let dial = Dial {
        addresses: vec![registrar.address.clone()],
        own_key: own_key.clone(),
        peer_key: registrar.link_key,
        hello: codec::encode(&NumbersAsked { numbers: numbers.into() }),
        limits: Limits::phones(),
    };
    switchboard.dial_by_datagram(dial, Outlook::default());
    match events.recv().await {
        Some(Event::Frame { bytes, .. }) => {
            let answers = codec::decode_padded::<Vec<_>>(&bytes).ok();
            let answers = answers.filter(|it| it.len() == numbers.len());
            answers.ok_or_else(|| "the registrar's answer cannot be read".into())
        }
        Some(Event::Closed { cause, .. }) => Err(format!("no answer from the registrar ({cause})")),
        _ => Err("the call was cut short".into()),
    }
}

fn judge(
    registrar: &Registrar,
    number: Number,
    answer: NumberAnswer,
) -> Result<Invoice, LookupError> {
    match answer {
        NumberAnswer::Listed(listed) => {
            let fits =
                listed.listing().number() == number && listed.listing().is_by(Some(registrar));
            let invoice = listed.open().ok().filter(|it| fits && it.bill().is_none());
            invoice
                .ok_or_else(|| LookupError::Unreachable("the registrar's answer is false".into()))
        }
        NumberAnswer::Unlisted => Err(LookupError::Unlisted(number)),
        NumberAnswer::OverLimit => Err(LookupError::OverLimit),
    }
}

impl Phone {
    /// Brings contacts up to date, and marks those whose numbers have left their wallets.
    pub fn note_lookups(&mut self, payees: &Payees) -> Result<(), Error> {
        if self.wallet.read_only().is_some() || payees.looked_up.is_empty() {
            return Ok(());
        }
        for (&number, found) in &payees.looked_up {
            if matches!(found, Ok(_) | Err(LookupError::Unlisted(_))) {
                self.wallet.note_lookup(number, found.as_ref().ok(), self.wallet.date());
            }
        }
        self.store_queued()
    }

    /// As [`Self::note_lookups`], for an invoice that another process has just looked up.
    pub fn note_listing(&mut self, invoice: &Invoice) -> Result<(), Error> {
        let found = invoice.listing().map(|it| (it.number(), Ok(invoice.clone())));
        self.note_lookups(&Payees { looked_up: found.into_iter().collect(), ..Payees::default() })
    }

    /// `invoice` is one that a look-up has given. The next sync backs the contact up.
    pub fn save_contact(&mut self, invoice: &Invoice) -> Result<(), Error> {
        self.wallet.check_writer()?;
        self.wallet.save_contact(invoice, self.wallet.date())?;
        self.store_queued()
    }

    /// Safe to repeat.
    pub fn remove_contact(&mut self, number: Number) -> Result<(), Error> {
        self.wallet.check_writer()?;
        self.wallet.remove_contact(number, self.wallet.date());
        self.store_queued()
    }
}
