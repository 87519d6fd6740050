//! The registrar's side of its links to the relays, with no socket and no clock.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tallyfern_wire::pass::{FromRegistrar, MAX_PASS_ENTRIES, ToRegistrar};
use tallyfern_wire::{ConnectionId, RelayId, codec};

use crate::seats::Told;
use crate::{Book, BookError};

struct Link {
    relay: RelayId,
    /// The news that the relay has yet to take.
    told: Vec<Told>,
}

pub struct Liaison {
    book: Book,
    links: BTreeMap<ConnectionId, Link>,
}

impl Liaison {
    pub fn new(book: Book) -> Self {
        Self { book, links: BTreeMap::new() }
    }

    pub fn on_dialled(&mut self, connection: ConnectionId, relay: RelayId) {
        self.links.retain(|_, it| it.relay != relay);
        self.links.insert(connection, Link { relay, told: Vec::new() });
    }

    pub fn on_closed(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    /// Gives the frame that answers it, if any. If it fails, close the connection.
    pub fn on_frame(
        &mut self,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> anyhow::Result<Option<Vec<u8>>> {
        self.answer(connection, bytes).inspect_err(|_| self.on_closed(connection))
    }

    fn answer(
        &mut self,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let link = self.links.get_mut(&connection).context("a frame on an earlier link")?;
        if bytes.is_empty() {
            return Ok(Some(Vec::new()));
        }
        match codec::decode(bytes)? {
            ToRegistrar::Ask { claims, reports, census_done_under } => {
                ensure!(claims.len().max(reports.len()) <= MAX_PASS_ENTRIES, "too long a question");
                let answers =
                    self.book.answer(link.relay, (&claims, &reports), census_done_under)?;
                Ok(Some(codec::encode(&FromRegistrar::Answers(answers))))
            }
            ToRegistrar::Taken => {
                ensure!(!link.told.is_empty(), "an answer out of turn");
                self.book.on_taken(link.relay, &std::mem::take(&mut link.told))?;
                Ok(None)
            }
        }
    }

    /// The frames that are due. Call it after frames, and often, as another process can change a pass.
    pub fn take_news(&mut self) -> Result<Vec<(ConnectionId, Vec<u8>)>, BookError> {
        let idle = self.links.iter().filter(|(_, link)| link.told.is_empty());
        let news =
            idle.map(|(&connection, link)| Ok((connection, self.book.news_for(link.relay)?)));
        let mut news = news.collect::<Result<BTreeMap<_, _>, BookError>>()?;
        if news.values().any(|it| !it.is_empty()) {
            self.book.check_mark()?;
        }
        let frame = |(&connection, link): (_, &mut Link)| {
            let news = news.remove(&connection).filter(|it| !it.is_empty())?;
            link.told = news.iter().map(|(told, _)| *told).collect();
            let entries = news.into_iter().map(|((holder, _), entry)| (holder, entry));
            Some((connection, codec::encode(&FromRegistrar::News(entries.collect()))))
        };
        Ok(self.links.iter_mut().filter_map(frame).collect())
    }
}
