# Each opening attempt has its own revocation seed

Bug: relay-1 1, relay-2 5

**How it showed.** A stranger learnt the relay's secret for state 0 by a free splice, and showed it in a dropped attempt, or in the channel that followed a
void one. The relay stored that its disks were old, and served nobody for good.

**Cause.** All of a channel's keys followed from the relay's first coin, and a coin can go into several attempts.

**Fix.** Only the signing key follows from the coin. The revocation seed comes from a random value that each leader draws as it takes over, and moves on
for each attempt. A stored counter would not do, as old disks would repeat it. Phones' channels, splices and trunks all take their keys from one function.
The secrets of a channel that an older release stored prove nothing. It is known by its signing key, which follows from its seed.

**Tests.** `halts::`, and `the_secret_of_a_void_channel_halts_no_relay`.

**Cost.** An older channel is no proof of old disks until its next splice, nor an older trunk ever. Editions and the chain still are.

**Not chosen.** Believing an older channel's secret once it is open: its void sibling may have been buried, so nothing tells that it has none.

**Left.** If an older open channel has such a sibling, whoever holds both can punish the relay's current commitment. That takes a deep reorg before the upgrade.
