# One wrong clock changed closed books

- **Found.** By independent tests of the operator's tools and of the relays (OP6 and CORE-9).
- **Cause.** The books took the day from the leader's clock as it was.
- **Fix.** Replicas tell each other their dates, and the leader takes the middle one. A new day gets its row at once, and no leader books before the last row. That floor alone would have let one fast clock hold the books in the future, and the chain's height is no clock, as it stops. With one replica down the earlier date counts, unless it is before the open day. `books` also fails now if the books stay behind the chain.
- **Test.** `a_leader_with_a_wrong_clock_books_into_no_other_day`.
- **Cost.** A new frame of four bytes between replicas, on each new link and once a day, which 0.7.0 drops with a warning. Two fast clocks, or that of an only replica, still open a day early, and it stays open until it has passed.
