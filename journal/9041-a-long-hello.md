# A long hello that nothing waits for

**Partly overturned** by [9002](9002-a-long-hello-on-a-narrow-link.md).

**Problem.** A hello had one datagram, and so three offers at most ([302](302-offers-in-the-hello.md)). With three of four taps made offline, 97% of the payments that a wake collects share it with an outbox, and most outboxes
did not fit. In three sites at a round trip of 300 ms, an outbox alone was saved in 1,039 ms and one beside letters in 1,575 (p50, `tools/measure/calm_waits.py calm`). The floor is 650.

| Option | Verdict |
| --- | --- |
| Cut Noise message 1 into pieces, and join them at the port | The least code, and the plan's. But every address needs every piece, and each copy too: seven sendings of 1.5 to 5 kB. A link that has become narrow would be shut for half a minute, and each lost piece would delay the payee's wait too |
| The same, with a parity piece in place of copies | Fewer bytes, but a fade takes all at once, and then the whole hello waits 400 ms |
| The offers as a first frame | It would prove the phone's presence without doing so, and the lobby drops frames |
| **Pieces ahead of an ordinary hello, which they replace if all have come** | Chosen |

None of the others was built. The pieces go only to the first address, twice. If a piece is missing, the port waits for the hello's copy, 30 ms later, and never longer. If a follower has taken over, or UDP is blocked,
the relay gets the ordinary hello, says `OffersMissed`, and the phone pays as it did before. So the wait to be paid never rests on a piece, and the relay and the simulator still see one `Hello`.

The pieces are sealed under a key from the handshake's state after message 1, so they are as secret and as authentic as its payload. A key that was derived from the hello's own bytes would have been open to a tower, which knows its challenge.

**All or nothing is gone on fast links.** Since the relay sends its next hash with a proposal ([2871](2871-sooner-saves-and-top-ups.md)), the rest of an outbox is saved one round trip after the first 16.
At first a third of an outbox of 60 took two more, as the first batch was sized by a dial of four offers. The hello's offers now count.

| round trips to *saved*, in the simulator | before | now |
| --- | --- | --- |
| 4 to 16 queued | 3 | 2 |
| The same, beside letters | 4 | 2 |
| 60 queued | 3 or more | 2 for 16, and 3 |

**On real processes,** as p50; p99 in ms. These are builds of the dev profile on a busy machine, one after the other, and the later build has other changes too. Audits were clean.

| pay to saved | before | now |
| --- | --- | --- |
| An outbox beside letters, seed 14 | 1,677; 1,913 | 714; 1,655 |
| The same, seed 13, as the load rose | 1,627; 1,722 | 804; 1,981 |
| An outbox alone, seed 14 | 1,071; 1,182 | 708; 1,052 |
| 5,000 queued, side by side | 7,188; 12,182 | 6,703; 11,634 |

**The p99 of 1,000 is missed.** The p90 is 739, and the slower wakes were not traced. They take four round trips, as a hello with no offers does.

**A regression on the way.** At first 5,000 took over 16 s. A batch is timed only when it is full, which was tested by equality, and the hello's offers stood beside it. So batches stayed at 280.
An outbox of 5,000 is still far from its floor: about every second update has only the 56 offers of the link's first window.

**Tests.** `flights::outboxes`, and `a_long_hello_replaces_the_short_one` and `a_forged_piece` on real sockets.
