//! The backup for a phone that has only its seed.

use std::collections::BTreeSet;

use serde::Serialize;
use tallyfern_net::Limits;
use tallyfern_wire::backup::{
    BACKUP_PORTION_BYTES, Backup, BackupEnd, BackupStart, ChannelBackup, MAX_BACKUP_BYTES,
    MAX_BACKUP_CHANNELS, SentBackup,
};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, PaymentHash, PhoneId, Tag, codec};

use crate::borrows::SendBackupHandler;
use crate::parts::channels::Party;

/// Each is a frame. A phone on a narrow link sees the backup come, and keeps it, only by whole frames.
const BACKUP_PART_BYTES: usize = tallyfern_wire::limits::SMALL_FRAME_BYTES;
/// What the lengths of its lists, and its `cut`, can grow by.
const LENGTHS_BYTES: usize = 8 * (MAX_BACKUP_CHANNELS + 1);
// A greeting also has a directory, and each frame a few bytes more.
const _: () = assert!(
    BACKUP_PORTION_BYTES + BACKUP_PORTION_BYTES / 32 + Limits::phones().max_frame_bytes
        <= Limits::phones().max_queued_bytes
);

/// The bytes that a backup has left. A phone takes no longer one.
struct BytesLeft(usize);

impl BytesLeft {
    fn take(&mut self, item: &impl Serialize) -> bool {
        self.0.checked_sub(codec::encode(item).len()).map(|left| self.0 = left).is_some()
    }
}

fn parts(backup: &[u8]) -> impl Iterator<Item = ToPhone> {
    backup.chunks(BACKUP_PART_BYTES).map(|part| ToPhone::BackupPart(part.to_vec()))
}

impl SendBackupHandler<'_> {
    pub fn send_backup(&mut self, connection: ConnectionId, had: Option<BackupStart>) {
        let phone = self.sessions[&connection].phone();
        let identity = self.members.identity(&phone);
        let relays = self.settings.directory.relays.iter();
        let forwardings =
            relays.filter_map(|relay| self.forwardings.of(identity?, relay.id).copied());
        let tags = self.channels.closing(phone).chain(self.channels.current(&phone));
        let mut tags: Vec<_> = tags.collect();
        // A payment that two channels vouch for has gone on into the later.
        tags.sort_by_key(|tag| self.channels.get(tag).map(|record| record.signed_at));
        let latest = tags.iter().copied().rev().take(MAX_BACKUP_CHANNELS);
        let mut end = self.members.backup_end(&phone);
        let mut backup = Backup {
            last_index: self.members.last_index(&phone),
            channels: Vec::new(),
            forwardings: forwardings.collect(),
        };
        // The states find the money, so they come first. Most of the rest is only shown.
        let mut room =
            BytesLeft(MAX_BACKUP_BYTES - LENGTHS_BYTES - codec::encode(&(&backup, end)).len());
        let states = latest.filter_map(|tag| Some((tag, self.channel_backup(&tag)?)));
        let states: Vec<_> = states.take_while(|(_, it)| room.take(it)).collect();
        for (tag, mut channel) in states {
            if self.add_payments(&mut channel, (phone, tag), &mut room) {
                tags.retain(|it| *it != tag);
            }
            backup.channels.insert(0, channel);
        }
        tags.retain(|&tag| self.payments.in_channel(tag, self.channels).any(|it| it.is_unshown()));
        let cut = tags.iter().filter_map(|tag| Some(self.channel_backup(tag)?.index));
        end.cut = end.cut.max(cut.max());
        let backup = codec::encode(&(backup, end));
        let rest = had.and_then(|start| start.rest_of(&backup));
        let session = &mut self.sessions[&connection];
        if rest.is_some() {
            session.tell(&ToPhone::BackupResumed);
        }
        let rest = rest.unwrap_or(&backup);
        let portion = rest.get(..BACKUP_PORTION_BYTES).unwrap_or(rest);
        parts(portion).for_each(|part| session.tell(&part));
        if portion.len() < rest.len() {
            session.note_more_backup();
        }
    }

    /// All that a halted relay vouches for: the phone's channel, whose exit is good in any state.
    pub fn old_channel(&self, phone: PhoneId) -> Vec<ToPhone> {
        let channel = self.channels.current(&phone).and_then(|tag| self.channel_backup(&tag));
        let Some(channel) = channel else { return Vec::new() };
        let backup = Backup { last_index: None, channels: vec![channel], forwardings: Vec::new() };
        parts(&codec::encode(&(backup, BackupEnd::default()))).collect()
    }

    fn channel_backup(&self, tag: &Tag) -> Option<ChannelBackup> {
        let record = self.channels.get(tag)?;
        let Party::Phone { ticket, index, .. } = record.party else { return None };
        let (mirror, (sent, claimed, receipts)) = (record.channel.mirror(), Default::default());
        Some(ChannelBackup { index, ticket, mirror, sent, claimed, receipts })
    }

    /// Tells whether all have fitted.
    fn add_payments(
        &self,
        to: &mut ChannelBackup,
        (phone, tag): (PhoneId, Tag),
        room: &mut BytesLeft,
    ) -> bool {
        let receipts_of = |hash: PaymentHash| -> Vec<_> {
            self.receipts.of(phone, &hash).map(|it| (hash, it)).collect()
        };
        for payment in
            self.payments.in_channel(tag, self.channels).filter(|it| it.has_hold || it.is_unshown())
        {
            let (face, fee, label) = (payment.face, payment.fee, payment.label.to_vec());
            let sent = SentBackup { face, fee, label, is_saved: payment.was_saved() };
            let receipts = receipts_of(face.hash);
            if !room.take(&(&sent, &receipts)) {
                return false;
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
                return false;
            }
            to.claimed.push(mail.letter.clone());
            to.receipts.extend(receipts);
        }
        true
    }

    /// The payments in the backed claim locks that the phone is known to have signed.
    fn signed_claims(&self, tag: &Tag) -> BTreeSet<PaymentHash> {
        let channel = &self.channels.get(tag).expect("it is in the backup").channel;
        let last =
            channel.publishable().state.number.max(self.channels.published_state(tag).unwrap_or(0));
        let signed =
            channel.live_states().filter(|live| live.state.number <= last && !live.is_blank);
        signed.flat_map(|live| live.state.claimed_hashes()).copied().collect()
    }
}
