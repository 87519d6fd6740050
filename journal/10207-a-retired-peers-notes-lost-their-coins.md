# A retired peer's notes lost their coins

Found by an independent test of the credit between relays (entry 10201), which had brought it. While a retired relay was down for 8 s, its peer freed the coins behind 1,000,000 in accepted bound notes, and saved other payments against them. The trader got 100,000.

A relay voided the credit of a retired peer in any block in which it had no link to it. But such a peer still delivers its notes.

Now only an abandonment voids credit. A retired peer has no share, so its idle credit is recalled, and its draws end with its payments.

Test: `a_retired_peer_that_is_down_keeps_the_coins_behind_its_bound_notes`.
