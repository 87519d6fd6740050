//! Reaching the chain's leader, directly or through whichever replica answers.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tallyfern_net::names::{self, Route};
use tallyfern_wire::codec;
use tokio::time::{Instant, sleep, timeout};

use super::{CONNECT_TIMEOUT, Greeting, Progress, connect_by};
use crate::Refusal;
use crate::protocol::{CHAIN, Lead, Link, Request, invalid};

/// A request whose links end this often has failed. One failover can end two.
const MAX_LINKS_ENDED: usize = 3;

/// Requests that leave together. Each must be safe to repeat.
#[derive(Clone, Copy)]
pub(super) struct Flight<'a> {
    pub frames: &'a [Vec<u8>],
    /// How long a sound leader may hold them back.
    pub usual_wait: Duration,
    pub progress: &'a Progress,
}

/// `host:port` of each of the chain's replicas, in order and joined by commas. Its clones share any
/// change, so a server's clients find a replica that was added or moved.
#[derive(Clone)]
pub struct ChainAddresses(Arc<Mutex<Arc<str>>>);

impl ChainAddresses {
    /// Links that are open stay.
    pub fn replace(&self, addresses: &str) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = addresses.into();
    }

    fn get(&self) -> Arc<str> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl<T: Into<String>> From<T> for ChainAddresses {
    fn from(addresses: T) -> Self {
        Self(Arc::new(Mutex::new(addresses.into().into())))
    }
}

pub(super) struct Replicas {
    addresses: ChainAddresses,
    route: Route,
    /// The latest that it has heard of.
    lead: Mutex<Option<Lead>>,
}

/// A link, and where it leads.
pub(super) struct Line {
    link: Link,
    way: Way,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Way {
    /// Of the address that was dialled.
    place: usize,
    term: u64,
}

pub(super) struct Answer {
    pub line: Line,
    pub frames: Vec<Vec<u8>>,
    /// Since the requests left on this line.
    pub took: Duration,
    overtaken: Option<Way>,
}

impl Answer {
    /// Whether a request on `other` would wait in vain.
    pub fn outdates(&self, other: &Line) -> bool {
        other.way.term < self.line.way.term || self.overtaken == Some(other.way)
    }
}

impl Line {
    pub fn end_if_unacknowledged(&self, limit: Option<Duration>) -> io::Result<()> {
        self.link.end_if_unacknowledged(limit)
    }

    /// `sent` is when the frames left, if they have.
    async fn exchange(mut self, sent: Option<Instant>, flight: Flight<'_>) -> io::Result<Answer> {
        let asked = sent.unwrap_or_else(Instant::now);
        if sent.is_none() {
            self.link.send_all(flight.frames).await?;
        }
        let frames =
            self.link.receive_all(flight.frames.len(), |bytes| flight.progress.note(bytes)).await?;
        Ok(Answer { line: self, frames, took: asked.elapsed(), overtaken: None })
    }
}

/// How soon a client looks past a silent replica.
struct Patience {
    /// The replica that is dialled first has this long before the next is dialled too.
    head_start: Duration,
    /// And each of the others this long. A follower passes a caller on, at three times the packets.
    next_start: Duration,
    /// An answer is late only after this, if its leader has just shown that it is there.
    new_link_grace: Duration,
    /// While an answer is late, new links ask who leads. The pauses double from the first to the last.
    pauses: [Duration; 2],
}

impl Replicas {
    pub fn new(addresses: ChainAddresses, route: Route) -> Self {
        Self { addresses, route, lead: Mutex::default() }
    }

    pub fn addresses(&self) -> Arc<str> {
        self.addresses.get()
    }

    pub async fn connect(&self) -> io::Result<Line> {
        if self.are_several() {
            return Ok(timeout(CONNECT_TIMEOUT, self.find(self.favourite(), &[])).await??.0);
        }
        let link = connect_by(&self.addresses(), self.route, &CHAIN).await?;
        Ok(Line { link, way: Way::default() })
    }

    /// One answer for each frame.
    pub async fn exchange(
        &self,
        line: Option<Line>,
        greeting: Greeting,
        flight: Flight<'_>,
    ) -> io::Result<Answer> {
        let line = match (line, greeting) {
            (None, Greeting::First) => Some(self.connect().await?),
            (line, _) => line,
        };
        if self.are_several() {
            return Box::pin(self.exchange_with_any(line, flight)).await;
        }
        let line = match line {
            Some(line) => line,
            None => Line { link: self.begin(&self.addresses()).await?, way: Way::default() },
        };
        line.exchange(None, flight).await
    }

