//! Answering phones. Each question rides in a hello, and its answer ends the handshake.

use std::time::{SystemTime, UNIX_EPOCH};

use tallyfern_net::{Event, Switchboard};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::registrar::{Listed, MAX_ASKED_NUMBERS, NumberAnswer, NumbersAsked};
use tallyfern_wire::{PhoneId, codec};
use tokio::sync::mpsc::Receiver;
use tokio::task::spawn_blocking;

use crate::asked::Asked;
use crate::{Book, Folder, Witnesses};

/// These share one round trip to the relays.
const MAX_BATCH: usize = 1024;

pub(crate) struct Lookups {
    book: Book,
    key: SignKey,
    asked: Asked,
    witnesses: Witnesses,
}

impl Lookups {
    pub fn open(folder: &Folder, witnesses: Witnesses) -> anyhow::Result<Self> {
        let (book, key) = (folder.book()?.without_syncs()?, folder.seed()?.identity_key());
        Ok(Self { book, key, asked: Asked::default(), witnesses })
    }

    pub async fn answer_all(
        mut self,
        switchboard: &Switchboard,
        mut calls: Receiver<Event>,
    ) -> anyhow::Result<()> {
        let mut events = Vec::new();
        while calls.recv_many(&mut events, MAX_BATCH).await > 0 {
            let call = |event| match event {
                Event::Accepted { connection, peer, hello } => Some((connection, peer, hello)),
                _ => None,
            };
            let calls = Vec::from_iter(events.drain(..).filter_map(call));
            if calls.is_empty() {
                continue;
            }
            let (is_latest, switchboard) = (self.witnesses.vouch().await, switchboard.clone());
            if !is_latest {
                tracing::error!(
                    "look-ups are refused: the directory does not list this registrar, or too few relays answer"
                );
            }
            let answer_these = move || {
                for (connection, peer, hello) in calls {
                    let answer = is_latest.then(|| self.answer(peer, &hello)).flatten();
                    answer.into_iter().for_each(|it| switchboard.send(connection, it));
                    switchboard.close(connection);
                }
                self
            };
            self = spawn_blocking(answer_these).await?;
        }
        Ok(())
    }

    fn answer(&mut self, caller: PhoneId, hello: &[u8]) -> Option<Vec<u8>> {
        let NumbersAsked { numbers } = codec::decode_padded(hello).ok()?;
        (numbers.len() <= MAX_ASKED_NUMBERS).then_some(())?;
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_millis() as u64;
        let rows = self.book.look_up(&mut self.asked, (caller, &numbers), now_ms);
        let rows =
            rows.inspect_err(|error| tracing::error!(%error, "a look-up has failed")).ok()?;
        let answer = |(number, row)| match row {
            Some(Some((name, invoice))) => {
                NumberAnswer::Listed(Listed::new(&self.key, (number, name), invoice, now_ms).into())
            }
            Some(None) => NumberAnswer::Unlisted,
            None => NumberAnswer::OverLimit,
        };
        Some(codec::encode(&Vec::from_iter(numbers.into_iter().zip(rows).map(answer))))
    }
}
