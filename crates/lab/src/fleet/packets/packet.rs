//! IPv4 packets, as far as a link must understand them.

use std::net::Ipv4Addr;

use etherparse::{Ipv4Header, NetHeaders, PacketHeaders, TcpHeader, TransportHeader};

/// A whole TCP segment or UDP datagram.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Packet {
    ip: Ipv4Header,
    transport: TransportHeader,
    payload: Vec<u8>,
}

impl Packet {
    /// `None` for ICMP and fragments, which many mobile networks drop too.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let PacketHeaders { net, transport, payload, .. } =
            PacketHeaders::from_ip_slice(bytes).ok()?;
        let (NetHeaders::Ipv4(ip, _), transport) = (net?, transport?) else { return None };
        matches!(transport, TransportHeader::Tcp(_) | TransportHeader::Udp(_)).then(|| Self {
            ip,
            transport,
            payload: payload.slice().into(),
        })
    }

    pub fn destination(&self) -> Ipv4Addr {
        self.ip.destination.into()
    }

    /// With its IP header.
    pub fn size(&self) -> u16 {
        self.ip.total_len
    }

    pub fn is_udp(&self) -> bool {
        self.tcp().is_none()
    }

    /// A reset that takes this segment's place.
    pub fn reset_onward(&self) -> Option<Self> {
        let tcp = self.tcp()?;
        Some(self.reset(tcp.source_port, tcp.destination_port, tcp.sequence_number))
    }

    /// The reset with which a host answers a segment of a connection that it does not know.
    pub fn reset_back(&self) -> Option<Self> {
        let tcp = self.tcp().filter(|tcp| tcp.ack && !tcp.rst)?;
        Some(self.reset(tcp.destination_port, tcp.source_port, tcp.acknowledgment_number))
    }

    pub fn into_bytes(self, source: Ipv4Addr, destination: Ipv4Addr) -> Vec<u8> {
        let Self { mut ip, mut transport, payload } = self;
        (ip.source, ip.destination) = (source.octets(), destination.octets());
        transport.update_checksum_ipv4(&ip, &payload).expect("it fitted a packet before");
        let mut bytes = Vec::with_capacity(ip.total_len.into());
        ip.write(&mut bytes).and(transport.write(&mut bytes)).expect("a vector takes it");
        bytes.extend(payload);
        bytes
    }

    fn tcp(&self) -> Option<&TcpHeader> {
        if let TransportHeader::Tcp(tcp) = &self.transport { Some(tcp) } else { None }
    }

    fn reset(&self, from_port: u16, to_port: u16, sequence: u32) -> Self {
        let tcp = TcpHeader { rst: true, ..TcpHeader::new(from_port, to_port, sequence, 0) };
        let mut ip = self.ip.clone();
        ip.set_payload_len(tcp.header_len()).expect("a header fits a packet");
        Self { ip, transport: TransportHeader::Tcp(tcp), payload: Vec::new() }
    }
}
