# The promise check before 0.7.0

Release builds, with 0.6.2 as the old release, on 32 cores that were busy with other work. **Both runs exit with 1.** P31 is never exercised, and a promise that is not listed held.

| commit | seed | mean and highest load | worst p99 lag | no excuse | only the docs | planted lies found | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 201e5514, with the history's new lines | 709060 | 53, 81 | 22 ms | 767 | 57 | 67 of 69 | P1, P3, P8, P9, P11 |
| f3e2f62f | 601953 | 80, 120 | 33 ms | 767 | 41 | 75 of 75 | The same, P20 and P32 |

The first run had the older judges, and none of the new parts. Two of its lies still assumed short margins, and were rewritten. The lags are low, so no case is put down to the load.

| cases with no excuse | first | second | cause |
| --- | --- | --- | --- |
| P11, a payer at 8 kbit/s | 642 | 642 | Known. With [deliveries in brief](2047-deliveries-in-brief.md), a4ace9f5 has 447: see below. |
| P9, fees over 15,000 | 120 | 120 | Known: dear penalties in a mass breach, paid from the cheat's money. |
| P3, backlogs on narrow links | 2 | 3 | Known: up to 39 s. |
| P1, a hold in a closed channel | 1 | 0 | Wallets did not yet use their relays' waivers. |
| P3, paid past the cutoff | 1 | 0 | The [judge's error](2220-reveals-and-causes-in-the-record.md). |
| P3, refunded before the cutoff | 1 | 0 | The upgrade moves cutoffs, as the changelog says. It now counts under that excuse. |
| P1, a lost phone's open payment | Not tried | 2 | New: after an exit it stayed *saved* for good. On a4ace9f5 it ends as *elsewhere*, which only the docs excuse. |

In the second run, the docs alone excuse 27 waits on slow links, 6 refunds of restored payers, 4 restores without history from before 0.7.0, 3 closes over top-ups, and one hold in a closed channel of 0.6.2.

## What the check gained

P32 to P34 are new: refunds at the cutoff and after a close, pairs, and a lost site. So are the parts `pairs`, `paired-fleet`, `lost-site` and `lost-phone`.
Users now repeat old orders after a restore, and its history is compared. A closed channel of this release no longer excuses a late refund.
As controls, P32 failed 7 times on the first run's record, and `lost-phone` failed 11 times on a build with no diary.

## Outcomes at 8 kbit/s

The part `busy` on real sockets, one run each. The table has the outcomes heard in 30 s, and the time of the last.

| round trip | outcomes | outbox | f3e2f62f | a4ace9f5 |
| --- | --- | --- | --- | --- |
| 0.3 s | 350 | 0 | 152, 52 s | 350, 27 s |
| 1 s | 350 | 0 | 112, 82 s | 112, 36 s |
| 0.3 s | 150 | 30 | 48, 54 s | 48, 54 s |
| 1 s | 150 | 30 | 48, 82 s | 48, 83 s |

So deliveries in brief do not help beside an outbox, and the known issue stays.

## A later, shorter run

After deliveries in brief and the fix for the lost phone's payment, the parts `day`, `cutoff`, `wallets` and `lost-phone` ran on seed 448817. No case lacked an excuse.
The docs alone excuse 6 refunds of restored payers, and the one *elsewhere*. All 38 planted lies were found.
