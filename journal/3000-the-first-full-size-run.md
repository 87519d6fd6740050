# The first full-size run of 0.7.0

**The question.** With leaders spread and admission control in place, does the full headline still collapse on 12 servers of 8 cores,
in three sites 20 ms apart, when one site is lost in the storm? If so, what gives way first?

One machine cannot answer it. `scenario headline --scale 0.5` does not finish on 32 cores, as the storm's peak needs 50 to 60 with its phones,
and smaller runs have neither the mesh of 40 relays nor the busiest merchants. The target names the 12 servers. The phones need 12 machines
of 6 cores, and the audit one more.

`remote plan` knew nothing of sites: of 40 relays on 12 hosts, several had two replicas in one. Hosts now go round the world's sites.

## The run: it collapses

Commit bdf8730f, `scenario headline --no-kill --sites 3 --seed 4711`, on links of frames. The machines were shared, and lost from 0 to 40% of their time
to other tenants. Their links were tunnels, which took 1.3 of each machine's cores at about 60,000 packets a second. The set-up took 999 s, of which
openings took 11 minutes, with the chain's main thread at a whole core. At 71 s one site was cut off and killed, and at 192 s it came back.
The run was stopped at about 250 s, so **it has no audit and no p99.**

| seconds | received a second | median wake to paid, for a twelfth of the phones | servers |
| --- | --- | --- | --- |
| 0 to 40, before the storm | 3,050 | 1,750 ms | Half idle. A leader takes 0.35 of a core, a tower 0.13 and a follower 0.04: about 8 ms a payment |
| 40 to 70 | 8,500 | 2,500 ms | |
| 70 to 125, on two sites | 8,400, and then 4,600 as the storm eases | 4,400, and then 2,100 ms | 10% idle. New leaders served 1.5 to 2.2 s after the cut |
| From 135 on | **Under 10** | | A third to a half idle. It did not recover when the site came back |

**What gave way is the packets that a machine can carry, and not its cores.** Between 120 and 128 s, nine leaders handed over because their machine was short of CPU,
though every machine was. Each move sent about 7,500 phones dialling. A phone machine's datagrams then rose from 15,000 to 62,000 a second, for 25,000 phones, and it held
80,000 TCP sockets. One server held 19,000. Relays' links, Raft's and the chain's timed out, more leaders fell, and more phones dialled. The counts are measured.
That the moves began it, and that the tunnels dropped the servers' own packets, are readings of the logs' order.

Admission control did not help, as it works only where hellos arrive and are answered. It had been tested with starved CPUs and perfect links.

Leaders also moved over 130 times in the set-up, and led from 0 to 6 relays on a machine when the storm began. Relays' links went down about 70 times in 10 s before any fault.

## The second run

**The question.** Since then, unanswered phones back off, leaders move less readily, a takeover loads nothing, and an idle phone sends fewer packets.
One machine with a staged budget of packets shows that the network is harder to tip over, but not how far the full size is from tipping.
Does the same run now come through, and with what p99 and audit? It needs the same machines.

**It came through, and missed its p99.** Commit 5f6e4b81, with the same script, sites and fault. The set-up took 803 s. Servers lost from 0 to 39% of their time to other tenants.
The waits below were computed from the fleets' records as the drain began, so they precede the audit. They leave out payments that were not received in scripted time.

| waits that began at | payments | p50, ms | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| Any time | 2,499,730 | 1,852 | **4,370** | 6,566 |
| 0 to 40 s, before the storm | 119,220 | 1,787 | 2,521 | 3,142 |
| 40 to 66 s | 230,364 | 2,426 | 5,011 | 6,767 |
| 66 to 80 s, as the site was lost | 123,630 | 2,803 | 5,987 | 8,277 |
| 80 to 120 s | 251,330 | 2,449 | 5,518 | 7,454 |
| 120 to 190 s, on two sites | 253,746 | 1,829 | 2,867 | 3,126 |
| 190 to 330 s, as the site returned | 490,852 | 1,846 | 2,934 | 4,437 |
| Later | 1,030,588 | 1,797 | 3,364 | 5,515 |

498 waits came out over 30 s. None of their payers had yet heard that the payment was saved, so they were counted from the payee's wake, which is too early.

The storm's peak makes the tail, and the lost site adds little to it. At 9,000 payments a second the relays took 32 cores and the towers 14, or 5.1 ms a payment.
Later they took 18 and 6 for 3,300, or 7.4 ms. The largest replica took 243 MB. Phones were up to 1.7 s late, so some of the tail may be the fleets'.
Even the calm p99 is over the target: a wake waits for ten commits in turn, each of which crosses to another site. Leaders handed over 23 times in the run.

One run does not show that the collapse is gone: [a staged shortage of packets](3040-unanswered-phones-sent-more-than-served-ones.md) still does not drain.
