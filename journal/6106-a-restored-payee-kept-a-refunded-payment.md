# A restored payee kept a refunded payment

Scripted tests of debts found two ways (K5).

1. The payee had signed a state that no page has, and nothing showed whether that had repaid. The note in its signature now names the debts that stand (journal 6101). Test: `lost_before_its_last_states_page`.
2. The refund's token came before the diary was read. The wallet dropped it and asked again, but a relay tells a verdict once in a session. The session now keeps it. Test: `restored_with_no_towers_as_its_next_channel_opens`.

A debt also ended unpaid beside coins that were too small for a deposit. They are now taken in if they cover the fee. Test: `a_small_coin_goes_towards_a_debt`.

With no diary, nothing shows whether a later channel has repaid. That case stays open.
