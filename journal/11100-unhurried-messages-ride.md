# Unhurried messages ride

**Problem.** Hosts fall over on packets before CPU ([10100](10100-the-jam-on-one-machine.md)). In a storm, relays and towers sent each other 22 packets for a payment, where about 12 are needed.
Two thirds were to and from towers, and a third were bare acknowledgements. A payee waits for only two of a wake's eight requests to towers: the question and the claim.

## The count

`tcpdump` counted on loopback for 18 s, with data in memory and no delay between servers. The script had 5 relays, 8 towers and 125 payments a second, which gives each link the full storm's traffic.
The programs of one table played at the same moment. Raft and the chain are left out.

| packets for a payment | towers | trunks | between towers | all |
| --- | --- | --- | --- | --- |
| 436afd25 | 15.2 | 5.7 | 1.4 | 22.3 |
| With rides | 12.5 | 5.4 | 1.1 | **19.0** |

That is −15%, and the waits were equal. Packets between towers follow the clock and not the load, so at full size they are about 0.2.

## The rules

They are in `relay/src/parts/outgoing.rs`, and hold on a relay with 64 phones online. A quiet relay sends everything at once.

- Pages, revocations, grants, bulletins and a peer's `NoticeTaken` and its like wait up to 250 ms for an urgent frame. The time counts from the first of them. Before, only those for towers waited, until 100 ms after the last frame.
- A frame of 8 kB does not wait, so a backlog of notices is not held to one window in 250 ms.
- A question overtakes what waits, unless that has under 75 ms left. A tower answers a question at once and a page after its write, so a page that rode on a question took a second packet back.
  This alone gave 8.80 to 8.37 packets on towers' links, with [datagrams](11101-servers-datagrams-again.md). Overtaking cannot feign lost records, as that takes every tower of a group, and two have acknowledged them.
- The wait shrinks to 50 ms while a group's quorums are late, so that it and the usual answer take 350 ms. A phone whose towers seem slow dials them itself. In calm this costs nothing (8.33 against 8.35), and 11101 has the runs in a jam.

`in_a_storm_unhurried_messages_share_frames` holds the frames of each kind of link at their best so far, in the simulator. A count on real processes would change with the machine's load, so only the lab's report has that.

## Why 13 is missed

With datagrams, 8 relays and 12 towers at 284 payments a second went from 23.4 to **13.7**: towers 8.3, trunks 4.7, between towers 0.7. The datagrams' sizes show what is left. None of these was built.

| option | would spare | why not |
| --- | --- | --- |
| Editions ride | 0.3 to 0.45 | They are promised within a second (R24), so they would have to be made more often. And one must wait for its commit, which frames to towers do not |
| A tower holds the answers to pages | About 0.5 | It cannot tell which pages a payee waits for, and the phone's patience is used up already |
| The fourth tower's question rides | About 0.5 | Questions are how a relay finds a stalled tower before the claim |
| Acknowledgements wait 300 ms | 0.25 | One lost keep-alive would then make a link seem silent, and it would be dialled anew |
| A trunk's last step rides | 0.15 | A tight trunk waits for the room that this step frees |

Any further request that a payee waits for adds eight packets to a wake, or about 2.5 to a payment once links share them.
The counts here are from before payees' dockets, which are such a request. In the simulator's storm they took the frames to towers from 6.6 to 10.3 for a payment. With them the script of 5 relays takes **16.5** packets, in one run of a development build.
About half of the dockets leave by `Towers::tell_after` in a packet of their own, and take no waiting page along.
