# The headline run on separate machines

Three runs were made, and **none met the target for wake-to-paid.** None was repeated or left out. The machines had
4 virtual cores, of which about one went to the tunnel that carried their traffic, and their processors may differ by
a factor of two. Every tower had a day of history. A failure was a power cut.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| commit | 8a6a4a4, before the speed work | cfa751f | 4c0b2a2 |
| options | `--seconds 200` | none | `--scale 0.25 --seconds 400` |
| machines: servers, phones | 20, and 7 of 8 cores | 22, 9 | 10, 5 |
| failed | 2, with 4 leaders | 2, with 3 leaders | 1, with 1 leader |
| set-up, drain, s | 533, about 540 | 637, not reached | 175, 326 |
| payments | 5,737,179 | | 1,589,404 |
| delivered a second | 4,823 | | 987, of 750 offered |
| wake to paid p50, p99, p99.9, ms | 1,812, 16,090, 23,322 | see below | 1,664, 3,106, 7,513 |
| its p99 in the peak, and after it | | | 6,720, 1,811 |
| the failed machine's phones, longest, ms | 70,629 | | 11,034 |
| pay to saved p99, ms | 15,437 | | 1,363 |
| script lag p99, ms | 4 | up to 66,000 | 2 |
| largest replica that was looked at, MB | 406 | 285 | 279 |
| audit | **342 missed** | stopped at 4 minutes | clean, none missed |

## Run 1 found a broken promise

All 342 were for the busiest merchant, saved while its relay failed over. They were paid up to 70 s
later, 30 a second, while later payments took 2 to 20 s. A release that fails once is set aside, and such letters were
shown only while fewer than 450 were out, which at 300 payments a second is never. The same merchant could claim only
500 a second, so its backlog took 50 s to clear. e9e8fcc changed both. No later run has had that merchant at full size
with an audit: run 3's busiest got about 120 a second.

## Run 2 had too few machines

Held payments, by when their payee woke. Each range is over the nine machines of phones.

| woke at, s | p50, ms | p99, ms |
| --- | --- | --- |
| 0–40, while 100,000 phones connect | 1,713–1,748 | 1,855–1,903 |
| 40–70, the peak | 2,617–3,680 | 12,865–17,945 |
| 70–100, with the failure | 3,673–6,986 | 23,741–77,179 |
| 100–200 | 2,868–4,351 | 42,529–54,952 |

Waits that long are missed payments, so its audit would have failed. The phones' machines were 94% busy, 40% of that in
their tunnels, and servers with four leaders were full. A server took in and sent about 45,000 segments a second each
way. Two things made it worse:

- While a busy leader kept a dial waiting, the phone asked both followers again every 250 ms: 4,900 connections a second
  to one machine. The pauses now double after 1.5 s. The gain has not been measured.
- Hosts had names, which every dial looked up, on as many as 500 threads a process. Run 3 used addresses.

I stopped it, as its drain would have outlasted the machines' time.

## Run 3: where the time goes

Servers had a third of their cores idle in the peak, and the phones more than half. The new leader was elected about
0.7 s after the power cut and served 1.1 s later. Its phones still waited up to 11 s: several thousand reconnect at once,
on top of the storm, and the relays on its machine took 1.4–1.7 cores for 20 s, from 0.8. I have no profile of those
seconds. With ten relays, a fifth of all payments touch the failed one, as they do at full size, so the failover
decides the p99. Away from it the p99 is 60 ms over the target.

Relays and towers took 8.2 cores in the peak and 5.3 after it, on the nine machines that did not fail. The phones' links
carried 2,701 bytes a payment, drain included.

## One machine, shared

40 relays, 150,000 phones, 3,000 payments a second, a storm of 3,300 wakes a second and a killed machine, at 7e18504, on
the 14 to 17 cores that other work left: 3,397 delivered a second, wake to paid p99 8,419 ms, script lag p99 5,984 ms, a
clean audit and none missed. An earlier try held 230,000 connections. The full size has not been run on one machine here.
