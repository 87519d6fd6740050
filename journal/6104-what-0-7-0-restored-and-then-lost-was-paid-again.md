# What 0.7.0 restored and then lost was paid again

The fixes of journal 5960 and 5961 needed the file. A review found that they left out a file that is lost before its upgrade.

**Fix.** The diary shows both cases. If its first volume is a restore's and has no assurance, 0.7.0 found no diary, and the wallet has the doubt `NoDiary`.
A sale always gives its notes new ids, so a sale under a note's old id was renamed, and its price stays in doubt.

**Cost.** Words that 0.7.0 restored before their first use get that doubt too.

**Tests.** `a_diary_that_begins_with_a_restore_by_the_last_release`, `a_sale_that_0_7_0_told_by_its_notes_id`. Both build their pages by hand.
