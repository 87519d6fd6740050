# What the tests of the second fixes left open

Each change that guards money had an independent test on real processes, and the altered tests had a review. This lists the finds, with the causes as the testers read them.

## Mended

**A restored payee took other payments' coins.** It came with [room as cover](11701-room-in-place-of-coins.md). A top-up that her own coins had paid for counted as lost room that had come back, so she got those coins again after each claim.
A worker's saved wages were then refunded. New room now first replaces the coins that were set aside for her. Test: `a_restored_payee_spends_the_coins_of_an_earlier_payment_only_once`.

## Not mended

| Find | New | Cause | Suggested rule |
| --- | --- | --- | --- |
| A payment between a full relay's own phones could not follow its restored payee, and was refunded | No | `fit_own` counts no trunk's cap, and she moves when her relay has no slack for a channel | A relay whose close with her will give a reserve back tells her to wait |
| A restored trader awaited a sale of 325, and her lost phone's sale of 5,000,000 was refunded | Yes | `name_sales` names lost sales `Kept` whenever `accepted` is not empty | Do so only with passes on, as before |
| A restored trader left, and most of her lost phone's sale was refunded | Yes | `end_float_if_gone` ends that phone's float too | Keep it until it runs out |
| An order was paid twice, after a cut between the reveal and its docket, a restore and an abandoned relay | No | The relay acts on the reveal alone | For a payment with a bill, send the docket ahead of the reveal |
| With one tower full and one down, payments stayed pending | Yes | A docket turns to the diary only once two towers say `Full` | Turn to it once a try has failed and any tower has said so |
| A restore in mid-renewal showed an unpaid order as *elsewhere* | Yes | The return of the hold has no receipt | Send the page that withdraws the line with that signature |
| A merchant that was restored four times at a relay of 0.9.0 was told that it had not answered, and once lacked 450 lines | Not known | Not traced. It may be the size of the backup | |
| With its partner hung, the leader of the chain's pair gave no fee rate | No | `FeeRate` and `Shown` wait for the miner's lock | Publish the fee rate with the tip |
| One stopped tower moved the pair's lead | Yes | `bearings.rs` counts a refused connection as silence | Time a refusal as an answer |

The simulator once showed a payee that was restored three times in place, and then sent no claim for a published lock. Sixteen tries on real processes did not show it.

A phone's later read of a young funding was only read. None tried a relay that actively lies about dockets.

## Tests that the review judged weaker

- `load_tests.rs` gives the rate 7 s to recover, where it gave 1.5, and nobody is in line meanwhile. A lost floor of 80 starts a second would pass.
- `whole_sales.rs` clips its prices to the product's own float, and `judge_market.py` excuses any refusal of open notes. Floats that shrink or are never renewed would pass.
- No test shows that a hold is rejected, and not renewed, if it lapses in its own session or has a fixed expiry.
- `blank_faults.rs` no longer has open notes beside a blank draft.
- `it_is_paid_as_quickly…` would pass if every offer missed the hello.
- The spare follower's tests have no bound on fsyncs when the heir is the slow one.
- `interrupted` and `restored_payees` can pass through the docket, so their old paths go untested, and `last_words` pins a restore that reorders the history.

`a_payee_counts_as_unpaid_while_it_waits…` kept its payee waiting by lowering `max_room` under a saved payment. A relay now delivers that, so full blocks keep her top-up out instead. Its assertions are the same.

The mean pause in `effort.rs` has risen by an eighth.

## A hang of the fuzzer

Beside many other networks, the fuzz target `long_hello` waited for ever in 2 runs of 18. Its server had taken a port that was free for TCP, and had got the same one for UDP only after the dial had given up. The target now picks a port that is free for UDP.
