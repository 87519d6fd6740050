# A refilling tower skipped the records of full mates

Bug: storage 3

A lighter shelf was passed over, as the mate would copy back and become the heavier. A full mate never does. Copying also stopped as soon as the tower's own shelf was the heavier.
In a link's first sweep a tower now reads back until the summaries match, its own shelf has no gaps, or it has read all.

Tests: `a_tower_that_says_it_has_refilled_has_the_records_of_its_full_mates`, `a_refill_reaches_back_to_a_full_mates_oldest_record`.
Cost: on each new link, a shelf with gaps that is lighter at the mate is read whole.
