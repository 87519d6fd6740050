//! The relay's state. Each part has private fields, and only its own methods change them.
//!
//! A part knows no handler. If it needs to read another part, its method takes that as an argument.

pub(crate) mod amends;
pub(crate) mod archive;
pub(crate) mod books;
pub(crate) mod chain;
pub(crate) mod channels;
pub(crate) mod checkpoints;
pub(crate) mod closes;
pub(crate) mod forwardings;
pub(crate) mod gauges;
mod leftovers;
pub(crate) mod liquidity;
pub(crate) mod loans;
pub(crate) mod mail;
pub(crate) mod members;
pub(crate) mod notes;
pub(crate) mod outgoing;
pub(crate) mod pace;
pub(crate) mod passes;
pub(crate) mod payments;
pub(crate) mod peers;
pub(crate) mod receipts;
pub(crate) mod recent;
pub(crate) mod registrar;
pub(crate) mod releases;
pub(crate) mod rollback;
pub(crate) mod seeds;
pub(crate) mod servers;
pub(crate) mod sessions;
pub(crate) mod signatures;
pub(crate) mod silence;
#[cfg(test)]
mod tests;
pub(crate) mod towers;
pub(crate) mod utxos;
pub(crate) mod wakes;
pub(crate) mod withdrawals;

use std::thread;

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{PaymentHash, Tag};

use crate::config::Settings;
use crate::context::Context;
use crate::effects::Effects;
use crate::parts::amends::Amends;
use crate::parts::archive::Archive;
use crate::parts::books::Books;
use crate::parts::chain::Chain;
use crate::parts::channels::Channels;
use crate::parts::checkpoints::Checkpoints;
use crate::parts::closes::Closes;
use crate::parts::forwardings::Forwardings;
use crate::parts::gauges::Gauges;
use crate::parts::liquidity::Liquidity;
use crate::parts::loans::Loans;
use crate::parts::mail::{LetterKey, Mailboxes};
use crate::parts::members::Members;
use crate::parts::notes::Notes;
use crate::parts::pace::Pace;
use crate::parts::payments::Payments;
use crate::parts::peers::Peers;
use crate::parts::receipts::PhoneReceipts;
use crate::parts::recent::Recent;
use crate::parts::registrar::RegistrarLink;
use crate::parts::releases::Releases;
use crate::parts::rollback::Rollback;
use crate::parts::seeds::Seeds;
use crate::parts::servers::Servers;
use crate::parts::sessions::Sessions;
use crate::parts::signatures::Signatures;
use crate::parts::towers::Towers;
use crate::parts::utxos::UtxoPool;
use crate::parts::wakes::Wakes;
use crate::parts::withdrawals::Withdrawals;
use crate::store::{
    Indexer, LoadError, Paging, Prefix, Stored, Survey, Table, joined, stored, take_changes,
};
use crate::upgrade::Sunset;

/// Only the root has them all. A handler borrows those that it needs.
pub(crate) struct Parts {
    pub settings: Settings,
    pub context: Context,
    pub effects: Effects,

    // Phones.
    pub members: Members,
    pub sessions: Sessions,
    pub pace: Pace,
    pub forwardings: Forwardings,
    pub wakes: Wakes,

    // Payments.
    pub payments: Payments,
    pub notes: Notes,
    pub releases: Releases,
    pub mail: Mailboxes,
    pub receipts: PhoneReceipts,
    pub archive: Archive,

    // Channels.
    pub channels: Channels,
    pub seeds: Seeds,
    pub signatures: Signatures,
    pub closes: Closes,
    pub sunset: Sunset,

    // The relay's own money.
    pub utxos: UtxoPool,
    pub liquidity: Liquidity,
    pub loans: Loans,
    pub books: Books,
    pub withdrawals: Withdrawals,

    // The chain.
    pub chain: Chain,
    pub recent: Recent,
    pub amends: Amends,

    // Other servers.
    pub servers: Servers,
    pub peers: Peers,
    pub towers: Towers,
    pub registrar: RegistrarLink,
    pub checkpoints: Checkpoints,

    // The relay itself.
    pub rollback: Rollback,
    pub gauges: Gauges,
    paging: Paging,
    indexer: Indexer,
}

stored! {
    Parts: members, forwardings, payments, mail, receipts, channels, closes, sunset, utxos, loans,
    chain, recent, amends, rollback, wakes, archive, books, withdrawals, notes, gauges, towers,
    checkpoints, paging, indexer
}

/// The records that do more than wait, so that a new leader must take up their work.
pub(crate) struct Unfinished {
    pub channels: Vec<Tag>,
    pub payments: Vec<PaymentHash>,
    pub mail: Vec<LetterKey>,
}

