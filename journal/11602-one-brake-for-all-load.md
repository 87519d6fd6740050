# One brake for all load

**The problem.** A review of the design counted six gates that admit phones. After [the brake](10101-a-brake-in-place-of-the-door.md), four limiters still each kept a rate: the brake, the *rate* for the relay's own slow turns, the *intake* for the towers' backlog, and the turns of stranded phones.

**Now the brake is the only one that adapts.** `load.rs` tells it of slow turns and of the towers' backlog, and `rate.rs` and `intake.rs` are gone.

| gate | now |
| --- | --- |
| The rate | A second of slow turns puts the brake on and eases it, down to 80 starts a second. The brake never allows over 5,000. A turn whose inputs queue still starts nothing |
| The intake | A backlog of over 0.3 s puts the brake on, and scales its rate at once |
| The turns of stranded phones | They grew by 4 a second in each second with no cap, by the relay's own commits, which say nothing of the towers' machine. They are now fixed, and after 15 s a phone joins the line. So towers are never dialled faster than phones wake. In a lasting outage each such phone of a crowd waits those 15 s |
| The line | It stays. It is the order in which the brake lets phones in, and has no rate |
| Early hellos | They stay. They wait for a start's witnesses (R24), not for load, and the lobby lets strangers pass |

## The towers' backlog

The intake's fluid model has a lag of 1 s and twice the load that towers can take. Its test asks for 95% of their capacity, and no backlog over 2.5 s.

| at a capacity of 200 a second | of the capacity | longest backlog, s |
| --- | --- | --- |
| The brake's own levels, with a stop at 1 s | 89% | 2.6 |
| The rate scaled by the backlog, with no easing | 93 to 96% | 4.1 to 4.5 |
| Scaled, and eased as for a queue | 90% | 1.8 |
| Scaled, and eased a third to half as fast, as kept | 96 to 98% | 1.9 |

With the brake's least guess of 100 starts a second, towers that take 10 had a backlog of 6 s. So a backlog begins from the rate that was really started. The intake's tests pass with their limits unchanged.

## In the simulator

`Env::limit_packets` gives a host a queue, in which each frame is a packet. `tight_hosts.rs` plays 25 wakes a second through a leader's host that has half its speed for 12 s.
With the brake nobody dials a tower, and without it 3 payees do. At a quarter of the speed 21 do either way. So the simulator runs the line and the brake, but does not show the rig's collapse: it has no loss, no copies and no TCP, and a storm of the rig's size would take too long.
What `driver/vitals.rs` concludes from the chain's times does not run there.

## Towers that are short of CPU, on real processes

Two relays and four towers served 100 wakes a second, and for 30 s each tower was stopped whenever it had used its share. Each figure is one run.
With two thirds of the CPU that they had taken, 436afd25 and this both kept pace, with a p99 of 2.8 and 2.7 s. With 35%, on a machine that was overloaded too, both paid next to nobody until the shortage ended, and were slow for 25 s more. That is not mended.
