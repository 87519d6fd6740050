# A brake that held nobody back locked phones out

**Found** by [an independent test of the brake](10015-what-the-tests-of-the-fixes-left-open.md). While the chain stalled for 2.7 s in every 6, a payee that could reach only followers, and one whose path dropped datagrams of over 200 bytes, went unpaid for 45 s at an idle relay.

**Cause.** Whenever the brake was on, the leader gave receipts, which call TCP off, and told callers at once to wait, which ends their dials. Its followers carried nobody to it. All three spare a network that has no room, and an empty line says that it has.

**Fix.** They now need a *crowd:* 16 phones that the brake has held back within the last 5 s. A follower gives no receipt while its leader has time.
A follower also carries ten callers a second to a leader with no time, where it carried none. Such a leader tells all whom it hears to wait, so only phones with a bad path ask, unless packets are lost. That ends the known issue that a busy leader had no way in through its followers.

The test's own suggestion, to try TCP after any dial that had a receipt and no welcome, was not built. With no leader that is every dial, and 10,000 phones would by count send 13,000 packets a second more.

**What is left.** With a crowd and a late chain, followers' receipts still keep a phone from its detour, as a slow host looks the same to them. And a phone that was told to wait has no dial left to fall back on, if the greeting then proves too large for its path. Both were so on 0.9.0.

**Tests.** `a_braked_relay_is_crowded_only_while_it_holds_many_back`, and `a_few_are_carried_to_a_busy_leader` in place of `nobody_is_carried_to_a_busy_leader`. `a_payee_whose_cutoff_is_near_passes_the_crowd` guards what a test of the door did.
