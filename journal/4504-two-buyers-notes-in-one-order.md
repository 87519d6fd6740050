# Two buyers' notes mixed in one order

An independent test of the wallet found W2: two buyers paid one order from their purses. The trader took 3,345 for a price of 2,500, and both buyers were told `declined`.
`Contests::rule` took any letter that fitted, and did not know which sale a note belongs to.

Now all notes of a sale get one ruling. Once one of them is claimed, only that sale goes on, and others wait while its released notes can still come. Tickets are refused meanwhile.
With that rule alone, one note of 1 from a modified wallet would block an order until its expiry. So a sale is begun only when its letters add up to the price.
Until then they wait, and keep no sync from finishing. The exception is a relay with more letters than it has shown, as it may show no more until some are claimed.

Tests: `an_order_takes_one_buyers_notes_and_none_of_anothers_wherever_the_wake_is_cut`, `a_sale_that_lacks_a_note_is_left_alone_and_holds_nothing_up` and `the_notes_of_two_sales_never_mix`.
