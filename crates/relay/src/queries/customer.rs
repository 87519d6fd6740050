//! What support sees of the customer whose code it has. The cost does not grow with her payments.

use tallyfern_admin::{ChannelStage, Customer, CustomersChannel, Listed, ListedPayment, Tally};
use tallyfern_channel::Channel;
use tallyfern_wire::chain::{Spend, coin_script, is_commitment};
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PhoneId};

use super::report::{incoming_stage, outgoing_stage};
use crate::borrows::ReportQuery;
use crate::parts::channels::{Close, Phase};

/// Of her channels, of the payments to her, and of her own.
const MAX_LISTED: usize = 20;

impl ReportQuery<'_> {
    /// `None` unless the relay serves.
    pub fn customer(&self, phone: PhoneId) -> Option<Customer> {
        self.rollback.is_serving().then_some(())?;
        let directory = &self.settings.directory;
        let letters = self.mail.of(phone).take(MAX_LISTED);
        let letters = letters.map(|it| self.listed(it.letter.face, incoming_stage(it)));
        let payments = self.payments.of(phone).filter(|it| it.unspent_note().is_none());
        let payments = payments.take(MAX_LISTED).map(|it| self.listed(it.face, outgoing_stage(it)));
        let notes = self.payments.unspent_notes(phone);
        let allowance = self.limits().allowance(phone);
        Some(Customer {
            relay: self.settings.id,
            height: self.chain.height(),
            block_ms: directory.block_ms,
            currency: directory.currency.clone(),
            is_online: self.sessions.connection_of(&phone).is_some(),
            channels: self.channels_of(phone),
            pass: allowance.and_then(|it| Some((directory.tier_of(it.pass)?, it))),
            incoming: Listed { count: self.mail.count_for(&phone), payments: letters.collect() },
            outgoing: Listed {
                count: self.payments.count_of(&phone) - self.payments.unspent_notes_of(&phone),
                payments: payments.collect(),
            },
            unspent_notes: notes.map(|it| Tally::one(it.face.amount)).sum(),
            setbacks: self.gauges.setbacks().of(&phone),
        })
    }

    fn listed<Stage>(&self, face: Face, stage: Stage) -> ListedPayment<Stage> {
        let (reference, cutoff) =
            (face.hash.reference(), self.settings.margins().cutoff(face.expiry));
        ListedPayment { reference, amount: face.amount, cutoff, stage, is_unspent_note: false }
    }

    fn channels_of(&self, phone: PhoneId) -> Vec<CustomersChannel> {
        let is_coming = |tag: &_| self.channels.get(tag).is_some_and(|it| it.is_alive());
        let current = self.channels.current(&phone);
        let first = current.or_else(|| self.channels.attempts(phone).find(is_coming));
        let stands = |tag: &_| self.channels.void_since(tag, self.recent).is_none();
        let tags = first.into_iter().chain(self.channels.closing(phone).filter(stands));
        let records = Vec::from_iter(tags.filter_map(|tag| self.channels.get(&tag)));
        let last_signed_at = records.iter().map(|it| it.signed_at).max().unwrap_or(0);
        let channels = records.into_iter().filter_map(|record| {
            let stage = match &record.phase {
                Phase::Funding(_) => ChannelStage::Opening,
                Phase::Open => ChannelStage::Open,
                Phase::Splicing | Phase::Replaced { .. } => ChannelStage::Splicing,
                Phase::Closing(close) => return share_of(&record.channel, close, last_signed_at),
            };
            Some(CustomersChannel { stage, balance: record.channel.state().balances.guest })
        });
        channels.take(MAX_LISTED).collect()
    }
}

/// Where the chain has put her balance. The relay's commitment pays it at once, and her own keeps it
/// in the vault until that is spent, however long after the penalty window.
///
/// A phone brings its coins to its next funding or splice, or else its code has a hint of them. So a
/// payout from before `last_signed_at` is left out.
fn share_of(channel: &Channel, close: &Close, last_signed_at: Height) -> Option<CustomersChannel> {
    let balance = channel.state().balances.guest;
    let closing = CustomersChannel { stage: ChannelStage::Closing, balance };
    let Some(ending) = close.spends().first() else { return Some(closing) };
    let script = coin_script(&channel.terms().keys.guest)?;
    let payout = |spend: &Spend| {
        let output = spend.tx.output.iter().find(|it| it.script_pubkey == script)?;
        Some((spend.height, output.value.to_sat()))
    };
    let (height, balance) = match (payout(ending), close.vault_spend()) {
        (Some(paid), _) => paid,
        (None, Some(spend)) => payout(spend)?,
        (None, None) => return is_commitment(&ending.tx).then_some(closing),
    };
    let paid_out = CustomersChannel { stage: ChannelStage::PaidOut, balance };
    (balance > 0 && last_signed_at < height).then_some(paid_out)
}
