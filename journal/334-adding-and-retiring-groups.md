# Adding and retiring groups of towers

**Problem.** A tag modulo the number of groups picked a channel's group, so that number was fixed.

A record punishes from any group, and each tower reads every spent tag from the chain. So nothing has to move when a group is added.

| question | chosen | instead of |
| --- | --- | --- |
| The order of groups | The old ring, with each added group inserted at a hashed place. A directory with no change stays at version 1. | Modulo the new count: each directory would offer a relay two more groups for a phone. |
| Who inherits | Each channel's new home group | One named heir, whose load would double. |
| When copying is finished | The group first refuses records, and only then lets heirs copy. | Serving to the end, which races with the switch-off. |
| How heirs copy | Each shelf whole, from each tower | The mates' rule, which passes over a lighter shelf. It relies on copying both ways, and an heir with newer records lost the old ones. |
| A new group's places | It joins, the others lower their caps, and it opens once none is past them. | Opening at once: going from one group to two would allow 1.5 times what blocks hold. |
| A removed group's places | The directory keeps their room taken for good. | Waiting for them, as a place never lapses and one lost phone would block the removal. |

The seeds found that an heir which had the change first was taken for a phone, hung up on, and dialled again without end. It now waits for the
retiring tower's greeting. After that, 415 seeds added 932 groups and removed 638 among the usual faults. Their one finding was a late refund
after a lock taken in advance, in which towers had no visible part. On real processes 24 wallets made 1,563 payments, none refunded, while two groups
were added and the first removed. A breach of a wallet that had slept throughout was then punished.

**Left.** A relay that keeps its places can hold up an opening, and so can a tower that does not answer. An heir that restarts copies again from
the start, and reads each shelf three times. The time to retire a large group has not been measured.
