# A channel from before 0.5.0 shows old disks up again

Bug: caused by the fix of relay-1 1 and relay-2 5 (journal 471)

**How it showed.** A relay ignored its own later secret for any channel or trunk that 0.4.0 had opened. Just after an upgrade that is all of them. If towers
and relays come back from one backup, phones are the only witnesses. The relay would then go on, refund what it had delivered, and publish revoked states.

**Cause.** The fix distrusted every secret that follows from a coin. But only an open channel reveals any, and a second one on that coin can open only
once a deep reorg has undone the first.

**Fix.** Such a secret counts if its channel is open and funded, and no undone channel in the records has the same keys.

**Tests.** `the_secret_of_a_channel_from_an_older_relay_still_shows_old_disks_up`, and `a_secret_that_another_channel_of_an_older_relay_may_have_shown_proves_nothing`.
They replace a test which asserted that an open channel's secret is ignored. Both edit a stored record's keys; neither runs on real data of 0.4.0.

**Cost.** A void channel's record goes after 60 days. Somebody who had one from a deep reorg before the upgrade, and the next channel on its coin, can then halt
the relay, as it could at once under 0.4.0. `a_secret_of_an_older_relays_void_channel_proves_nothing_once_that_is_forgotten` is an expected failure.
That is far less likely than a restore of a whole cluster.
