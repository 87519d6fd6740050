//! Four LDK nodes in a line.

mod node;
mod wire;

use std::cell::RefCell;

use bitcoin::block::{Header, Version};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, Block, Transaction, TxMerkleNode, TxOut, absolute, transaction};
use lightning::chain::Listen;
use lightning::events::{Event, EventsProvider};
use lightning::ln::channelmanager::{PaymentId, RecipientOnionFields};
use lightning::ln::msgs::{BaseMessageHandler, Init};
use lightning::routing::router::{self, Route, RouteHop};

use crate::Path;
use crate::meter::{Meter, Party};
use node::Node;

const CAPACITY_SAT: u64 = 16_000_000;
const CONFIRMATIONS: u32 = 6;
/// LDK's defaults.
const RELAY_FEE_MSAT: u64 = 1000;
const EXPIRY_GAP_BLOCKS: u32 = 72;
const INVOICE_LIFETIME_S: u32 = 3600;

pub struct Network {
    /// In the order of `Party::PATH`.
    nodes: [Node; 4],
    hops: Vec<RouteHop>,
    fundings: Vec<Transaction>,
    /// The hashes that the payer shows as sent, and those that the payee shows as claimed.
    sent: Vec<([u8; 32], u64)>,
    claimed: Vec<([u8; 32], u64)>,
}

impl Network {
    pub fn new() -> Self {
        let (hops, fundings, sent, claimed) = Default::default();
        let mut network =
            Self { nodes: [1, 2, 3, 4].map(Node::new), hops, fundings, sent, claimed };
        for [from, to] in network.nodes.array_windows() {
            for (own, other, inbound) in [(from, to, false), (to, from, true)] {
                let features = other.manager.init_features();
                let init = Init { features, networks: None, remote_network_address: None };
                own.manager.peer_connected(other.id, &init, inbound).expect("they are alike");
            }
            let opened = from.manager.create_channel(to.id, CAPACITY_SAT, 0, 0, None, None);
            opened.expect("the peer is connected");
        }
        network.run(&mut Meter::default());
        network.confirm_fundings();
        network.run(&mut Meter::default());
        network.hops = network.nodes.array_windows().map(|[from, to]| hop(from, to)).collect();
        network
    }

    fn confirm_fundings(&mut self) {
        let genesis = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
        let mut header = genesis.header;
        for height in 1..=CONFIRMATIONS {
            header = Header {
                version: Version::TWO,
                prev_blockhash: header.block_hash(),
                merkle_root: TxMerkleNode::all_zeros(),
                ..header
            };
            let block = Block { header, txdata: std::mem::take(&mut self.fundings) };
            for node in &self.nodes {
                node.monitor.block_connected(&block, height);
                node.manager.block_connected(&block, height);
            }
        }
    }

    /// Until nobody has anything to say. A node takes all its messages before its next turn, which
    /// lets it batch as much as it can.
    fn run(&mut self, meter: &mut Meter) {
        let mut waiting = vec![true; self.nodes.len()];
        while let Some(at) = waiting.iter().position(|&it| it) {
            waiting[at] = false;
            let sender = Party::PATH[at];
            for message in meter.charge(sender, || self.turn(at)) {
                let to = self.nodes.iter().position(|it| it.id == message.to).expect("a peer");
                meter.carry([sender, Party::PATH[to]], message.bytes);
                let (node, from) = (&self.nodes[to], self.nodes[at].id);
                meter.charge(Party::PATH[to], || (message.deliver)(node, from));
                waiting[to] = true;
            }
        }
    }

    fn turn(&mut self, at: usize) -> Vec<wire::Message> {
        let mut messages = Vec::new();
        loop {
            let (manager, events) = (&self.nodes[at].manager, RefCell::new(Vec::new()));
            if manager.needs_pending_htlc_processing() {
                manager.process_pending_htlc_forwards();
            }
            manager.process_pending_events(&|event| {
                events.borrow_mut().push(event);
                Ok(())
            });
            let events = events.into_inner();
            if events.is_empty() {
                messages.extend(
                    manager.get_and_clear_pending_msg_events().into_iter().flat_map(wire::encode),
                );
                if !manager.needs_pending_htlc_processing() {
                    return messages;
                }
            }
            events.into_iter().for_each(|event| self.on_event(at, event));
        }
    }

