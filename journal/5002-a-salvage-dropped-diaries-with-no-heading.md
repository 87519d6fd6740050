# A salvage dropped diaries that had lost their heading

- **Found.** By an independent test of the towers' salvage. After one flipped bit in an index table, with both mates emptied, 4 of 16 restores had their payment.
- **Cause.** Pages were reached only through their diary's heading.
- **Fix.** The salvage walks the pages. The suggested stand-in ticket cannot work, as a page's key has only half of its diary's name. Such pages are kept under that half. A reader gives the whole name, and so finds them, and the diary's next page gives them a heading again.
- **Test.** `a_diary_is_salvaged_with_or_without_its_heading`.
- **Cost.** One more lookup for a diary that a tower does not know. Until that next page, no quota counts those pages, and no mate copies them.
