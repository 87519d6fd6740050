# Backlogs at the link's rate

**Problem.** Datagrams had [two fixed windows](316-a-wide-window-for-merchants.md), and more went by TCP. Twelve resends in a second shut the wide one, which
3.5% of random loss does to any large backlog. In `scenario napping-till` the p99 was 10.3 s.

**Chosen.** Each end times the packets that the other sent together, and reports that rate, so no backlog starts slowly. Acknowledged bytes
bound the rate once there is a queue or lasting loss. TCP now serves only where datagrams do not pass. A larger fixed window was not built, as it would flood a link of 1 Mbit/s.

## Simulated links

Two couriers, with a queue of 64 kB and no TCP. A wake brings the given bytes, and then two exchanges of nearly as many again. Times are in seconds, before → after.
With loss they are the median and the p90 of 40 seeds. The old code would have used TCP for most rows, so these understate it where little is lost.

| link | bytes | no loss | 3.5% loss | 7% in fades of 200 ms |
| --- | --- | --- | --- | --- |
| No limit, 300 ms | 215,000 | 2.1 → 1.5 | 2.9; 3.4 → 1.8; 2.0 | 2.2; 6.1 → 1.5; 2.2 |
| 1 Mbit/s, 300 ms | 215,000 | 13.1 → 5.1 | 16.7; 17.8 → 6.3; 6.7 | 15.3; 17.1 → 6.3; 7.3 |
| 64 kbit/s, 3 s | 70,000 | 43 → 32 | 63; 74 → 40; 50 | 58; 119 → 44; 56 |
| 8 kbit/s, 1 s | 15,000 | 35 → 35 | 39; 55 → 36; 51 | 35; 154 → 35; 57 |
| 8 kbit/s, 2 s | 6,000 | 20 → 20 | 20; 27 → 20; **30** | 20; 102 → 20; 41 |

What failed on the way:

- Sending 5/4 of the delivered rate under heavy loss kept a queue overflowing. The timed rate now caps that.
- One fade counted as heavy loss, and doubled a p90. Loss must now last two spans of three round trips.
- After a fade, a slow link recovered one packet for each timeout. The echoed stamp now tells which sending has arrived.
- Once relays vouched for long greetings, a link of 8 kbit/s was sent the whole greeting twice. Now only its first packet goes again.

## Copies

A simulated wake of four round trips takes 1,320 ms with no loss. These are p99s of 4,000 seeds.

| copies | IP bytes, no loss | 3.5% | 7% | 7% in fades |
| --- | --- | --- | --- | --- |
| One, at 100 ms | 9,665 | 1,717 | 1,817 | 2,215 |
| One, at 30 ms | 9,664 | 1,717 | 1,747 | 2,513 |
| Two | 14,458 | 1,380 | 1,480 | 2,605 |
| The second only after a loss | 9,664 | 1,717 | 1,747 | 2,385 |
| **That, and for small flights** | 12,211 | 1,450 | 1,687 | 2,246 |

Second copies of all small flights (4d4ff1ca) took a sixth of a real wake's bytes and packets, so they now end after 16 packets without a loss.

## Real processes

One run each, on links of packets, with clean audits unless noted. The builds are c2fd7705 and e62c12ff, so they also differ in the protocol and the towers.

| | before | after |
| --- | --- | --- |
| `napping-till`: wake to paid p99, ms | 10,315 | 3,021 |
| Its backlog's median, against a target of 2,500 | | **2,750** |
| 60 payments at 8 kbit/s: the last, ms | 36,130, and 20 missed | 29,053 |
| 200 payments a second at 3.5% loss, with a failed machine: p99 | 2,317 | **2,419** |
| The same before the failure, without the two merchants | 1,841 | 1,464 |
| IP bytes for a wake in that run | 41,063 | **51,946** |
| IP bytes for a wake, in a smaller run with no loss | 37,563 | **37,602** |

**The targets of 1,700 ms and 18 kB are missed.** One merchant's wake to about 140 payments set that p99 in both runs. The headline itself was not run with loss.
In a count of the smaller run's packets, first sendings were 15 kB of a wake and first copies 14 kB. So 18 kB needs a phone that knows its link to be clean before it
wakes. Padding only one hello fully came after these runs, and saves 1 kB at most.

## Tests that went

| test | now guarded by |
| --- | --- |
| `bulk_goes_through_a_pipe_…`, `bulk_goes_by_tcp` | `bulk_fills_a_link_of_any_rate_…`, `bulk_needs_no_tcp` |
| `a_backlog_on_a_narrow_link_is_sent_once_and_mostly_by_tcp` | `a_backlog_on_a_narrow_link_is_sent_once` |
| `a_queue_or_heavy_loss_shuts_the_wide_window_for_a_while` | `a_link_that_narrows_is_not_flooded_…`, `heavy_loss_slows_a_link_…` |
| `a_phone_that_expects_a_long_answer_…` | `a_long_answer_that_is_vouched_for_needs_no_proof` |
