# A kept draft held a refund up

An independent review of journal 5502 found it. A relay kept a draft for up to 30 more blocks while it heard from the phone. If the phone never signed, the payer's refund came that much later than in 0.7.0.

**Fix.** A draft goes void at its own deadline again, whether or not its phone is heard. A lock that both have signed keeps its 30 blocks.

**Cost.** If a burst of blocks overtakes a signature on its way, the channel closes, as in 0.7.0 (K30). The relay cannot know that a signature is coming, so any wait for one delays some refunds.

**Left.** A relay that was out at the deadline still waits 15 blocks from its return, and so does the refund. Without that wait it closes awake payees' channels (WAIT-8).

Test: `a_draft_holds_no_refund_up_though_its_payee_is_still_heard`.
Expected to fail: `overtakes_its_signature`, `once_its_relay_is_back_from_an_outage` and `with_short_margins_a_payee_keeps_its_channel`.
