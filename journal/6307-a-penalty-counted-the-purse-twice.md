# After a penalty the purse was counted twice

An independent test of purses found c3-kind-3, which 0.7.0 has too. A penalty pays the phone its whole channel, with the money of its notes. The balance still counted those notes until their cutoff.

It now leaves them out once it counts the coin of a penalty or an exit.

Test: `notes_that_a_penalty_has_paid_out`.
