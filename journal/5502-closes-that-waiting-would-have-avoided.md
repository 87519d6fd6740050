# Closes that waiting would have avoided

An independent test of deadlines found WAIT-8: a relay that was down for two minutes across a cutoff closed 9 of 24 awake payees' channels. K29 and K30 are the same close, after a slow relay or a burst of blocks.

**Cause.** One height was both the last for beginning a claim and the one for closing over it. And a relay that came back met its deadlines before any phone could dial it.

**Fix.** The payee's deadline is 30 blocks later, at X - 1,145. They come out of the 46 for removing the trunk lock, which needs no transaction. A relay begins no claim later than before.
If the deadline fell in the relay's own outage, it waits 15 blocks from its return. The payee then cancels, or reveals what its towers have. Each deadline waits once, so a relay that keeps failing still closes.

No cutoff moves. A draft whose phone is silent goes void when it did before, so its refund comes no later. Since journal 5971, so does one whose phone is heard. A published lock still times out at X - 230, unless its commitment takes over 15 blocks to confirm.

**Cost.** After a long outage, a close over a payee that has truly gone comes 30 s later. Short margins have no blocks to spare, and get neither wait.

Tests: `flows/waits/respites.rs`. They replace `its_relay_is_down_across_the_cutoff`, which had short margins, so that its outage outlasted the expiry.
