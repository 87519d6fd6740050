//! Rebuilding a leader's indexes from the replicated tables.

use bitcoin::OutPoint;
use tallyfern_chain::Cursor;
use tallyfern_replica::StateView;
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::{PaymentHash, PhoneId, RelayId, Tag};

use crate::channels::{ChannelRecord, Party};
use crate::coins::OwnCoin;
use crate::forwardings::Forwardings;
use crate::mail::Mail;
use crate::members::Member;
use crate::payments::Payment;
use crate::table::Table;
use crate::{Relay, Settings};

pub(crate) const CURSOR_PREFIX: u8 = b'h';

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Store(#[from] tallyfern_replica::Error),
    #[error("the relay's records cannot be read: {0}")]
    Decode(#[from] DecodeError),
    #[error("the relay has unfinished business with {0}, which is not in the directory")]
    MissingRelay(RelayId),
}

pub(crate) struct Tables {
    pub channels: Table<Tag, ChannelRecord>,
    pub payments: Table<PaymentHash, Payment>,
    pub mail: Table<PaymentHash, Mail>,
    pub members: Table<PhoneId, Member>,
    pub forwardings: Forwardings,
    pub coins: Table<OutPoint, OwnCoin>,
    pub cursor: Table<(), Cursor>,
}

impl Relay {
    /// The relay then needs the chain from its `cursor` on before it `is_ready`.
    pub fn load(settings: Settings, state: &StateView, now_ms: u64) -> Result<Self, LoadError> {
        let tables = Tables {
            channels: Table::load(state, b'c')?,
            payments: Table::load(state, b'p')?,
            mail: Table::load(state, b'm')?,
            members: Table::load(state, b'f')?,
            forwardings: Forwardings::load(state)?,
            coins: Table::load(state, b'o')?,
            cursor: Table::load(state, CURSOR_PREFIX)?,
        };
        let trunks = tables.channels.iter().filter_map(|(_, record)| match record.party {
            Party::Relay(relay) => Some(relay),
            Party::Phone { .. } => None,
        });
        let payees = tables.payments.iter().map(|(_, payment)| payment.payee_relay);
        let origins = tables.mail.iter().map(|(_, mail)| mail.origin);
        let last = trunks.chain(payees).chain(origins).max();
        if let Some(missing) = last.filter(|&relay| settings.directory.relay(relay).is_none()) {
            return Err(LoadError::MissingRelay(missing));
        }

        let mut relay = Self::with_tables(settings, tables, now_ms);
        keys(&relay.channels).into_iter().for_each(|tag| relay.index_channel(tag));
        keys(&relay.payments).into_iter().for_each(|hash| relay.index_payment(hash));
        keys(&relay.mail).into_iter().for_each(|hash| relay.index_mail(hash));
        relay.other_relays().for_each(|peer| relay.recall_unproposed_locks(peer));
        Ok(relay)
    }
}

fn keys<K, V>(table: &Table<K, V>) -> Vec<K>
where
    K: Copy + Ord + serde::Serialize + serde::de::DeserializeOwned,
    V: serde::Serialize + serde::de::DeserializeOwned,
{
    table.iter().map(|(key, _)| *key).collect()
}
