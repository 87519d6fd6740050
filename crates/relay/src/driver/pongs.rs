//! Idle phones' pings, which never reach the logic. There each would read the phone's records back
//! from the disk and wait for a commit, and a late pong would make the phone dial again.

use std::time::Duration;

use tallyfern_net::Reflex;
use tallyfern_wire::codec;
use tallyfern_wire::phone::{ToPhone, ToRelay};

/// Five round trips of the slowest link.
const IDLE_AFTER: Duration = Duration::from_secs(15);

pub fn idle_pongs() -> Reflex {
    let (ping, pong) = (codec::encode(&ToRelay::Ping), codec::encode(&ToPhone::Pong));
    Reflex { ping, pong, idle_after: IDLE_AFTER }
}
