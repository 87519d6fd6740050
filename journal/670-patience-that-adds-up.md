# Patience with a dead relay adds up over wakes

Bug: commands 2 and 3

**How it showed.** With its relay dead, `new`, `deposit` after `leave`, and `sync` after a close never went to another relay.

**Cause.** The 20 s counted within one time online, and a command gave up after 3 s. For a first channel they began only once the relay had answered.

**Fix.** A wallet that wants a channel from a silent relay asks the chain. Each answer adds the time since the last, up to 4 s, to a sum in the account.
At 20 s it moves. Any answer of the relay clears the sum. With no answer from the chain nothing counts, so a phone with no network stays,
which now also holds for a restored one. A command waits for the move, within its `--wait`.

**Tests.** In `dead_relays`: `plain_syncs_leave_…`, `a_new_wallet_leaves_…`, `short_wakes_add_up_…`, `one_new_is_enough_…` and `a_wallet_that_reaches_nobody_…`.

**Cost.** Version 5 of the account. While the relay is silent, a question to the chain and a write each half block. Such a command takes 20 s, not 3.

**Left.** A relay that answers, and gives no channel, is still timed within one wake: adding that up would move a phone whose wakes are too short for any opening.
