# A payee that moves away and back gets its second notice

Bug: relay-2 7

**How it showed.** The payee moved from B to C and back while the payer's relay was cut off. It was never paid.

**Cause.** B's answer to the first notice, whose letter had been withdrawn since, deleted the second. So did a release of that letter, as forwarding drops the notice.

**Fix.** The outbox counts the answers that are due on the link, and only the answer to the last notice counts, taken or refused. A payment that has ever
followed its payee sends its notice again whenever an attempt fails.

**Tests.** `returns::`.

**Cost.** One more notice after such a failed attempt.

**What failed.** The first test of the lost notice injected an answer on top of the true one, which a delaying tap had let through. The test was wrong.
