//! Rebuilding a leader's indexes from the replicated tables.

use std::thread;

use tallyfern_replica::StateView;
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::{Height, PhoneId, RelayId};

use crate::channels::Channels;
use crate::mail::Mailboxes;
use crate::members::Member;
use crate::payments::Payments;
use crate::sessions::LastHello;
use crate::table::Table;
use crate::{Prefix, Relay, Settings};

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

/// Nobody is served while a leader loads, so these are read side by side.
pub(crate) struct LargeTables {
    pub channels: Channels,
    pub payments: Payments,
    pub mail: Mailboxes,
    pub members: Table<PhoneId, Member>,
    pub hellos: Table<PhoneId, LastHello>,
}

impl Relay {
    /// The relay then needs the chain from its `cursor` on before it `is_ready`. It goes on reading
    /// from `state`, until `Input::Applied` gives it a later one.
    pub fn load(settings: Settings, state: &StateView, now_ms: u64) -> Result<Self, LoadError> {
        let margins = settings.directory.margins;
        let (channels, payments, mail, members, hellos) = thread::scope(|scope| {
            let payments = scope.spawn(|| Payments::load(state, margins));
            let mail = scope.spawn(|| Mailboxes::load(state, margins));
            let members = scope.spawn(|| Table::load(state, Prefix::Members));
            let hellos = scope.spawn(|| Table::load(state, Prefix::Hellos));
            (Channels::load(state), joined(payments), joined(mail), joined(members), joined(hellos))
        });
        let ((channels, hosted), (payments, sent), (mail, mut received)) =
            (channels?, payments?, mail?);
        let last = hosted.last_relay.max(sent.last_relay).max(received.last_relay);
        if let Some(missing) = last.filter(|&relay| settings.directory.relay(relay).is_none()) {
            return Err(LoadError::MissingRelay(missing));
        }
        let tables = LargeTables { channels, payments, mail, members: members?, hellos: hellos? };
        let mut relay = Self::with_tables(settings, tables, state, now_ms)?;
        if relay.height() > MAX_HEIGHT {
            return Err(LoadError::Tip(relay.height()));
        }
        relay.recent.reserve_inputs(&mut relay.purse);
        relay.chain.due = sent.due;
        relay.chain.due.append(&mut received.due);
        hosted.active.into_iter().for_each(|tag| relay.take_up_channel(tag));
        sent.active.into_iter().for_each(|hash| relay.take_up_payment(hash));
        received.active.into_iter().for_each(|hash| relay.take_up_mail(hash));
        relay.other_relays().for_each(|peer| relay.recall_unproposed_locks(peer));
        relay.summon_payees();
        Ok(relay)
    }
}

fn joined<T>(reader: thread::ScopedJoinHandle<T>) -> T {
    reader.join().expect("bad records are errors")
}
