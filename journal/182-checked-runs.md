# Checked runs, second round

Every run, failed ones included, judged by the checker of [180](180-what-a-record-can-show.md). The lab's audit agreed on each verdict.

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
| d83c372 | 7109 | 156 to 310 | **2 violations:** H. One false alarm: I | 29.5 s |
| e370fc2 | 7110, below | beside 7109 | Clean. 13 false alarms: J, K | 24.3 s |
| daba256 | 7111 | 28 to 42 | Clean | 29.8 s |

Seed 7110 had `--seconds 180 --no-server-faults --storm-percent 30 --rtt-ms 300`, and one added line: the breached relay dies a
second after its breach, and stays dead for the last 84 s. 414 waits were for payments held across a move, and 20 were excused
because the dead relay may have had their lock.

## Causes

| | what | done |
| --- | --- | --- |
| H | A shop with a round trip of 1,136 ms needed a top-up, and was paid after 31.6 and 30.5 s. Its relay's leader was killed 2 s into the splice, and the next one cut off 6 s later. By the timing, each began the splice again. No money was lost. | A real miss of promise 3, and open. The checker does not excuse it. |
| I | A payment was delivered to a payee that woke 238 ms past the cutoff, while no relay could reach the chain. | The checker was wrong: promise 3 assumes the chain. |
| J | Three payers showed *saved* only after they had moved, so the checker asked the outcome of their new relay. | The checker was wrong. |
| K | The dead relay came back, and closed over ten claims that had expired meanwhile. | The checker was wrong: the manual allows it. |

H is no rarity: three more runs came within half a second of the limit, one of them at a low load. In 7104 that was the same kind, a
shop at 1,031 ms whose leader was killed in mid-splice. The others were not traced.

Causes B and G of [072](072-checked-runs.md) did not recur.
