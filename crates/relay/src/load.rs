//! Rebuilding a leader's indexes from the replicated tables.

use std::thread;

use bitcoin::OutPoint;
use tallyfern_chain::Cursor;
use tallyfern_replica::StateView;
use tallyfern_wire::backup::Receipt;
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::{Height, PaymentHash, PhoneId, RelayId, Tag};

use crate::channels::ChannelRecord;
use crate::coins::OwnCoin;
use crate::forwardings::Forwardings;
use crate::generations::Restore;
use crate::lending::Loans;
use crate::mail::Mail;
use crate::members::Member;
use crate::paged::PagedTable;
use crate::paging::Paging;
use crate::payments::Payment;
use crate::reorgs::{Amends, Recent};
use crate::rollback::Rollback;
use crate::table::Table;
use crate::{Relay, Settings, resting};

pub(crate) const COINS_PREFIX: u8 = b'o';
pub(crate) const CURSOR_PREFIX: u8 = b'h';

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Store(#[from] tallyfern_replica::Error),
    #[error("the relay's records cannot be read: {0}")]
    Decode(DecodeError),
    #[error("the relay has unfinished business with {0}, which is not in the directory")]
    MissingRelay(RelayId),
    #[error("the relay's records end at block {0}, which no chain reaches")]
    Tip(Height),
}

// Not `#[from]`: the message has the cause, and a chain of sources would print it again.
impl From<DecodeError> for LoadError {
    fn from(cause: DecodeError) -> Self {
        Self::Decode(cause)
    }
}

pub(crate) struct Tables {
    pub channels: PagedTable<Tag, ChannelRecord>,
    pub payments: PagedTable<PaymentHash, Payment>,
    pub mail: PagedTable<PaymentHash, Mail>,
    pub paging: Paging,
    pub members: Table<PhoneId, Member>,
    pub restores: Table<PhoneId, Restore>,
    pub receipts: Table<PaymentHash, Vec<Receipt>>,
    pub forwardings: Forwardings,
    pub loans: Loans,
    pub rollback: Rollback,
    pub coins: Table<OutPoint, OwnCoin>,
    pub cursor: Table<(), Cursor>,
    pub recent: Recent,
    pub amends: Table<Tag, Amends>,
}

impl Relay {
    /// The relay then needs the chain from its `cursor` on before it `is_ready`. It goes on reading
    /// from `state`, until `Input::Applied` gives it a later one.
    pub fn load(settings: Settings, state: &StateView, now_ms: u64) -> Result<Self, LoadError> {
        // Nobody is served meanwhile, so the large tables are read side by side.
        let (channels, payments, mail, members) = thread::scope(|scope| {
            let payments = scope.spawn(|| resting::payments(state));
            let mail = scope.spawn(|| resting::mail(state));
            let members = scope.spawn(|| Table::load(state, b'f'));
            (resting::channels(state), joined(payments), joined(mail), joined(members))
        });
        let (channels, payments, mail) = (channels?, payments?, mail?);
        let last = channels.1.last_relay.max(payments.1.last_relay).max(mail.1.last_relay);
        if let Some(missing) = last.filter(|&relay| settings.directory.relay(relay).is_none()) {
            return Err(LoadError::MissingRelay(missing));
        }
        let tables = Tables {
            channels: channels.0,
            payments: payments.0,
            mail: mail.0,
            paging: Paging::load(state)?,
            members: members?,
            restores: Table::load(state, b'n')?,
            receipts: Table::load(state, b'x')?,
            forwardings: Forwardings::load(state)?,
            loans: Loans::load(state)?,
            rollback: Rollback::load(state)?,
            coins: Table::load(state, COINS_PREFIX)?,
            cursor: Table::load(state, CURSOR_PREFIX)?,
            recent: Recent::load(state)?,
            amends: Table::load(state, b'V')?,
        };
        if let Some(tip) = tables.cursor.get(&()).filter(|tip| tip.height > MAX_HEIGHT) {
            return Err(LoadError::Tip(tip.height));
        }
        let (channels, payments, mail) = (channels.1, payments.1, mail.1);
        let mut relay = Self::with_tables(settings, tables, now_ms);
        relay.recent.reserve_inputs(&mut relay.purse);
        relay.index_resting(channels.resting, payments.resting, mail.resting);
        channels.active.into_iter().for_each(|tag| relay.index_channel(tag));
        payments.active.into_iter().for_each(|hash| relay.index_payment(hash));
        mail.active.into_iter().for_each(|hash| relay.index_mail(hash));
        relay.other_relays().for_each(|peer| relay.recall_unproposed_locks(peer));
        Ok(relay)
    }
}

fn joined<T>(reader: thread::ScopedJoinHandle<T>) -> T {
    reader.join().expect("bad records are errors")
}
