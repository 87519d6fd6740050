# Free deposits passed the loss bound

An independent test of [6302](6302-a-restore-cost-half-of-each-purse.md) found c3-kind-2. The relay asked its loss meter only about splices with no coin or several, as one coin had always paid its fee.
So a phone could have any number of free deposits. The relay now asks about every splice with no fee.

Test: `past_the_bound_a_stranger_gets_only_three_free_deposits`.
