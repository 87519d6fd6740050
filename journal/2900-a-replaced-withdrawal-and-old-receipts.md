# A replaced withdrawal, and old receipts

**`deploy withdraw --replace` could pay both orders.** Since [2720](2720-checking-withdrawals-and-the-line.md), a replacement named another coin once
the first order was 100 blocks old and its coin was undone. A flood can keep that coin out for longer, and then both transactions confirm.

| option | why not |
| --- | --- |
| The replacement spends an ancestor of the coin | The ancestor need not be the relay's: the coin may be a gift |
| Orders name only buried coins | A new relay could not withdraw for 100 blocks, and a deeper reorg does the same |
| Refuse every order while the coin is gone | If it never returns, the relay can never withdraw again |

So a replacement always names the same coin, and is refused once that has been gone for so long. An order without `--replace` is then taken,
as a further withdrawal, which promises nothing about the first. The refusal says so.

**Support's receipts from before 0.7.0 were no longer read.** Each replica has its own file, with what it decided as the leader. Only a leader can
write to the replicated archive, so copying them there would have needed a new message between replicas, for up to 512 MiB each. Support asks
every replica anyway, so each now reads its old files where they lie, after the archive. They are as safe as they were, and still have no amount.