    async fn exchange_with_any(
        &self,
        mut line: Option<Line>,
        flight: Flight<'_>,
    ) -> io::Result<Answer> {
        let mut links_ended = 0;
        loop {
            let grace =
                if line.is_some() { Duration::ZERO } else { self.patience().new_link_grace };
            let (line, sent) = match line.take() {
                Some(line) => (line, None),
                None => self.find(self.favourite(), flight.frames).await?,
            };
            let way = line.way;
            let outcome = tokio::select! {
                biased;
                outcome = line.exchange(sent, flight) => outcome,
                answer = self.overtake(way, flight, grace) => Ok(answer),
            };
            links_ended += 1;
            if outcome.is_ok() || links_ended == MAX_LINKS_ENDED {
                return outcome;
            }
        }
    }

    /// A replica that hangs or is cut off closes no link. The requests are repeated only if there
    /// is a later leader or a better way to this one, so a busy leader gets no more work.
    async fn overtake(&self, slow: Way, flight: Flight<'_>, grace: Duration) -> Answer {
        sleep(flight.usual_wait + grace).await;
        let [mut pause, longest_pause] = self.patience().pauses;
        let (mut tried, mut repeats) = (slow, FuturesUnordered::new());
        loop {
            let look = async move {
                sleep(pause).await;
                timeout(CONNECT_TIMEOUT, self.find(Some(tried.place), &[])).await?
            };
            tokio::select! {
                Some(repeat) = repeats.next() => if let Ok(answer) = repeat {
                    return Answer { overtaken: Some(slow), ..answer };
                },
                found = look => if let Ok((line, _)) = found && line.way != tried {
                    tried = line.way;
                    repeats.push(line.exchange(None, flight));
                },
            }
            pause = longest_pause.min(2 * pause);
        }
    }

    /// The first link on which a leader answers. `riders` leave at once on the link to `first`, and
    /// if that wins, it comes with the time at which they did.
    async fn find(
        &self,
        first: Option<usize>,
        riders: &[Vec<u8>],
    ) -> io::Result<(Line, Option<Instant>)> {
        let joined = self.addresses();
        let addresses = &Vec::from_iter(joined.split(','));
        let dial = |place: usize| {
            self.dial(place, addresses[place], (first == Some(place)).then_some(riders))
        };
        let (early, mut late): (Vec<_>, Vec<_>) =
            (0..addresses.len()).partition(|&place| first == Some(place));
        let mut dials = FuturesUnordered::from_iter(early.into_iter().map(dial));
        let Patience { head_start: mut pause, next_start, .. } = self.patience();
        loop {
            tokio::select! {
                outcome = dials.next() => match outcome {
                    Some(outcome) if outcome.is_ok() || dials.len() + late.len() == 0 => {
                        return outcome;
                    }
                    _ => {}
                },
                () = sleep(pause), if !late.is_empty() => {}
            }
            let count = if next_start.is_zero() { late.len() } else { late.len().min(1) };
            dials.extend(late.drain(..count).map(dial));
            pause = next_start;
        }
    }

    async fn dial(
        &self,
        place: usize,
        address: &str,
        riders: Option<&[Vec<u8>]>,
    ) -> io::Result<(Line, Option<Instant>)> {
        let mut link = self.begin(address).await?;
        let (question, sent) = (codec::encode(&Request::Lead), riders.map(|_| Instant::now()));
        link.write(&question).await?;
        link.send_all(riders.unwrap_or_default()).await?;
        let lead: Result<Lead, Refusal> =
            codec::decode_padded(&link.receive().await?).map_err(invalid)?;
        let lead = lead.map_err(invalid)?;
        *self.lead() = Some(lead);
        Ok((Line { link, way: Way { place, term: lead.term } }, sent))
    }

    async fn begin(&self, address: &str) -> io::Result<Link> {
        Link::begin(names::connect_by(address, self.route).await?, &CHAIN).await
    }

    pub fn forget_leader(&self) {
        *self.lead() = None;
    }

    pub fn are_on_radio(&self) -> bool {
        matches!(self.route, Route::Radio { .. })
    }

    fn are_several(&self) -> bool {
        self.addresses().contains(',')
    }

    /// A server that knows no leader dials all at once, to find the shortest way. A phone saves
    /// its bytes.
    fn favourite(&self) -> Option<usize> {
        self.lead().map(|lead| lead.replica.into()).or(self.are_on_radio().then_some(0))
    }

    fn patience(&self) -> Patience {
        // Phones come in crowds, and their further links would only make a busy chain later.
        let (starts, pauses) = match self.route {
            Route::Wired => ([250, 0, 0], [300, 600]),
            Route::Radio { .. } => ([1000, 3000, 6000], [1500, 12_000]),
        };
        let [head_start, next_start, new_link_grace] = starts.map(Duration::from_millis);
        Patience {
            head_start,
            next_start,
            new_link_grace,
            pauses: pauses.map(Duration::from_millis),
        }
    }

    fn lead(&self) -> MutexGuard<'_, Option<Lead>> {
        self.lead.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
