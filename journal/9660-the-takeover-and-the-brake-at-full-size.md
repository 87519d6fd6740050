# The takeover and the towers' brake at full size

**The question.** [The second run](9461-three-round-trips-at-full-size.md) collapsed, so three round trips have never had a clean audit at full size.
It also lacked the earlier takeover, the later beat and the towers' brake. Those have run only with four relays and eight towers, where one relay's brake cannot meet another's, and a failover moves two leaders and not thirteen.
With them, does the full size stand, is its audit clean, and what is its tail? The answer decides what is mended before the release.

The storm needs about 50 cores of servers and 20 of phones, so it takes the machines of [the first run](9460-where-the-time-goes-at-full-size.md).
