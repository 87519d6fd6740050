# A review of every check that 0.3.0 changed

**Problem.** The new rules changed many checks and tests, and none may be weaker than its reason. Each change since 0.2.0 was read
against `docs/promises.md`. Where an excuse was wider than its cause it was narrowed, and seeds were run to see what came out.

## Narrowed

| change | what it let through | now |
| --- | --- | --- |
| A refund in doubt, if a relay had heard from no witness (R24) | Either relay, from the cutoff on, and on the relay's own word: one that stayed so for ever excused itself | Only the payee's relay, from that claim's deadline on. To stay so for 10 s of calm is a finding |
| Early refunds and *elsewhere* after a reorg | Every payment of a phone that ever had a void channel or an undone close | Only those that had a lock in that channel |
| *Elsewhere* for a robbed or restored payee | Any claim, before or long after | Only a claim of the breached channel, or of one that a commitment ended. 0.2.0 let a restored payee's claim stay *pending*, so that half is no weaker |
| A restored payer whose relay is punished, or whose channel is void, shows *elsewhere* and gives no token | Any released payment of that phone | Only a hold of that channel, and the token only if the relay called it refunded in doubt. The rule is right: a relay chooses the backup's state, and the payer has the money |
| Promise 3 after a deep reorg | The whole world for 100 blocks, even if the transaction had lost to a rival | The world while it can still come back. After that, only a phone whose funding or splice is out |
| A close after a funding was given up | Given up at any time, even later | Before the close |
| Locks on a trunk with no funding | Any such trunk | Only one that a deep reorg undid |
| `history` with liars and reorgs | Every phone if any relay lied, or after any reorg of one block; the sum of every read-only wallet | A liar's own phones; deep reorgs that undid something; the sum only of a copy, which stores nothing |
| The checker's second close of a reopening phone | Any number of closes for one loss, with no test | One for each loss, with a planted test |
| The checker's *elsewhere* for a restored and robbed payer | A breach of any later channel | Only of the channel that had the hold. The lab's audit still takes any later breach |
| The fuzzer's "a relay broke the protocol" | A complaint about the honest relay too | The wallet names the relay, and only the villain's name passes |
| The reversed test of a relay's own uploaders | It stopped at the acknowledgement | The breach is punished too |

## A hole that nobody had flagged

Promise 1 caught a saved payment with no outcome only because a lost store still said *saved*. A restore in the same file leaves no such
store, so *elsewhere* passed. It now needs one of the causes above.

## Kept

| change | why |
| --- | --- |
| A link that the weather breaks is a disturbance | It is a fault, noted at its instant. |
| Editions do not count against quiet | Nothing waits for one, and they are at most one a second. |
| `with_one_colluding_tower` blocks the mates' copying | Otherwise the mates would hold the record, and the test would not have one tower alone. |
| Beside a liar, a tower loses its disk only if the third has its records | That is promise 4's assumption, and applies only to the new fault. |
| Offering an undone transaction again is not publishing | Its first broadcast is judged, against all that was ever revoked. |
| A relay publishes a revoked state after a void splice | Only the relay loses, and the broadcast must still be its newest state. |
| R20 skips an upload for a state that has passed | The reveal was judged by its own state. The check is new. |
| `history` skips a cheat's causes, and a lost wallet's deposits | The sum is still checked. The check is new. |
| A restore's close of a channel that no wallet has stored | It needs a later generation at that relay first. |
| The drain funds a relay that penalties have ruined | Only a thief, and after everything has settled. |
| The drain waits while a relay offers an undone transaction | It keeps its last height, and skips blocks that a real relay would read. |
| The user tells the heir to leave a liar | The old phone refuses orders, so the user did nothing. |
| "Nothing was withdrawn" from a restored or copied wallet | It is true, and the money is checked. In 0.2.0 no complaint of an old copy counted. |
| A relay's fees on a channel that only it knew are not the phone's | The phone never paid them, and `phone loses` gets stricter. |
| The fleet's `rejected` for an offer that a close left out | Only if a lost wallet made it and it was never saved. If it is paid after all, the checker finds that. |
| Rescaled quotas, one more row, and penalties compared in place of bytes | Stamps take room, and differ with the order of uploads. The counts are the same. |
| The claim and the penalty in either order; equal prefills; "refilled" for "latest state" | Each still asserts its result, and nobody asks for a latest state any more. |
| `a_hole_in_the_history…` wants no advice | The hole is still refused, and the replica now refills itself. |
| The restart test's strangers | It asserts what it did, and holds no ports for the cluster. |
| `a_relay_gets_no_more_short_claims…`, and the test after a deep reorg | Each replaces a known limit with its cure. |
| `close` with stopped towers succeeds | R19. A copy cannot publish, by its mark. |

## R24's silence

A silent peer blocks nothing, not even its trunk: any one witness frees all publishing. If that witness has missed the lost edition, a
relay with old disks can publish a revoked state, and the other side takes the channel. With no witness at all, a stalled claim is refunded in doubt, a
restore waits, and a payee hands back what it showed only as *pending*. Penalties are never held back. No honest user loses money by either.

## What came out

Seed 7001833 failed with or without the narrowing. A relay that was still reading missed blocks listed four holds with the channel before a
splice, and the restored wallet showed them as *elsewhere*. They now follow the splice. The scripted test passed the old promise 1, which is
how the hole was found.

In seed 7031536 a reorg of one block undid a deposit, and the history called its return *corrected*. The sum is right and the label is
poor. It has since been mended, and the excuse is gone (260).

In seed 7041875 a close ended a withdrawal in the turn of a handover, and the history charged its fee and called it *elsewhere*. It is now
cancelled, as no other copy could have made it. Only that seed shows it: no script got both into one turn.

The checker took a commitment that confirmed again after a reorg for a new close. It now counts each txid once.

Two first tries were too strict. The R24 check failed 23 of 3,000 seeds in the instant after a quick restart, so it counts from the start of
the term. And in seed 7001077 a phone waited on a splice whose coin was void, as `docs/protocol.md` says that it does.