/// The parts that have stored indexes. They load first.
pub(crate) struct Indexed {
    channels: Channels,
    payments: Payments,
    mail: Mailboxes,
    members: Members,
    forwardings: Forwardings,
    loans: Loans,
    indexer: Indexer,
    surveys: (Survey<Tag>, Survey<PaymentHash>, Survey<LetterKey>),
}

stored!(Indexed: channels, payments, mail, members, forwardings, loans, indexer);

impl Indexed {
    /// Of each table that an earlier release has left with no indexes, it indexes `most_records` more.
    pub fn load(state: &StateView, most_records: usize) -> Result<Self, LoadError> {
        let indexer = Indexer::load(state, most_records)?;
        // Nobody is served while a leader loads, so the active records are read side by side.
        let (channels, payments, mail) = thread::scope(|scope| {
            let payments = scope.spawn(|| Payments::load(state, &indexer));
            let mail = scope.spawn(|| Mailboxes::load(state, &indexer));
            (Channels::load(state, &indexer), joined(payments), joined(mail))
        });
        let ((channels, hosted), (payments, sent), (mail, received)) =
            (channels?, payments?, mail?);
        Ok(Self {
            channels,
            payments,
            mail,
            members: Members::load(state, &indexer)?,
            forwardings: Forwardings::load(state, &indexer)?,
            loans: Loans::load(state, &indexer)?,
            indexer,
            surveys: (hosted, sent, received),
        })
    }

    /// If records are left to index, it gives only the batch of what it has indexed.
    pub fn if_whole(mut self) -> Result<Self, Batch> {
        if self.indexer.has_records_left() { Err(take_changes(&mut self)) } else { Ok(self) }
    }
}

impl Parts {
    /// `indexed` must be whole.
    pub fn load(
        settings: Settings,
        state: &StateView,
        indexed: Indexed,
        now_ms: u64,
    ) -> Result<(Self, Unfinished), LoadError> {
        let Indexed { channels, mut payments, mut mail, surveys: (hosted, sent, received), .. } =
            indexed;
        mail.post_set_aside(&settings.seed);
        let last = hosted.last_relay.max(sent.last_relay).max(received.last_relay);
        if let Some(missing) = last.filter(|&relay| settings.directory.relay(relay).is_none()) {
            return Err(LoadError::MissingRelay(missing));
        }
        let mut utxos = UtxoPool::new(settings.seed.coin_key(), Table::load(state, Prefix::Coins)?);
        let recent = Recent::load(state)?;
        recent.reserve_inputs(&mut utxos);
        let parts = Self {
            context: Context::new(&settings, now_ms),
            effects: Effects::new(now_ms),
            members: indexed.members,
            sessions: Sessions::default(),
            pace: Pace::default(),
            forwardings: indexed.forwardings,
            wakes: Wakes::load(state)?,
            archive: Archive::load(state, settings.directory.block_ms)?,
            books: Books::load(state, &mut payments, &mut mail)?,
            withdrawals: Withdrawals::load(state, &settings, &mut utxos)?,
            payments,
            notes: Notes::load(state)?,
            releases: Releases::default(),
            mail,
            receipts: PhoneReceipts::load(state)?,
            sunset: Sunset::load(state, channels.obsolete())?,
            channels,
            seeds: Seeds::new(Secret([0; 32])),
            signatures: Signatures::default(),
            closes: Closes::load(state)?,
            utxos,
            liquidity: Liquidity::default(),
            loans: indexed.loans,
            chain: Chain::load(state)?,
            recent,
            amends: Amends::load(state)?,
            servers: Servers::default(),
            peers: Peers::new(settings.id, settings.directory.relays.len(), settings.margins()),
            towers: Towers::load(state, settings.directory.towers.len(), now_ms)?,
            registrar: RegistrarLink::default(),
            checkpoints: Checkpoints::load(state)?,
            rollback: Rollback::load(state)?,
            gauges: Gauges::load(state)?,
            paging: Paging::load(state)?,
            indexer: indexed.indexer,
            settings,
        };
        Ok((
            parts,
            Unfinished { channels: hosted.active, payments: sent.active, mail: received.active },
        ))
    }

    pub fn set_time(&mut self, now_ms: u64) {
        self.context.now_ms = now_ms;
        self.effects.set_time(now_ms);
    }

    /// Lets the records that `state` holds leave memory.
    pub fn page_out(&mut self, state: &StateView) {
        let Some(stored) = self.paging.mark_of(state) else { return };
        let (most, mut has_excess) = (self.settings.resident_records, false);
        self.visit_tables(&mut |table| {
            let most = match table.prefix() {
                Prefix::Channels | Prefix::CurrentChannels | Prefix::MailByPayee => most / 2,
                Prefix::Payments | Prefix::Mail => most,
                _ => most / 4,
            };
            has_excess |= table.page_out(state, stored, most);
        });
        if has_excess && let Some(mark) = self.paging.raise_mark(stored) {
            self.visit_tables(&mut |table| table.set_mark(mark));
        }
    }
}
