# Small fixes for operators

| Showed | Cause | Fix |
| --- | --- | --- |
| A tower watched nothing while its VPN was down | It ended when it could not bind its admin address | Every node runs on, and tries again each second |
| A phone with only IPv6 was refused | A named host listened on `0.0.0.0` | It listens on `[::]`, which falls back to IPv4. A config that says `0.0.0.0` keeps its meaning, as its firewall may know only IPv4 |
| Replicas with hand-written configs never met, and said nothing | Debian maps a machine's own name to 127.0.1.1 | Any listener warns if its name means loopback |
| A failed save left no cause in the log | The saver and the compactor kept only a flag | The gate, which all their writes pass, logs the error and the folder |
| `status` failed just after `apply`: "short of funds" | A peer asked a new relay for a trunk before its first coins had confirmed, and a shortage lasts 15 blocks | A relay with no coins and no channels notes no shortage. Waiting in `apply` would have hidden it, and `up` adds relays the same way |
| No tower of a full group could be restarted | The guard wanted every mate sound | A full mate that watches the chain counts, unless the restart would end a quorum that exists |
| A tower was restarted beside one that a relay did not reach | The guard excused a relay with an older directory, so that towers could go first after `add-relay` | The excuse is gone. If a tower may have moved, `apply` restarts the relays, then the towers, and starts the new relay last |
| A panic lost the log's queued lines | Nothing waited for the queue | The hook waits up to 5 s |
| A damaged replica lost its reason for starting again | The same, and its reader may be later than any wait | It waits too, and hands the cause to the next program, which logs it |
| A first `up` that was cut short was refused | Its files looked like someone else's | A marker is made first, and becomes `cluster.toml` by a rename |
| `deploy start` failed on a disk that root had put back | Only the install gave it to the nodes' user | Each start does |
| `add-relay` refused while one tower was down and its mates had restarted | A tower forgot at each start that it had once copied everything | It stores that. All but one tower of a group, each with such a store, have every record between them |
| A power cut after `apply` could leave empty files | Nothing was synced | Each file is synced before its rename, and the folders after |

[1401](1401-what-four-fixes-left.md) feared that a wait in the panic hook keeps a half-dead node serving. The thread that panicked has not unwound, and
keeps its locks, so to the others it is only slow. A sound log has no queue, and the hook's own message could already block for the same 5 s.

**Left.** Only a leader knows which towers its relay does not reach, so `is_not_stopped_while_its_relay_has_no_leader` still fails. Refusing every
stop while any relay has no leader was dropped: a relay's own faults must not keep a tower from being mended. Followers would have to probe the towers.
