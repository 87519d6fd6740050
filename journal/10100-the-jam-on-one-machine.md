# The jam on one machine

**The problem.** Three of four runs at full size [jammed](9661-the-last-full-size-run.md), and no test on one machine showed it, as `packet_budget.py` limits the whole network and not one host.

**The rig** is `tools/jam`. It plays 6% of `small-tills` on six hosts, each with one core and a link of 12,000 packets a second, in and out together. That is 50,000 each way at full size, where drops began at 45,000.
On two sites in the storm the busiest host is at 78% of that limit and 72% of its core, where the full size had 80 to 86% and 79%. Its limit, times and load were fixed before any mend.

On 0.9.0 and seed 1, the control with no slow host passes, with a p99 of 2.4 s. With the slow host **8,526 payments miss their 30 s,** and next to nobody is paid from 90 to 130 s.
On another machine, seeds 1, 2 and 7301 missed 5,278, 4,925 and 5,917, and 0.8.0 was no better.

## Where the packets went

The slow host on 0.9.0, on that other machine.

| a second | before | slowed | the 12 s after |
| --- | --- | --- | --- |
| Phones and relays, UDP; TCP | 4,530; 40 | 4,570; 2,340 | 4,310; 3,480 |
| Phones and towers, UDP; TCP | 0; 0 | 2,640; 1,000 | 7,470; 2,810 |
| Raft; trunks; servers and towers | 900; 890; 1,730 | 250; 180; 420 | 180; 100; 340 |
| All; dropped | 9,330; 0 | 12,140; 6,050 | 19,790; 7,780 |

So packets hold it down, and CPU does not. These loops feed it:

1. The door needed 5 s and two late answers of the chain, and a stalled chain gives none. Most leaders closed it after 23 to 39 s, or never. Once shut, it kept no order.
2. A phone that is let in and not served dials its towers, which is half of the jam.
3. Loss opens TCP pipes, and the servers' own TCP gives way to phones' datagrams. The chain's pair loses its link, and so one host stops all relays.
4. A move of the lead makes all of a relay's phones dial, and carries the jam to the next host.

Placement alone does not help. Groups of five towers missed 5,886, the chain on links of its own 1,465, and priority for servers' packets 3,689. [The brake](10101-a-brake-in-place-of-the-door.md) does.

**What the rig overstates.** One hand-over weighs about three times too much. As at full size, the lab delays phones' frames and not their packets, so their links measure no round trip and send again after 0.2 s. It also forgets the set-up's links, so each first wake distrusts UDP. None of that was changed.

## Staging the trigger at full size

A run that stands by luck proves nothing, so the next one makes its own slow machines. The question is whether the brake holds with forty relays and fifteen groups, where the rig has six and three.

1. Take the machines, the script and the site's loss of [9460](9460-where-the-time-goes-at-full-size.md): `scenario small-tills --no-kill --sites 3 --tower-history 0 --seed N --script-only`, with `towers` in its first line set to 60, and `remote plan` on the 12 servers.
2. Run `tools/measure/sample_host.py DIR` beside each `remote host`. Give `remote run` the option `--start-when`, and wait a minute after the set-up, so that leaders are home.
3. `tools/jam/targets.py DIR --hosts HOSTS --chain-leader N` names the site to lose and the two slow hosts.
4. Lose that site at 71 s. At 86 s run `tools/jam/steal.py` as root on the two slow hosts, or start it with the script and `--after 86`. It takes half of every core for 12 s, in turns of 20 ms, and says when it did.
5. Bring the site back at 193 s. `where_time_goes.py DIR s*.jsonl --at 40 66 78 86 98 115 190` makes the table. Each leader logs "phones wait in line" and "phones are let in freely again".
