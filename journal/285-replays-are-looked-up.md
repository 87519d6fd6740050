# A replayed letter is looked up in the history

**Problem.** A wallet keeps no finished payment in memory, so a relay that offered one again and paid it had it shown twice. Journal 266
covered only a punished channel.

| option | result |
| --- | --- |
| Keep the hashes in the account until their expiry | Not built. The account is written whole at each turn, and a till's would grow to megabytes. |
| Load them at each start | Not built. Each command would decrypt the history. |
| The driver looks up each new letter between `handle` and `poll` | Chosen. The file has an index of keyed digests, filled at the upgrade and at a handover. |

It covers letters in a session, and those for a lock on chain. The rule for punished channels is gone, so a claim that lapsed in one can be
paid again. So is the checker's excuse for a second *received* after a payee's own breach.

A letter is still taken if a reorg has undone the channel or close that paid it, since declining could lose the money.
A wallet restored from its words has no history to look in. The lab's fleet keeps none, and its relays replay nothing.
