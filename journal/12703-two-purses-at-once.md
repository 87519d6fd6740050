# Two purses at once passed the day's limit

**Found by** an independent test of the clients.

**How it showed.** A daemon got two requests for purses of 12,000, with 20,000 left of its day. It took both, and filled one in part.

**The cause.** The check counted the outbox, and what the relay had said as the link began. The first purse was in neither while it was only a wish, and again once its notes were saved.

**The fix.** The check also counts the notes that other purses lack, and `left_of_day` counts what has been saved since the relay's word. Batches gain the latter too.

A refill at a sync can still be made in part, within the limit. A daemon's figure for the day never falls while its link lasts, so holding refills to it would stop them for good.

**The test.** `two_purses_on_one_link_share_what_is_left_of_the_day`.
