# A hundred relays

**Problem.** 100 relays and 150 towers did not start. On eight cores of their own, a relay had not answered after 120 s, and the machine held 122,000 TCP connections for 20,000 links.
A shortage of CPU makes every link slow. Each slow link ran a trial of up to five handshakes, which took more CPU. Those two runs used a build a few hours older than e390e444.

All runs below are single ones, with the nodes' data in memory.

| change | result on eight cores |
| --- | --- |
| None | No start within 120 s. Nor on 24 busy cores, where leaders handed over 576 times |
| **Eight links on trial at once,** counting the pause after a trial that found nothing | The links came up. With trunks still opening after 180 s, servers took 7.2 cores and sent 120,000 packets a second |
| **And quieter links,** as below | Set up in 114 s. Idle: 3.1 cores, 41,000 packets a second, 2.4 MB written a second, and 2.6 GB |

The second row never became idle, so the rows do not give the gain of quiet links alone. By count, an idle link between relays had about ten packets a second and one to a tower five. Both now have 1.5.

- Above 120 servers, a link is pinged every 2 s and has no other keep-alive. The price is that a silent peer is noticed after 4 s and not 1. The headline's 100 servers keep their times.
- A pong stands for the listener's keep-alive.
- A sound link's watch sleeps until its next ping. It used to wake four times a second.
- Found by reading: each pong put the listener's first record off again. With no record in 16 s, a dialler gives its link up.

**"Next to nothing" is missed.** Of the 3.1 cores, leaders' and towers' main threads take 1.55, and Raft's threads 0.9. Links that rest for half a minute would save most of the first.
That was not built: both ends would have to agree on when a link rests, and a network with users has no idle links.

## Under load

`scenario many-relays --scale 0.02 --seconds 40` set up in 246 s and played on those eight cores, which it saturated. It was stopped five minutes into its drain, so it has no audit.
[3260](3260-the-runs-on-many-machines.md) has the full runs.

- A busy relay hands an edition to all 249 witnesses each second. While trunks opened, towers wrote 21 MB a second with no payment, probably for those. Fewer witnesses would weaken R24, so that was left.
- 4,950 trunks took 39,000 offers of funding, where 9,900 would do. Each refusal halved the cap that was asked for next, down to a thousandth. Why they were refused was not traced.

With one ranking of merchants, the busiest would get 840 payments a second at 100 relays and 430 at 40, and the comparison would measure that merchant. So each 20 relays have ten merchants of their own.

## The directory

| option | verdict |
| --- | --- |
| The relay keeps earlier directories | It needs a stored table, and fails for a serial that the relay never had |
| Digests in every hello | Every wake pays for a rare change, and the hello has no room |
| **The greeting tells of a later one, and the phone sends digests when its payments are through** | No state. One change among 100 relays takes under 350 bytes up and 700 down, in place of over 21,000 |

Two kinds of payment need the directory. One to a payee at an unknown relay would have been rejected, so it waits, and the phone asks at once.
A phone whose tower group had gone was paid late, which `a_phone_whose_groups_have_all_gone_is_paid_at_its_next_wake` caught. It is sent the whole directory first, as before.
A change of every relay's fee still sends all relays' entries.

## Warnings

A relay cannot tell how full the chain is, and the chain cannot tell a top-up from another transaction. So `status` warns by the slots that all transactions use.
At 100 relays the dashboard is 5,900 pixels long. It now puts the relays and groups in trouble first, and lists three detours, of which one leader can have 249.
