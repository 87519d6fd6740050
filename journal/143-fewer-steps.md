# Fewer steps: guessing every update, and holds that ride

**Problem.** Pay to saved was 5 round trips at p99, where the protocol shows 4. And a server's CPU goes by
the number of messages and commits, more than by signatures ([140](140-beside-ldk.md)).

## Who took the fifth

Each saved payment of a run was sorted by what else its phone was doing (23,404 payments, 300 ms).

| The payer | In 5 or more round trips | Cause |
| --- | --- | --- |
| Woke with letters too | 2,125 | It sent no split signatures, as it could not foresee the claim locks |
| Tapped during an update | 804 | It could not sign ahead then, and did not try again |

Outcomes, which were suspected, cost nothing. Nobody moved in that run. A tap in mid-session to a bucket
with forwarding records still costs one round trip for the lookup.

| Option | Why not |
| --- | --- |
| Holds first, claims in a second update | Wake to paid becomes 6 |
| Show *saved* on the relay's signature | Until the phone's revocation arrives the payment cannot be forwarded |
| **The phone foresees the claim locks, and guesses again after each update** | Chosen |

Both sides now group claims with one function. The guess says which outcomes the phone has heard (2 bytes
each) and its height, and the relay keeps to those, so news that crosses the guess does not spoil it.
A guess is still wrong if a payer's relay misses the batch, or a busy merchant's last releases are not
yet locked. With either half of the change taken out, the simulator's `round_trips` tests fail.

## Two more cuts

- **A delivered hold waits for the payer's next update,** for up to a minute. Its own update cost two or
  three commits and an upload to three towers. Always waiting would be simpler, but `leave` needs the holds
  gone, and an idle relay has nothing to gain; so it starts at 64 awake phones. The greeting never waits, or
  a phone with short wakes would keep its holds for good.
- **An idle phone asks its towers for the height every ten minutes,** not every minute. 100,000 awake phones
  asked 1,700 times a second. A payment after two idle minutes now starts one round trip later: 3 to be
  saved and 4 to be paid, both within the targets.

## Result

Before and after ran side by side on the same script, at loads of 55 to 70. All audits were clean.

| Script | Pay to saved p99, ms | Relays' CPU, s | Tower records | Phones' MB |
| --- | --- | --- | --- | --- |
| 400 a second, seed 11 | 1,614 → 1,301 | 25.3 → 24.1 | 135,438 → 128,151 | 51.3 → 48.9 |
| the same, seed 12 | 1,600 → 1,287 | 26.7 → 24.6 | 133,875 → 125,850 | 50.7 → 48.2 |
| 24 a second, wakes of 90 s | 1,521 → 1,241 | 15.8 → 15.0 | 28,464 → 26,412 | 11.6 → 11.1 |
| 400 a second, at a load of 254 | 2,181 → 2,135 | 29.6 → 28.2 | 166,275 → 157,584 | 64.1 → 61.7 |

Wake to paid did not move. CPU fell by 5 to 8%, less than hoped: only the 30% of payments that go to
merchants are delivered while the payer is awake, and these totals include the set-up and the drain.

## Bytes in batches of five

| Both phones' links, for each payment | In one thread | On sockets, 3 replicas |
| --- | --- | --- |
| Both phones awake | 1,530 | not run |
| The payer's next wake brings the outcomes and five new payments | not run | 1,677 |
| The payer wakes a third time, for the outcomes alone | 1,680 | **1,902** |

The last misses 1,800. The difference between its columns is nearly all the hello, which goes to the two
followers as well so that finding the leader costs no round trip. Naming payments by 8 bytes in releases and
verdicts would save 72, on paper, and was left out. A mixed run of 30 s costs 2,307, as most taps go alone.
The landed release costs the same on it: what these cuts saved, an offer's spare key and other additions took.

## The sixth round trip stays

The slowest wakes are merchants that fell asleep before signing a proposal, which is about half of a busy
merchant's sleeps. A proposal is binding ([001](001-host-led-updates.md)), so it is finished first, in 4 round
trips, and what came during the sleep goes in the next batch, at 6. It was about 0.5% of one run's payments.

| Fix, on paper | Cost |
| --- | --- |
| Cancel the old claim locks and make them again with the new | Only for a merchant without holds; others' updates end too late |
| The phone says that it has not signed, and the relay adds to the proposal | If another copy of the wallet did sign, that copy is stuck. R10 needs proving again |
| Send the notice with the hold's proposal | Helps awake payees instead, by one round trip; but they get letters that were never saved |
