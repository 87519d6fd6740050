//! What support sees of the customer whose code it has. The cost does not grow with her payments.

use tallyfern_admin::{ChannelStage, Customer, CustomersChannel, Listed, ListedPayment};
use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PhoneId, Tag};

use super::report::{incoming_stage, outgoing_stage};
use crate::borrows::ReportQuery;
use crate::parts::channels::Phase;

/// Of her channels, of the payments to her, and of her own.
const MAX_LISTED: usize = 20;

impl ReportQuery<'_> {
    /// `None` unless the relay serves.
    pub fn customer(&self, phone: PhoneId) -> Option<Customer> {
        self.rollback.is_serving().then_some(())?;
        let directory = &self.settings.directory;
        let letters = self.mail.of(phone).take(MAX_LISTED);
        let letters = letters.map(|it| self.listed(it.letter.face, incoming_stage(it), false));
        let payments = self.payments.of(phone).take(MAX_LISTED);
        let payments = payments
            .map(|it| self.listed(it.face, outgoing_stage(it), it.unspent_note().is_some()));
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
                count: self.payments.count_of(&phone),
                payments: payments.collect(),
            },
            setbacks: self.gauges.setbacks().of(&phone),
        })
    }

    fn listed<Stage>(
        &self,
        face: Face,
        stage: Stage,
        is_unspent_note: bool,
    ) -> ListedPayment<Stage> {
        let (reference, cutoff) =
            (face.hash.reference(), self.settings.margins().cutoff(face.expiry));
        ListedPayment { reference, amount: face.amount, cutoff, stage, is_unspent_note }
    }

    /// Whether the chain may still hold her share of this close back.
    fn is_unripe(&self, tag: &Tag) -> bool {
        let window = Height::from(self.settings.directory.penalty_window);
        let spend = self.channels.close(tag).and_then(|it| it.spends().first());
        self.channels.void_since(tag, self.recent).is_none()
            && spend
                .is_none_or(|it| is_commitment(&it.tx) && self.chain.height() <= it.height + window)
    }

    fn channels_of(&self, phone: PhoneId) -> Vec<CustomersChannel> {
        let is_coming = |tag: &_| self.channels.get(tag).is_some_and(|it| it.is_alive());
        let current = self.channels.current(&phone);
        let first = current.or_else(|| self.channels.attempts(phone).find(is_coming));
        let tags =
            first.into_iter().chain(self.channels.closing(phone).filter(|it| self.is_unripe(it)));
        let records = tags.take(MAX_LISTED).filter_map(|tag| self.channels.get(&tag));
        let channels = records.map(|record| {
            let stage = match record.phase {
                Phase::Funding(_) => ChannelStage::Opening,
                Phase::Open => ChannelStage::Open,
                Phase::Splicing | Phase::Replaced { .. } => ChannelStage::Splicing,
                Phase::Closing(_) => ChannelStage::Closing,
            };
            CustomersChannel { stage, balance: record.channel.state().balances.guest }
        });
        channels.collect()
    }
}
