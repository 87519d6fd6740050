//! Up to 0.4.0, all attempts to fund a channel from one coin had the same secrets.

use tallyfern_channel::ChannelKeys;

/// Whether another channel may have revealed a secret of `keys`. Only one that `stands` (is open and
/// funded) reveals any, and a second can open only once a reorg has `undone` the first.
pub(crate) fn may_share_secrets<'a>(
    keys: &ChannelKeys,
    stands: bool,
    mut undone: impl Iterator<Item = &'a ChannelKeys>,
) -> bool {
    let is_same = |other: &ChannelKeys| {
        other.is_signer_from_seed() && other.signing_secret() == keys.signing_secret()
    };
    keys.is_signer_from_seed() && (!stands || undone.any(is_same))
}
