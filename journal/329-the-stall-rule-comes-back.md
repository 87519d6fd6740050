# The close over a stalled claim does not wait for a slow link

Journal 325 left a wake's first two round trips out of the five blocks. A relay can feign a slow link by delaying its answers, and it gains by that.

- **The 6 s come at every wake.** The count starts again with each coverage. A payee whose wakes last 10 to 16 s used to close, and then never did.
- **R20 does not cover it.** Places bound one relay's stalled claims. Against several that publish together, or a tower that has forgotten its places, only
  this close shrinks the hoard.
- **With a record that towers refuse (R4, R19) it is the only defence,** and three blocks are as long as a transaction may take to be final.
  A reveal can come three blocks and a window of 5 before the claim timeout, so the deadlines have none to spare.

| option | verdict |
| --- | --- |
| Believe only a round trip to towers or the chain | Not built. The relay gains the same against a payee whose link is slow in fact. |
| Five blocks, and an honest relay that settles within them | Chosen |

The closes that 325 saw had another cause. A claim record that fell due during the dial went directly, and then never through the relay. So the relay got the
preimages at 14.5 s, where 7.5 s would do ([331](331-what-slow-seeds-found.md)). With that mended, the test of 325 passes under the old rule, at 3 s in place of 2.5.

What is left: at 3 s over TCP, an honest settlement takes 9 of the 10 s. A loss or a further round trip then costs a close, and no money.
