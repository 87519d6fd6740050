# Ways out of a full diary

**Found by** two independent tests of [10302](10302-a-full-diary-froze-its-wallet.md).

## `leave` was refused behind a withdrawal

A second restore writes all open payments once more, and uses up the room that a full diary keeps. A withdrawal then waits for its page, and `leave`, which needs none, was refused behind it. 99,000,000 were frozen.

`leave` now cancels a withdrawal from a channel that is unsigned and stuck, as it did one from plain coins.
That alone failed: the relay had signed the splice, and such a channel can only be spliced again, which takes a page. So a wallet whose diary is short of room commits to a splice only once towers have its page. That costs it a round trip.

Letting the withdrawal's page go ahead of the others was not built. The towers have no room for it by then, and holding pages back to save some is what let an old image forfeit before.
So the withdrawal itself, and `close`, still wait for the operator.

Tests: `a_merchant_whose_withdrawal_waits_for_room_can_leave` and `a_firm_whose_restores_have_outgrown_its_grant_is_told_why_and_can_leave`.

## A full wallet asked only two groups for room

If the operator added room at a third, 6 of 10 shops stayed stopped. A full wallet now asks every group.

A close looked for a later copy's pages in only two groups, so a diary that moves further would let an old image publish. Two rules prevent that.
A wallet that knows its room to be short asks every group before a close. And one that first hears so writes a page where it is, before it asks further, which shows up each image from before.

Test: `a_full_diary_goes_on_at_any_group_that_has_room_and_still_shows_an_old_image_up`.

## An upgrade did not read what the old app could not

An app of 0.9.0 that restored a diary with a state in pieces could not sweep the lost phone's close, and showed 0 after its upgrade too. An upgraded file with such a close now reads the diary again.

## Two tests are strict again

`withhold_grants` withholds all grants again. Two of its callers cut the quotas only after their channels have opened, as a wallet that has heard of so little room begins no payment. A third runs both ways.
A wallet's first batch can no longer outgrow its grant, so the test of refused pages does that with restores, and deletes nothing by hand.
