//! One stretch of coverage: carries out the wallet's outputs, and gathers its inputs.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyfern_chain::{ChainClient, ChainError, Look};
use tallyfern_net::{ConnectionId, Dial, Event, Limits, Switchboard, names};
use tallyfern_wire::RelayId;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::VerifyKey;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::parts::link::notice::Notice;
use crate::{ChainAnswer, ChainQuery, Input, LinkId, Output, Wallet};

const CHAIN_RETRY: Duration = Duration::from_millis(200);

/// One question at most. Dropping it drops the answer.
pub(super) type CoinsQuery = JoinSet<Result<Vec<Coin>, ChainError>>;

/// A server that has failed every attempt since some moment.
#[derive(Clone, Debug)]
pub struct Outage {
    since: Instant,
    /// Of the latest failure.
    pub cause: String,
}

impl Outage {
    pub fn duration(&self) -> Duration {
        self.since.elapsed()
    }

    fn note(outage: &mut Option<Self>, cause: impl ToString) {
        let since = outage.as_ref().map_or_else(Instant::now, |outage| outage.since);
        *outage = Some(Self { since, cause: cause.to_string() });
    }
}

#[derive(Clone, Copy)]
struct Link {
    id: LinkId,
    /// `None` for a tower, and for a call that only asks for the directory.
    relay: Option<RelayId>,
    is_answered: bool,
}

pub(super) struct Radio {
    switchboard: Switchboard,
    events: Receiver<Event>,
    links: BTreeMap<ConnectionId, Link>,
    chain: ChainClient,
    chain_query: JoinSet<Result<ChainAnswer, ChainError>>,
    pub relay_outage: Option<Outage>,
    pub chain_outage: Option<Outage>,
}

impl Radio {
    pub fn new(chain: ChainClient) -> Self {
        let (switchboard, events) = Switchboard::new();
        let (links, chain_query, relay_outage, chain_outage) = Default::default();
        Self { switchboard, events, links, chain, chain_query, relay_outage, chain_outage }
    }

    pub fn carry_out(&mut self, output: Output, wallet: &Wallet) {
        match output {
            Output::Dial { link, addresses, own_key, peer_key, hello, long_hello } => {
                tracing::trace!(?link, ?addresses, "dialling");
                let dial = Dial { addresses, own_key, peer_key, hello, limits: Limits::phones() };
                let relay = wallet.parts.directory.relay_with_key(&peer_key);
                let relay = relay.filter(|_| !wallet.parts.directory_lookup.has_link(link));
                let link = Link { id: link, relay, is_answered: false };
                let connection =
                    self.switchboard.dial_with_annex(dial, long_hello, wallet.outlook());
                self.links.insert(connection, link);
            }
            Output::Send { link, bytes } => {
                tracing::trace!(?link, bytes = bytes.len(), "sending");
                if let Some(connection) = self.connection_of(link) {
                    self.switchboard.send_with(connection, bytes, wallet.haste());
                }
            }
            Output::Close { link } => {
                tracing::trace!(?link, "hanging up");
                if let Some(connection) = self.connection_of(link) {
                    self.links.remove(&connection);
                    self.switchboard.close(connection);
                }
            }
            Output::AskChain(query) => {
                let (outputs, keys) = (query.outputs.len(), query.keys.len());
                tracing::trace!(outputs, keys, "asking the chain");
                let chain = self.chain.clone();
                self.chain_query.spawn(async move { ask_chain(&chain, query).await });
            }
        }
    }

    /// `None` if the chain cannot be reached. Safe to cancel: the question goes on in
    /// `asking`, and the next call takes its answer.
    pub async fn coins_at(&mut self, key: VerifyKey, asking: &mut CoinsQuery) -> Option<Vec<Coin>> {
        if asking.is_empty() {
            let (chain, is_retry) = (self.chain.clone(), self.chain_outage.is_some());
            asking.spawn(async move {
                if is_retry {
                    sleep(CHAIN_RETRY).await;
                }
                chain.coins(&key).await
            });
        }
        let joined = asking.join_next().await.expect("it has a task");
        let coins = joined.expect("a query is aborted only with its set");
        self.note_chain(coins)
    }

    fn note_chain<T>(&mut self, answer: Result<T, ChainError>) -> Option<T> {
        match &answer {
            Ok(_) => self.chain_outage = None,
            Err(error) => Outage::note(&mut self.chain_outage, error),
        }
        answer.ok()
    }

