# The holds of a splice that beats a close

Bug: relay-1 3

A payer had a splice signed, said that it was restored, broadcast the splice and closed the new channel. It kept a payment that had been
delivered. The relay took the splice for the old channel's end, with every hold gone, and deleted the record with its preimage one block
before the holds would have moved.

Now an ending that funds a known channel moves the payments there before any fate is passed on, whatever phase either channel is in.

Test: `a_payer_that_says_it_was_restored_in_mid_splice_still_pays_for_a_delivery`. It costs nothing.
