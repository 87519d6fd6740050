# A clock that was far ahead deleted unread events

An independent test of a business's everyday cases found FIELD-2. The daemon judged an event's 90 days by the clock alone, so a webhook never heard of a sale that was seconds old.
The office now notes the chain's height about once a day, and forgets only what is old by both. Events stay up to two days longer, and those of 0.7.0 for 90 days from the upgrade.
Test: `an_event_is_old_only_once_the_clock_and_the_chain_both_say_so`.
