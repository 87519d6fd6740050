# Checking 0.9.0 before its release

Someone who had written none of the product checked 52e9eb8c against the list of 0.8.0's bugs, on fresh seeds, in overload, with power cuts and with bad input. No new loss of a phone's money was found.

## The bugs of 0.8.0

Of 26 scripts, 22 said that their bug is gone. Fixes had stopped the other four on their way, and adapted copies showed no bug.
Of the 24 tests that were to lose their mark, 21 pass, and two have passing replacements ([9000](9000-code-for-old-programs.md), [8161](8161-a-purse-is-admitted-whole.md)).
`a_restored_payee_keeps_what_it_had_received_with_no_page` keeps its mark, as its only known cure breaks promise 1 with no cheat.

P32 in the part `restores` still fails. A refunded hold that is worth less than its own sweep stays open in the close's resolution, and the wallet ends an open hold only when the whole close is done.
A fix needs a fate for a hold that is written off, and books that cope if its neighbours later sweep it after all. That was not tried: the sum is about 100, and it only comes late.

## Seeds

| run | seeds | fail | cause |
| --- | --- | --- | --- |
| Faults, of which 1,400 with notes | 7,000 | 1 | In 363060000092 both relays restart while most towers are down, and close their trunk after [the wait for witnesses](7300-closes-after-a-wait-for-witnesses.md). So does 1000351672. The checker was left as it is |
| Faults, long margins | 400 | 0 | |
| Slow links | 400 | 63 | 62 have a wait of over 30 s. 1363010000331 ends while a phone that is leaving still writes its diary, with an outbox that it never sent |
| A cheating relay, phone or peer | 300 each | 0, 1, 1 | Both cycle a transaction out in a flood, on a ledger that forgets |

Seed 360565 shows the price of [passing a preimage on before its commit](9042-three-words-ahead-of-their-commits.md). The payee's relay crashes in that instant, and its revoked state is published before it is back.
It then knows of no claim, gives the trunk lock back, and tells the payee so. The payer shows *delivered* and the payee *elsewhere*. The penalty gives the payee the whole channel, so the loss is the breached relay's.
`a_breach_after_a_forgotten_preimage_hides_no_delivery` has it.

## Overload

The check of the promises had never met servers that lack CPU. In the parts `overload` and `overloaded-site`, 6,000 phones wake within 12 s to 14,000 letters, and all 13 servers share one core.
The first run's wake-to-paid p99 was 54 s, which breaks P3, P11 and P32. Each payment still had one outcome, all balances added up, and 178 breaches were punished.

The judge called eight refunds early. Each payer had cheated a block before, and a fleet that ran 35 s late had written that down after the refund. The judge now dates a close by its block.

## Power cuts and fuzzing

| new | run | found |
| --- | --- | --- |
| Four replicas | 60 lives of the store, and 80 cuts of a lab run's servers | Nothing |
| Channels in pieces, and blank claims | That run, and one with three replicas | Nothing |
| The registrar, and a wallet in pieces | 42 cuts each | Nothing |
| A tower's later directory | One cut, with all that POSIX allows | Nothing, once the tower has been up. In its very first start it can lose one that it has yet to serve on |
| 13 decoders | 300 to 50,000 inputs each | Nothing |

Two faults were the fuzzer's own. Its idea of a replica's frame lacked the stamp, so no status that it made up had been read since before 0.8.0, and it let damaged Raft messages through.
And in one plot of 40, a villain's wallet had missed its puppet's states, and repeated an offer without end. Neither showed in the seeds that CI runs.

## How long a relay can keep a phone from help

Phones now ask less often in an outage, so a relay might fake one. `cheats::silences` times eight ways of lying, after a calm and after 400 s with no towers or no chain.

| seconds, at worst | 52e9eb8c | with phones that wait |
| --- | --- | --- |
| Until an owed record goes to the towers directly | 5.3 | 5.3 |
| The same, after the towers' return | 6.5 | 6.5 |
| Until a phone that wakes sees a hidden close, even with no towers | 20.3 | 20.3 |
| The same for one that was awake all along | 240 | 240 |

## What the reviews of the last changes found

Keeping waiting phones from the towers broke promise 3 in two ways, which its own tests had missed. Both were shown on real processes, and then mended.

| case | before | with the change | mended |
| --- | --- | --- | --- |
| UDP has become blocked. Of 20 payees with five wakes of 3 s, those that are paid | 20 | 0 | 20, in their second wake |
| A relay is cut off from all towers, and phones are not. Of 300 payees, those that are paid within 30 s | 300 | 60 | 300, in a median of 15.5 s where it was 2.3 |

The other changes held. In the part `stale-leader` a relay has two leaders for 10 s. In `idle-crowd` no idle payee waited over 5.1 s across an election.
A payroll of 9,000 rows was killed five times, and paid each row once. The registrar's mark stood 300 power cuts, once the rig no longer let a renamed file lose both its names, which no journaled file system does.

On the release build of ab270e15, 47 parts of the check of the promises lost no money and gave no payment two outcomes. All that had no excuse was the small refund of `restores`, and the waits of the two overloaded parts.
Played beside 52e9eb8c, `overload` had 4,839 missed payments against 6,611. Seven groups of parts at once starved two of their own fleets, whose waits say nothing.

Of 1,800 further seeds with faults on 8d448a79, 563100000032 closes a trunk after the wait for witnesses. So does 956000039 on 52e9eb8c, which also refunds a payment in doubt.
Of 200 slow ones, 25 have a long wait. In 1363100000112 the lead moves in the middle of a claim, at a round trip of 3 s and with short margins, and the payee loses its channel but no money.

Passes and numbers have no part in that check. Only their own tests, the power cuts and the fuzzer cover them.
