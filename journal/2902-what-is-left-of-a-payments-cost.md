# What is left of a payment's cost

**Partly overturned** by [9001](9001-mimalloc-and-the-servers-build.md).

**The targets of 2.0 ms and 25 kB are missed.** Four builds ran side by side, each with its own network, on 32 AMD EPYC cores and ext4 with no other work. Each of three rounds had a new seed.
All audits were clean, and no payment was missed.

```sh
tallyfern generate --phones 15000 --cycle-s 360 --relays 6 --towers 6 --rate 450 --merchants 2 --seconds 80 --rtt-ms 300
```

| | 1ad769ed | e217833b | the same, with fat LTO | the same, with beats of 21 ms |
| --- | --- | --- | --- | --- |
| Server CPU for a payment, ms | 5.35; 5.30; 5.47 | 4.39; 4.37; 4.52 | 4.23; 4.16; 4.30 | 3.90; 3.87; 3.99 |
| Relays' CPU, s | 130; 128; 131 | 124; 122; 125 | 120; 116; 119 | 108; 105; 107 |
| Towers' CPU, s | 54; 52; 52 | 27; 26; 27 | 26; 25; 25 | 26; 26; 26 |
| Written to files for a payment, kB | 40; 41; 42 | 41; 42; 42 | 42; 42; 42 | 39; 39; 40 |
| Fsyncs for a payment | 2.7 | 2.7 | 2.7 | 2.0 |
| Wake to paid p50, ms | 1,359; 1,366; 1,356 | 1,362; 1,359; 1,361 | 1,358; 1,351; 1,364 | 1,404; 1,406; 1,403 |
| Pay to saved p99, ms | 1,345; 1,345; 1,340 | 1,324; 1,324; 1,321 | 1,324; 1,327; 1,321 | 1,353; 1,365; 1,360 |
| Largest replica, MB | 89; 94; 90 | 106; 107; 103 | 108; 105; 108 | 105; 104; 105 |

Between the two commits lie the [deltas](2901-logging-what-is-new.md), work on the towers and the sockets, and the stored indexes, which add rows to each payment. So the relays' 5% is a net figure.

**At 40 relays, b67afb24 took 4.46 ms, 39 kB to files and 49 kB to the device.** That was one clean run on such a machine, with
`--phones 50000 --cycle-s 240 --relays 40 --towers 30 --rate 3000 --seconds 50 --rtt-ms 300`. Wake to paid was 1,372 ms at the median, and 1,511 at p99.
Beside a build with the deltas alone, that commit's relays took 11% more in one small run. The tables' caches and the roster were 7% of its profile.

## Where a relay's time goes

After the deltas, with the data in memory:

| | % |
| --- | --- |
| Signatures, verifications, tweaks and agreements | 18 |
| The rest of the logic, with nothing over 1.5% | 21 |
| Links to phones, peers and towers, and the driver | 27 |
| Rounds of replication: wake-ups, sockets and Raft | 21 |
| Deltas, the map, the log and saves | 12 |

On a disk, each fsync adds about 230 µs of CPU on the busy machine. Most costs come with each round or wake-up, in cold caches, and not with each byte.

Of the bytes in one run of 100 s, relays' logs took about 10 kB a payment, which is near one block for each fsync, and their saves 6. Towers took 14.
The other 10 were the zeros with which the logs first grow, which a longer run would lose. It would gain compactions.

## Tried

| | result | |
| --- | --- | --- |
| Fat LTO and one codegen unit | −4%. The build took 615 s for 203 | The profile `servers` |
| A profile-guided build, beside a release build: 10 relays, three seeds | 3.43; 3.55; 3.56 ms for 3.72; 3.85; 3.92, with the same waits. Not tried with fat LTO | `tools/build-for-servers.sh`. It needs a tool that Rust does not install by default |
| Looking only at peers that have work | Those loops took 5% of the CPU of 40 lone replicas at 20 payments a second each. Not timed afterwards | Taken |
| Beats of 21 ms for 14 | −11%, and 45 ms on each wake | Not taken, as the waits miss their targets too |
| mimalloc; jemalloc; jemalloc with huge pages | Relays 15.7; 15.3; 14.9 s beside 15.2, once. Huge pages took 2.4 times the memory | No |
| Direct writes to the log, with and without `O_DSYNC` | 227 to 294 µs of CPU for one block, against 226 to 248 | No |
| secp256k1 0.31 for 0.29 | Signing 19.3 µs for 19.8, verifying 34.3 for 37.6 | Under 1%, for a second copy of the library |
| secp256k1 0.33 | Verifying 31.8 µs, but signing 37.6: it blinds its context anew each time | No |
| A tweak as a multiple of the generator and a sum | 21.1 µs for 24.4 | Under 0.5% |

## Reasoned, and not built

- **Batching trunks' updates.** At 40 relays a trunk has under 4 payments a second. Holding a lock back for 28 ms would save a tenth of the updates, or 1.5% of the CPU. Settlements ride already.
- **Fewer signatures.** A tap needs a commitment and two splits from each side, and R9 needs them checked. The library has no batch verification.
- **Fewer commits in a wake.** By the code there are ten in a row: the greeting, the release, three steps on the trunk, the draft, the signature, the claim, its verdict and *delivered*.
  With sites 20 ms apart each takes about 30 ms. Only the release writes nothing and tells the phone nothing, and R2 reads the relay's state into it.
