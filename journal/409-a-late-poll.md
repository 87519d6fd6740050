# A late poll closed a settled channel

Bug: wallet-2 10

An app stayed online, and did not run the wallet for 11 s in a short claim. The next poll came before the waiting settlement was read,
and the wallet published.

**Cause.** The stall's five blocks counted time in which the wallet was not run.

**Fix.** A wallet in a stall asks to be polled in each block, and leaves out any gap of over two.

**Test.** `a_wallet_that_is_polled_late_reads_the_settlement_before_it_closes`.

**Cost.** An app that runs the wallet only in bursts closes later over a real stall, as one that goes offline between them does.
