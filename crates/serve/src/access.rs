//! Who may call the daemon, and who hears from it: an office's tokens and webhooks.
//!
//! An office from a backup may have some that were removed since. So each change to them leaves a
//! mark in the keystore, which no backup takes along, and in an office that does not match its mark
//! every token is off and every webhook is paused.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::Mark;
use tallyfern_wallet::phone::{Error, Keystore, Store};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::Secret;

use crate::following::has_followed;
use crate::office::Record;
use crate::tokens::{self, Token, TokenStatus};
use crate::webhooks::{self, Start, Webhook, WebhookStatus};
use crate::{Key, Office, Refusal};

/// The office's side of its mark.
#[derive(Serialize, Deserialize)]
enum Proof {
    Lacking,
    /// It has had no mark yet, and was found in use with this generation of the wallet.
    Adopted(u64),
    /// The keystore may still have the `former` mark.
    Changing {
        salt: Secret,
        former: Option<Mark>,
        generation: Option<u64>,
    },
    Marked {
        salt: Secret,
    },
}

impl Record for Proof {
    const KIND: &'static str = "proof";
}

impl Proof {
    /// As the office is opened.
    fn found_in(office: &Office, store: &Store) -> Result<Self, Refusal> {
        if !office.was_in_place() {
            return Ok(Self::Lacking);
        }
        if let Some(proof) = office.get("")? {
            return Ok(proof);
        }
        // It is new, or an earlier release has had it, which made no mark.
        Ok(match store.generation()? {
            Some(it) if it == 0 || has_followed(office, store)? => Self::Adopted(it),
            _ => Self::Lacking,
        })
    }
}

/// Call it before the office's stamp is renewed, as nothing shows afterwards that it was a copy.
pub(crate) fn note_copy(office: &Office) -> Result<(), Refusal> {
    if office.was_in_place() { Ok(()) } else { office.put("", &Proof::Lacking) }
}

/// Call it as an office is opened, while its events still show which wallet's file it has followed.
pub(crate) fn note_origin(office: &Office, store: &Store) -> Result<(), Refusal> {
    if office.get::<Proof>("")?.is_some() {
        return Ok(());
    }
    office.transact(|| office.put("", &Proof::found_in(office, store)?))
}

/// The only way to change an office's tokens and webhooks.
pub struct Access<'a> {
    office: Office,
    store: &'a Store,
    keystore: Arc<dyn Keystore>,
}

impl<'a> Access<'a> {
    pub fn new(office: Office, store: &'a Store, keystore: Arc<dyn Keystore>) -> Self {
        Self { office, store, keystore }
    }

    /// Gives its secret, which cannot be shown again.
    pub fn add_token(&self, token: Token) -> Result<String, Refusal> {
        self.change(|office| tokens::add(office, token))
    }

    pub fn keep_token(&self, name: &Key) -> Result<(), Refusal> {
        self.change(|office| tokens::keep(office, name))
    }

    pub fn remove_token(&self, name: &Key) -> Result<(), Refusal> {
        self.change(|office| tokens::remove(office, name))
    }

    pub fn add_webhook(&self, name: &Key, url: &str, start: Start) -> Result<Webhook, Refusal> {
        self.change(|office| webhooks::add(office, name.clone(), url, start))
    }

    pub fn keep_webhook(&self, name: &Key) -> Result<(), Refusal> {
        self.change(|office| webhooks::keep(office, name))
    }

    /// Tells how many events it lacks.
    pub fn remove_webhook(&self, name: &Key) -> Result<u64, Refusal> {
        self.change(|office| webhooks::remove(office, name))
    }

    /// It writes nothing.
    pub fn tokens(&self) -> Result<Vec<TokenStatus>, Refusal> {
        self.look(|office, is_latest| {
            let shown = |it: TokenStatus| TokenStatus { is_off: it.is_off || !is_latest, ..it };
            Ok(tokens::statuses(office)?.into_iter().map(shown).collect())
        })
    }

    /// With their addresses. It writes nothing.
    pub fn webhooks(&self) -> Result<Vec<(String, WebhookStatus)>, Refusal> {
        self.look(|office, is_latest| {
            let shown = |it: &Webhook| {
                let status = it.status(office)?;
                let is_paused = status.is_paused || !is_latest;
                Ok((it.url().into(), WebhookStatus { is_paused, ..status }))
            };
            webhooks::list(office)?.iter().map(shown).collect()
        })
    }

    /// Gives an office whose own records say who has access.
    pub(crate) fn into_checked(self) -> Result<Office, Refusal> {
        self.change(|_| Ok(())).map(|()| self.office)
    }

    fn look<T>(
        &self,
        read: impl FnOnce(&Office, bool) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        self.office.at_one_moment(|| read(&self.office, self.is_latest(self.kept_mark()?)?))
    }

    fn change<T>(&self, work: impl FnOnce(&Office) -> Result<T, Refusal>) -> Result<T, Refusal> {
        let done = self.change_office(work)?;
        self.leave_mark().map(|()| done)
    }

    fn change_office<T>(
        &self,
        work: impl FnOnce(&Office) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let office = &self.office;
        office.transact(|| {
            let (former, generation) = (self.kept_mark()?, self.store.generation()?);
            if !self.is_latest(former)? {
                tokens::turn_all_off(office)?;
                crate::recounting::note_gap(office)?;
                webhooks::pause_all(office)?;
            }
            let done = work(office)?;
            office.put("", &Proof::Changing { salt: Secret::random(), former, generation })?;
            Ok(done)
        })
    }

    /// The office's lock keeps other processes from the mark meanwhile.
    fn leave_mark(&self) -> Result<(), Refusal> {
        self.office.transact(|| {
            let Some(Proof::Changing { salt, .. }) = self.office.get("")? else { return Ok(()) };
            self.keystore.write(&self.mark_name(), self.mark(&salt)?).map_err(Error::Keystore)?;
            self.office.put("", &Proof::Marked { salt })
        })
    }

    fn is_latest(&self, kept: Option<Mark>) -> Result<bool, Refusal> {
        let (office, store) = (&self.office, self.store);
        let noted = if office.is_read_only() { None } else { office.get("")? };
        Ok(match noted.map_or_else(|| Proof::found_in(office, store), Ok)? {
            Proof::Lacking => false,
            Proof::Adopted(generation) => kept.is_none() && store.generation()? == Some(generation),
            Proof::Changing { salt, former, generation } => {
                (former, generation) == (kept, store.generation()?)
                    || kept == Some(self.mark(&salt)?)
            }
            Proof::Marked { salt } => kept == Some(self.mark(&salt)?),
        })
    }

    /// An image of a whole machine has the keystore too, but its wallet then needs a restore, which
    /// begins a generation. A file that mixes two offices' pages has other tokens under one salt.
    fn mark(&self, salt: &Secret) -> Result<Mark, Refusal> {
        let office = &self.office;
        let (tokens, webhooks) = (tokens::in_force(office)?, webhooks::in_force(office)?);
        let all = codec::encode(&(self.store.generation()?, tokens, webhooks));
        Ok(Mark(office.digest("mark", &[&salt.0, &all])))
    }

    fn mark_name(&self) -> String {
        hex::encode(self.office.digest("mark's name", &[]))
    }

    fn kept_mark(&self) -> Result<Option<Mark>, Refusal> {
        Ok(self.keystore.read(&self.mark_name()).map_err(Error::Keystore)?)
    }
}
