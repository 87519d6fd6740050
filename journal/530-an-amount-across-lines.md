# An amount read across lines

Bug: commands 6

A request for 2,500, an empty line and `14` paid 250,014. All white space was taken out of the amount, as it is out of an invoice. An invoice
has a checksum that shows a stray part, and an amount has none.

An amount with a gap of any kind in it is now refused, and the error says why. Taking only the first line was the other choice, but a
request that an editor has wrapped inside its amount would then pay too little.

Tests: `an_amount_is_never_read_across_a_gap`, and `a_request_is_paid_as_asked_and_its_events_wait_for_a_script` on real processes.
`a_request_reads_back_however_it_was_copied` had asserted that `25 00` is 2,500, which is this bug. Cost: such a request must be copied again.
