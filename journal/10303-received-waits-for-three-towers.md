# *Received* waits for three towers: built, and not landed

**[A docket](11300-received-waits-for-a-docket.md) has since ended this bug.** A payee showed *received* before any tower has a page that says so. If its phone is lost in that moment, a lying relay with the payer's refund token takes the payment back,
and with no relay the restored history lacks the line. Independent tests of restores found both. `a_restored_payee_keeps_what_it_had_received_with_no_page` shows the first.

[The patch](10303-received-waits-for-three-towers.patch) ends the theft. It did not land, as 36 tests of the simulator's flows still fail with it, and some of them guard promise 3. It applies to the commit that added this entry.

## What the patch does

- A payment that is delivered and guarded stays pending, and its entry gets a page at once. From then on the wallet ignores a refund token.
- Two towers still count as stored for every other step, so a withdrawal or a close never waits for a third. Such a page is sent on, from group to group, until one has it three times, and the diary then stays there.
- A relay passes a third acknowledgement on. No message changes.
- A restore takes such an entry as received, and gives the event if no later entry says that it was shown.
- On a slow link with a backlog, a short page with five bytes for each payment goes ahead of the full entries. It stops a refund token, and gives no line.
- A read-only file, a `leave` whose pages no tower takes, and a payment 30 days past its expiry need no page, so no money is frozen.

The rewritten test of the theft passes. So do new ones in which one tower lies while another is down, and in which only one group of two or three has three towers. They ran before the short page was added, which has no test of its own yet.
A second buyer can still pay an order if the trader's whole diary is lost.

## What it costs, in the simulator

| | Before | With the patch |
| --- | --- | --- |
| Round trips from the hello to *received* | 3 | 4 |
| The same for three full locks | 5 | 8 |
| Pages for a single payment, on both phones | 4 | 5 |
| Bytes of a wake that collects one payment | Under 5,500 | 6,073 |
| Pages sent to towers, for each payment of mixed traffic | Under 10.5 | 12.4 |
| One payment that needs a top-up, at a round trip of 3 s | Under 30 s | **30.2 s** |
| 30 payments at 3 s and 8 kbit/s | Under 30 s | **32.1 s** |

With full entries alone the last row was 47.7 s, as a slow link holds pages back behind letters and sends 1 KiB in each round trip. The short page also mended six tests in which a dead relay's letters kept *received* back for good.

## What is left

1. **Promise 3 on the slowest links.** The top-up was already within one round trip of 30 s, so the page cannot fit. A round trip must be won back elsewhere, or the promise's links must change. See `slow_links`, `lossy_links`, `notes` and `mid_claim` in the flows.
2. **A diary's group is not its channel's.** If the diary's group is silent or has a backlog, the payee now waits for it: 9 round trips for 5 in `dead_groups`, and also `lost_sites` and `busy_towers`.
   Sending the page to the group that has just guarded the claim would mend that. But a close must then ask every group for later pages.
3. **Tests that refuse all pages** and still expect *received* need another way to their case: `last_words` and `orders::restored`. Bounds on round trips and pages are raised in `flights` and `costs`, and not yet in `flows`.
4. With the patch, seed 23 of `no_paid_id_is_free_whatever_is_lost_and_healing_clears_the_doubts` ends with a doubt about lost pages. The further pages change that seed's draws, so the fault may be older. It is not traced.
5. The new test with two towers ends by breaking the check of promise 3, which it must expect. The commands' tests and fresh seeds have not run.
