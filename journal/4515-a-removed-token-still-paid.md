# A removed token still paid

An independent test of the connectors found CONN-8. The token was looked up only before the body was read, and a batch could wait for minutes after that.
The desk now looks it up again as a call's work begins, and in each turn of a waiting read. That costs one more read of the office for each call.
Test: `a_token_that_is_removed_in_mid_call_does_nothing`.
