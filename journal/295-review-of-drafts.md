# A review of drafts, locks in advance and offers in the hello

**Problem.** The new flights got a second reading, apart from the work that wrote them. Each suspicion got a scripted test before any fix.

| Fault | Why | Fix |
| --- | --- | --- |
| A payee hung up on every greeting, in mid-claim | After a cut it asks again for a repayment that it has signed for, and the next draft took it twice | Those of the update under way are left out |
| Towers that were out for 50 s closed a channel | A short claim went void in the draft behind a long one that awaited its reveal | Such a draft only settles |
| An old disk image stuck the wallet that was in use | Its hello's offer was proposed before the greeting could show that it is old | A hello that is behind has its offers sent back |
| Amends paid for claims that the relay had never signed | A draft counted as a live state | `binding_states` |
| Old disks missed their proof on chain | The same | The same |
| A phone's first hello could be replayed once | Strangers leave no record | It is recorded when the phone joins |

**Short claims.** Leaving out only the short ones would starve them at a busy merchant, whose every draft follows another. So the draft
takes no claim at all, which costs one round trip. Behind a short claim nothing is held back, as a stall closes that channel anyway.

**A wrong guess.** A draft that goes void in mid-session seemed to strand its later letters. The test passed with no change.

**Rules taken out.** 44 were switched off, one at a time. The first tests missed several, which then got tests of their own. One, the
check of the cutoff when a draft is withdrawn, is now covered by the letter's own deadline, so nothing fails without it.

**Waits,** in round trips, from when the relay has the payment or from the hello. No option for the longer ones was built here.

| Payee | Round trips |
| --- | --- |
| Wakes, or is back from a nap | 3 |
| Awake, and a draft is about to leave | 2.5 |
| Awake, and has just missed one, or is idle | 3.5 |
| Its last signature was lost; or it slept through a proposal | 4 |

**Left as it is.** An unseen draft keeps its trunk locks until its phone wakes or its deadline comes, and 512 of those turn advances off between
two relays. A dishonest relay can keep locks for a payee that has left it, whose payments are then refunded. An image that says one hello
can have a draft withdrawn that the other copy has signed unheard, and only a close then frees the channel.
