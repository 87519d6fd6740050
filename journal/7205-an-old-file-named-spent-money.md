# An old file named spent money

A known issue, which a search of 64 scripted restores reproduced. An old file that was restored in place showed its own last balance as `stuck`, though another copy had paid most of it away.

**Cause.** The channel counted once the chain had answered ([5601](5601-a-second-restore-counted-a-spent-channel.md)), and the chain knows no payment in a channel.

**Fix.** A channel that is still open counts only once the diary is read, or the towers have proved silent. If its relay is silent too, the file still shows the only balance that it knows.

**Test.** `an_old_file_names_no_spent_money_before_it_has_read_its_diary`.
