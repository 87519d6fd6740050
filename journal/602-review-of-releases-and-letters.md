# An independent review of 440 to 444

**Broke.** Backlogs on slow links (600), and a restored payee (601).

**Broke, and open.** To cancel a signed claim takes longer than to reveal it, and the relay must close at the deadline. With the shortest window, a payee
loses its channel if it wakes from 1 block past the cutoff at a round trip of 3 s, from 3 at 2 s, from 5 at 1 s, and from 7 at 0.1 s. No fix was tried.

**Held.**

- On disks that 0.4.0 wrote, locks in advance pay by the cutoff and never past it: in a signed draft, an unsigned one, or none.
- A peer that refuses each release just before it is overdue hides no payment, on a wide link or a narrow one.
- A payee that had signed, and woke two blocks before the cutoff, was paid at round trips of up to 3 s. The rule goes by the towers' first answer,
  so at 2 s and more a wake in the last block or two is refunded.
- By reading: a lagging tower only lowers the height of the wake, and one that lies upwards could already stop a reveal.

**The upgrade.** While the wire version was 4, four orders of a rolling upgrade paid everything on real processes. With version 5, old and new refuse each other,
and a relay with mixed replicas serves nobody. In the one such run that was finished, payments waited, and every balance was right once all was upgraded.

**Changed tests.**

| change | verdict |
| --- | --- |
| Smaller backlogs, a longer short wake, and the manual's table | Eased. The old sizes are back, and two are expected failures. |
| Half a round trip more for the densest merchant | Eased. It is taken out, and the test passes. |
| The checker's exemption for a restored payee | A new excuse. It is gone. |
| One round trip more in counts, and 300 ms in the lab's targets | Right: that is the lab's round trip. The targets were not run. |
| Scenes rebuilt with no advance, and the tests of advances that went | As strict as before. |

Four bugs that were open with no test now have an expected failure: stale offers for many buckets, a once-refused letter on a narrow link,
a payment to a relay's own phone that it cannot fund (K13), and one over `max_room` whose room another has taken.
