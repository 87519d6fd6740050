# The lab forgot that its set-up's datagrams had passed

**The suspicion** came from the study of the jam: each phone's first wake in a script distrusted UDP, and began TCP beside its hello.

**A real wallet does not.** Three were made with `wallet new`, and each then ran `sync` under `strace` while the relays were paused for 0.6 s. None connected to a relay by TCP.

**The mend.** The lab's phones now remember that datagrams passed, and nothing else: the set-up's perfect links would also pass for clean and wide. A phone whose first wake has no UDP still distrusts it, as one that lives on such a network would.
So no script plays a phone that moves to such a network before its first wake. A real one would wait 3 to 9 s, once.

| a calm wake on real packets | before | now |
| --- | --- | --- |
| Packets of TCP to relays | 3.0 | 0 |
| All packets to and from relays | 43.5 | 39.5 |

In the jam's rig with `--real-links`, the storm's TCP to relays went from 650 packets a second to 4. This makes every overload script a little easier, on links of frames too, so figures from before and after differ by that.
