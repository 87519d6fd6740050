# The relay replicates records, not commands

**Partly overturned** by [3020](3020-stored-indexes.md).

## Problem

Three replicas must agree, and signatures are most of a relay's work.

## Options

1. Replicate inputs and run the logic on every replica. Failover needs no loading, but all three
   verify every signature, and the logic must stay deterministic across releases. Not built.
2. **Chosen.** The leader runs the logic on tables in memory, and each turn's changed records become
   one Raft batch. The turn's outputs wait for that batch (R7). Followers only store bytes. A new
   leader scans the tables and rebuilds its indexes.

Queues are not stored. The outbox, the trunk wishes and a greeting are all derived from the records
whenever a link starts, so there is no second copy to fall out of step, and a lost link needs no
special handling.

## Presumed delivery

The payer's relay deletes a delivered payment without waiting for the payee's relay to confirm, and
answers *delivered* for a claim that it has no record of. That saves a message and a write for each
payment. It is sound because the only other ending of a claimed payment is a refund in doubt, whose
record stays until the payee's relay has stored the refund token. Tracing this showed that the
payee's relay must store that verdict even if its phone has not revealed yet.

## A departure from the first rules

R3 first said that only the chain decides a trunk lock once the trunk is closing. A preimage that
arrives by message before the refund is recorded now counts too. The repayment that R3 needs anyway
keeps the payee's relay whole, and the payment is delivered instead of refunded and handed back.
