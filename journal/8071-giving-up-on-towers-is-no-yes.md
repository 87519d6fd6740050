# Giving up on the towers is no yes

**Problem.** Four steps waited for the diary only until a timer or a count of failures ran out, and then went on as if towers had agreed.
An old image forfeited its channel, a delivery was undone, a delivered payment was called rejected, and a restore lacked old lines.

**Rule.** A phone publishes a commitment, or shows an end that a restore could undo, only once towers have its page and no later one.

## Delivered

The escapes for stuck pages, for a restore with silent towers and for a restore's reopening are deleted. A delivery is shown once its page is stored or its hold is gone.

**One escape is narrowed, and stays.** Without it, the tests of 250 and 500 outcomes on narrow links miss promise 3: each delivery's entry has its preimage,
and 8 kbit/s cannot carry them in time. It now needs 64 unwritten entries on a slow and busy link, where any number did before.
A short page of bare payment numbers would end it. That was not built: a restore has no preimage for such a line, and its records cannot yet say *delivered* without one.

## Unsent orders

Failing an offline cancel was rejected in 7102. So the order stops and frees its money at once, and is `cancelling` until its page is stored.
It reuses the book of stranded orders, which hold no money and are never offered, so nothing new is stored. Finishing the record at once and
hiding its status was the other option, but every reader of the history would have had to ask the diary.
A backup of the history has its id, as the diary may never get its line. An order that a close stops takes the same way, as an old image called those rejected too. A relay's refusal does not: that is the relay's word, and a repeat pays only once.

`a_restore_knows_a_cancel_that_reached_no_towers` asked the impossible, and is removed. `a_cancel_is_shown_as_ended_only_once_a_restore_would_know_it` guards the promise.

## Old history

The plan was only to call a sync unfinished. But a slow link told six lines in each spell, so 1,000 lines would have failed 167 syncs.
Lines that no page has now go without that pace. A sync stays for them, and `pay` does not. A chapter's ids keep the pace, as the old pages still have them.

## Close

A relay's welcome no longer counts, and no timer ends the wait. 5112 failed because it summoned on a timer. Here the way out is `close --unchecked`, which is stored with the channel.
It follows a plain `close`, so that its repeat cannot close the next channel.

- Both groups are asked, as a relay can steer pages to the second.
- A page needs two towers, so all but one of a group must answer. With two of four down, a close waits.
- The file reads before it writes, and follows a tower past its own unstored pages.
- A taken page used to begin a new volume, which hid the proof from every later close. It now asks the same question, and a genuine page turns the file read-only.
  Doing so for every file failed five tests: a file that has never stored a page may be a second one from the same words, and no copy. It still begins a new volume.
- A file that is restored in mid-close waits for its whole diary instead.

`a_relay_that_only_answers_pings_holds_a_close_back_for_three_seconds` cut the phone off from its towers, and so asserted the bug.
`a_relay_that_only_answers_pings_cannot_hold_a_close_back` and `a_close_waits_for_its_towers_until_it_is_ordered_unchecked` replace it.
`a_lost_phone_that_closes_while_its_towers_are_down_strands_no_balance` now closes unchecked.

Five more tests needed a new set-up, and keep their claims. Two expected a cancel's end at once. Two counted on a close's wait of 3 s.
`a_hold_that_the_winning_splice_lacks_is_not_delivered` uses an image as a stand-in, whose later pages are now erased.
`an_uncollected_payment_comes_back_and_a_close_pays_into_the_next_channel` closes with its towers paused, and now does so unchecked.
