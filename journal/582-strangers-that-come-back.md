# Strangers that come back

Bug: what the fix for relay-1 8 left ([463](463-a-close-that-nobody-publishes.md))

A phone whose channel had just closed got another whatever was lent. Strangers took the relay's share and closed, others took it again, and the
first came back: 3,706 of the last 312,392 were left.

Such a phone now has a bound too, twice the usual one.

Test: `strangers_that_have_closed_a_channel_do_not_take_the_rest_of_the_funds`. A relay that has lent 16 times its funds now sends a returning phone elsewhere.
