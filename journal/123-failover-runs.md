# Faults on real processes, after the speed work

Release builds without LTO, seed 0, one run each, on 32 cores that other work shared. *Load* is the load average at the end.
"Before" has the takeover news and the paged tables, but not the beats.

## Failover

| scenario | build | longest wait, ms | the idle merchant | load |
| --- | --- | --- | --- | --- |
| `leader-paused` | After | 1,499 | 1,297 | 68 |
| | After | **3,819** | **3,046** | 329 |
| `leader-killed` | Before | **7,828** | 1,613 | 41 |
| | After | 967 | 591 | 216 |
| `leader-cut-off` | Before | **2,172** | 1,262 | not kept |
| | After | 1,789 | 1,468 | 183 |

The 7.8 s began five seconds after a failover had ended. The whole network's rate fell by two thirds for six seconds, with no
election and no late phones. A stalled disk is the likely cause, which is not shown. Writes of over 0.5 s are logged since.

| `restart` | restart, ms | leader killed | leader hung | largest replica, MB | load |
| --- | --- | --- | --- | --- | --- |
| The first release | 1,984 | 1,877 | not run | 1,241 for three | 34 |
| Paged tables | 2,138 | 998 | 1,633 | **792** (121) | 31 |
| Sentry's copy, small levels | 1,338 | 1,221 | 1,629 | **349** | 122 |
| The same with mimalloc | 1,857 | 1,126 | 1,969 | **440** | 152 |
| 8,192 resident records, paged out five times a second | 2,289 | 1,067 | **2,319** | **317** | about 300 at the hang |

The largest is the leader that filled up from nothing at thousands of payments a second. In the third row, the leader that
had loaded that state took 171 MB, and 284 while it delivered it all. The 300 MB are missed, and the change below was not measured here.

## Two faults of this work, both found by `overload`

Its audit failed: 150,000 payments were refunded late, and none was delivered in the drain.

- **Thrashing.** 1,000 payees woke to 150 letters each. Each step looks at a whole mailbox, so the leader read the same
  records again and again, its phones gave up, and it stayed at 100% with nothing done. At a twentieth of the size nothing showed.
  Records that are read back now stay while they are in use, and the drain went from 130 payments a second to over 3,000.
- **Catching up.** Blocks arrive 32 at a time, and each lot waited for a beat, so a day of them took at least 11 s.

With both fixes the audit was clean twice, but claims had a p99 of **24 s** and **10.5 s**, against 2 s. In the first run the phones were 13 s
late, and the second had a load of 251. The run that failed its audit had 0.9 s, at a load of 139. Builds with and without the
paging fix were equally slow side by side at a load of 310. Starvation is the likely cause, and a quiet run must show it.

## `storm`

At loads of 84 and 186 its audit failed with 7 and 15,549 payments later than 30 s. In the second
the phones' own process ran up to 7 s late, and 4 channels closed. Neither audit had a violation of another kind. At half size, side by side at a load of 155, both builds
were clean: p99 15.2 s before and 14.0 s after, for 146 and 96 s of server CPU. It has not been run on a quiet machine since.

## `outage-past-expiry`

Clean at a load of 95. The build in whose drain it once hung was run again, and finished too, so the hang stays unexplained.

## `saturation`

At half size and a load of 48: 1,565 µs of server CPU a payment, 200 of it in towers, against a target of 1,400. At full size
and a load of 142 the phones were starved, a fifth of the payments got through, and each cost 3,557 µs.

## The fuzzer

Running 2,800 plots to check a stricter `must_pay` found that a peer's `Retire` with a phone's tag ended the relay's process.
