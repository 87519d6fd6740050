//! Every phone that has ever had a channel here, and the backup for one that has only its seed.

use serde::{Deserialize, Serialize};
use tallyfern_wire::backup::{Backup, ChannelBackup, SentBackup};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, PhoneId, Tag, codec};

use crate::Relay;
use crate::channels::{Party, Phase};
use crate::relay::Account;

const BACKUP_PART_BYTES: usize = 8000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Member {
    /// The highest `KeySalt` index of its channels, by which it finds what they paid out.
    last_index: u32,
    /// Known once it has moved here.
    pub identity: Option<VerifyKey>,
}

impl Relay {
    pub(crate) fn enrol(&mut self, phone: PhoneId, index: u32) {
        match self.members.edit(&phone) {
            Some(member) => member.last_index = member.last_index.max(index),
            None => self.members.insert(phone, Member { last_index: index, identity: None }),
        }
    }

    /// A backup now would leave out a channel that is about to exist, so the phone must ask again.
    pub(crate) fn is_opening(&self, phone: &PhoneId) -> bool {
        let attempts = self.accounts.get(phone).into_iter().flat_map(|account| &account.attempts);
        attempts
            .filter_map(|tag| self.funding(tag))
            .any(|it| it.replaces.is_none() && !it.abandoned && it.can_confirm(self.height()))
    }

    pub(crate) fn send_backup(&mut self, connection: ConnectionId) {
        let phone = self.session(connection).phone;
        let (member, account) = (self.members.get(&phone), self.accounts.get(&phone));
        let identity = member.and_then(|member| member.identity);
        let relays = self.settings.directory.relays.iter();
        let forwardings =
            relays.filter_map(|relay| self.forwardings.of(identity?, relay.id).copied());
        let channels = account.into_iter().flat_map(|account| {
            account
                .closing
                .iter()
                .chain(&account.channel)
                .filter_map(|tag| self.channel_backup(account, tag))
        });
        let backup = Backup {
            last_index: member.map(|member| member.last_index),
            channels: channels.collect(),
            forwardings: forwardings.collect(),
        };
        for part in codec::encode(&backup).chunks(BACKUP_PART_BYTES) {
            self.session(connection).tell(&ToPhone::BackupPart(part.to_vec()));
        }
    }

    fn channel_backup(&self, account: &Account, tag: &Tag) -> Option<ChannelBackup> {
        let record = self.channels.get(tag)?;
        let Party::Phone { ticket, salt, .. } = record.party else { return None };
        let is_closing = matches!(record.phase, Phase::Closing(_));
        let payments = account.payments.iter().filter_map(|hash| self.payments.get(hash));
        let sent = payments.filter(|it| it.channel == *tag && it.is_backed_up(is_closing)).map(
            |payment| SentBackup {
                face: payment.face,
                fee: payment.fee,
                label: payment.label.to_vec(),
            },
        );
        let mail = account.mailbox.iter().filter_map(|(_, hash)| self.mail.get(hash));
        let is_here = |claim: Option<Tag>| claim.map_or(!is_closing, |claim| claim == *tag);
        let claimed =
            mail.filter(|it| is_here(it.claim) && (it.claim.is_some() || it.is_pending()));
        let (sent, claimed) =
            (sent.collect(), claimed.map(|mail| (mail.letter.clone(), mail.preimage)).collect());
        Some(ChannelBackup {
            salt,
            ticket,
            mirror: record.channel.mirror(),
            is_closing,
            sent,
            claimed,
        })
    }
}
