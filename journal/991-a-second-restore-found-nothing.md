# A second restore found nothing

Bug: new, found by the relay that signs (760), seed 94007427. It takes no cheat.

A wallet was restored after its channel had closed, and its file was told to restore again before its next channel opened. It said that no relay knew it, and never
asked for a channel. Its coins were safe, but it could neither pay nor be paid.

**Cause.** A relay that had forgotten the channel named only its index. That counted only if the file had not passed the index, and the first restore had.

**Fix.** The first relay that names any index counts, until one names a later one. A restore from the words did so already.

**Test.** `restored_twice`.

**Cost.** None. A lying relay could already draw the wallet by naming a high index.
