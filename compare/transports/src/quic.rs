//! QUIC, with every advantage: the phone knows the leader, holds a ticket for 0-RTT unless `-cold`,
//! and proves no key of its own. With `-copies`, both ends repeat each flight on a new stream, at
//! the times at which our datagrams are repeated.

use std::sync::Arc;

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{AckFrequencyConfig, ClientConfig, Connection, Endpoint, TransportConfig};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::server::ServerSessionMemoryCache;
use tokio::task::JoinSet;

use super::*;

/// Shares the leader's tickets, so that its CPU is not counted.
const TICKET_OFFICE: &str = "127.0.0.2:7009";
const SLOW: Duration = Duration::from_millis(900);

fn transport(initial_rtt: Duration) -> Arc<TransportConfig> {
    let (mut transport, mut acks) = (TransportConfig::default(), AckFrequencyConfig::default());
    acks.ack_eliciting_threshold(0u8.into()).max_ack_delay(Some(Duration::from_millis(5)));
    transport.initial_rtt(initial_rtt).mtu_discovery_config(None).ack_frequency_config(Some(acks));
    transport.enable_segmentation_offload(false).datagram_receive_buffer_size(None);
    transport.max_concurrent_bidi_streams(0u8.into()).max_concurrent_uni_streams(64u8.into());
    Arc::new(transport)
}

/// Until it is dropped, or a sending is acknowledged.
async fn say(connection: Connection, turn: u8, bytes: Vec<u8>, copies: bool) {
    let mut sendings = JoinSet::new();
    for after_ms in [0, 100, 400, 500, 800].into_iter().take(if copies { 5 } else { 1 }) {
        let (connection, bytes) = (connection.clone(), [&[turn], &bytes[..]].concat());
        sendings.spawn(async move {
            if after_ms > 0 {
                sleep(Duration::from_millis(after_ms)).await;
            }
            let mut stream = connection.open_uni().await.ok()?;
            stream.write_all(&bytes).await.ok()?;
            stream.finish().ok()?;
            stream.stopped().await.ok()
        });
    }
    sendings.join_next().await;
}

/// The first whole sending of flight `turn`.
async fn hear(connection: &Connection, turn: u8) -> Option<Vec<u8>> {
    let mut readings = JoinSet::new();
    loop {
        tokio::select! {
            stream = connection.accept_uni() => {
                let mut stream = stream.ok()?;
                readings.spawn(async move { stream.read_to_end(65_536).await });
            }
            Some(Ok(Ok(bytes))) = readings.join_next() => if bytes.first() == Some(&turn) {
                return Some(bytes[1..].to_vec());
            },
        }
    }
}

async fn serve(config: quinn::ServerConfig, address: &str, copies: bool, service: Duration) {
    let endpoint = Endpoint::server(config, address.parse().unwrap()).unwrap();
    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(async move {
            let (connection, _) = incoming.accept().ok()?.into_0rtt().ok()?;
            let mut saying = JoinSet::new();
            for turn in 0.. {
                let question = hear(&connection, turn).await?;
                saying.abort_all();
                sleep(service).await;
                saying.spawn(say(
                    connection.clone(),
                    turn,
                    answer(&question),
                    copies && question[2] == 0,
                ));
            }
            Some(())
        });
    }
}

pub struct Client {
    endpoint: Endpoint,
    certificate: CertificateDer<'static>,
    initial_rtt: Duration,
    is_cold: bool,
    copies: bool,
}

pub fn start(
    style: &str,
    initial_rtt: Duration,
) -> (super::Client, mpsc::Sender<oneshot::Sender<Duration>>) {
    let (is_cold, copies) = (style.contains("cold"), style.contains("copies"));
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let names = rcgen::CertificateParams::new(vec!["relay".into()]).unwrap();
    let certificate = names.self_signed(&pair).unwrap().der().clone();
    let key = PrivatePkcs8KeyDer::from(pair.serialize_der());
    let tls = rustls::ServerConfig::builder().with_no_client_auth();
    let mut tls = tls.with_single_cert(vec![certificate.clone()], key.into()).unwrap();
    (tls.max_early_data_size, tls.send_tls13_tickets) = (u32::MAX, 1);
    tls.session_storage = ServerSessionMemoryCache::new(200_000);
    let mut config =
        quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).unwrap()));
    config.transport_config(transport(initial_rtt));
    let office = config.clone();
    on_own_thread(move || serve(office, TICKET_OFFICE, false, Duration::ZERO));
    let leader = on_own_thread(move || serve(config, LEADER, copies, SERVICE));
    let endpoint = Endpoint::client("0.0.0.0:0".parse().unwrap()).unwrap();
    (super::Client::Quic(Client { endpoint, certificate, initial_rtt, is_cold, copies }), leader)
}

impl Client {
    pub async fn prepare(&self) -> ClientConfig {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(self.certificate.clone()).unwrap();
        let mut tls =
            rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        tls.enable_early_data = true;
        let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        if !self.is_cold {
            let office = TICKET_OFFICE.parse().unwrap();
            self.visit(config.clone(), office, SLOW, [(9, 9); 3]).await.unwrap();
        }
        config
    }

    pub async fn visit(
        &self,
        mut config: ClientConfig,
        server: SocketAddr,
        round_trip: Duration,
        wake: Wake,
    ) -> Option<()> {
        let is_slow = round_trip >= SLOW;
        config.transport_config(transport(if is_slow { round_trip } else { self.initial_rtt }));
        let connection = match self.endpoint.connect_with(config, server, "relay").ok()?.into_0rtt()
        {
            Ok((early, _)) => early,
            Err(connecting) => connecting.await.ok()?,
        };
        for (turn, sizes) in (0..).zip(wake) {
            let (mut bytes, mut saying) = (question(sizes), JoinSet::new());
            bytes[2] = is_slow.into();
            saying.spawn(say(connection.clone(), turn, bytes, self.copies && !is_slow));
            hear(&connection, turn).await?;
        }
        connection.close(0u8.into(), b"");
        Some(())
    }
}
