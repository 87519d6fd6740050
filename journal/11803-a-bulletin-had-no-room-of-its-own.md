# A bulletin had no room of its own

**Found by** an independent test of [10700](10700-a-revocation-that-no-page-followed.md).

**How it showed.** Three firms had filled the towers' shared room for diaries. Other phones still paid, on their grants. An old image of one closed after a cut wake, and 6 of 8 forfeited their channels.

**The cause.** A bulletin is the page of a diary of its own, which has no grant. Towers refused it, and took the image's own page.

**The fix.** A channel's grant has one place for a bulletin. A tower gives it to an unmarked page that replaces all before it, if the channel's own relay brings that and no other room is left. One row says that the place is taken, and goes with the grant.
Each later bulletin replaces the first, and needs no room. No message changes.

**Not chosen.** Drawing on the grant's 64 KiB would let the channel's own records use the place up. A tower that answered no reader after a refusal would stop every close while it is full.

**Test.** `an_image_is_shown_up_though_only_grants_have_room`.

**Cost.** Up to 736 bytes for each grant, beyond the quotas.

**What is left.** A channel with no grant, and a leader that fails before it has left the bulletin.

## A new channel's close asked every group

The same test found that, after any change of the groups, two stopped towers of any group held up the close of a new channel. The channel noted the directory's regroupings only at an update, and now does so as it is signed.
Test: `a_channel_that_was_made_after_a_regrouping_asks_only_its_own_groups_before_a_close`. An older channel must still ask them all, as only its relay's word says that no later copy has written.
