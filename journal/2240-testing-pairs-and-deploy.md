# Testing pairs and `deploy` on real processes

## No write was lost

Ten scripts of 200 s each gave four relays their own random faults, under 60 payments a second. A replica was killed, paused or cut off in
one direction. Within a second of its mark, or later, one or both of the pair restarted, with a kept disk, an empty one, or a copy from before
this mark or an earlier one. The third returned with any of those disks, and a replica was often killed within a second of that. One disk at a time was old or empty.

| kills | old disks | empty disks | marks | payments | lost, missed or closed |
| --- | --- | --- | --- | --- | --- |
| 920 | 248 | 132 | 390 | 125,241 | none, by the audit and by `tallyfern-check` |

Six scripts ran before the first two fixes below, and four after. Three rehearsals had wallets pay from the command line, and each of their 1,497 payments was then in both histories once.
They covered an empty member beside an empty third, `go-on`, two lost sites in a row, six kills of `apply`, and an upgrade from 0.6.2 with one replica down.
After that upgrade the relay waits for its third replica, which the guide now says. With `go-on` from a third that had been away, the relay halted on a tower's proof.

## What was wrong

| Showed | Cause | Fix |
| --- | --- | --- |
| After one rolling restart, a leader that stalled for 5 s was marked as away, in 17 of 21 stalls | Only an answer cleared "has closed its link", and only leaders get answers. So the wait was 0.6 s, not 10 s | A new link or any frame clears it. The same script then gave no mark |
| Two followers that heard each other did not serve | The leader lost its link to one, and 0.35 s later stopped hearing the other. It took the missing roll call for silence, and its mark still arrived | Silence counts only until the other follower's last answer, and a closed link starts the roll call at once |
| `deploy restart` refused every member of a stopped pair | It wanted a sound partner. The mock's was, but a real one knows no leader and lags | A silent member needs only a partner that answers, and goes first |
| After two operators had applied settings to different hosts, every command refused both plans, even `stop --force` | `fetch` took each plan in turn, and the other host refused it | `fetch` chooses one and records that it overrules the other |
| `deploy stop --force relay-0` would also stop a site called `relay-0` | Commands take all names in one list | Such a site is refused |

The first mattered most. [2170](2170-two-replicas-as-a-pair.md) chose 10 s to keep brief cuts out of a pair's one cost, and a group that had seen a restart or a stall could lose that delay.

**Left.** `fetch` overrules no plan with another directory, as nodes may have acted on it. A replica that hears nobody but is still heard closes its links after 3 s, and so
should be marked sooner than a silent one. That is from reading, and no run showed a cost.

## Review of the tests and checkers that pairs and sites changed

| Change | Verdict |
| --- | --- |
| The audit and `tallyfern-check` excuse a pair that lacks a member | Kept. It needs 9 unbroken seconds in which two served and neither reached the third, and ends once the third has met a serving pair. It excuses lateness, and never a loss. The second below 10 s allows for the last heartbeat. Both are also stricter than before, as a restart in a pair is no longer excused. |
| `two_that_hear_each_other_serve_steadily` ran with 0.6 s, as 0.4 s failed | **It had found a real bug,** the second above, which 0.6 s also meets. It now runs with 0.4 s, 1 s and 10 s, and 3,000 seeds pass. |
| `every_committed_batch_is_in_every_later_leaders_state` gives `go-on` | Narrowed. It did so for any two that were recovering, if one had never recovered. The other must now be blank. In the six such seeds of the first 1,600 no replica had a mark, so this is the older wait for two lost stores. Every batch is still demanded. |
| `a_replica_whose_owner_hangs_still_passes_on` cuts one link | Kept. The hung replica is still the only one that has the log. The old cut is now the pair's accepted cost, and has its own test. |
| Two `no_plan_is_fetched_*` tests were replaced, and `a_host_that_lags` changed | They check the value that a host ends up with, which is stricter. But they no longer reached the code for plans of 0.6.2, so `a_plan_that_has_no_settings` now has a lagging host and a setting that was taken back. |
| `a_setting_leaves_the_hosts_only_if` | Kept. It gained a lost `settings.toml`. |
| `installing_gives_a_host` allows empty folders on another host | Kept. The stand-in for ssh makes them on any read, and no file may be there. |
