# A payment after a sleep was dated too early

Found by a tester of the clients (clients4-4), with a simulated sleep.

**How it showed.** An app's phone slept for 8 hours, and its next offline `pay` was dated 8 hours early.

**Cause.** The wallet's clock stops in a sleep, and was set again only under coverage.

**Fix.** An offline turn sets it too, as opening the wallet would.

**Test.** `what_is_stored_offline_after_a_suspension`.

**Costs.** None.
