# A far chain was dialled anew for every read

Found by a tester of the core, on real processes.

**How it showed.** At a round trip of 0.75 s to the chain, one failover or reset stopped a relay's payments for good.

**Cause.** A read of the tip had 2 s, in which a new link needs three round trips. The timeout dropped the link, so every read began cold.

**Fix.** A new link has 4 s of its own. The relay still gives a read up after 2 s, and dates a late answer from when it asked, so no older tip counts as fresh.

**Test.** `the_tip_is_read_though_a_new_link`. The tester's runs with a kill and with a reset now miss no payment.

**Still open.** A follower's probe keeps its 2 s for all three round trips, so one that is over 0.66 s from the chain is no heir. By reading, a kinder probe would send the lead round in a circle on slower links, as each new leader needs longer for its first tip than a hand-over takes.

**Costs.** A dial that hangs is repeated after 4 s, not 2.
