# Junk for closed channels kept breaches from being looked up

Bug: towers 2

Growth of any shelf under a spent tag put that tag ahead of all new closings, so a relay with 2,000 such tags kept them waiting for ever.
Second looks now have a queue of their own, in order of arrival, and get every other turn.

Tests: `junk_for_closed_channels_holds_up_no_penalty`, `one_step_finds_a_breach_behind_more_second_looks_than_a_step_takes`.
Cost: under such junk, a mass of closes takes twice as long to look up.
