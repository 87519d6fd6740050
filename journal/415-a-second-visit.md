# An earlier relay got two visits

Bug: wallet-1 13

It hung up after 9 s and was dialled again, so it had 19 s of each wake.

**Cause and fix.** The 10 s counted from each dial. They now count from the visit's first.

**Test.** `an_earlier_relay_that_hangs_up_just_in_time_gets_no_second_visit`.

**Cost.** A visit whose dial takes 10 s is given up for that round.
