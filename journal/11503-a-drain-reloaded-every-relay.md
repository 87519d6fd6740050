# A drain reloaded every relay

**Found by** a review of the design. A leader loads its records again for most changes of the directory, and all its phones then dial again, whatever the load. So draining one relay was a failover of all.

On the rig, with no slow host, `relays drain 5` at 48 s of seed 12 halved the payments of the next 10 s, and every host dropped packets.

**The fix.** Nothing in a relay treats a peer that drains unlike one that serves, so that change is now taken in place, as a peer's fee is. Phones hear of it in their next greeting. Only the drained relay reloads.

| 50 to 60 s | paid a second | p50; p99, s | over 5 s at the end |
| --- | --- | --- | --- |
| No drain | 450 | 1.6; 2.1 | 0 |
| Every relay reloads | 222 | 5.4; 12.4 | 972 |
| Only the drained one does | 410 | 1.8; 6.5 | 2 |

Each is one run, and the last build also had fewer packets between servers. **Neither run with a drain gave a verdict,** as the phones' cores fell behind while a sixth of the wallets moved. 58 and 4 payments had waited over 30 s by then.

**Left.** Other changes still reload every leader, as its parts are made from the list of relays and towers. Waiting for a calm moment was not built: a leader is calm until the reloads begin, and a revoked key would work for longer.

**Test.** `only_what_the_logic_was_not_made_from_is_taken_in_place`, which had asserted the reload.
