//! Phones that get no session: each is told why, may say one frame, and is hung up on.

use tallyfern_wire::frame::{self, Frames};
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, PhoneId, codec};

use crate::borrows::RefusePhoneHandler;

impl RefusePhoneHandler<'_> {
    /// Tells whether the phone has been seen to.
    pub fn turn_away(&mut self, connection: ConnectionId, phone: PhoneId, bytes: &[u8]) -> bool {
        let Some(hello) = codec::decode_padded::<Hello>(bytes).ok() else { return false };
        let own = hello.channel.filter(|(tag, _)| self.channels.phone_of(tag) == Some(phone));
        let is_ahead = own.is_some_and(|(tag, state)| {
            self.channels.get(&tag).is_some_and(|it| state > it.channel.publishable().state.number)
        });
        let greeting = if self.rollback.is_old() {
            let is_later = hello.directory < self.settings.directory.serial;
            let signed = self.settings.signed_directory.as_deref().filter(|_| is_later);
            let directory = signed.map(|it| ToPhone::Directory(Box::new(it.clone())));
            let channel = hello.restore.then(|| self.send_backup().old_channel(phone));
            directory
                .into_iter()
                .chain(channel.unwrap_or_default())
                .chain([ToPhone::Halted])
                .collect()
        } else if is_ahead {
            // A greeting could tell it a false outcome. If it lies, it keeps out only itself.
            vec![ToPhone::Behind]
        } else if !self.rollback.is_serving() {
            if !self.rollback.early_hellos_mut().keep(connection, phone, bytes, self.context.now_ms)
            {
                self.effects.close_at_once(connection);
            }
            return true;
        } else {
            return false;
        };
        self.rollback.add_caller(connection, phone);
        self.tell_caller(connection, greeting);
        true
    }

    pub fn answer_caller(&mut self, connection: ConnectionId, phone: PhoneId, bytes: &[u8]) {
        let messages: Vec<ToRelay> = frame::messages(bytes).unwrap_or_default();
        if let Some(ToRelay::Revoked(secret)) = messages.first()
            && self.halt_if_old().is_later_secret(secret)
        {
            self.halt_if_old().halt("a phone has its secret for a later state of a channel".into());
        }
        // Until then the right disks may turn up, and the payments go on.
        let asked = if self.settings.is_abandoned() { messages } else { Vec::new() };
        let answers = asked.into_iter().flat_map(|message| match message {
            ToRelay::AskOutcome(hash) => self.rollback.tell_news(hash, self.chain, &self.payments),
            ToRelay::AskVerdict(hash) => Vec::from_iter(
                self.mail
                    .get((phone, hash))
                    .and_then(|it| it.verdict)
                    .map(|it| ToPhone::Verdict(hash, it)),
            ),
            ToRelay::Ping => vec![ToPhone::Pong],
            _ => Vec::new(),
        });
        let answers = answers.collect();
        self.tell_caller(connection, answers);
        self.effects.close(connection);
    }

    fn tell_caller(&mut self, connection: ConnectionId, messages: Vec<ToPhone>) {
        let mut frames = Frames::default();
        messages.iter().for_each(|message| frames.push(message));
        frames.take().for_each(|bytes| self.effects.send(connection, bytes));
    }
}
