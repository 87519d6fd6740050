# Why *saved* has a tail

At full size and in calm, the p90 of *saved* was 1.6 s, where one machine gives 0.8. The histories of three runs were sorted by the kind of each payment's wake. This is the third, from 5 to 40 s:

| Payments | share of all | over 1.2 s, as a share of all |
| --- | --- | --- |
| An ordinary one, from an outbox beside letters | 66.4% | 25.4% |
| A short-lived one, from an outbox beside letters | 1.4% | 1.4% |
| A tap while awake | 28.1% | 0.2% |
| The rest | 4.1% | under 0.1% |

Neither of the first two was mended.

## A long hello reaches only the first replica

The slow outboxes had three or more payments, and belonged to 17 of the 40 relays. There 93 to 100% of such wakes were slow. Those were exactly the relays that a second or third replica led, as the set-up had left them.
A phone sends its hello's pieces only to the first address. Any other leader answers that it lacks the offers, and they then ride on the draft that settles the claim.

**A wrong guess.** Those relays were first taken to have been slow in the set-up, so that their phones remembered a slow link. A mend for that was written before the leaders were looked up.

| Option | Why not |
| --- | --- |
| Send the pieces to all three | On a link that has become narrow, 16 offers would take 10 s more, past the promised 30. Up to five would fit, but packets are what brought that run down |
| The first replica passes them on | A follower sleeps for 100 ms at a time, and with a lost site it is gone |
| The phone remembers who led | It is a new stored field, and is wrong as soon as a leader that stood in has handed back |

Leaders go home by themselves, so the cost is mostly for as long as a site is lost.

## A short-lived payment beside letters

It needs the true height, so it is offered with the releases. The claim's draft is signed by then, and the next state settles that claim, so the relay signs it only after the reveal. The phone's revocation is then the fourth round trip.
These are 1.0 to 1.4% of the generator's payments, at 1.6 s in calm and 1.75 in the storm. **So they alone put the p99 over both targets.**

The phone could refuse the blank draft, and have its holds proposed first. By count it would be saved in 1.05 s, which still misses 1,000. The wake's letters would take the fourth round trip instead,
about 170 ms more for one paid payment in 25, and the p99 of *paid* would miss its own target. So that was not built.
