//! Taking a relay's backup into a restored wallet (R8).

mod claimed;
mod old_disks;
mod sent;
mod trail;

use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::RelayId;
use tallyfern_wire::backup::{Backup, BackupEnd, ChannelBackup, MAX_BACKUP_CHANNELS};
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::forwarding::Forwarding;

use crate::borrows::TakeBackupHandler;
use crate::io::Event;
use crate::records::coins::payout_secret;
use crate::records::home::{BORROWED_LINES, Home, Line};
use crate::records::receipts::Receipts;

/// Leaves the wallet as many indexes again.
const MAX_SAID_INDEX: u32 = 1 << 30;

fn decode(bytes: &[u8]) -> Result<(Backup, BackupEnd), Violation> {
    let (backup, end) = Backup::decode(bytes).or(Err(Violation("a backup cannot be read")))?;
    require(backup.channels.len() <= MAX_BACKUP_CHANNELS, "a backup has too many channels")?;
    Ok((backup, end))
}

impl TakeBackupHandler<'_> {
    pub fn take_backup(&mut self, relay: RelayId, bytes: &[u8]) -> Result<(), Violation> {
        let (backup, end) = decode(bytes)?;
        let homes = backup.channels.iter().map(|it| self.read_channel(relay, it));
        let homes: Vec<_> = homes.collect::<Result<_, _>>()?;
        let named = backup.last_index.filter(|&index| index < BORROWED_LINES);
        self.recovery.on_backup(relay, named);
        let bookmark = end.bookmark.and_then(|it| it.page(&self.settings.seed));
        let was_behind = self.diary.is_behind();
        self.diary.weigh_backup(relay, bookmark, end.cut);
        // The relay's word alone on the last index could have a key used twice.
        let said = named.map(|index| index.min(MAX_SAID_INDEX));
        let Some(index) = homes.iter().map(|home| home.index).chain(said).max() else {
            return Ok(());
        };
        if index >= self.channels.next_channel {
            self.diary.on_unknown_channel();
        }
        let was_unknown = self.channels.homes().next().is_none() && self.channels.next.is_none();
        // A channel proves its index, so no relay draws the wallet to itself by naming a high one.
        let proven = homes.iter().map(|home| home.index).max();
        let is_latest = match self.channels.homes().map(|home| home.index).max() {
            Some(known) => proven >= Some(known),
            None => proven.is_some() || index >= self.channels.next_channel,
        };
        // A file may have passed every index that a relay can name.
        if self.recovery.restore.as_ref().is_some_and(|it| is_latest || it.known_at.is_none()) {
            self.recovery.find_at(relay);
        }
        self.take_history(relay, index, &backup);
        self.look_for_hidden_payments(&homes, &backup, bookmark.is_some());
        for (home, backup) in homes.into_iter().zip(&backup.channels) {
            self.restore_channel(home, backup);
        }
        if self.diary.is_behind() && !was_behind {
            self.diary.read_again(&self.directory);
            self.recovery.await_diary();
        }
        self.chain.outdate();
        if self.recovery.restore.is_none() {
            if was_unknown {
                self.funds.want_channel(true);
                self.effects.emit(Event::Restored { found: true });
            }
            self.recover_channel().on_late_news();
        }
        Ok(())
    }

    /// A move that the diary lacks shows that pages are missing, and who has their bookmark.
    pub fn weigh_move(&mut self, moved: &Forwarding) {
        if moved.identity == self.settings.seed.identity_key().public()
            && moved.moves > self.relays.moves
            && self.recovery.unasked.contains_key(&moved.to)
            && moved.is_signed()
        {
            self.diary.await_relay(moved.to);
        }
    }

    /// What a backup tells of the indexes that the phone has used, and the relays that it has had.
    fn take_history(&mut self, relay: RelayId, last_index: u32, backup: &Backup) {
        let identity = self.settings.seed.identity_key().public();
        let own = backup.forwardings.iter().filter(|it| it.identity == identity && it.is_signed());
        self.relays.raise_moves(own.clone().map(|it| it.moves).max().unwrap_or(0));
        self.recover_channel().note_past(own.map(|it| it.from).chain([relay]), last_index);
    }

    fn read_channel(&self, relay: RelayId, backup: &ChannelBackup) -> Result<Home, Violation> {
        let &ChannelBackup { index, ticket, .. } = backup;
        let channel =
            Channel::from_mirror(&backup.mirror, payout_secret(&self.settings.seed, index))?;
        let uploader = DhKey::new(channel.keys().uploader_secret()).public();
        let fits =
            (ticket.relay, ticket.tag, ticket.uploader) == (relay, channel.terms().tag(), uploader);
        require(fits && ticket.is_valid(&self.directory), "the ticket is not valid")?;
        let mut home = Home::restored(channel, ticket, index);
        home.uncovered.extend(home.channel.other_state_in(&backup.mirror));
        home.unheard = home.channel.unheard_in(&backup.mirror).map(Box::new);
        Ok(home)
    }

    /// Gives its line, unless the wallet has the channel as its own or can learn nothing of it.
    pub fn keep_restored(&mut self, mut home: Home) -> Option<Line> {
        let next = self.channels.next.iter().map(|next| &next.home);
        let known = self.channels.homes().chain(next).find(|it| it.ticket.tag == home.ticket.tag);
        match known {
            Some(known) if known.is_restored() => {
                let is_later = home.channel.state().number > known.channel.newest_state().number;
                if !is_later && (known.has_had_backup || self.has_ended_void(known)) {
                    return None;
                }
                home.line = known.line;
                self.channels.learn(&home);
            }
            Some(_) => return None,
            // A reorg may bring its line back to it, and it would then be listed twice.
            None if self.unburied.has_own_spare(home.ticket.tag) => return None,
            None => {
                // Two phones with these words may have given two channels the same index.
                while self.channels.line(home.line).is_some() {
                    home.line = home.line.wrapping_sub(1) | BORROWED_LINES;
                }
                self.channels.add_restored(&home);
            }
        }
        Some(home.line)
    }

    fn restore_channel(&mut self, mut home: Home, backup: &ChannelBackup) {
        let Some(line) = self.keep_restored(home.clone()) else { return };
        home.line = line;
        self.channels.on_backup(line);
        let receipts = Receipts::new(&backup.receipts);
        backup.sent.iter().for_each(|sent| self.restore_sent(&home, &receipts, sent));
        self.restore_claimed(&home, &receipts, &backup.claimed);
        // The file may have followed the close to its end without these payments, or this state.
        if self.money().has_payments(home.line)
            || self.channels.line(home.line).is_some_and(Home::is_stranded)
        {
            self.channels.follow_again(home.line);
        }
        self.funds.raise_room(home.channel.state().balances.host);
        self.visit_old_relays().owe_visit(home.ticket.relay);
    }

    /// The chain has nothing more to show of such a channel.
    fn has_ended_void(&self, home: &Home) -> bool {
        let ending = home.report().and_then(|report| report.ending);
        home.is_closed() && ending.is_some_and(|it| it.txid == home.channel.terms().funding.txid)
    }
}
