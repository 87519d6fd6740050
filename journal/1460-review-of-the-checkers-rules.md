# A review of four rules of the checkers

| Rule | Found | Now |
| --- | --- | --- |
| P8: a close over a void coin is broken, with only the docs for an excuse | Right. But `promises.md` still listed it as a cause, and a later close of the same phone hid it from the count of mass closes | Both mended. `tallyfern-check` is right to call it needless |
| P8: any close passed once a payment's deadline had come | Two planted lies passed: a close with no lock on a sleeper, and one on a payee that was paid | A lock on chain must add up from that payment and others of the payee's. With none, the payment is unpaid and the payee has just come back (R27). A trunk's close must follow its outage |
| `tallyfern-check`: a delay of 1 s is a cut link, or of 2 s for a breach | Towers watch through 5 s since [1100](1100-a-slow-link-stopped-the-watch.md). The excuse hid a bug, below | 5 s for both. The lab's audit keeps 1 s |
| `tallyfern-check`: outputs of at most 58 count as fees | No fee rate can spend them, so the limit stays. But [784](784-review-of-the-checkers-excuses.md) left out only another phone's commitment, and holds lie in its split | The split too: `the_tiny_holds_in_the_split_of_another` |
| `poor-relay` took no room back | Its sleepers had a balance | They spend it first. Six seeds each had two take-backs, which count as broken with the docs for an excuse. A run with none has no verdict |

The new P8 finds nothing more in the fleets of five earlier whole runs, with over 50 closes in mid-claim each.

**The hidden bug.** With 1 s each way between the chain and all replicas of both relays, none of eight payments was paid in 56 s, on real processes. A read of the tip is dropped after 2 s, and no replica
is better off ([1160](1160-a-leader-with-a-slow-link-to-the-chain.md)). The same delay between relays, between replicas or to towers missed nothing. It is open: `a_relay_that_is_4_seconds_from_the_chain`.
The simulator keeps late answers, so it needs twice the delay.

**What failed.** Drafts of `poor-relay` with a few large top-ups took room back only by chance. A relay keeps half of its funds in small coins, and a funding takes 32.

**Left.** No record shows a draft's signature, so a needless close can still pass for one over a void draft. A trunk's close passes after any outage, with or without a lock.
`tallyfern-check` passes a close with no lock at a sleeper's deadline: `a_close_with_no_lock_on_a_sleeper`.
