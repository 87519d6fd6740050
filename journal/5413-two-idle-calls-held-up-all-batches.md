# Two idle calls held up all batches

It was found by reading, beside FIELD-3. A batch took one of two places before its body had come. It now takes its place afterwards, and all bodies share 128 MiB, counted as their bytes arrive. Past that a large one gets 503.
Test: `two_batches_whose_bodies_do_not_come_hold_up_no_third`.
