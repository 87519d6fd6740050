# Blank drafts

**Problem.** A payee waited four round trips: hello, releases, signature, reveal. The release must come before any lock upstream, and an enforceable claim lock before the reveal, so three is the floor
for a phone that acts for itself. The signature was the one to save. Every spend of a claim lock by the phone needs the relay's signature too, so a lock without those is worth nothing, and can be signed before it is funded.

| Option | Verdict |
| --- | --- |
| Lock upstream at the hello, before any release | Any relay could then tie another's trunk up for nothing. Not built |
| Let towers act for the phone: two round trips | They would learn channels' keys, and every miss would rest on their quorum. Not built |
| At a miss, skip the state that the phone has signed | No blank lock could be published, which would end the budget. But a phone would revoke two states at once, and towers would need records for a state that never was. Not built |
| **Sign the state blank at a miss, and cancel it in the next** | Chosen. Scripts, transactions and towers do not change |

## Where the draft goes

A first prototype had it only in greetings with no offers. But three of four taps are made with no coverage, so 95% of collected payments share their wake with an outbox, and it gained almost nothing.
Putting the holds into the blank draft made *saved* wait for the trunk: 1,260 ms for 920. So the greeting has the holds' proposal as before, and the blank draft **behind** it. The phone signs both in one flight,
and for half a round trip has three states that its relay could publish. That takes each side's revocation hash one state early: 33 bytes in the hello.

**Tills would then have set the p99.** They get 30% of the headline's payments and never wake. So the draft that settles a till's last claim has blank locks too, and its signature waits for the reveal and the locks side by side.
It leaves out letters that are younger than a usual lock takes, or the newest letter would lengthen every cycle.

## The review of the prototype

It found four faults, and the simulator's cheats catch each of them if its fix is taken out.

| Fault | Fix |
| --- | --- |
| A withdrawn draft's successes open a blank state with the same number | The channel stores the last state whose draft had any. For data of 0.8.0 that is the current one plus two |
| One hold could leave any number of published blank locks | A budget for them, and a cap on their timeout |
| A phone that lost its coverage came back to a close | No close over a blank lock's deadline, and none is drafted or backed within six hours of a cutoff |
| A published blank lock bound its letter to a dead channel | To the relay its payments are absent, and no backup lists them. A phone opens a published lock only with its successes, which the relay sends with the letter |

**Ordinary drafts keep their successes.** The prototype sent all of them late. That would have changed every claim near a cutoff, where the deadlines are tightest, and gained nothing.

**The budget is not weighted by time.** The review allowed only expiries within two days, which would have shut out every trader who [asks for more](9191-the-payee-asks-for-time.md).
A weight lets a cheat fill the budget for a month with a thirtieth of the money. A claim lock may time out before its payments, so the relay caps the lock at the longest time that a payee can ask for, and counts only amounts.

**Drafts count from when they are sent.** At first only signed locks did, so that hellos alone could not fill the budget. More drafts could then be out than could all be signed blank, and the relay closed a channel whose lock did not fit.
Waiting 10 s for other locks to be cancelled saved a crowd that stays awake (19385e7f has that design). But a tester hung the payers' relay for 25 s while 600 payees woke for a second or two, each to a large payment,
and 380 honest channels closed, as sleepers cancel nothing. Now the relay signs whatever it has drafted, and that close is gone. A full budget costs only the fourth round trip.
The count is in memory, and unanswered drafts rest, so a new leader forgets those. Reading them all would slow every takeover, to bound a cheat that needs takeovers.
`a_crowd_that_wakes_briefly_while_its_payers_relay_hangs_keeps_its_channels` replaces the test of the crowd that stayed awake.

**A phone waited for a published blank lock to time out,** as for any lock that it cannot open. A run with lost phones found that: the wallet was paid in its next channel, and still counted as closing for a day.
It now follows such a lock for one penalty window, in which towers would take it if a backup had lied.

**A refusal makes no relay wary,** as any stranger's letter can cause one. It does cost a busy till a cycle, so it pauses that session's blank drafts, for twice as long each time.

## Figures

Release builds of 6daee090 and of this change on it, one after the other, by `tools/measure/calm_waits.py calm --generate "--seed 21"`: three sites 20 ms apart, and a round trip of 300 ms.
It is one pair, on twelve cores of a busy machine. Both audits were clean.

| p50; p99, ms | before | now |
| --- | --- | --- |
| Paid, at a wake with an outbox | 1,614; 1,687 | 1,281; 1,351 |
| Paid, at a wake with none | 1,609; 1,692 | 1,284; 1,347 |
| Paid, the merchant | 1,441; 1,727 | 1,123; 1,380 |
| Paid, another phone that is awake | 1,283; 1,551 | 952; 1,370 |
| Saved, an outbox beside letters | 698; 1,588 | 699; 1,622 |

Two more runs, on seeds 9301 and 9302, had a later build with other changes too. **2,373 of their 2,381 batches of claims took the short way,** and none was signed blank. No payee asked for more time in them.
Wakes with an outbox were paid in 1,251; 1,320 and 1,254; 1,314, and the merchant in 1,130; 1,352 and 1,139; 1,369.

Played together on a storm by `cpu_per_payment.py`, the servers took 3,063 and 3,043 µs for a payment. Paid went from 1,607; 1,969 to 1,262; 1,582.
One run of `scenario squeezed --seed 93017` gave 1,399; 2,929, with no pair. Its median fell by a round trip, and a lost site still sets its p99.

**It costs some offers a visit to towers.** Saved went from 731; 1,636 to 737; 1,764 in that storm. An offer that misses the hello, while letters wait, rides on the draft that settles the claim, where it rode on the claim's own.
It takes four round trips as before, but the relay signs that draft only once the reveal is open. Those builds had only eight offers in a hello.

## What stands in the way of 1,100

The target of 1,200 at the median is missed by 50 to 80 ms. Three round trips are 900, and the other 350 to 380 are the servers': two visits to towers, the trunk lock's four commits and three or four hops, and the verdict's.

The payee's relay could sign the trunk lock first, with the release, which would save a commit and one or two hops, or about 45 ms by those counts. Either side would then start a trunk's updates, and a refused release
would abandon a signed state (R10). That is a new protocol for trunks, and it was not built.

**Tests.** `on_chain::blanks` and `flights::short_way` are new. Three tests had counted four round trips, and now count three. Two compared a wake that has no blank draft with one that has, and allow it the same number as before.
`miss_draft` makes its phone refuse the blank draft, so that its tests still lose an ordinary one.
