# Networks that fail without a word

| fault | before | now |
| --- | --- | --- |
| Large packets vanish | TCP hung. At an MTU of 1,000 a third of wakes failed. | Datagrams are 1,200 bytes, and shrink after one loss: p99 1,869 ms, none failed. TCP's segments fit 1,280. |
| One address family is dropped | A name's addresses were tried one after another, each until the kernel gave up. | Each hello turns to the other family, and TCP's tries are 100 ms apart. |
| A dead name server | Every new process waited for it, and blamed the handshake. | The wallet keeps the last answers in its file. The error names the name server. |
| The radio comes up late | Each dial failed at once, and the pauses grew to 5 s. | A dial with no route tries for 2 s, and a silent one at least every 2 s. |

A resolver that asks all name servers at once was the other option. Phones have no `resolv.conf`, and it would not help where all are dead.

I first took any packet over 548 bytes that arrived as proof that full ones pass. At an MTU of 1,000, 2 of 1,500 wakes then failed. In simulation such a
flight stalls and goes to TCP, which is the likely cause. Now only sizes that have arrived are trusted.

Below an MTU of 1,232, TCP still hangs on full segments, so bulk and the chain may be out of reach. Segments of 536 bytes would mend that, and halve
every phone's first window. A host that `deploy` knows by name still listens on IPv4 only.