    fn on_event(&mut self, at: usize, event: Event) {
        let manager = &self.nodes[at].manager;
        match event {
            Event::FundingGenerationReady {
                temporary_channel_id,
                counterparty_node_id,
                output_script,
                ..
            } => {
                let value = Amount::from_sat(CAPACITY_SAT);
                let funding = Transaction {
                    version: transaction::Version::TWO,
                    lock_time: absolute::LockTime::ZERO,
                    input: Vec::new(),
                    output: vec![TxOut { value, script_pubkey: output_script }],
                };
                self.fundings.push(funding.clone());
                manager
                    .funding_transaction_generated(
                        temporary_channel_id,
                        counterparty_node_id,
                        funding,
                    )
                    .expect("it pays the script");
            }
            Event::PaymentClaimable { purpose, .. } => {
                manager.claim_funds(purpose.preimage().expect("the payee made the invoice"));
            }
            Event::PaymentClaimed { payment_hash, amount_msat, .. } => {
                self.claimed.push((payment_hash.0, amount_msat));
            }
            Event::PaymentSent { payment_hash, amount_msat, .. } => {
                self.sent.push((payment_hash.0, amount_msat.unwrap_or(0)));
            }
            Event::ChannelPending { .. }
            | Event::ChannelReady { .. }
            | Event::PaymentForwarded { .. }
            | Event::PaymentPathSuccessful { .. } => {}
            other => panic!("unexpected: {other:?}"),
        }
    }
}

fn hop(from: &Node, to: &Node) -> RouteHop {
    let mut channels = from.manager.list_usable_channels().into_iter();
    let channel = channels.find(|it| it.counterparty.node_id == to.id).expect("it is open");
    RouteHop {
        pubkey: to.id,
        node_features: to.manager.node_features(),
        short_channel_id: channel.get_outbound_payment_scid().expect("it is confirmed"),
        channel_features: to.manager.channel_features(),
        fee_msat: RELAY_FEE_MSAT,
        cltv_expiry_delta: EXPIRY_GAP_BLOCKS,
        maybe_announced_channel: false,
    }
}

impl Path for Network {
    fn pay(&mut self, amounts: &[u64], meter: &mut Meter) {
        let [payer, _, _, payee] = &self.nodes;
        let mut orders = Vec::new();
        for amount_msat in amounts.iter().map(|amount| amount * 1000) {
            let invoice = meter.charge(Party::Payee, || {
                payee.manager.create_inbound_payment(Some(amount_msat), INVOICE_LIFETIME_S, None)
            });
            let (hash, secret) = invoice.expect("the amount is in range");
            let mut hops = self.hops.clone();
            hops[2].fee_msat = amount_msat;
            let paths = vec![router::Path { hops, blinded_tail: None }];
            let (route, onion) =
                (Route { paths, route_params: None }, RecipientOnionFields::secret_only(secret));
            let sending = meter.charge(Party::Payer, || {
                payer.manager.send_payment_with_route(route, hash, onion, PaymentId(hash.0))
            });
            sending.expect("the route is usable");
            orders.push((hash.0, amount_msat));
        }
        self.run(meter);
        for (node, party) in self.nodes.iter().zip(Party::PATH) {
            meter.charge(party, || node.store_manager());
            let is_clear = node.manager.list_channels().iter().all(|it| {
                it.pending_inbound_htlcs.is_empty() && it.pending_outbound_htlcs.is_empty()
            });
            assert!(is_clear, "{party:?} has a lock left");
        }
        orders.sort();
        for shown in [&mut self.sent, &mut self.claimed] {
            shown.sort();
            assert_eq!(std::mem::take(shown), orders, "both ends show each payment once");
        }
    }
}
