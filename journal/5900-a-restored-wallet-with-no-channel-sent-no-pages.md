# A restored wallet that got no channel sent no pages

Found by the simulator (seeds 612000232 and 84200305). A restored phone had been robbed by one relay, and the only other one was draining. The old relay kept its payment and its closed channel, as the phone never acknowledged the outcome.

**Cause.** After a restore, pages wait for the new channel, to spare a narrow link. Acknowledgements and visits wait for those pages. So all waited for as long as the relay refused.

**Fix.** The pages wait only until the relay of that session has refused a channel. The phone still asks the draining relay, as it has no other that has not cheated it.

**Test.** `a_robbed_phone_that_gets_no_new_channel_still_acknowledges_at_its_old_relay`, which failed before.

**Cost.** After a refusal, the pages share a narrow link with the next request.
