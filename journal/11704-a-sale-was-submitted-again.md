# A sale was submitted again

At 8 kbit/s a trader's phone sent a sale of 48 notes again and again, and two took over 200 s. An earlier attempt had let each repeat wait for its bytes, in vain (entry 10204). There were three causes.

1. The repeat did not allow for the 17 s that the sale takes to go up.
2. Whenever the relay spoke, the phone assumed that at most 3 s of its own bytes were left, and then took the link for dead.
3. In the turn in which a note was received, it was no longer among the incoming payments, and still among the accepted. So it counted as awaited, and the whole sale went up once more.

A sale's bytes now count as those do that go beside the connection, which nothing from the relay shortens. A note that has finished in this turn is not awaited.

Test: `a_trader_submits_each_large_sale_once_on_a_narrow_link`, which was expected to fail.

**Left:** wakes of 12 s still collect nothing of such a sale. Its letters and releases alone take that long, and the relay keeps neither the sale's name nor its releases beyond the session.
