# A denied claim is not made again

Bug: [993](993-a-denied-claim-that-lapsed.md), found by the relay that signs, seed 94100250

**How it showed.** A relay paid a claim, closed, and denied it. It offered the letter again and let that lock time out, so a paid payment was shown as *lapsed*.

**Cause.** Only a payment that was *received* had its letter declined.

**Fix.** So has one that ended as *elsewhere* with its money, if its relay had the preimage. A live commitment or a friendly close that has paid it proves that.
It goes into the index of received payments under a key of its own, so that a backup can still bring it back for its verdict.

**Test.** `denied_claims`, unmarked.

**Considered.** Declining whatever was settled. A penalty also settles a claim that the relay never saw, and an honest offer would then be refunded.
Keeping the payment *pending* would hold its money back for 30 days wherever another copy has had the verdict.

**Cost.** One more look-up for each letter. The file's schema is the same, and an older release ignores the key.

**Left.** The second claim is still made if the first channel ended in a breach, by a wallet that was restored or has a channel that a reorg undid, and for a payment that ended before 0.6.1.

**It caused a bug,** which the simulator found with seed 98112510. A phone published its own state from before a claim, whose reveal was lost. The claim counted as paid, so the honest offer was declined and refunded.
An older commitment of the phone's own now proves nothing. The test, `own_breach_undid_is_made_again`, is that seed and not a script, so a later change can make it miss the case.
