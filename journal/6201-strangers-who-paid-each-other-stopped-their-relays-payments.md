# Strangers who paid each other stopped their relay's payments

K85, from the project's own known issues. Two phones paid each other 1 until their records filled the relay's quota at its towers. No other phone of that relay then finished a payment.
All of a relay's channels shared one quota, and each state earned more of it.
Each funded channel now has a grant that no other can use, and large shelves cannot use up the relay's reserve (6200). A grant is finite, so this is a partial fix.
Tests: `strangers_who_pay_each_other`, `an_older_channel_pays_collects_and_is_spliced`, and on real processes `older_wallets_pay_collect_and_withdraw`.
