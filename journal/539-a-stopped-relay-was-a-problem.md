# A payment for a stopped relay was the operator's problem

Bug: commands 15

After a relay was retired and stopped as the manual says, `status` exited with 1 over the missing link to it. The payment follows its payee,
so there is nothing to do. Only links to relays that should run now count.

Test: `a_payment_for_a_sleeper_whose_relay_is_stopped_is_no_problem_of_the_operators`.
