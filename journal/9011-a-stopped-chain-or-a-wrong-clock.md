# A stopped chain, or a wrong clock

Not fixed. A restore that has waited for coverage can give way to an earlier one if the chain has stood still meanwhile ([8250](8250-the-boot-clock-counts-for-accept.md)).

The waiting phone knows how long it has waited. Of the other restore it knows a height, and that phone's clock. If the clock says "earlier" and the blocks say "later",
then either that clock was behind or the chain has stopped. Nothing else tells: a block's time follows from its height, and the relay's date checks only this phone's clock.

| Rule, judged on paper | Why not |
| --- | --- |
| Let the clocks decide | That was 0.8.0's fault: a forgotten restore closed the channel of the phone in use. |
| Let the clocks decide if the other's height is the tip | It covers only a chain that stopped in the very block of the earlier restore. |
| Wait until the tip moves | The blocks that were never made are still missing from the count. |
| Have relays date each generation | A relay can lie, and may be out. It could then make an old restore take over. |

So the restore gives way, which is the cheaper mistake: nothing is closed, and repeating it works. Its message said that the words had been restored "since", which it cannot know.
It now says "perhaps". The row moves to the limits, with the test `a_restore_that_has_waited_out_a_stopped_chain`.
