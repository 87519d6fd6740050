# How cost grows

## Ten times the payments, on ten times the machines

Each pair ran at the same time, on virtual machines whose traffic went through tunnels that used their cores. Their
processors may differ by a factor of two. A relay's leader had a machine to itself but for two followers and about
one tower. Phones had 300 ms round trips, and merchants got 5% of the payments, so that no single channel sets the limit.

    tallyfern generate --phones 330000 --relays 80 --towers 60 --rate 36000 --merchants 100 \
        --merchant-share 0.05 --seconds 45 --cycle-s 90 --rtt-ms 300

The small network has a tenth of the phones, relays, towers, rate and merchants. The servers were at c761746.

| offered a second | servers of 3 cores | delivered a second | wake to paid p50, p99, ms | pay to saved p99, ms | script lag p99, ms | cores in relays + towers | ms a payment |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 8 | 2,637 | 1,663, 1,744 | 1,347 | 2 | 3.8 + 0.6 | 1.67 |
| 30,000 | 80 | 26,272 | 1,727, 2,800 | 1,761 | 2 | 44.0 + 6.0 | 1.90 |
| 3,600 | 8 | 3,142 | 1,715, 2,406 | 1,522 | 4 | 4.5 + 0.6 | 1.62 |
| 36,000 | 80 | **30,828** | 1,785, 3,075 | 1,915 | 7 | 52.8 + 6.2 | 1.91 |

All four audits were clean, with nothing missed. Throughput is 98–100% of linear, and payments for each core 85–88%.
The p99 does not scale. No run was saturated: a phone stays only 4.5 s, so a fifth of the taps are not saved before it
sleeps, at every size. That is also why the second pair offers more than it should deliver.

A first try had half as many relays, on 4 cores each, 5.4 payments a wake in place of 8, and older code (89eb901). It
delivered 2,542 of 3,000 a second, and about 17,000 of 30,000. The leaders' main threads were 85% busy or more, and
the large network's phones were 600 ms late. It was stopped before its audit.

## A tenth, once and ten times the rate, on the same relays

`scenario headline --scale 0.05 --seconds 60 --no-kill --tower-history 0 --load X`, at 4c0b2a2: two relays of 50,000
channels. The three ran together at a load of 100 to 200, so only CPU and memory can be trusted. Each also has a storm
of 2,000 phones, and 5,000 that are awake.

| load | delivered a second | CPU in 100 s: relays, towers, phones | server ms a payment | largest replica, MB | fleet, MB | wake to paid p99, ms | script lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1 | 49 | 26, 5, 24 | 6.3 | 244 | 464 | 2,443 | 7 |
| 1 | 178 | 54, 11, 53 | 3.7 | 256 | 491 | 3,209 | 11 |
| 10 | 1,138 | 205, 27, 236 | 2.0 | 273 | 729 | 13,165 | 7,276 |

Cost grows more slowly than the rate, as turns fill up, and memory hardly at all. **The last audit failed, with 9
payments missed.** That run kept up with 1,400 a second for 40 s, until the machine's other work starved it. The three
payees that I looked at got a first batch after 7 to 13 s and no second within 30 s. All were paid in the end.

## Ten times the channels on one relay

`generate --phones 50000 --relays 1 --towers 3 --rate 75 --held 125000 --merchants 1 --seconds 100 --rtt-ms 300`, and
the same script with 500,000 phones in its first line.

| channels | CPU in 100 s: relay, towers | three replicas, MB | chain, MB | wake to paid p50, p99, ms | set-up, s | load while it played |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 22.5, 5.9 | 508 | 245 | 1,565, 1,907 | 206 | over 100 |
| 500,000 | 24.2, 6.4 | 1,818 | 758 | 1,557, 1,582 | 678 | about 50 |

Idle channels cost next to no CPU: the towers, whose work is the same, differ by as much. Each takes about 1 kB of a
replica's memory. Both audits were clean.

## 20 million phones and 400 relays, on paper

| limit | at that size |
| --- | --- |
| Trunks | 79,800, each with a payment every 2.7 s at 30,000 a second, so none shares an update. From 28 trunks to 3,160 a payment cost 14–18% more, and little batching is left to lose. Each trunk also needs capital and a funding: 40 full blocks. |
| Links | 399 peers and 600 towers for each leader. The peers' keep-alives alone are 1,600 frames a second each way, for 75 payments. They would have to be rarer, or the mesh give way to hubs. |
| The chain | Every leader and tower reads every block: 1,000 followers. Opening 20 million channels is 10,000 full blocks, or 5.6 hours. |
| A breach of several relays | 25 blocks for each relay, so 72 at once fill the penalty window. |
| One payee | 2,000 payments in three round trips. If merchants keep their shares, the busiest of 100 gets 1,700 a second, which is more than the leaders above carried in all. |
| Towers | 5 million records a day each, if groups grow with phones. Their number is fixed for a network's life, so it must start with 200. |
