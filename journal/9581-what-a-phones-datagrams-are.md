# What a phone's datagrams are

**Problem.** The third full-size run fell when one machine had more packets than it could pass. Most of a leader's are its phones'.

## The count

52e9eb8c played `small-tills --scale 0.05` on links of frames, folded, in a network namespace of its own on a busy machine. A packet socket counted 40 s, with the storm's first 30 and 5,879 wakes.
The counts include the phones that stay awake. Sealed packets were told apart by their size.

| for each wake | datagrams |
| --- | --- |
| With messages, and the greeting's | 17 |
| Bare acknowledgements, pings and pongs | 22 |
| Tokens for followers, and their receipts | 9 |
| Hellos | 6.6 |
| All | 56 |

**Links of frames count differently from real ones.** The lab holds a reply above the socket, so no acknowledgement can ride on it. And the transport sees a round trip of a millisecond, so it copies little.
Once a queue makes that over 100 ms, every flight is copied, as it always is on a real link that is not known to be clean.

## Changes

**A phone that has done its work pings only every 20 s.** It pinged half a second after its last message, and again 7 s later. Both went to the relay's logic and waited for a commit, so each often took four packets. Later pings take two.
The early ones find a dead leader where a takeover's news is lost. A phone that awaits nothing now waits as long for that as it did from its eighth second on.

Two tests showed where the first form went too far, and both cases keep their early pings:

- A payer that has just paid may see its payee collect. With no tokens, as in the simulator, it learnt of a new leader after 20 s.
- A dial that is quicker than the remembered round trip shows only that the link has changed. A wallet remembered 402 ms for 200.

**A needless resend stops copies for 24 packets.** An answer that comes too soon for the second sending shows that the first was only held up. That counted as a loss, so a queue made each later flight go three times.

The first try took any flight that timed out with its copies for congestion. That also catches fades: at 7% loss in fades, the p99 of the couriers' simulation rose to 2,085 ms, past its limit of 2,000.

## Gain

52e9eb8c and 6be50fd1 played that script side by side, once, on 12 quiet cores. **Datagrams fell by only 4%,** from 52.0 to 50.0 for a wake, and all of that in small packets. The waits were equal, and both audits clean.
The guess had been 12%. But phones that have paid keep their pings, and a quiet relay's pong takes two packets and not four.

The rule for copies acts only behind a queue. It is tested in the couriers' simulation, and its gain in a jam was not measured.
With 3.5% loss, the script of [9580](9580-a-large-relay-and-a-lossy-storm.md) had a p99 of 1,961 ms on 6be50fd1, against 1,948, and 4% fewer packets.

## Left alone

- A longer wait before a bare acknowledgement would save most on links of frames, but phones and relays of 0.8.0 would take it for a loss.
- Tokens with no receipts would save 4%. A lost one would then leave a phone to its pings, which are now rarer.
- Diary pages and their answers get copies, though no wait depends on them. The transport does not know which frames are urgent.
