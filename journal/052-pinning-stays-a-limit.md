# Pinning is bounded, not removed

**Problem.** A tower's signature fixes only one input and its payout. Anyone who sees it can put it in a large
transaction at a low rate, and a replacement must pay all of that one's fee.

**Tested,** with a window of 32 blocks, a pin at 10 times the usual rate and a flood at 20:

| Pin | Flood | The victim |
| --- | --- | --- |
| 400 outputs | 64 blocks | Paid: a tower buys the pin out with its own coin |
| 20,000 outputs (a fee of 8.6 million) | None, or 12 blocks | Paid, by the pin itself |
| 20,000 outputs | 64 blocks | Robbed, by a thief with a miner's help |

A first version of the last case paid the victim. The thief's own second stage had evicted its pin.

**Options to remove it,** all judged on paper:

- Signatures over the whole transaction cannot be rewrapped, but need one for each fee level. At 64 bytes
  each, a plain record would pass its limit of 130 bytes with the second.
- Version 3 transactions (BIP 431) cap a pin at 11,000 virtual bytes. The chain would need that policy, and
  under a flood at 50 the buy-out is still 550,000, above what towers pay now (about 200,000).
- Towers could pay any price up to the output's value. A replaced pin costs its maker nothing, so a relay and
  its own phone could empty every tower's purse for free, and leave none for real victims.

**Chosen.** It stays a stated limit. The attacker must outbid the pin in every slot for the whole window, and
then pay the pin's fee to evict it or have a miner. For a penalty that is 1,800 blocks. A claim's window can be
5 blocks, so large payments near their expiry are the exposed ones.
