# Unfinished records in pipes escaped the budget

Bug: transport 6

A pipe reported only whole records, so a part of one was never counted. 4,000 hellos grew a tower by 992 MiB.

**Fix.** A pipe reports after each read. That costs a turn for each read.

**Test.** `unfinished_records_in_pipes_count_against_the_budget`.
