# A cheat got a claim's budget back

K76 was a known issue. If a tower has a revoked state's claim record before its penalty record, it sends the thrifty success, which leaves about 11,000 of the budget to the relay.
That output is revocable, but the victim never looked at it. A phone that wakes within the penalty window now takes it.

Towers still cannot. That needs one more signature for each claim lock, in a new version of the penalty record, and was not built. It would lengthen every payment on a narrow link,
and the money is the cheat's own: the victim has all of its balance, and the rest of the reserve.

Tests: `a_phone_punishes_what_a_thrifty_success`, and the expected failure `a_penalty_also_takes_what_a_claim_has_left`.
`the_budget_that_a_claim_record_returns_to_a_thief` asserted the fault, and `the_budget_that_a_claim_record_has_spent` replaces it.
