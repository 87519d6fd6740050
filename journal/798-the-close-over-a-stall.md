# The close over a stall, on slow links and past the deadline

Bug: K7, K9

**How it showed.** At 3 s a round trip a change of leader took the settlement 0.1 to 2 s past the five blocks, and the payee closed. And a claim with a long window was never closed over, so a relay could hoard it for ever.

**Fix.** A revealed claim past its payee's deadline counts as short. In the wake of the reveal, a slow link gets six round trips once two towers hold the record. Before
that it gets five, and only if the claim could as well have been revealed that much later. A record that towers refuse gets no longer.

Journal 329 refused this, as a relay that feigns a slow link gained the time at every wake. Now it gains it once for each claim, and `a_relay_that_feigns_a_slow_link` is unchanged.
K7's design waited only with the record guarded. That is too late: the towers' answers are lost with the leader, and the direct way takes 13 s.

**Tests.** `a_slow_payee_keeps_its_channel_when_its_relay_changes_leader`, `a_long_claim_that_is_past_its_deadline`.

**Cost.** A payee that reaches no tower, and whose relay stalls and seems slow, closes after up to 15 s, not 10. One that wakes past the deadline to a dead relay now closes.

**Open.** The relay's own close at the payee's deadline cannot wait: the window must have run out by the timeout. Blocks that overtake a claim on a slow link still cost the channel.
