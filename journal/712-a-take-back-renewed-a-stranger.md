# A take-back let a stranger past the loss bound

Bug: new, in [748](748-take-backs-and-honest-phones.md)

**How it showed.** Past the bound, a stranger let a top-up lapse. It beat its relay's commitment with a revoked state, burned a claim lock's budget, and still got another channel.
It could do that for each splice that it is allowed in a day.

**Cause.** The phone kept its place from the moment that the relay chose to close, whatever that close then cost.

**Fix.** The account names the channel. Its phone keeps its place once that close is final, and only if it was of a live state with no lock.
Taking the place away afterwards would have come too late, as a stranger can ask while the commitment waits.

A phone whose channel had lasted a day also no longer has its opening counted as a loss when that channel is taken back. That has no test.

**Tests.** `a_take_back_earns_another_channel_only_once`, `beats_a_take_back_with_a_revoked_state`.

**Cost.** Past the bound, an honest phone of under a day that is taken back with a payment in flight must ask another relay. An account has a byte more, and a tag during a take-back.
