//! The keys of the relay's side of each channel.

use bitcoin::OutPoint;
use tallyfern_channel::ChannelKeys;
use tallyfern_wire::codec;
use tallyfern_wire::crypto::Secret;

use crate::config::Settings;

/// The keys that spend a relay's side of the channel whose funding spends `first_input` as the
/// relay's first. They follow from the chain, so they outlast its records (R24). They cannot revoke.
pub fn channel_keys(seed: &Secret, first_input: OutPoint) -> ChannelKeys {
    let root = seed.derive("channel seed", &[&codec::encode(&first_input)]);
    ChannelKeys::without_seed(ChannelKeys::new(root).signing_secret())
}

pub(crate) struct Seeds {
    /// Drawn at `take_over`, and moved on by each attempt to open a channel.
    chance: Secret,
}

impl Seeds {
    pub fn new(chance: Secret) -> Self {
        Self { chance }
    }

    /// A coin can go into many attempts, and after a reorg into a second channel. So each has a
    /// revocation seed of its own, which comes from chance: old disks would repeat a counter.
    pub fn draw_keys(&mut self, first_input: OutPoint, settings: &Settings) -> ChannelKeys {
        self.chance = self.chance.derive("next attempt", &[]);
        let seed = &settings.seed;
        let signing_secret = channel_keys(seed, first_input).signing_secret();
        let context: [&[u8]; 2] = [&self.chance.0, &signing_secret.0];
        ChannelKeys::with_signer(seed.derive("revocation seed", &context), signing_secret)
    }
}
