# Links that lose real packets

Every wait that we had measured was on links that delay whole frames above the sockets. They cannot lose anything, and they
hide resend timers and slow start. Between separate machines, 3.5% loss took the p99 from 1.6 s to over 4 s.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Add a resend's delay to some frames | It would be my guess at TCP, and at each transport that is to be compared with it. |
| `tc netem` | This kernel lacks it. It also needs a queue for each phone, and takes no seed for each. |
| A source address for each wake | Every socket of the transport would need a hook for the lab. |
| **A destination address for each wake, behind a TUN device** | The fleet rewrites the addresses that a wallet dials. Transports know nothing of it, and TCP and UDP share one link. |

The whole run moves into a user and network namespace, as a device in the machine's own network would need root and outlive a
crash. Each shard has a thread for its packets, so that a wallet's signatures delay none. Set-up and drain bypass the devices.

A script with `"udp": false` and no loss gets packets too. On frames, the price of blocked UDP would be a constant that I chose.

## Checked against real loss

The same script: 60,000 phones, 300 payments a second for 120 s, a wake every 10 minutes, 300 ms round trips, 1,500-byte packets.
The code is 9bdb23f's, with the old flights over TCP (BBR on both sides). Each cell is one run, and none was repeated or left out.
The real network was three servers of 3 virtual cores and one machine of phones, joined by tunnels that delayed and dropped
packets. The lab's machine had 32 cores and a load of 30 to 60 from other work.

| loss each way | wake to paid p50, p99, p99.9, ms: real | lab | pay to saved: real | lab |
| --- | --- | --- | --- | --- |
| None (real: release 0.3.0) | 1,606; 1,704; 2,518 | 1,583; 1,735; 2,780 | 622; 1,292; 1,312 | 618; 1,285; 1,312 |
| 3.5% | 1,647; 4,300; 5,862 | 1,628; 3,958; 5,648 | 626; 2,957; 4,223 | 626; 2,965; 4,067 |
| 3.5% (real: release 0.2.0) | 1,625; 4,782; 5,839 | | 622; 2,954; 3,969 | |
| 7% | 2,281; 5,638; 8,419 | 2,262; 5,708; 8,344 | 673; 3,972; 6,110 | 722; 3,991; 6,746 |

All audits were clean, with nothing missed. The p99s differ by at most 8%, and the two real runs at 3.5% differ by 11%: a hundredth
of these payments belongs to about a hundred wakes. Fades, blocked UDP and small MTUs have no real counterpart here.

The lab lost 3.50% and 6.99% of 1.7 and 1.9 million packets. They were at most 4 ms late at the p99, and the phones with their
links took 1.3 to 1.6 cores. A wake cost 13.1, 14.8 and 16.0 kB of IP, over a stay of 30 s on average.

The headline run at a twentieth, with a storm of 100 s and no older tower records, on such machines at 3.5%: the machine that led both
relays fell silent and lost its power. The p99 was 6,203 ms (8,405 in the peak, 4,300 after it), the longest wait 17.5 s, and
none was missed.

## What failed, and what is left

- I wanted a long queue on each device, so that a thread short of CPU would lose nothing. The kernel refuses that call in a user
  namespace. The queue stays at 500 packets, and the run counts and reports what overflows: none in these runs.
- Closing a socket at `sleep` does not lose what is on its way, as TCP sends it again. So an ended link answers with resets.
- Each direction fades by itself. Real fades probably take both.
- Every wake has a new address, so the kernel never remembers a round trip from an earlier one. A real phone's may.

## The promise

The audit and the checker excused a miss from a round trip of 2 s on, and now from 3 s on. Scripts can now lose every packet, so loss
needed a limit too: over 10%, or fades longer than 1 s. Blocked UDP and a small MTU excuse nothing.
