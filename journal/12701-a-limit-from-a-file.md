# A trader and her relay knew different limits

**Found by** an independent test of a market with passes on.

**How it showed.** Passes went off. A trader took that directory from a file and accepted 50,000. Passes went on again before her next sync, and the sale was refunded.

**The cause.** Her relay allows for the limits that it has told her. Her wallet read its limit from whichever directory it had. A raised tier, or a tier that her directory lacked, did the same.

**The fix.** The relay names the figure in `SalesLimit`, and `accept` keeps to the lower of that and its directory's. A restored wallet that has been told neither accepts no notes, now also while passes are off.
Having the relay believe the hello's directory would let a modified app choose its limit.

**The cost.** Up to 14 bytes in a greeting, on a network that has tiers.

**The test.** `a_directory_from_a_file_lifts_no_limit_on_sales_until_her_next_sync`.

## Refused sales that fill a restored trader's room

This stays open. Only the lost phone knew which sales she had accepted. If the others fill her limit twice over, any order of paying can leave out the accepted one, and paying all gives a modified app any sum for a restore.
She is now told: `SaleWaits` names each such sale that a lower balance would let in, and a withdrawal saves it. Her syncs had shown nothing. Test: `a_trader_is_told_of_a_sale_that_waits_for_room_and_a_withdrawal_saves_it`.
