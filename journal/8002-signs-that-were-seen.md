# `status` and the dashboard say only what they have seen

An operator's test of 0.8.0 found green beside rejected payments, a p99 of 100 ms beside a sync that gave up after 25 s, and advice that blamed
the last good disk (L10, D1 to D8, U2, U3).

**Being paid.** The line was green whenever no fault was known. It now needs a phone in the last five minutes at each relay that has phones.
An idle network and a shut firewall look alike, so both read "not known", and neither is a problem: an exit code of 1 every night would teach
operators to ignore it. A phone that gave up is no longer proof that users wait now, so it gives "may not be paid".

**Rejections.** A relay counts them by reason, and keeps each run of rejections for funds for two minutes, with the relay that lacked them.
`FREE` could not serve: it was 3.65 million at a relay that rejected 100, as the payee's relay was the poor one. Ending a run at the next accepted
payment was weighed, but small payments pass while large ones are refused.

**Waits.** Phones that gave up were left out of the histogram. Counting each as endless would make every p99 unknown, as more than one wake in a
hundred ends with its coverage. Counting it as paid when it left would understate. So they are censored samples, by Kaplan and Meier's estimate over
the buckets, and an open quantile is shown as a lower bound. For an online payee the relay times one letter at a time, which bounds its memory.

**Counts over a failover.** Totals in a leader's memory die with it, so ended payments are also counted in one replicated row. That is one more
write in each turn that ends a payment, and no more commits. The metrics keep the leader's own totals, as Prometheus sums them over replicas.

**Two lost stores** are two recovering replicas at height 0 beside one with a height. A replica that merely restarts has its height.

**A chain replica on another group's disk** ended at once, and if it was alone on its host, the host was called down. A refused connection would
prove that the host is up, but could not name the cause. So the replica now answers its admin port with that cause until the disk is emptied.

**Tests.** `a_payee_that_has_given_up_counts_as_unpaid_until_it_is_paid` asserted the bug. Its successor asserts "not paid" while the phone waits, and
"unknown" after. `a_relay_that_has_cheated_is_a_problem_until_it_is_drained` asked for "being paid" with no phone in sight, and now asks that nobody is called unpaid.
The trend's test now gives the new leader the old one's count.
