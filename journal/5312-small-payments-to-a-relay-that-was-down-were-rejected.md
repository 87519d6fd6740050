# Small payments to a relay that was down were rejected

An independent test of [the cover](5300-one-cover-for-all-that-is-saved.md) found it. A payment of 500 to a shop with room was rejected while the shop's relay was down, though both relays had millions free.

**Cause.** With no answer, the sum held for all of that relay's phones had to fit an intake that bounds one payee.

**Fix.** With no answer, each payment must fit by itself.

**Test.** `payments_that_each_fit_a_statement`.

**Cost.** One payee can then have more coming than its relay can lend at once, and is paid in steps.
