# A leave that was listed at three times its amount

Bug: new, P16; 0.5.0 has it too

After two reorgs that each undid a `leave` of 1,000,000 for a while, the history had *left* 3,000,000 and two lines *reversed*. The sum and the money were right.

In a reorg the books put every change on one line. The close paid away again only when it was final, by which time the reorg was over, so that went on the close's line. A friendly close's line now
takes both changes.

Tests: `a_leave_that_reorgs_undo_for_a_while_is_listed_once`, and the part `undone-leave` of `tools/promises`. It costs nothing. Lines that are already wrong stay so.
