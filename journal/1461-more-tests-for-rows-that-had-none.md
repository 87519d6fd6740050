# More tests for the known issues that had none

From the list of known bugs, after [1280](1280-tests-for-rows-that-had-none.md). The README's rows name them. No code changed.

**The wait of 47 s after a deep reorg has its likely cause reproduced.** A relay funds a top-up with its sweep of a close, and a reorg undoes both. The sweep waits out its window again, and the payee
44.5 s with a window of 24. With a top-up from another coin it is paid in time. The two real runs kept no chain, so that they had this cause is still a guess.

**[1105](1105-a-refused-order-and-a-repeated-close.md)'s withdrawal was only partly fixed.** Its test found that, and 1105 has the rest of the fix.

The passing tests for 1105 and [1335](1335-an-old-wallets-cancellation.md) each failed with its fix undone.

**Cost.** The firewall's test idles for the client's 20 s.

**Still with none.**

| Bug | Why |
| --- | --- |
| Outcomes after 60 days | A test showed it, but took 87 s for its 2.6 million blocks, and was not kept |
| Long writes in a large store; waits in a storm; slow handshakes; refunds at 8 kbit/s | Each is a timing under load, or on packets |
| In data of 0.4.0: a void channel's secret against the next channel, a hash in two locks | Today's code cannot make that data |
| A void trunk or a waived lock that comes back | Not tried |
