# A funding that was given up

Bug: wallet-2 9

A phone's one coin was too small to cancel a funding with, so it only gave that funding up. The relay confirmed it later. The wallet took the spend of its coin for
another phone's, and turned read-only.

A spend that funds a channel which this file opened is no longer a sign of another phone. One that funds a restored channel still is, as another phone made that.

Test: `a_funding_that_confirms_after_it_was_given_up_is_not_taken_for_another_phones`.
