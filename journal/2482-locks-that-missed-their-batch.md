# Locks that missed their batch

**Problem.** With three sites 20 ms apart, wake to paid had a p50 of 1,568 ms and a p99 of 2,033, against 1,332 and 1,385 in one site.
A trunk lock takes several commits in a row, so many came later than the 120 ms for which a batch waited, and needed a second batch.

**Chosen.** A batch waits for one round trip of its phone, from 120 to 300 ms, as a second batch would cost at least that. The p99 became 1,697 ms, and the p50 1,569.
A second run gave 1,743. The machine was busy. Scaling by the relay's commit time was not tried: it knows only its own, and not its peers'.

**Cost.** If one payer's relay is slow, the payee's other payments wait up to 180 ms longer.

**Left.** A payment still waits for about twelve round trips between sites. Most are commits that R7 puts before a message.
In `site-lost`, a replica that restarts beside a lost site costs up to 4.5 s. It is down for 1 s, leads 0.5 s later, and then waits 1 s for witnesses in the lost site (R24).
