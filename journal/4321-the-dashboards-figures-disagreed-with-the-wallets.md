# The dashboard's figures disagreed with the wallets

- **Found.** By an independent test of the dashboard (DASH-10).
- **Cause.** Channels included trunks, time went by the expiry, amounts had no currency, and a lack of slack hid a drain.
- **Fix.** Trunks are left out, bands go by the cutoff, and `status` and the page use the network's currency. Deliveries in a leader's last two seconds are still missing from the plots.
- **Test.** `a_held_payment_is_shown_in_its_currency_and_by_the_time_left_to_collect` and `a_relays_row_says_that_it_drains_and_counts_no_trunk_as_a_channel`.
- **Cost.** `within_blocks`, in `status --json` and the metrics, now counts to the cutoff.
