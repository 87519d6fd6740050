# A record under a second permit had no second copy

**Found by** the design's own review ([5700](5700-a-colluder-and-a-dead-tower.md)), as half of X2.
A restored wallet stamps its records for the permit in its backup, which any relay may have given. A tower that had the channel under the first permit took such a record from a mate, and gave the key at once. If it then stopped, the relay kept the batch.

**Cause.** The tower kept only its shelf's permit, and the stamp names the other. No mate would have taken the record from it, so it did not wait for one. It refused to be a witness for the same reason.

**Fix.** A record that waits for its key keeps the permit that its stamp names, in a row of its own if that is not the shelf's. It is offered with that, so every marked record needs a witness, and the exception is gone.
A stamp does not cover the relay's signature on the permit. A colluder could spoil that, and a mate with no shelf would refuse the copy. So the tower checks the permit before it takes the record.

**Tests,** in the tower's `rules/witnesses.rs`. The three with `ticket` in their names fail without the fix.

**Cost.** One signature check and about 110 bytes, for such records only.

**Not changed.** Once it has its key, the record lies on the shelf without that permit. As before, a tower copies only what is stamped for its own shelf's permit.