    pub fn unanswered_dial(&self, wallet: &Wallet) -> Option<String> {
        let relay =
            self.links.values().find_map(|link| link.relay.filter(|_| !link.is_answered))?;
        let addresses = &wallet.parts.directory.relay(relay)?.addresses;
        let cause = addresses.iter().find_map(|address| names::trouble(address));
        let cause =
            cause.map_or("nothing has come back, by UDP or TCP".into(), |it| it.to_string());
        Some(format!("no answer from {relay} ({cause})"))
    }

    pub fn tell_of_link(&self, wallet: &mut Wallet) {
        for (&connection, link) in &self.links {
            self.switchboard
                .experience(connection)
                .inspect(|&seen| wallet.note_experience(link.id, seen));
        }
    }

    /// A phone has a handful of links at most.
    fn connection_of(&self, id: LinkId) -> Option<ConnectionId> {
        self.links.iter().find(|(_, link)| link.id == id).map(|(connection, _)| *connection)
    }

    /// Safe to cancel.
    pub async fn next_input(&mut self) -> Input {
        loop {
            tokio::select! {
                Some(event) = self.events.recv() => {
                    if let Some(input) = self.input_of(event) {
                        return input;
                    }
                }
                Some(joined) = self.chain_query.join_next() => {
                    let answer = joined.expect("a query is aborted only with the radio");
                    return Input::Chain(self.note_chain(answer));
                }
            }
        }
    }

    /// An input that needs no waiting.
    pub fn waiting_input(&mut self) -> Option<Input> {
        loop {
            let event = self.events.try_recv().ok()?;
            if let Some(input) = self.input_of(event) {
                return Some(input);
            }
        }
    }

    fn input_of(&mut self, event: Event) -> Option<Input> {
        match event {
            Event::Frame { connection, bytes } => {
                let link = self.links.get_mut(&connection)?;
                link.is_answered = true;
                tracing::trace!(link = ?link.id, bytes = bytes.len(), "received");
                self.relay_outage.take_if(|_| link.relay.is_some());
                // A relay hangs up after it has sent a phone away, and that is no outage.
                link.relay
                    .take_if(|_| matches!(Notice::read(&bytes), Some(Notice::ComeBack { .. })));
                Some(Input::Frame { link: link.id, bytes })
            }
            Event::Closed { connection, cause } => {
                let link = self.links.remove(&connection)?;
                tracing::debug!(%cause, ?link.relay, "a link closed");
                if let Some(relay) = link.relay {
                    Outage::note(
                        &mut self.relay_outage,
                        format!("no answer from {relay} ({cause})"),
                    );
                }
                Some(Input::Closed { link: link.id })
            }
            Event::Accepted { .. } | Event::Dialled { .. } => None,
        }
    }

    pub async fn shut_down(self) {
        self.switchboard.shut_down().await;
    }
}

/// The answer to [`Output::AskChain`].
pub async fn ask_chain(chain: &ChainClient, query: ChainQuery) -> Result<ChainAnswer, ChainError> {
    let Look { rejections, tip, fee_rate, outputs, coins, found, directory } = chain
        .look_after(
            query.anchor,
            query.directory,
            query.broadcast,
            &query.outputs,
            &query.keys,
            &query.promised,
        )
        .await?;
    for refusal in rejections {
        tracing::debug!(%refusal, "the chain did not take a transaction");
    }
    Ok(ChainAnswer { tip, fee_rate, outputs, coins, found, directory })
}

#[cfg(test)]
mod tests {
    use tallyfern_net::CloseCause;
    use tallyfern_wire::codec;
    use tallyfern_wire::phone::ToPhone;

    use super::*;

    fn is_outage_after(word: ToPhone) -> bool {
        let (mut radio, connection) =
            (Radio::new(ChainClient::new("127.0.0.1:1")), ConnectionId(1));
        let link = Link { id: LinkId(1), relay: Some(RelayId(0)), is_answered: false };
        radio.links.insert(connection, link);
        radio.input_of(Event::Frame { connection, bytes: codec::encode(&word) });
        radio.input_of(Event::Closed { connection, cause: CloseCause::PeerClosed });
        radio.relay_outage.is_some()
    }

    #[tokio::test]
    async fn a_relay_that_hangs_up_is_out_unless_it_has_told_the_phone_to_come_back() {
        assert!(is_outage_after(ToPhone::Busy(9000)));
        assert!(!is_outage_after(ToPhone::ComeBack(9000)));
    }
}
