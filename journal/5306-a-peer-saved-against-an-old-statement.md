# A peer saved against an old statement

One of 400 random meshes found it. A relay gave nearly all its money to its own phones' payments. In the same block a peer saved more for it, and those stuck.

**Cause.** The relay stated its intake only once a block.

**Fix.** It states it again when its payments have taken an eighth. Two payments can still cross within the time that a statement takes to arrive.

**Test.** `a_peer_hears_at_once`.
