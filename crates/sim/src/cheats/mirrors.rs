//! Forging what a relay tells a restored phone of its channel.

use tallyfern_channel::{Channel, State};
use tallyfern_wire::codec;

/// The host's mirror, with `other` in place of the other state of its update. Nobody signs that.
pub fn mirror_with(channel: &Channel, other: Option<State>) -> Vec<u8> {
    let agreed = channel.publishable().state.number;
    let old = channel.live_states().map(|it| it.state.clone()).find(|it| it.number != agreed);
    let (mut mirror, old) = (channel.mirror(), codec::encode(&old));
    // With no update under way, it ends in two empty options.
    let at = match old.len() {
        1 => mirror.len() - 2,
        len => mirror.windows(len).rposition(|it| it == old).expect("it is there"),
    };
    mirror.splice(at..at + old.len(), codec::encode(&other));
    mirror
}
