# The simulator took a refused draft for a claim

**Found by** `seeds_with_slow_links_and_no_splice_pay_within_30_seconds_of_saving`, in seed 1000000000009, after a merge had changed that seed's course. Nine payments to one phone "waited for 30 s".

**What happens in the run.** No time goes on the slow link.

1. The payee's relay lies (`DropUploadsAndDisown`). The payee claims eight payments there, and gets its record to the towers by itself.
2. That relay publishes a revoked state. The penalty pays the phone, and the phone moves to an honest relay.
3. The old relay answers no question for a verdict, so the claims stay pending. Four of the nine payments are among them, and the others are for the same orders, so they wait behind them.
4. The payer's relay has never had the preimages, and the letters follow the payee. The phone releases none, and they are refunded at their cutoffs.

That is the [limit](../docs/limits.md#a-server-cheats) of a relay that withholds its verdict. Nobody honest loses money, and the checks promise nothing for a payment whose relay lies.

**The cause** was in the checks' record of a payment's route. After an election the honest relay greeted the phone with a blank draft of those letters, which the phone refused.
The wiretap took each lock in a draft for a claim at that relay, so the payments now passed for ones among honest parties. With no election there is no such draft, and the same wait was no finding.

**The fix** is in the simulator, and the product is unchanged. A blank draft no longer takes a payment off a cheating relay's route. The payee's release does, as before, and so does a backed draft. Runs with no cheating relay are checked exactly as before, and no run changes its course.

**What the checks no longer see.** If a payee that has left a cheat wrongly never released a letter that had followed it, promise 3 would not say so. It used to, but only where a blank draft happened to name that letter.

**Not built.** The wallet could take its new relay's letter as word that the old claim never reached the payer, end that claim as *elsewhere*, and collect again.
But a lying new relay could then replay a letter to cut off an honest old relay's verdict, so that needs a design of its own.
