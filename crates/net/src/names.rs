//! The addresses of hosts' names, remembered for the whole process.
//!
//! With one dead name server each look-up takes 5 s, which is longer than a handshake may. So only
//! the first use of a name waits. Later ones get the last answer, and ask again in the background.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::CloseCause;
pub use crate::connecting::Route;
use crate::connecting::connect_to_any;

/// A name is not asked for again until this long after the last answer.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Past it, the name that has been unused for longest is forgotten.
const MAX_NAMES: usize = 4096;
const KEEP_READY_EVERY: Duration = Duration::from_secs(60);

#[allow(clippy::disallowed_methods, reason = "it is the one place that looks names up")]
static SYSTEM: LazyLock<Names> = LazyLock::new(|| {
    Names::new(|host| Ok((host, 0).to_socket_addrs()?.map(|it| it.ip()).collect()))
});

/// Connects to `host:port`.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_by(address, Route::Wired).await
}

pub async fn connect_by(address: &str, route: Route) -> io::Result<TcpStream> {
    match address.parse::<SocketAddr>() {
        Ok(literal) => connect_to_any(&[literal], route).await,
        Err(_) => Box::pin(SYSTEM.connect(address, route)).await,
    }
}

/// At least one, with the two families in turn.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(literal) => Ok(vec![literal]),
        Err(_) => SYSTEM.ask(address)?.addresses().await,
    }
}

/// The IP addresses of each name.
pub type Hosts = BTreeMap<String, Vec<IpAddr>>;

/// The last answers for these `host:port`s.
pub fn known<'a>(addresses: impl Iterator<Item = &'a str>) -> Hosts {
    SYSTEM.known(addresses)
}

/// Takes what an earlier process found, until a look-up says otherwise.
pub fn assume(hosts: Hosts) {
    SYSTEM.assume(hosts);
}

/// Whether the name's first look-up is still under way.
pub(crate) fn is_unanswered(address: &str) -> bool {
    SYSTEM.is_unanswered(address)
}

/// For whoever has waited in vain for this `host:port`: the cause, if it lies with the name servers.
pub fn trouble(address: &str) -> Option<CloseCause> {
    is_unanswered(address).then(|| CloseCause::NoNameServer { address: address.into() })
}

/// For a server that may have to dial these `host:port`s at a moment's notice. It never returns.
pub async fn keep_ready(addresses: Vec<String>) {
    loop {
        let named = addresses.iter().filter(|it| it.parse::<SocketAddr>().is_err());
        // A dial reports what is wrong with one.
        named.for_each(|address| drop(SYSTEM.ask(address)));
        tokio::time::sleep(KEEP_READY_EVERY).await;
    }
}

type LookUp = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

struct Names {
    look_up: Arc<LookUp>,
    known: Mutex<HashMap<String, (watch::Sender<Record>, Instant)>>,
}

struct Record {
    /// The last that were found. A failed look-up leaves them.
    hosts: Vec<IpAddr>,
    /// `hosts` are an earlier process's, and no look-up has ended in this one.
    is_assumed: bool,
    failure: String,
    /// `None` while a look-up is under way.
    ask_from: Option<Instant>,
}

struct Answers {
    record: watch::Receiver<Record>,
    port: u16,
}

