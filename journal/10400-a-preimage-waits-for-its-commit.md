# A preimage waits for its commit

**Found by** the simulator's seeds 565000000412 and 470115389, and by an independent test of replaced towers ([10404](10404-a-refill-lacked-the-newest-claims.md)).

**How it showed.** A payment was *delivered* for its payer and *elsewhere* for its payee, and one relay lacked the amount.

**Cause.** Since [9042](9042-three-words-ahead-of-their-commits.md) a payee's relay passed a preimage on before it had committed it, on the ground that towers have the claim's record.
That record pays only if the state with the claim lock is published. If the leader died in between, the payer's relay had recorded a delivery that the payee's relay had never heard of.

Seed 470115389 was traced on 0.9.0, and is this fault and no other. Relay 1 sends `Claimed` at 35.763 s and crashes in the same millisecond. Relay 0 delivers the 206.
While relay 1 is down, the payee publishes the state before the claim lock. Relay 1 returns with no preimage, and gives the trunk lock back.
It then shows the letter in the payee's next channel, and relay 0 refuses each release of a payment that has ended. Seed 565000000412 has the same steps.

**Fix.** `Claimed` leaves after its commit, like every other word that decides money. A first release, a tower's answer and another relay's verdict still go ahead.

**The judge had no rule for it,** and noticed only when a breach followed. The wiretap now demands of every `Claimed` that its relay has committed that preimage.

**Tests.** `a_preimage_waits_for_its_commit` replaces the test of the exception. `a_breach_after_a_forgotten_preimage_hides_no_delivery` was expected to fail, and now passes. Both failed without the fix.

**Cost.** A payment across a trunk waits for one more commit: 25 ms when sites are 20 ms apart, and up to 136 ms at full load. Real processes had never shown that gain.
