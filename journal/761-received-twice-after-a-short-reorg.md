# Received twice after a reorg of one block

Bug: new, found by the relay that signs (760)

A payee saw its channel's close in the last block, and a reorg undid that block. From then on a replayed letter of that channel was claimed again, and a restored file
showed 400,000 as received for a payment of 200,000. The second needs no cheat, only one lost `VerdictStored`.

**Cause.** R5 lets a payment be received again once a reorg has undone its channel or its close. The wallet had one flag for that, and set it for a close that was not
yet final too, though it shows nothing by such a close.

**Fix.** The flag says whether what was undone had been final. Only that lifts the check of the history. Its other uses are as they were.

**Rejected.** Not setting the flag for such a close: a splice that outruns the commitment, and holds that the relay has forgotten, rely on it.

**Tests.** `undone_closes`.

**Cost.** None. The flag's byte has a third value. A channel that an earlier release has flagged counts as undone after it was final.
