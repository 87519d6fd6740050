# The simulator never repeated a lost hello

**Found by** `seeds_with_slow_links_and_no_splice_pay_within_30_seconds_of_saving`, with seed 1000000000005. A relay lost its power for 135 ms just after it had taken a phone's hello, at a round trip of 3 s.
The phone heard nothing until its dial ended after 15 s, paused for 5 s more, and had five payments saved up to 3.7 s too late.

**The cause** lay in the simulator. Its dial sent one hello, as TCP does. A real phone's dial also sends the hello by datagram and repeats it, and the wallet relies on that when it lets a silent dial go on.
On real sockets, with TCP hanging and a relay that lost all hellos of the first 2 s, the same dial was answered after:

| Remembered round trip | Eager | Sparing | Sparing and idle |
| --- | --- | --- | --- |
| 0.1 s | 3.0 s | 4.7 s | 6.4 s |
| 3 s | 5.9 s | 4.4 s | 4.9 s |

The link itself was loopback, so a slow one adds its round trip. The seed's dial was eager.

**The fix.** A simulated server that has lost a hello without a word gets the dial's repeats. Their times come from the transport's own schedule, now in `datagram/repeats.rs`, with the worst draw. They carry only the short hello.
No other repeat is played, so a run in which no hello is lost keeps its course. The seed's is the same up to the repeat, 5.7 s into the dial, and the five payments are saved by 81.7 s against a limit of 89 s. The product behaves as before.

**Tests.** `a_dial_outlives_a_power_cut_that_takes_its_hello` scripts the case, and failed with an answer after 20 s. `a_relay_that_has_lost_a_hello_with_its_power_answers_the_same_dial` holds the real dial to it.

**Still open,** by reading. Where UDP is blocked, a phone does wait as the simulator's did, if the relay's kernel has acknowledged the hello and no other replica takes over. That is now a known issue, and the simulator no longer plays it.
Asking again by TCP would end it, but adds connections just when a relay is silent because it is swamped, so it needs runs in a jam.
The simulator also knows nothing of the receipts by which a crowded relay slows a dial's repeats.
