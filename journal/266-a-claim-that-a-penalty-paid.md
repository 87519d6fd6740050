# A claim that a penalty has paid is not made again

**Problem.** Seed 10072911 at 151354d showed one payment as received twice. The payee's relay said
*delivered* before it had the preimage, and then published a revoked state. The penalty guarded the
money, so the wallet showed *received* (R5, R18) and finished the payment. The relay returned its
trunk lock and offered the letter again in the payee's next channel. The wallet had no open payment
of that hash, so it claimed it and showed it again. Nobody honest lost money.

**Options.** Only the last was built.

- Disbelieve the verdict of a relay that has breached: the relay can say it again, and a true verdict
  would stay pending for 30 days if the relay is gone.
- Claim again and hide the events: the history would still hold two received rows.
- Decline a letter whose end was shown in a channel where this wallet took a penalty. The ended
  channel already lists those hashes, so nothing new is stored. A claim that timed out in an honest
  close is still made again.

**What remains.** The payer is refunded while the payee keeps what the lying relay paid, as when that
relay never offers the letter again. A relay that replays the letter of a payment that was finished
in an open channel, or in one that the wallet has forgotten, and pays it in full a second time, still
gets it shown twice.
