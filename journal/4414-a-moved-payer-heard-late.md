# A payer that had moved heard late

**Found** by an independent test of deadlines (WAIT-4). An awake payer heard its outcomes after about a minute.

**Cause.** The pause between visits to its old relay doubled up to 64 s, though that relay answered each one.

**Fix.** The pause stays within 16 s while a relay that answers has an open payment. Such a phone dials four times as often.

**Test.** `an_awake_payer_that_has_moved_hears_of_a_delivery_in_time`.
