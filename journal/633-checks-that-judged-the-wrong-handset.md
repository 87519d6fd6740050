# Two checks judged the wrong handset

Bug: seeds 82014264 and 82015889, at 7368a77; 49672463 on 0.4.0

The simulator's history filed all that a second handset did under the first.

- `deadline` asks whether a payee revealed in a wake that began past the cutoff. It read the first handset's wakes. In 82014264 the
  second had been awake for half a minute, and had released in time.
- `unexpected close` asks whether the phone had a short claim as it closed. It looked among the first handset's. In 82015889 the
  second closed five blocks after its reveal, as it should.

Each entry now names its handset too, and both checks judge that one. A second handset's first wake is now recorded, so the rule
on wakes holds for it, as it did not before.

Tests: `a_second_handset_is_paid_by_its_own_wake_and_not_by_the_first_ones`, `a_second_handset_may_close_over_a_stalled_claim`.
