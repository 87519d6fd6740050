# A merchant's backlog

## Problem

The first full-size run ([131](131-headline-on-separate-machines.md)) showed two faults at the busiest merchant, which gets
300 payments a second.

- A letter that had failed once was shown again only while fewer than 450 were out, which was never. 342 missed their 30 s.
- An update claimed 500 payments. A nap of 5 s leaves 1,500, and merchants' naps are about 1.2% of all payments, so they
  alone put the p99 past five round trips.

## Options

| option | why not |
| --- | --- |
| The phone signs the next batch along with its reveal, for a cycle of one round trip | A proposal could then be withdrawn, so R4 and R10 would need proving again. Not built. |
| The notice leaves with the hold's proposal | One round trip fewer for awake payees, but it does nothing for a backlog. Not built. |
| Always show 4,000 letters | The first claim waits for them all: 95 s at 64 kbit/s, where it is 24 s now. |
| **Four full locks, and more letters for a phone that has just claimed that many** | Chosen |

A state already had four locks, with a fee budget each, so only the records' padding grew. Letters that are crowded or set
aside are now sure of 50 places each.

## Result

In the simulator a merchant wakes to 1,375 payments twice. The first time takes eight round trips, as its link is unproven,
and the second five. A new leader has forgotten what a phone can take, and learns it again within two batches.

The cost: a colluding tower and relay can keep a batch of 2,000 rather than 500 ([promise 5](../docs/promises.md)).
