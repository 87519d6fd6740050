//! Asking every relay for a restored wallet's backup, beside its session.
//!
//! Any relay may have a close of the phone's, or a channel that another phone opened with its words.

use tallyfern_channel::Violation;
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::frame;
use tallyfern_wire::phone::{Hello, ToPhone};

use crate::borrows::FetchBackupsHandler;
use crate::io::{Event, LinkId, Output};
use crate::parts::recovery::backup_fetch::Call;
use crate::timing::BACKUP_PATIENCE_MS;

impl FetchBackupsHandler<'_> {
    pub fn fetch_backups(&mut self) {
        if self.recovery.awaits_generation() {
            return;
        }
        for (link, at_ms) in self.backup_fetch.deadlines() {
            self.end_turn_if_due(link);
            if self.effects.is_due(self.context, at_ms) {
                self.fail_call(link);
            }
        }
        for relay in self.recovery.unasked_relays().collect::<Vec<_>>() {
            let (is_free, at_ms) = (
                self.backup_fetch.has_room(),
                self.backup_fetch.not_before_ms(relay, self.context),
            );
            if is_free
                && !self.backup_fetch.is_calling(relay)
                && self.effects.is_due(self.context, at_ms)
            {
                let start = self.backup_starts.of(relay).to_vec();
                self.dial(Call::new(relay, start, self.context.now_ms()));
            }
        }
    }

    /// A long backup may be true, or a stranger's that never ends. So once the wallet has a channel
    /// elsewhere and none there, a sync waits no longer for it. The next call goes on from there.
    fn end_turn_if_due(&mut self, link: LinkId) {
        let (relay, since_ms) =
            (self.backup_fetch.relay_of(link), self.backup_fetch.since_ms(link));
        let mut relays = self.channels.ended.iter().filter(|it| it.is_restored()).peekable();
        let is_stranger = relays.peek().is_some() && relays.all(|it| it.ticket.relay != relay);
        if is_stranger && self.effects.is_due(self.context, since_ms + BACKUP_PATIENCE_MS) {
            self.backup_fetch.stop_waiting_for(relay);
        }
    }

    fn dial(&mut self, call: Call) {
        let relay = call.relay();
        // A relay has one session for each phone.
        if relay == self.conversation().dialled_relay() && self.recovery.restore.is_none() {
            self.flush_link().redial();
        }
        let (link, since_ms) = (self.effects.new_link(), self.context.now_ms());
        let (attempt, directory) =
            (self.attempts.take(self.reserved_attempts), self.directory.serial);
        let generation = self.backups().generation();
        let is_last = self.recovery.restore.as_ref().is_some_and(|it| it.known_at == Some(relay));
        let own = is_last.then(|| Bucket::of(&self.settings.seed.identity_key().public(), relay));
        let hello = Hello {
            lookups: Vec::from_iter(own),
            attempt,
            directory,
            generation,
            restore: true,
            backup_start: call.backup_start(),
            features: self.wake_token.features(),
            ..Hello::default()
        };

        let entry = self.directory.relay(relay).expect("relays keep their numbers");
        self.effects.dial_relay(link, entry, self.settings.seed.link_key().into(), &hello);
        self.backup_fetch.on_dial(link, call);
        self.visit_old_relays().skip_called_relays();
        self.effects.is_due(self.context, since_ms + BACKUP_PATIENCE_MS);
    }

    pub fn fail_call(&mut self, link: LinkId) {
        self.effects.output(Output::Close { link });
        let Some(relay) = self.backup_fetch.fail(link, self.context.now_ms()) else { return };
        // A wallet that has found nothing has no other hope.
        let has_any = self.channels.homes().next().is_some() || !self.funds.coins.is_empty();
        if has_any && self.directory.status(relay).has_ended() {
            self.recovery.spend_try(relay);
        }
    }

    pub fn on_backup_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let relay = self.backup_fetch.relay_of(link);
        if let Err(cause) = self.read_backup_frame(link, bytes) {
            self.effects.emit(Event::Trouble(format!("{relay} broke the protocol: {cause}")));
            self.fail_call(link);
        }
        if let Some(start) = self.backup_fetch.start_to_keep(link) {
            self.backup_starts.keep(relay, start);
        }
    }

    fn read_backup_frame(&mut self, link: LinkId, bytes: &[u8]) -> Result<(), Violation> {
        for message in frame::messages(bytes).or(Err(Violation("a frame cannot be read")))? {
            match message {
                ToPhone::BackupPart(part) => {
                    self.backup_fetch.on_part(link, part)?;
                }
                ToPhone::BackupResumed => {
                    self.backup_fetch.on_resumed(link)?;
                }
                ToPhone::Forwarding(moved) => self.take_backup().weigh_move(&moved),
                ToPhone::LongFrame(bytes) => self.backup_fetch.on_announced(link, bytes),
                ToPhone::Directory(signed) => self.take_directory().on_directory(&signed)?,
                ToPhone::Superseded(later) => {
                    self.recover_channel().on_later_generation(later)?;
                    self.backup_fetch.end_calls(self.effects);
                    break;
                }
                // It gives no payments, and would keep the call open.
                ToPhone::Halted => {
                    let (relay, channels) = self.backup_fetch.take_backup(link);
                    if !channels.is_empty() {
                        self.take_backup().take_old_channels(relay, &channels)?;
                    } else if self.recovery.restore.is_some()
                        && !self.backup_fetch.has_failed(relay)
                    {
                        let news = "has lost its latest records, and cannot say whether this \
                                    wallet had a channel there";
                        self.effects.emit(Event::Delayed(format!("{relay} {news}")));
                    }
                    self.fail_call(link);
                    break;
                }
                // One to a call, or a relay could use up the numbers of the phone's hellos.
                ToPhone::Stale(last) => {
                    self.attempts.skip(self.reserved_attempts, last);
                    self.fail_call(link);
                    break;
                }
                ToPhone::ComeBack(_) => {
                    match self.backup_fetch.end_portion(link) {
                        Some(call) => {
                            self.effects.output(Output::Close { link });
                            self.dial(call);
                        }
                        None => self.fail_call(link),
                    }
                    break;
                }
                ToPhone::Welcome(_) => {
                    let (relay, backup) = self.backup_fetch.take_backup(link);
                    self.backup_starts.forget(relay);
                    self.take_backup().take_backup(relay, &backup)?;
                    // News that came before the backup has not been acknowledged.
                    if self.channels.ended.iter().any(|home| home.ticket.relay == relay) {
                        self.visit_old_relays().owe_visit(relay);
                    }
                    self.backup_fetch.on_answered(link, self.context.now_ms());
                    self.effects.output(Output::Close { link });
                    break;
                }
                _ => {}
            }
        }
        Ok(())
    }
}
