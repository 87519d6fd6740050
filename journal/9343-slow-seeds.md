# Why slow seeds miss the 30 s

Of 1,000 seeds from 1,001,000,000,000, with round trips of 1 to 3 s, 180 failed on 6daee090. The aim was under 20. **It was missed.**

174 broke the third promise end to end, 4 broke only the promise itself, and 2 had an unexpected close, which was not traced. 137 of them have a round trip of 3 s. A seed can be in several rows:

| the late payment waited for | seeds |
| --- | --- |
| A top-up of its payee | 93 |
| A top-up of its payer, and then one of its payee | 46 |
| A top-up of its payer | 41 |
| Its payer's own deposit or withdrawal | at least 31 |
| No splice | about 24 |

So it is splices, and not bytes. Paying takes 3.3 round trips, and a top-up with its claim takes 8 and two blocks. At 3 s that cannot fit 30 s, however small the messages are.
Under 20 needs a splice of fewer round trips, or a channel that carries payments while it is spliced.

## Two rules

- On a slow link, a relay lends an idle phone with next to no room what a new phone would get. It does so only on the terms of any room that is lent ahead.
- There a phone's own withdrawal or deposit waits for its letters and its standing offers, for 30 s at most. Before, only a deposit waited, and only for letters.

Of the first 300 seeds, 55 failed before and 45 do now. Blank drafts came in between, so the gain is not these rules' alone.
