# What the first fixes since 0.7.0 cost the main job

Several fixes add work to each payment: a bookmark and a receipt at the relay, 33 bytes in the payer's row, and a plan of the trunks in each block.
58a56e08 and 4b5bb0fc ran this in turn, three times each, on an idle machine with 32 cores:

```sh
tallyfern generate --phones 3000 --cycle-s 15 --relays 2 --towers 3 --rate 400 --rtt-ms 300 --seconds 20 > script.jsonl
tallyfern run script.jsonl --out DIR
```

| | 58a56e08 | 4b5bb0fc |
| --- | --- | --- |
| Server CPU for a payment, ms | 16.64, 16.64, 16.89 | 17.17, 16.81, 17.45 |
| From wake to paid, p99, ms | 1,384, 1,383, 1,360 | 1,407, 1,383, 1,387 |
| From pay to saved, p99, ms | 976, 982, 976 | 983, 980, 979 |

The median CPU is 3% higher. The waits gain no round trip. The fixes were not timed one by one.
