# A last visit to a relay that was off took 10 s, twice

Found by CI on a busy machine: `a_wallet_that_has_left_hears_from_another_relay_that_its_own_is_gone` ran out of the 30 s that a sync has by default.

That sync took 28.8 s on an idle machine too. The wallet now waits 8 s before it takes an unanswered dial for a silent relay. That counts as
two silences, and each doubles its patience. So each of its two last visits to the retired relay, after the opening and after the leave,
lasted the 10 s that any visit may. In a later wake such a visit takes 2.6 s.

The dial of a last visit now gets the patience of a new wake, whatever silences came before. That is a visit to a relay that has ended, and from which
the wallet awaits no word of a payment. Other dials, and a visit that has been answered, are as before.

Not changed: the second visit, and the 8 s. A longer `--wait` in the test would have hidden it.

Cost: after a silence, a retired relay that still runs has as little time to answer as in any other wake. It is tried up to 32 times.

Test: `a_last_visit_to_a_relay_that_is_off`.
