//! Keeping a link to each of some relays.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyfern_net::{Dial, Limits, LinkId, Switchboard};
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::directory::RelayEntry;

/// Afterwards `links` has one link to each of the `wanted`, and no other.
pub(crate) fn dial_only(
    switchboard: &Switchboard,
    (own_key, hello): (&Arc<DhKey>, &[u8]),
    wanted: &[&RelayEntry],
    links: &mut BTreeMap<LinkId, RelayEntry>,
) {
    for (link, _) in links.extract_if(.., |_, it| !wanted.contains(&&*it)) {
        switchboard.stop_dialling(link);
    }
    for &relay in wanted {
        if links.values().all(|it| it != relay) {
            let dial = Dial {
                addresses: relay.addresses.clone(),
                own_key: own_key.clone(),
                peer_key: relay.link_key,
                hello: hello.into(),
                limits: Limits::servers(),
            };
            links.insert(switchboard.keep_dialling(dial), relay.clone());
        }
    }
}
