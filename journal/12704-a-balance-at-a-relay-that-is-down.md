# A balance at a relay that is down

**Found by** a review of the fixes to passes. It is still open.

**How it shows.** A relay reports the balance of a wallet that has asked another relay for a channel. It then fails, and the channel closes on chain. The wallet's new relay counts the reported balance, so the close's payout stays outside the new channel, and payments to her are refunded. She can withdraw all of it.

**When.** A relay counts a channel only until it begins to close, and reports only on a fresh tip. One phone asks elsewhere only after its close is on chain. So it takes a second copy, as after a restore, or a relay that fails within a block of such a report.

**What was weighed.**

| Idea | Why not |
| --- | --- |
| Take the phone's word that the channel has closed | A modified app then holds its limit at each relay |
| Drop the balance once its relay has been silent for a while | Likewise in each outage of a relay, though the channel is open |
| The home watches for a commitment that spends the old funding | Sound, and not built. A relay reads only new blocks, so it misses a close from before the report, and so does the next home |

What would end it: the report names the funding, and the registrar asks the chain whether a commitment has spent that.

**The test** `a_balance_counts_no_more_once_its_channel_has_closed_while_its_relay_is_down` is expected to fail.
