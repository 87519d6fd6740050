# The backlog on links of packets

[2870](2870-flights-of-letters.md) saw the p99 of wake to paid fall from 2,363 to 1,581 ms, or by 33%. That was one run, with the seed that the work had used,
on links of frames that had just been changed to assume a first answer of 15 kB. So the gain might have been the model's.
**On packets and with a new seed, the p99 falls from 2,037 ms in 0.6.2 to 1,753 ms, or by 14%, and the p50 by 20%.** The target of 1,450 ms is missed.

## Method

a64d8685 (0.6.2) and 8bb9e2f4 ran in turn, three times each, on a virtual machine that ran nothing else: 32 AMD EPYC cores and ext4.
Before each run, a script of 20 phones checked that links of packets worked. Each commit generated its own script, and used its own lab and audit.
Neither build was profile-guided. Each script gave 60,490 payments, of which 34,400 to 34,900 were delivered in the scripted minute.

```sh
cargo build --release -p tallyfern
target/release/tallyfern generate --seed 570913 --phones 20000 --relays 8 --towers 12 --rate 600 --seconds 60 --rtt-ms 300 --links packets > s.jsonl
target/release/tallyfern run s.jsonl --out o
```

## All six runs

Every run had exit code 0. None missed a payment, force-closed a channel, lost a packet or had a warning in a server's log. A role's figure is the sum over its processes.

| | a64d8685 | 8bb9e2f4 | ratio of medians |
| --- | --- | --- | --- |
| Audit | clean; clean; clean | clean; clean; clean | |
| Wake to paid p50, ms | 1,690; 1,676; 1,687 | 1,354; 1,349; 1,354 | **0.80** |
| Wake to paid p99, ms | 2,047; 2,037; 2,034 | 1,758; 1,753; 1,716 | **0.86** |
| Wake to paid, longest, ms | 2,348; 2,379; 2,331 | 1,813; 1,845; 1,744 | **0.77** |
| Pay to saved p50, ms | 625; 625; 625 | 624; 623; 624 | 1.00 |
| Pay to saved p99, ms | 1,642; 1,634; 1,636 | 1,352; 1,344; 1,356 | **0.83** |
| Relays' and towers' CPU for a payment, ms | 3.69; 3.75; 3.52 | 3.82; 3.55; 3.68 | 1.00 |
| The relays' part, ms | 3.16; 3.20; 3.01 | 3.10; 2.90; 3.00 | 0.95 |
| The towers' part, ms | 0.53; 0.55; 0.51 | 0.72; 0.65; 0.68 | **1.28** |
| Phones' CPU, s | 122; 127; 119 | 131; 125; 128 | 1.05 |
| Written to files for a payment, kB | 28.6; 28.3; 28.2 | 37.0; 37.0; 36.4 | **1.30** |
| Written to the device for a payment, kB | 37.8; 38.8; 42.2 | 46.6; 76.5; 46.0 | **1.20** |
| Fsyncs for a payment | 2.61; 2.61; 2.61 | 2.64; 2.65; 2.64 | 1.01 |
| Towers' disk space, MB | 221; 224; 220 | 585; 602; 585 | **2.65** |
| Relays' peak memory, MB | 1,291; 1,307; 1,295 | 1,548; 1,543; 1,541 | **1.19** |
| Towers' peak memory, MB | 413; 414; 412 | 500; 496; 493 | **1.20** |
| The chain's peak memory, MB | 168; 176; 171 | 256; 271; 257 | **1.50** |
| Phones' peak memory, MB | 225; 230; 227 | 280; 281; 278 | **1.23** |
| Phones' traffic with the drain (`phone_bytes`), MB | 364; 366; 361 | 403; 404; 401 | **1.11** |
| Phones' IP bytes in the minute, MB | 203; 203; 203 | 229; 230; 230 | **1.13** |
| Phones' packets in the minute, thousands | 732; 731; 732 | 652; 652; 649 | **0.89** |
| Script lag p99, ms | 2.04; 2.00; 1.98 | 1.94; 1.93; 1.92 | |
| Link lag p99, ms | 1.15; 0.92; 0.89 | 0.96; 0.87; 1.12 | |

The ranges of the relays' CPU overlap, so they show no gain. The one figure of 76.5 kB was not traced. The device's count includes other programs' writes.

## The same seed on frames

After its first run, each commit also played the script once with `--links frames`. Both audits were clean, with no payment missed.

| | a64d8685 | 8bb9e2f4 |
| --- | --- | --- |
| Wake to paid p50; p99; longest, ms | 1,682; 2,305; 2,390 | 1,368; 1,766; 1,834 |
| Pay to saved p50; p99; longest, ms | 626; 1,640; 1,664 | 625; 1,366; 1,974 |
| CPU for a payment: relays; towers; both, ms | 2.70; 0.49; 3.19 | 2.84; 0.66; 3.50 |
| Phones' traffic with the drain, MB | 281 | 334 |

On this script the changed model does not flatter the new commit: frames give a p99 of 1,766 ms, and packets 1,716 to 1,758. The gain is smaller than 2870's at both ends:

- The old p99 is about 270 ms higher on frames than on packets. It is also unsteady there: [2680](2680-what-0.7.0-costs.md) had 2,080 to 2,387 ms.
- The p99 of 1,581 ms was not repeated on either kind of link, though the p50 was. Both the seed and the commit differ from 2870's, and these runs cannot tell which matters.

On frames, servers' CPU for a payment is 10% above 0.6.2's in this one pair. That figure, and not the 1.00 on packets, compares with 2680's 31%.
Why `phone_bytes` is higher on packets for both commits was not traced. The links had no loss, so these runs do not show what a lost part of a large first answer costs.