impl Names {
    fn new(look_up: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), known: Mutex::default() }
    }

    async fn connect(&self, address: &str, route: Route) -> io::Result<TcpStream> {
        let mut answers = self.ask(address)?;
        loop {
            let addresses = answers.addresses().await?;
            // A machine that has been given up may not even refuse.
            let connected = tokio::select! {
                connected = connect_to_any(&addresses, route) => connected,
                Some(()) = answers.leave_out(addresses[0].ip()) => continue,
            };
            if connected.is_ok() || answers.looked_up().await? == addresses {
                return connected;
            }
        }
    }

    fn known<'a>(&self, addresses: impl Iterator<Item = &'a str>) -> Hosts {
        let known = self.known.lock().expect("no holder panics");
        let entries = addresses.filter_map(|it| known.get_key_value(it.rsplit_once(':')?.0));
        let found =
            entries.map(|(name, (record, _))| (name.clone(), record.borrow().hosts.clone()));
        found.filter(|(_, hosts)| !hosts.is_empty()).collect()
    }

    fn assume(&self, hosts: Hosts) {
        let (mut known, now) = (self.known.lock().expect("no holder panics"), Instant::now());
        for (name, hosts) in hosts.into_iter().take(MAX_NAMES.saturating_sub(known.len())) {
            let record =
                Record { hosts, is_assumed: true, failure: String::new(), ask_from: Some(now) };
            known.entry(name).or_insert_with(|| (watch::Sender::new(record), now));
        }
    }

    fn is_unanswered(&self, address: &str) -> bool {
        let known = self.known.lock().expect("no holder panics");
        let entry = address.rsplit_once(':').and_then(|(host, _)| known.get(host));
        let record = entry.map(|(record, _)| record.borrow());
        record.is_some_and(|it| it.hosts.is_empty() && it.ask_from.is_none())
    }

    fn ask(&self, address: &str) -> io::Result<Answers> {
        let parts = address.rsplit_once(':').and_then(|it| Some((it.0, it.1.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| io::Error::other("invalid socket address"))?;
        let (mut known, now) = (self.known.lock().expect("no holder panics"), Instant::now());
        if known.len() >= MAX_NAMES && !known.contains_key(host) {
            let oldest = known.values().map(|(_, used)| *used).min();
            known.retain(|_, (_, used)| Some(*used) != oldest);
        }
        let unknown = || Record {
            hosts: Vec::new(),
            is_assumed: false,
            failure: String::new(),
            ask_from: Some(now),
        };
        let (record, used) =
            known.entry(host.into()).or_insert_with(|| (watch::Sender::new(unknown()), now));
        *used = now;
        if record.borrow().ask_from.is_some_and(|from| from <= now) {
            record.send_modify(|it| it.ask_from = None);
            let (look_up, host, answered) = (self.look_up.clone(), host.to_owned(), record.clone());
            // Not one of the runtime's few helper threads, which its disk work needs.
            let started = std::thread::Builder::new().name("look-up".into()).spawn(move || {
                let answer = look_up(&host);
                answered.send_modify(|it| it.take(answer));
            });
            if let Err(error) = started {
                record.send_modify(|it| it.take(Err(error)));
            }
        }
        Ok(Answers { record: record.subscribe(), port })
    }
}

impl Record {
    fn take(&mut self, answer: io::Result<Vec<IpAddr>>) {
        self.ask_from = Some(Instant::now() + ASK_AGAIN_AFTER);
        self.is_assumed = false;
        match answer {
            Ok(hosts) if hosts.is_empty() => self.failure = "the name has no address".into(),
            Ok(hosts) => self.hosts = families_in_turn(hosts),
            Err(error) => self.failure = error.to_string(),
        }
    }
}

/// A network may drop one family without a word.
fn families_in_turn(hosts: Vec<IpAddr>) -> Vec<IpAddr> {
    let (first, other): (Vec<_>, Vec<_>) =
        hosts.iter().partition(|host| host.is_ipv4() == hosts[0].is_ipv4());
    let turns = (0..hosts.len()).flat_map(|turn| [first.get(turn), other.get(turn)]);
    turns.flatten().copied().collect()
}

impl Answers {
    /// At least one. It waits only while none has ever been found.
    async fn addresses(&mut self) -> io::Result<Vec<SocketAddr>> {
        let record = self.record.wait_for(|it| !it.hosts.is_empty() || it.ask_from.is_some());
        let record = record.await.map_err(io::Error::other)?;
        if record.hosts.is_empty() {
            return Err(io::Error::other(record.failure.clone()));
        }
        Ok(record.hosts.iter().map(|&host| (host, self.port).into()).collect())
    }

    /// As [`Self::addresses`], but only once this process has asked for itself.
    async fn looked_up(&mut self) -> io::Result<Vec<SocketAddr>> {
        self.record.wait_for(|it| !it.is_assumed).await.map_err(io::Error::other)?;
        self.addresses().await
    }

    /// Returns once the name no longer means `host`.
    async fn leave_out(&mut self, host: IpAddr) -> Option<()> {
        self.record.wait_for(|it| !it.hosts.contains(&host)).await.map(drop).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::mpsc::{self, Sender};

    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;
    use crate::own_loopback;

    /// Only turns a hang into a failure.
    const PATIENCE: Duration = Duration::from_secs(60);

    /// Each look-up waits for its answer to be sent.
    fn names() -> (Names, Sender<io::Result<Ipv4Addr>>) {
        let (answers, sent) = mpsc::channel::<io::Result<Ipv4Addr>>();
        let sent = Mutex::new(sent);
        let look_up =
            move |_: &str| Ok(vec![sent.lock().unwrap().recv().map_err(io::Error::other)??.into()]);
        (Names::new(look_up), answers)
    }

    impl Names {
        async fn reached(&self, address: &str) -> IpAddr {
            let connected =
                timeout(PATIENCE, self.connect(address, Route::Wired)).await.expect("it waited");
            connected.unwrap().peer_addr().unwrap().ip()
        }
    }

    #[tokio::test]
    async fn a_known_name_waits_for_no_look_up_outlasts_a_failed_one_and_follows_a_new_answer() {
        let ((names, answers), old, new) = (names(), own_loopback(), own_loopback());
        let first = TcpListener::bind((old, 0)).await.unwrap();
        let port = first.local_addr().unwrap().port();
        let (_second, address) = (TcpListener::bind((new, port)).await, &format!("a:{port}"));
        answers.send(Ok(old)).unwrap();
        assert_eq!(names.reached(address).await, old);
        for (answer, then) in [(Err(io::Error::other("no server")), old), (Ok(new), new)] {
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
            for _ in 0..10 {
                assert_eq!(names.reached(address).await, old);
            }
            let mut record = names.ask(address).unwrap().record;
            answers.send(answer).unwrap();
            timeout(PATIENCE, record.changed()).await.unwrap().unwrap();
            assert_eq!(names.reached(address).await, then);
        }
    }

    #[tokio::test]
    async fn what_an_earlier_process_found_serves_while_no_name_server_answers() {
        let ((earlier, answers), (later, _silence), host) = (names(), names(), own_loopback());
        let server = TcpListener::bind((host, 0)).await.unwrap();
        let address = format!("a:{}", server.local_addr().unwrap().port());
        answers.send(Ok(host)).unwrap();
        earlier.reached(&address).await;
        later.assume(earlier.known([address.as_str()].into_iter()));
        assert_eq!(later.reached(&address).await, host);
        drop(later.ask("b:1"));
        assert_eq!([&address, "b:1"].map(|it| later.is_unanswered(it)), [false, true]);
    }

    #[tokio::test]
    async fn a_dial_that_an_old_address_refuses_waits_for_the_look_up() {
        let ((names, answers), old, new) = (names(), own_loopback(), own_loopback());
        let server = TcpListener::bind((new, 0)).await.unwrap();
        let port = server.local_addr().unwrap().port();
        names.assume([("a".into(), vec![old.into()])].into());
        let address = &format!("a:{port}");
        let (reached, ()) = tokio::join!(biased; names.reached(address), async {
            // By then the dial has met its own refusal.
            for _ in 0..10 {
                connect_to_any(&[(old, port).into()], Route::Wired).await.unwrap_err();
            }
            answers.send(Ok(new)).unwrap()
        });
        assert_eq!(reached, new);
    }

    #[tokio::test]
    async fn a_silent_address_gives_way_to_the_next_and_the_families_take_turns() {
        let (old, new) = (own_loopback(), own_loopback());
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((old, 0).into()).unwrap();
        let silent = socket.listen(0).unwrap();
        let port = silent.local_addr().unwrap().port();
        let _filler = TcpStream::connect((old, port)).await.unwrap();
        let _server = TcpListener::bind((new, port)).await;
        let names = Names::new(move |_| Ok(vec![old.into(), new.into()]));
        assert_eq!(names.reached(&format!("a:{port}")).await, new);
        let hosts = |text: &str| text.split(' ').map(|it| it.parse().unwrap()).collect();
        assert_eq!(families_in_turn(hosts("::1 ::2 ::3 0.0.0.1")), hosts("::1 0.0.0.1 ::2 ::3"));
    }

    #[tokio::test]
    async fn a_dial_to_a_silent_old_address_turns_to_the_new_one() {
        let ((names, answers), old, new) = (names(), own_loopback(), own_loopback());
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((old, 0).into()).unwrap();
        // With its backlog full, it answers nobody.
        let silent = socket.listen(0).unwrap();
        let port = silent.local_addr().unwrap().port();
        let (_server, address) = (TcpListener::bind((new, port)).await, &format!("a:{port}"));
        answers.send(Ok(old)).unwrap();
        let _filler = names.connect(address, Route::Wired).await.unwrap();
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
        let (reached, ()) = tokio::join!(biased; names.reached(address), async {
            answers.send(Ok(new)).unwrap()
        });
        assert_eq!(reached, new);
    }

    #[tokio::test]
    async fn an_answer_that_outlasts_its_dial_serves_the_next_and_a_failure_names_its_cause() {
        let ((names, answers), host) = (names(), own_loopback());
        let server = TcpListener::bind((host, 0)).await.unwrap();
        let address = &format!("a:{}", server.local_addr().unwrap().port());
        answers.send(Err(io::Error::other("no such name"))).unwrap();
        for (address, cause) in [("b:1", "no such name"), ("b", "invalid"), ("b:c", "invalid")] {
            assert!(
                names.connect(address, Route::Wired).await.unwrap_err().to_string().contains(cause)
            );
        }
        assert!(timeout(Duration::ZERO, names.connect(address, Route::Wired)).await.is_err());
        answers.send(Ok(host)).unwrap();
        assert_eq!(names.reached(address).await, host);
    }
}
