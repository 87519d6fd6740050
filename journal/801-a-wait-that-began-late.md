# The wait over a stall began late

**How it showed.** A payee at 3 s revealed, and heard nothing more. It closed well after its 10 s.

**Cause.** A turn looks for a stall before it decides claims, so the wait began with the turn after the reveal. On a slow link a silent relay puts that off by 3 s.
R4's check that the payee could claim alone counts five blocks from the reveal.

**Fix.** The wallet takes a turn within 0.5 s of sending the claim record, as it does on a fast link.

**Test.** `a_slow_payees_longer_wait_takes_nothing_from_a_claim_near_its_deadline`. Its first form passed for the wrong reason: the relay's own close came first.

**What failed.** Starting at the reveal itself broke `direct_links_that_break_do_not_have_a_payee_close`, which needs that half second. Shorter pauses between routes did not win it back.

**Cost.** On a slow link an honest relay has up to 3 s less.
