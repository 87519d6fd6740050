# An older channel in a later flood

Bug: what [701](701-a-dear-second-stage.md) and 703 left, found by the relay that signs (760), seed 94015195. It stays open.

A payee lost a payment of 40,000. Its channel was from before 0.6.0, and its relay never spliced it. The relay dropped its claim record, and the phone slept until towers
refused that as late. It closed, and offered its second stage at the usual fee. The relay then filled five blocks at 120 times that fee, took the payer's hold with the
preimage, and timed the lock out.

**Cause.** That kind of channel has no dear stage, so the phone could bid only the budget, about 60 times the usual fee. The judge is right, and the seed still fails.

**Why no fix was built.** A higher bid takes a signature of the relay's. To keep silent loses to a relay whose tower has read the record. To claim nothing in an
older channel until it is spliced would leave payees on slow links unpaid (703).

**Tests.** The README had the case, and no test did. `a_second_stage_outbids_a_later_flood_at_120_times_the_usual_fee_in_an_older_channel` is an expected failure.
Its controls pass at 45 times, and at 120 in the newest kind.
