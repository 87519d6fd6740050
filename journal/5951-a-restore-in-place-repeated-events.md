# A restore in place repeated events under new numbers

An independent test of waits found c2-waits-2, a result of [5404](5404-event-numbers-fell-on-a-new-machine.md). A new office numbered all of a file's events by the last restore, also those from before it. So a shop could book old sales twice.
With the first event after each restore, the file now stores that restore's height and the last event's number. An event is numbered by the restore before it, or by the clock if there was none. An estate carries the list.
The events that 0.7.0 stored keep the clock's numbers, also in a wallet that it had restored.
Test: `events_keep_their_numbers_through_a_restore_in_place_and_a_handover_without_the_office`. Cost: a new optional part, and a restored wallet reads it in each turn that has events.
