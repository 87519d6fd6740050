# Servers that are far apart

Bug: outages 4, its first row

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Relays 600 ms apart got no new link | The listener gave a dialler 1 s for its first record, which comes a round trip after the answer | It waits half a handshake's time longer for that one | `relays_that_are_600_ms_apart_get_a_new_link` |
| Replicas 700 ms apart served nobody | Elections timed out within one round trip, and so did the handshake | Messages carry a stamp that gives the round trip. Over 0.5 s, the election's clock runs slower, by up to ten times. The handshake has 4 s | `replicas_that_are_700_ms_apart_serve`, `replicas_that_are_far_apart_elect_a_leader_and_keep_it` |

**Cost.** A few bytes in each message between replicas, whose version is now 3. A group with one far replica takes up to 8 s to replace a
leader that hangs. No extra message was added, so near replicas behave as before.
