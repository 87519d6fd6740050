# A till beside a payroll

`tools/business/bench.py` has twenty buyers' daemons pay 300 orders a second, at random times, to one daemon, which meanwhile pays 5,000 wages to as many sleeping wallets. Delays count from when a sale was due.
All runs were release builds on loopback, on 32 cores that other work kept at a load of 109 to 170. So they show causes, and are no record.

The first build kept the rate. Its worst gap was that making an order took 4 ms before the payroll and 70 ms from then on. With 5,000 holds, every update builds their scripts again and stores them all,
and an order waited for that. Of the wallet's thread, 17% went to the office, and 5% to signing the invoice anew for each order.

Now a clerk makes orders and takes events in on another thread, with a kept invoice. A batch holds the office only while it writes there.

Medians in ms, with the p99, in the order run:

| build | load | order made, before the wages | from then on | order paid, from then on | wages saved |
| --- | --- | --- | --- | --- | --- |
| One thread | 115 | 4 (15) | 70 (533) | 571 (1,421) | 2.8 s |
| Clerk | 136 | 42 (131) | 1,697 (2,027) | 2,383 (3,113) | 7.8 s |
| Clerk | 121 | 17 (105) | 19 (164) | 569 (1,607) | 3.4 s |
| One thread | 155 | 265 (479) | 384 (1,282) | 1,519 (3,501) | 6.5 s |
| Clerk | 170 | 14 (81) | 11 (166) | 531 (1,980) | 3.6 s |

Every run had all its orders paid, at 286 to 295 a second with the last sale's wait counted, and the right balance. The daemon took at most 73 MiB.
In two of the clerk's runs the payroll no longer moves the median. The cause of the slow one was not traced: the machine's load swung more than the change did.

What is left is the update's cost with many holds: the commitment's scripts (13%), `balance` (7%), the penalty record (6%) and the diary's state (5%).

Two runs of 330 s gave no figures. In the first, the benchmark's client used a connection that the daemon had closed as idle; it now repeats that call. The second met a load of 300, and was stopped
after 460 s with about 51,000 of its 99,000 sales. The daemon was still collecting then, past the start of its second wake.
