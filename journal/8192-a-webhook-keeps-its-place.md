# A removed webhook keeps its place

The only way to a new secret was `remove` and `add`, which dropped the events in between (F6). A command to rotate the secret would have left that way as a trap.
So a name keeps its place, as a token's keeps its cursors. `--from-now` is for a new receiver under an old name.

A retry read the events anew, so a later event changed its body and id. The last number of a post is now stored before it is sent, at the cost of one more write for each post.
