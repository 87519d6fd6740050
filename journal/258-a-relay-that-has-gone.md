# A relay that has gone

**Problem.** A wallet that has left can still be paid, so `sync` needs its relay's word, unless the directory lists that relay
as retired. Two tests on real processes showed `sync` failing for good. At an abandoned relay the wallet had heard, but only
*retired* counted. At a relay that was retired and stopped while the wallet slept, nobody told it: only a wallet that wanted a
channel asked another relay for the directory.

**Options.**

- Every wallet asks another relay when its own is silent. Not tried: each failover would send a relay's phones to the
  others, and a phone with a channel can `close`, after which it asks anyway.
- Count a silent relay as gone. `sync` would then say that nothing is held when something may be.
- Every wallet with no channel asks, once in a coverage, and *abandoned* counts as *retired* does. Chosen. Until the operator
  lists a dead relay as one or the other, `sync` still fails, which is the truth.

**A channel of 0.2.0 at an abandoned relay** was told "its phones move away", which it cannot do, and of the unchecked close only
once. It is now told at each wake and each `close`. It does not close by itself, as another copy may have revoked its state.

**`events --ack` and `rekey` on a copy** stay allowed. They touch neither the account nor the mark. Refusing them would lock out a
user who has lost both key and marks, since restoring that file needs it open.

**Wrong guesses.** A test of damage met by a snapshot found none at first: the store's view reads the old memtable until the next
write. A test of a tower's salvage lost a penalty two records before the damaged block, as a scan reads ahead. That stays: a mate
supplies those records with the block's own.
