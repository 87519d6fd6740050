# A relay's quota and strangers' records

Bug: K10. Each request for a channel brought a ticket, and each ticket could store 1 GiB under the relay's quota.

A relay now carries nothing for a channel that is not funded. For one that is, it carries 256 KiB and four times what its states' records can need, and then answers `Unreached`.
A tower takes at most 1/256 of a relay's quota a day, or 1 MiB, of records that do not come through that relay. Both counts are in memory.

Tests: `a_relay_carries_no_records`, `a_relay_carries_little_more`, `many_tickets_cannot_fill_a_relays_quota`.

**Changed test.** The last sent its junk on the relay's own link, where a tower cannot tell it from honest records. It now sends it directly, and the other two cover the relay.
Their first version passed for nothing: it had too many records in an envelope. The expected failure beside them showed that.

**Costs and limits.** A stranger can use up a day's direct route, as the relay always could. Funded channels still get 256 KiB each, again with each splice and leader (`many_funded_channels_cannot_fill`).
Records under a ticket that was never funded are never buried, so 256 days of them fill the quota. A mate's copies are not bounded so.
