# The brake held new leaders down

**Found** by [the full-size run](11000-the-first-fixes-at-full-size.md) of 436afd25. It did not jam, but 1,335 payments missed their 30 s, at two relays whose leaders were elected at the site's loss.

**How it showed.** Those leaders began braked, on a machine whose cores were 92% busy. For 40 s they greeted about 70 phones a second, where over 300 came. Commits took 60 to 100 ms, and no packets were lost. A leader beside them, whose brake began from its own rate, served all with a wait of 1 s.

**Causes, and what changed.**

1. **The brake came on at 100 ms of lateness, but its rate fell at 40.** A relay with no brake on bears anything in between, so a braked one on a busy machine gave its share away for good. The rate now falls for 1.5 s. If the queue outlasts that, it is of others' making, and the rate grows until commits are really late.
2. **A new leader knew no rate.** Its mean of 2 s counted the time before its election as idle. It now counts only what it has seen. Since then a chain that fails over with it no longer puts the brake on either.
3. **An idle phone in line could not say that its user had paid.** It stood 4 s back and had one start in four, so payments took 30 to 47 s to save. It now dials again, which keeps its place and moves it among the business.
4. **A moment's stall cut the rate by 30%.** In calm the brake came on about 45 times, for 10 to 20 s each. The first second of a braking now has no cut.

The busiest merchant was not the cause. Its waits were 4 to 16 s while the others' at its relay were 30, and under 2.7 s when the brake came on in calm.

**Not built:** handing the last leader's rate to the next, which takes a stored record or a word between replicas.

**Tests.** `a_queue_that_easing_does_not_end_holds_nobody_for_long`, `a_new_leader_is_braked_at_the_rate_that_it_has_had`, `a_phone_that_waits_with_no_business_moves_up_once_its_user_pays` and `a_moments_stall_leaves_the_rate_as_it_was`. None of this has run at full size, and the first change was not measured alone on real processes.
