# A split of tiny holds

Bug: relay-1 11

A payer with 8,000 made 4,000 holds of 1 and closed. They could not pay for their split, and the relay added 164,843 from a fee coin, though
nothing in it was the relay's.

A split has no deadline. It now gets no child that costs more than one budget (12,000) beyond what the relay has behind it: its balance, if it
published, and the holds that it may take.

Test: `a_split_of_tiny_holds_costs_the_relay_no_more_than_its_reserve`.

Such a split then stays off the chain, and the relay keeps its record, until somebody else pays for it. The relay still admits these holds.
