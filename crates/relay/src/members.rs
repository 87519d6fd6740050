//! Every phone that has ever had a channel here, and the backup for one that has only its seed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_wire::backup::{
    Backup, BackupStart, ChannelBackup, MAX_BACKUP_BYTES, MAX_BACKUP_CHANNELS, SentBackup,
};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, PaymentHash, PhoneId, Tag, codec};

use crate::Relay;
use crate::channels::Party;

const BACKUP_PART_BYTES: usize = 8000;
/// What the lengths of its lists can grow by.
const LENGTHS_BYTES: usize = 8 * MAX_BACKUP_CHANNELS;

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
            None => {
                self.members.insert(phone, Member { last_index: index, identity: None });
                self.enrol_hello(phone);
            }
        }
    }

    /// A backup now would leave out a channel that is about to exist, so the phone must ask again.
    pub(crate) fn is_opening(&self, phone: &PhoneId) -> bool {
        // A void channel's record goes in the end, and that of its splice stays.
        let stands = |old| self.channels.get(&old).is_some() && self.void_since(&old).is_none();
        self.attempts_of(*phone).any(|(_, it)| {
            (it.replaces.is_some() || !it.abandoned || it.is_in_a_block())
                && it.can_confirm(self.height())
                && it.replaces.is_none_or(stands)
        })
    }

    pub(crate) fn send_backup(&mut self, connection: ConnectionId, had: Option<BackupStart>) {
        let phone = self.session(connection).phone;
        let member = self.members.get(&phone);
        let identity = member.and_then(|member| member.identity);
        let relays = self.settings.directory.relays.iter();
        let forwardings =
            relays.filter_map(|relay| self.forwardings.of(identity?, relay.id).copied());
        let tags = self.channels.closing(phone).chain(self.channels.current(&phone));
        let mut tags: Vec<_> = tags.collect();
        // A payment that two channels vouch for has gone on into the later.
        tags.sort_by_key(|tag| self.channels.get(tag).map(|record| record.signed_at));
        let latest = tags.into_iter().rev().take(MAX_BACKUP_CHANNELS);
        let mut backup = Backup {
            last_index: member.map(|member| member.last_index),
            channels: Vec::new(),
            forwardings: forwardings.collect(),
        };
        // The states find the money, so they come first. Most of the rest is only shown.
        let mut room = Room(MAX_BACKUP_BYTES - LENGTHS_BYTES - codec::encode(&backup).len());
        let states = latest.filter_map(|tag| Some((tag, self.channel_backup(&tag)?)));
        let states: Vec<_> = states.take_while(|(_, it)| room.take(it)).collect();
        for (tag, mut channel) in states {
            self.add_payments(&mut channel, (phone, tag), &mut room);
            backup.channels.insert(0, channel);
        }
        let backup = codec::encode(&backup);
        let rest = had.and_then(|start| start.rest_of(&backup));
        if rest.is_some() {
            self.session(connection).tell(&ToPhone::BackupResumed);
        }
        for part in rest.unwrap_or(&backup).chunks(BACKUP_PART_BYTES) {
            self.session(connection).tell(&ToPhone::BackupPart(part.to_vec()));
        }
    }

    fn channel_backup(&self, tag: &Tag) -> Option<ChannelBackup> {
        let record = self.channels.get(tag)?;
        let Party::Phone { ticket, index, .. } = record.party else { return None };
        let (mirror, (sent, claimed, receipts)) = (record.channel.mirror(), Default::default());
        Some(ChannelBackup { index, ticket, mirror, sent, claimed, receipts })
    }

    fn add_payments(&self, to: &mut ChannelBackup, (phone, tag): (PhoneId, Tag), room: &mut Room) {
        let receipts_of = |hash: PaymentHash| -> Vec<_> {
            self.receipts.of(phone, &hash).map(|it| (hash, it)).collect()
        };
        for payment in self.payments_in(tag).filter(|it| it.has_hold || it.is_unshown()) {
            let (face, fee, label) = (payment.face, payment.fee, payment.label.to_vec());
            let sent = SentBackup { face, fee, label, is_saved: payment.was_saved() };
            let receipts = receipts_of(face.hash);
            if !room.take(&(&sent, &receipts)) {
                return;
            }
            to.sent.push(sent);
            to.receipts.extend(receipts);
        }
        let mail = self.mail.of(phone);
        // A lock that is only proposed pays nothing, unless the phone publishes it.
        let signed = self.signed_claims(&tag);
        let locked = mail.clone().filter(|it| it.claim == Some(tag));
        let locked = locked.filter(|it| it.is_pending() || signed.contains(&it.letter.face.hash));
        // Only the phone can tell, by its receipt, which channel settled a claim.
        for mail in locked.chain(mail.filter(|it| it.claim.is_none() && it.is_pending())) {
            let receipts = receipts_of(mail.letter.face.hash);
            if !room.take(&(&mail.letter, &receipts)) {
                return;
            }
            to.claimed.push(mail.letter.clone());
            to.receipts.extend(receipts);
        }
    }

    /// The payments in the claim locks that the phone is known to have signed.
    fn signed_claims(&self, tag: &Tag) -> BTreeSet<PaymentHash> {
        let channel = &self.channels.get(tag).expect("it is in the backup").channel;
        let last = channel.publishable().state.number.max(self.published_state(tag).unwrap_or(0));
        let signed = channel.live_states().filter(|live| live.state.number <= last);
        signed.flat_map(|live| live.state.claimed_hashes()).copied().collect()
    }
}

/// The bytes that a backup has left. A phone takes no longer one.
struct Room(usize);

impl Room {
    fn take(&mut self, item: &impl Serialize) -> bool {
        self.0.checked_sub(codec::encode(item).len()).map(|left| self.0 = left).is_some()
    }
}
