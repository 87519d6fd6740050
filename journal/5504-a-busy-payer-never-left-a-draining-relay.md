# A busy payer never leaves a draining relay

**Partly overturned** by [9421](9421-where-new-phones-go.md), which ends it.

An independent test of the operator's tools found OP11. A friendly close needs a channel with no hold, and a payer that pays at each wake always has one. It is still open.

**Tried, in a8c57d95.** A phone that had just locked a hold asked to leave all the same, and the draining relay published its commitment. The payer then moved.
But a drain under load had a forced close, with its fees and penalty window, and `a_deployed_relay_is_replaced_while_its_phones_pay` failed. That is worse than the bug, so it was undone.

**Not tried.** Keeping new payments queued could stop them for a day. A splice that takes the balance out and leaves the holds needs a wallet with two open channels.

Test, expected to fail: `a_payer_that_always_has_a_payment_under_way_leaves_a_draining_relay`.
