# A claim that a second restore lost

**Problem.** Seed 14080445 had a relay lose 2. The twin in that run played no part. A lock held three payments, and the relay died
before their receipts came. A restored wallet showed two as received, and the relay dropped their letters. The third stayed pending.
After a second restore its letter alone could not show that the lock paid in full, so the wallet left it out and never showed its end.
The money was where it should be. The statement was missing.

| option | result |
| --- | --- |
| The relay keeps a lock's letters until all are shown | Not built. Each restore would show them again. |
| Believe a letter if its lock was claimed on chain | Not built. A payer can write a second letter with the same hash. |
| Leave an ordinary receipt after the close | Not built. It says that the next state has the money, which a reorg could make false. |
| A receipt that says only that the lock paid this amount in full | Chosen. The chain must still prove the rest. |

**Found on the way.** The second row held for ordinary receipts too, as their MAC left the amount out. A payer and a relay could have a
restored wallet show 600,000 as received for a claim of 200,000. Receipts now name the amount. Those of 0.3.0 are still believed,
or its pending payments would be lost, so the lie stays possible for payments that 0.3.0 claimed.

**Still open,** from reading. If a restored wallet hears one payment of a lock lapse before it has read the claim on chain, and is
lost again before it has, it has left no receipt for the others.
