# A slow dial was taken for silence

Bugs: two regressions of [1120](1120-a-sleeper-whose-relays-were-replaced.md), from the tester of the wallet's fixes

**How it showed.** At 8 kbit/s and 1.5 s, a payee that woke in mid-claim and stayed lost its channel: 15 of 15, where 0.6.0 lost none. And small backlogs were refunded that 0.6.0 paid.

**Cause.** The phone judged its relay's silence by the last link's round trip, and called a tower 2.2 s into a healthy dial of 2.8 s. With that call on the narrow link, the cancellation ended too late.

**Fix.** A dial that has not ended gets 6 s beside the 2 s, whatever the last link was like. And after a wake in vain, a phone does not ask at once if a claim's deadline may be within 30 blocks.

**Tests.** `a_slow_dial_in_mid_claim_…` (two). The simulator has no packets, so they count the calls.
The tester's scripts on real processes: no close of 15, and 214 payments received where 0.6.0 has 172.

**Wrong guesses.** The question of [1000](1000-a-round-trip-that-towers-prove.md): a build with it closed none. The copy of [1202](1202-an-owed-record-at-a-slow-wake.md): without it 14 still closed.
A longer wait alone left 12, as an overdue dial counted as a failed one.

**Cost.** No format. If a replaced relay drops packets, the first wake asks after 8 s in place of 2. One that refuses the dial is as before.

**Left.** At 1.5 s, one of two payees with six payments that woke 15 s before the cutoff had them refunded, where 0.6.0 paid both.
With no claim near, a wake that follows one in vain still calls at once.
