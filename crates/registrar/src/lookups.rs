//! Answering phones. Each question rides in a hello, and its answer ends the handshake.

use std::time::{SystemTime, UNIX_EPOCH};

use tallyfern_net::{Event, Switchboard};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::registrar::{Listed, MAX_ASKED_NUMBERS, NumberAnswer, NumbersAsked};
use tallyfern_wire::{PhoneId, codec};
use tokio::sync::mpsc::Receiver;
use tokio::task::spawn_blocking;

use crate::{Book, Folder};

pub(crate) struct Lookups {
    book: Book,
    key: SignKey,
}

impl Lookups {
    pub fn open(folder: &Folder) -> anyhow::Result<Self> {
        Ok(Self { book: folder.book()?.without_syncs()?, key: folder.seed()?.identity_key() })
    }

    pub async fn answer_all(
        mut self,
        switchboard: &Switchboard,
        mut calls: Receiver<Event>,
    ) -> anyhow::Result<()> {
        let mut events = Vec::new();
        while calls.recv_many(&mut events, 64).await > 0 {
            let (events, switchboard) = (std::mem::take(&mut events), switchboard.clone());
            let answer_these = move || {
                for event in events {
                    let Event::Accepted { connection, peer, hello } = event else { continue };
                    self.answer(peer, &hello)
                        .into_iter()
                        .for_each(|it| switchboard.send(connection, it));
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
        let rows = self.book.look_up(caller, &numbers, now_ms);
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
