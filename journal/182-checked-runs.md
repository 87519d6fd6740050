# Checked runs, second round

Every run, failed ones included, judged by the checker of [180](180-what-a-record-can-show.md). The lab's audit found H and I, and nothing else.

## One shared machine

`tallyfern-check script --seed N`: 10,000 phones, 56,000 payments in 120 s, 100 lost phones, 28 server faults and a breach of
400 channels. *Load* is the range of the load average on 32 cores while the script played.

| commit | seed | load | result | longest wait within 30 s |
| --- | --- | --- | --- | --- |
| cfa751f | 7101 | 207 to 344 | Clean | 23.4 s |
| cfa751f | 7104 | 173 to 210 | Clean | 29.8 s |
| cfa751f | 7107 | | Stopped in its first seconds, for a newer build | |
| d83c372 | 7107 | 136 to 159 | Clean | 25.5 s |
| d83c372 | 7108 | 47 to 101 | Clean | 25.6 s |
| d83c372 | 7109 | 156 to 310 | **2 violations:** H. Also I | 29.5 s |
| e370fc2 | 7110, below | beside 7109 | Clean. 13 false alarms: J, K | 24.3 s |
| daba256 | 7111 | 28 to 42 | Clean | 29.8 s |

Seed 7110 had `--seconds 180 --no-server-faults --storm-percent 30 --rtt-ms 300`, and one added line: the breached relay dies a
second after its breach, and stays dead for the last 84 s. 414 waits were for payments held across a move, and 20 were excused
because the dead relay may have had their lock.

## The frozen build, 0ef1dce

The same script, each run alone on a machine of 8 cores:

| seed | result | longest wait within 30 s |
| --- | --- | --- |
| 7101 | Clean | 24.1 s |
| 7104 | Clean | 27.3 s |
| 7107 | Clean | 27.8 s |
| 7109 | Clean by the checker. **The audit fails it, for I.** H did not recur, but nothing was done about it. | 28.7 s |
| 7112 | Clean | 24.1 s |
| 7113 | Clean | 29.7 s |

## Separate machines

```sh
tallyfern-check script --seed N --phones 200000 --rate 600 --seconds 360 --rtt-ms 300 --sleep-s 1500 \
  --storm-percent 15 --lost-phones 1000 --no-server-faults
```

Each run had ten machines: six servers of 4 cores, with two replicas and a tower each, and one for the chain, one for the run and two for
phones. Processors differed and links were tunnelled. Power cuts dropped unsynced writes.

| about when, s | fault |
| --- | --- |
| 4 to 70 | The chain loses power, is paused, and is cut off. Three servers, so two whole relays and a group of towers, are cut off, lose power, and are paused. |
| 82 | Every server and the chain lose power, for 10 s. |
| 125, 225, 235 | Each time, the leaders of two or four relays are killed, or paused for 8 s. The history is not told, so these excuse nothing. |
| 142 to 170 | One server is paused. Two are cut off. |
| 180 to 260 | Three servers lose power in turn, one of them silently. They return with disks that are old, empty and old. |
| 262 | A server is destroyed, and replaced empty 39 or 78 s later. |
| 202 or 234 | A relay breaches, in the minute in which a storm wakes 30,000 phones. |

| | seed 7203 | seed 7204 |
| --- | --- | --- |
| Result at 0ef1dce | Clean. One false alarm: L | Clean. One false alarm: L |
| Payments; saved a second while the script played | 252,000; 429 | 252,000; 425 |
| Delivered, refunded, rejected | 218,857; 27,788; 5,355 | 221,002; 25,759; 5,239 |
| Breaches, all penalized; most blocks | 6,908; 4 | 5,913; 3 |
| Waits with 30 s of coverage; held across a move | 18,130; 776 | 17,634; 546 |
| Over 30 s: refunded at the payer's close | 297 | 330 |
| Over 30 s: servers out; closed in mid-claim; no channel; restarted | 66; 18; 3; 3 | 6; 1; 4; 0 |
| Longest wait within 30 s | 29.9 s | 29.7 s |
| Wake to paid p50, p99, outages included | 1.6 s, 15.8 s | 1.6 s, 15.2 s |
| Script lag p99 | 2 ms | 3 ms |
| Complaints and delays that wallets reported | 291 | 226 |

No node died by itself, by the logs that outlived the run, and no drain gave up. The lab keeps no text of those complaints, so they
were not read. Three quarters of the deliveries came in the drain, where the 30 s are not checked.

Before them, seeds 7201 and 7202 played the same faults at daba256, with `--rate 300`. They were stopped in the drain to make way for the frozen build,
and have no verdict. Many payers tapped while asleep, so only some 210 payments a second were saved, and the rate was doubled.

## Causes

| | what | done |
| --- | --- | --- |
| H | A shop with a round trip of 1,136 ms needed a top-up, and was paid after 31.6 and 30.5 s. Its relay's leader was killed 2 s into the splice, and the next one cut off 6 s later. By the timing, each began the splice again. No money was lost. | A real miss of promise 3, and open. The checker does not excuse it. |
| I | A payment was delivered to a payee that woke 238 ms past the cutoff, while no relay could reach the chain. | No relay could know. Promise 3 assumes the chain, so the checker now counts these, and the manual has a row for it. The audit still fails them. |
| J | Three payers showed *saved* only after they had moved, so the checker asked the outcome of their new relay. | The checker was wrong. |
| K | The dead relay came back, and closed over ten claims that had expired meanwhile. | The checker was wrong: the manual allows it. |
| L | A victim was lost while its next channel opened, and seemed never to get one. It restored that channel, and was paid in it. | The history has no `opened` line then. The checker now takes the funding in its balance. |

H is no rarity: 7104's 29.8 s was a shop at 1,031 ms whose leader was killed in mid-splice. The manual now names that case. The longest
waits include any outage: 7111's spanned those at its start. The others were not traced.

Causes B and G of [072](072-checked-runs.md) did not recur.
