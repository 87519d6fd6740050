# A day that a fast clock had opened held the books in the future

A test of the fix in [4314](4314-one-wrong-clock-changed-closed-books.md) upgraded a relay whose leader had once had a fast clock under 0.7.0. From then on every entry was booked on that future day, though all three clocks were right.
The books took their latest row for the open day. A row that is past the dates of the leader and of every mate that it hears no longer counts as open, and keeps its figures when its day comes.
The test is the last part of `a_leader_with_a_wrong_clock_books_into_no_other_day`.
