# The failing seeds that had no lost phone

Of the 60 seeds that failed at aacac76 (see [047](047-what-the-seeds-found.md)), 22 had no lost phone, or were not
explained. Each was traced at that commit, and run again there with only its fix applied.

| seeds | cause | done |
| --- | --- | --- |
| 12 `deadline` | The payer's channel closed, the relay refunded its payments, and a deep reorg then moved the close to a later block. The check read the close's height from the final chain, and saw a refund with no cause. | The check was wrong. It now takes the height at which the close first confirmed, and excuses nothing else. |
| 7246, 42986, 47579, 49645, 77990 | A relay kept a spliced channel until the phone named its successor. A phone that closed the successor and went elsewhere never did. | It goes when the successor is buried. |
| 91385 | See below. | Fixed. |
| 90558 | Four phones with 1.5 s of coverage at a time broke off 19 openings. Each attempt kept its own coins for 30 blocks, so no coin was left for a top-up. | A phone's next request frees the coins of the attempts that it never signed. |
| 60626, 72222, 58884 | Refused openings, and an old copy. | Left to the fixes for openings and for old copies. |

## 91385: a dead channel that came back

It showed only as a record left over, like the five before it, and the first guess was that it had their cause. Their
fix did not cure it. Printing each channel's phase at each block did show it:

1. A phone's first attempt at a splice is broken off, and its second confirms.
2. The phone closes the new channel, all while the relay is down.
3. The relay catches up. The second attempt is now a closing channel, and the first has lost to a conflict. With no
   attempt left, the relay lets the old channel go on (R12), although its funding is spent.

A phone that named the old channel could then have paid from money that it had already taken on chain, at its relay's
cost. A splice that is closed before it is final now keeps the old channel frozen.

So a finding that looks like untidiness can be a theft, and each one has to be traced.

## What failed

The first versions of two of the three tests passed without their fixes: one phone reopened at the same relay, and in
the other the relay came back too soon. Each test was then run against the code before its fix, until it failed there.
