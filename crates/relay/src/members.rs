//! Every phone that has ever had a channel here, and the backup for one that has only its seed.

use serde::{Deserialize, Serialize};
use tallyfern_wire::backup::{Backup, ChannelBackup, SentBackup};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, PhoneId, Tag, codec};

use crate::Relay;
use crate::channels::Party;
use crate::relay::Account;

const BACKUP_PART_BYTES: usize = 8000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Member {
    /// The highest index of its channels, by which it finds what they paid out.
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
        self.attempts_of(*phone).any(|(_, it)| {
            (it.replaces.is_some() || !it.abandoned || it.is_in_a_block())
                && it.can_confirm(self.height())
        })
    }

    pub(crate) fn send_backup(&mut self, connection: ConnectionId) {
        let phone = self.session(connection).phone;
        let (member, account) = (self.members.get(&phone), self.accounts.get(&phone));
        let identity = member.and_then(|member| member.identity);
        let relays = self.settings.directory.relays.iter();
        let forwardings =
            relays.filter_map(|relay| self.forwardings.of(identity?, relay.id).copied());
        let tags = account.into_iter().flat_map(|it| it.closing.iter().chain(&it.channel));
        let mut tags: Vec<_> = tags.collect();
        // A payment that two channels vouch for has gone on into the later.
        tags.sort_by_key(|tag| self.channels.get(tag).map(|record| record.signed_at));
        let channels = tags.into_iter().filter_map(|tag| self.channel_backup(account?, tag));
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
        let Party::Phone { ticket, index, .. } = record.party else { return None };
        let sent: Vec<_> = (self.payments_in(*tag).filter(|it| it.has_hold || it.is_unshown()))
            .map(|it| SentBackup {
                face: it.face,
                fee: it.fee,
                label: it.label.to_vec(),
                is_saved: it.was_saved(),
            })
            .collect();
        // Only the phone can tell, by its receipt, which channel settled a claim.
        let mail = account.mailbox.iter().filter_map(|(_, hash)| self.mail.get(hash));
        let claimed: Vec<_> = mail
            .filter(|it| it.claim.map_or(it.is_pending(), |claim| claim == *tag))
            .map(|mail| mail.letter.clone())
            .collect();
        let faces = sent.iter().map(|it| it.face).chain(claimed.iter().map(|it| it.face));
        let receipts = faces.flat_map(|Face { hash, .. }| {
            self.receipts.get(&hash).into_iter().flatten().map(move |&receipt| (hash, receipt))
        });
        let (receipts, mirror) = (receipts.collect(), record.channel.mirror());
        Some(ChannelBackup { index, ticket, mirror, sent, claimed, receipts })
    }
}
