# An heir of another network

Bug: commands 14

The old phone spliced for any code that had its words, and only `inherit` compared networks. Both phones ended read-only.

The last 4 of the code's 16 bytes of MAC now cover the network's authority too, so the stored layout is as before. The code has version 2.
One of version 1 only repeats a handover that it began. Two codes with the same hashes are the same phone, so either phone can be upgraded in mid-handover.

Cost: a new phone that runs an earlier release must be upgraded before it can be named.

Test: `a_wallet_is_not_handed_over_to_a_phone_of_another_network`.
