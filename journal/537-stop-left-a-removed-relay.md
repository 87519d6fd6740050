# `deploy stop --force` left a removed relay running

Bug: commands 19

It stopped the nodes of the plan, and a relay that was removed since the last `apply` is in none. Nor is a moved tower at its old host.
Stopping everything now first stops what each host has beyond the plan.

Test: `stopping_everything_stops_a_relay_that_was_removed_since_the_last_apply`.
