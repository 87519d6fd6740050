# An added tower hid a group's loss, and a halted relay made one up

Found by a tester of the operator's tools, on real processes. It follows [1232](1232-an-orphans-seal.md).

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Three towers were wiped, a fourth was added before the last was back, and nothing was reported | A tower that was never handed an edition passed for one that had kept its disk | A tower with no edition is empty if any of its group has been handed one past the first | `a_new_tower_does_not_hide` |
| An abandoned relay reported a sound group, whose towers were replaced in turn | A halted relay hands out no editions, yet judged by their lack | It judges no group | `a_halted_relay_raises_no_alarm` |

**Costs.** Only relays that have not halted report a true loss. Nothing new is sent or stored.
