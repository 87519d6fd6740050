# A dead group of towers costs no round trip

**Problem.** With a third of the towers down, a quarter of the groups had no quorum. A phone learnt that afresh at each wake, by one
timeout after another, and promise 3 failed on slow links.

| option | result |
| --- | --- |
| The relay picks any group that it can reach | Not built. One colluding group would then serve all its phones. |
| The wallet remembers the group that last answered | Not built. A relay chooses who answers, and a first wake gains nothing. |
| A group's survivor attests that its mates are gone | Not built. One lying tower could pass its group over, and a wholly dead group says nothing. |
| A question names both groups that a relay could already choose between, and the relay says when one is down | Chosen. |
| The wallet remembers pairs that it has itself dialled in vain | Chosen, for two dead groups in a row: about 7% of phones. |

Wake to paid in round trips, p50 and p99, on real processes: 800 payees at 300 ms, eight groups, eight towers stopped by SIGSTOP so that three
groups have no quorum, two of them in a row. The machine's load was 50 to 80, and every audit was clean. 0.3.0 also lacks the new flights.

| | all towers up | first wake | a later wake |
| --- | --- | --- | --- |
| 0.3.0 | 5.4, 5.9 | 5.2, 22.4 | 5.2, 22.4 |
| Now | 3.4, 4.1 | 3.2, 8.6 | 3.2, 3.2 |

So the first wake behind two silent groups still pays about five round trips, where the aim was one. Four are the patience for a dial. A shorter
one would let a lossy link open a third group to the relay.

A first measurement showed 0.3.0 at only 6.4. Its phones slept after 1.5 s, so the slow wakes were never counted.

**An idle phone's old height.** Asking every two minutes would be five times the questions. Releasing and signing give nothing away, so they now
go by the clock, and the reveal waits for the answer that comes in the same flight. When all towers are gone the phone cancels such a claim. At first
the relay then proposed it again for ever, 30 states in 30 s, as a release lasts for its session. So the phone also dials anew.

A later seed found a payment that waited for good. After its release, a question failed at the relay, which then held claims back until one
succeeded there. The phone had gone to its towers directly, and stayed. A release now allows claims for the rest of its session.
