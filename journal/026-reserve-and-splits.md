# Splits prepay, and small locks carry their own fee

**Problem.** The first plan had a split paid for by a child. A phone that has put its whole balance
into holds has no coin for one, so a relay that published and then died would strand those holds.
Likewise a trunk lock of amount 1 cannot pay for the spend that R3 needs to decide its payment.

| Option for the split | Why not |
| --- | --- |
| A child only | Strands a phone with no coins. |
| A reserve for 8,192 holds | 352,000 idle in every channel. |
| From the relay's balance | It may be zero, and a phone could burn it with holds of amount 1. |

**Chosen.** A vault is either punished or split, so the split uses the penalty's budget of 12,000. With
up to 58 holds that also leaves 160 on each for its spend, and the phone pays nothing. Up to 274 it
covers the split. Past that the holds pay the rest in proportion: in the test with 600 holds of 1,000,
a phone with no coins recovers them for under 125 each. Every trunk lock carries 160 from the reserve,
which is why a trunk's reserve is about a million.

**What failed.** A phone's own claim first bid from the whole output. At the opening rate of 4, a lock
of 499 hashes and amount 5,000 went entirely to fees; the close test caught it. The bid now comes from
the relay's budget, and touches the phone's money only when the going rate is above that.
