# What the fixes of thefts and formats cost

002e83eb against 58a56e08, alternately and three times each, on 32 idle cores. The run is that of journal 5013, with four towers.

| | 58a56e08 | 002e83eb |
| --- | --- | --- |
| Server CPU for a payment, ms | 18.24, 19.11, 19.80 | 17.97, 18.87, 18.84 |
| All CPU with the phones and the set-up, s | 110, 115, 112 | 118, 116, 118 |
| Wake to paid, p99, ms | 1,413, 1,386, 1,412 | 1,357, 1,387, 1,388 |

The servers' CPU and the waits are within the spread. The whole run takes 5% more CPU.
