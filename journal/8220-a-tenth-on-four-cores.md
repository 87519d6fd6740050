# Taps with no coverage, and a tenth of the network on four cores

The first audited full-size run of 0.8.0 had a wake-to-paid p99 of 11 s and a pay-to-saved p99 of 26 s. Its script differed from ours in one
way that mattered: three of four taps were made with no coverage. Our headline made nine of ten with coverage, so a waking phone seldom had
anything to send, and the relay's door was seldom asked for two things at once.

## The traffic

`generate` and the headline now make three of four taps offline. The payer is a phone that wakes within 10 s, and the storm's phones are among those.

Taps that wait in an outbox are saved in one update, which is cheaper than singly. So the new default would have made `saturation`, `overload` and the
failover scenarios easier. They keep nine of ten online, as do the power-cut tools. At `--scale 0.05`, ten scenarios were compared with 0.8.0's scripts, and nine
are the same bytes. In `storm`, the tenth of offline taps now also falls on the storm's phones.

The full-size run had 5,000 tills in place of the ten merchants. Dropping the merchants would drop the busiest single channel, so `small-tills` has both.

## The squeezed tenth

The prototype cut the script to 120 s, and `generate` then squeezed the whole storm into the remaining 80. So its 20,000 phones woke in 8 s, where a tenth of
the full size wakes them in 60. That is 2,500 wakes a second with about a payment each, and four cores cannot serve them within 2 s at any cost that we have planned.
A target that the full size does not need would have steered the work wrongly, so there are two scenarios:

- `squeezed` is a true tenth. The script's end cuts its storm off, and it has the 2 s targets.
- `stampede` is the prototype's storm. Nobody may miss the 30 s, which is what fair overload must give.

Both lose a site, which the prototype did not. A node that starts again inherits the runner's cores, so pinning once from outside would have given the returning
site the phones' cores. The world's `server_cores` makes the lab do it at each start, and `squeeze.py` does it four times a second for older releases.
The first try kept the four cores through the drain, which then took longer than the script. The drain measures nothing, so it gets all cores back.

One run of each, on 12 cores of a shared machine and with data in memory, so they cannot be compared with each other. `squeezed` took about three and a half minutes.

| `--seed 7` | paid: p50; p99; longest, ms | saved | missed | lag p99, ms |
| --- | --- | --- | --- | --- |
| `squeezed`, 0.8.0 | 1,800; 3,805; 5,888 | 733; 1,869; 4,335 | 0 | 6 |
| `squeezed`, this commit's servers with no link-time optimisation, which costs 14 to 17% of CPU | 2,390; 6,474; 9,974 | 915; 8,163; 15,222 | 0 | 14 |
| `stampede`, 0.8.0, with starved phones | 10,064; 48,908; 57,878 | 18,085; 58,696; 76,960 | 8,024 | 825 |

## Comparing CPU

The prototype measured each program from its own 12th second, so a program with a quicker set-up played beside the other's set-up. The tool now measures
all over the same seconds of the clock. Each program plays its own phones, so wires may differ. 0.8.0 makes groups of four only from 4 or 8 towers,
and the tools read each run's directory and refuse any other size of group. The prototype's `slice` needed a switch in the lab, and was left out.
