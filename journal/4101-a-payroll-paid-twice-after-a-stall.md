# A payroll was paid twice after a short stall (CONN-1)

An independent test of the daemon paused a relay for 3 s, and a later restore paid 3,000 wages again.
Pages stayed on the direct route, which counted as slow, and acknowledgements past 4,096 did not wait for them.
The direct route now has full pages, the courier returns to the relay once it is idle, and acknowledgements always wait (4100).
Test: `a_diary_that_has_gone_round_its_relay_keeps_up_with_a_payroll`.
