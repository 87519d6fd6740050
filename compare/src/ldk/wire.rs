//! LDK's messages, encoded by their sender and decoded by their receiver.

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::{ChannelMessageHandler, MessageSendEvent};
use lightning::util::ser::{LengthReadable, Writeable};

use super::node::Node;

/// The message's type, and BOLT 8's length and two tags.
const OVERHEAD_BYTES: usize = 2 + 2 + 2 * 16;

type Handler = Box<dyn FnOnce(&Node, PublicKey)>;

pub struct Message {
    pub to: PublicKey,
    pub bytes: usize,
    /// Takes the receiver and the sender's id.
    pub deliver: Handler,
}

fn message<M: Writeable + LengthReadable + 'static>(
    to: PublicKey,
    message: &M,
    handle: fn(&Node, PublicKey, M),
) -> Message {
    let encoded = message.encode();
    let bytes = encoded.len() + OVERHEAD_BYTES;
    let deliver = move |node: &Node, from| {
        let decoded = M::read_from_fixed_length_buffer(&mut &encoded[..]);
        handle(node, from, decoded.expect("LDK reads what it wrote"));
    };
    Message { to, bytes, deliver: Box::new(deliver) }
}

/// Panics at anything that an opening or a good payment does not send.
pub fn encode(event: MessageSendEvent) -> Vec<Message> {
    use MessageSendEvent::*;
    macro_rules! by_reference {
        ($to:expr, $message:expr, $handler:ident) => {
            message($to, $message, |node, from, it| node.manager.$handler(from, &it))
        };
    }
    vec![match event {
        SendOpenChannel { node_id, msg } => by_reference!(node_id, &msg, handle_open_channel),
        SendAcceptChannel { node_id, msg } => by_reference!(node_id, &msg, handle_accept_channel),
        SendFundingCreated { node_id, msg } => by_reference!(node_id, &msg, handle_funding_created),
        SendFundingSigned { node_id, msg } => by_reference!(node_id, &msg, handle_funding_signed),
        SendChannelReady { node_id, msg } => by_reference!(node_id, &msg, handle_channel_ready),
        SendChannelUpdate { node_id, msg } => by_reference!(node_id, &msg, handle_channel_update),
        SendRevokeAndACK { node_id, msg } => by_reference!(node_id, &msg, handle_revoke_and_ack),
        UpdateHTLCs { node_id, updates, .. } => {
            assert!(updates.update_fail_htlcs.is_empty(), "a payment failed");
            let adds = updates.update_add_htlcs.iter();
            let adds = adds.map(|it| by_reference!(node_id, it, handle_update_add_htlc));
            let fulfils = updates.update_fulfill_htlcs.iter().map(|it| {
                message(node_id, it, |node, from, it| {
                    node.manager.handle_update_fulfill_htlc(from, it)
                })
            });
            let signed = updates.commitment_signed.iter();
            let signed = signed.map(|it| by_reference!(node_id, it, handle_commitment_signed));
            return adds.chain(fulfils).chain(signed).collect();
        }
        other => panic!("unexpected: {other:?}"),
    }]
}
