# A pinned sham kept a tower's coin

Bug: towers 5, the rest

A relay let a tower add a coin to a valid claim of its own, and replaced that offer with a pin too dear to buy out. The coin was in no transaction, but stayed
with that output, and a true claim went without.

A bid now remembers its offers that had a coin. When the rival in its way is none of them, the coin comes back.

Test: `a_pinned_sham_does_not_keep_the_coin_from_a_true_claim`. Cost: one hash for each offer with a coin.

Left: more valid shams in one block than a group has coins for the window (`valid_shams_do_not_take_the_coins_from_a_true_claim`).
A tower cannot tell them from true claims, so no fix was tried.
