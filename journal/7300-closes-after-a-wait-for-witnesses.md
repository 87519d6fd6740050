# Closes after a wait for witnesses

Ten of 20,000 simulated runs closed a trunk unexpectedly. In each of the seven that were traced, the relays had restarted whole while most towers were down, and so served nobody (journal 6410).

**Causes.** A relay counted itself as back once it had read the chain, though it still turned every phone away. So it resolved to close on an awake payee that it had refused.
And two relays that came back together closed their trunk at once, over a lock that a few round trips would have ended.

**Fix.** The wait is part of the outage, also across further restarts, so a payee gets the 15 blocks of journal 5502 after it.
If a relay was out from a lock's trunk close until its expiry, it gives a linked peer 25 blocks. No deadline is then left to meet.
A first version also waited for a peer that was down. That refunded a payment which a close would have delivered, as `reads_to_the_tip_before_it_refunds` showed.

**What must still close.** A relay that is back before the expiry closes at once, as a wait would come out of the margins that its money depends on. So does the peer of a relay that still waits.

**Rejected by argument.** Serving the trunk during the wait: old disks would give back a lock whose payee has been paid.
Asking only the witnesses that had the disks' last edition: they can be just those that went down at the backup.

**The check.** Two of the seven runs close no trunk any more. The other five still do. An excuse for them in the judge was written and taken out again, as 0.7.0 did not have this wait.

**Cost.** After a wait across a claim's deadline, the close on a payee that has gone comes 30 s later, as does the refund of its draft.

**Tests.** `keeps_its_channel_while_its_relay_awaits_its_witnesses` and `relays_that_are_both_out_past_an_expiry_keep_their_trunk` fail without the fix.
`though_no_tower_runs_from_its_reveal_to_its_deadline` is an older close that this work found, and is expected to fail.
