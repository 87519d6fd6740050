# Books that reconcile

An operator could not read its earnings. A leader's counters restart with each term, and the loss meter leaves out trunks, coins and fee bumps.

## Options

| option | why not |
| --- | --- |
| Count the holdings, and call the unexplained change a loss | That line is a plug: the books could never fail |
| One clearing total for all payments | A fee that was booked and never collected would hide in it for good |
| Value each lock by its payment's stage | Every rare ending needs its own entry, and a missed one is a false difference |
| A table of open items by hash | Several more writes for each payment |

## What was built

Each payment's and letter's record has one signed number: what came in for it, less what went out and its fee. The records are
written at those moments anyway. What is left when the record goes is that payment's loss or recovery.

Each channel that is funding or closing has an account of what has come out of it. What is left of the relay's share when the close is done
is that close's loss or gain. One function books a transaction, and the same function with the other sign books its reorg.

Flows are summed in memory, and a turn writes at most one row for its day. The holdings are never kept as totals: a replica counts
them from the records when asked, off the leader's thread, and then asks the chain for each output.

The fee of an opening or a bump is what the relay put in less what it got back. So there the books agree with the pool of coins by
construction, and it is the chain that checks the pool. A test compares all relays' `chain_fees` with what the ledger burned.

## What the simulator found

It takes stock every fourth block. At the end it also compares the fees with what phones were charged and `paid_in` with the faucet's
grants, and in a world with no cheat or reorg it wants nothing won or lost in closes. The first run of 1,007 tests showed two mistakes:

- A payee can publish the relay's *draft*, which is no pending update. Its claim was booked as lost in a close and recovered on a payment.
  The total was right, so only the check of single lines saw it.
- A relay with old disks finds the payout of a trunk that it has forgotten. That was a real difference, of 100,012,000.

Two of 1,400 new seeds then showed a third. A phone that pays itself has a hold and a claim with one hash, and its close booked only one of them.

After that fix, seeds 8000 to 9499 all passed.

## Cost

Over seeds 5000 to 5039, the tables of the books and the receipts made 0.6% of the bytes that relays proposed (90,091 of 15.1 million), and 6.9% of
the writes (4,741 of 68,804). A receipt is 20 bytes. Few payments share a turn there, so the day's row costs less under load. Throughput was not timed.

## A trunk's breach

The victim cannot see who offered the locks of a revoked commitment, and so counted their 246 each as the host's, while the cheater counted them
by offerer. Both now count them all as the cheater's. `a_trunk_cheater_keeps_at_most_the_old_locks` no longer allows for the error.

## Tests

`an_operators_month_with_kills_ends_with_books_that_reconcile` has taken over the steps and assertions of
`a_feature_is_rolled_out_under_load_with_no_close_and_wakes_a_phone` and
`a_relays_key_is_replaced_under_load_though_the_command_and_the_relay_are_killed`, on one cluster. It takes 113 s, most of it in rolling restarts.
