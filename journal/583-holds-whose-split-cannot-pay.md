# Holds whose split cannot pay

Bug: relay-1 11, what [460](460-a-split-of-tiny-holds.md) left

A relay admitted 750 holds of 1. Their split paid too little for any mempool, so the channel never ended and its record was kept.

The relay now applies the wallet's rule, and rejects a small hold past it with `TooManyHolds`. That also protects a wallet of 0.4.0. Holds that are
already in a channel stay.

Tests: `a_relay_admits_no_holds_whose_split_cannot_pay`, and `a_relay_admits_every_small_payment_that_a_wallet_takes` for the honest side.
`a_split_of_tiny_holds_costs_the_relay_no_more_than_its_reserve` could no longer make its holds. It now makes 4,000 of the least that is admitted,
and a flood calls for the child. With the bound on that child taken out, it loses 2,593,838. A first version passed even so: its relay was too poor for the child.
