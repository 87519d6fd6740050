# A claim record that was written anew was denied

Bug: new, in [700](700-claims-signed-whole.md)

A payee that is upgraded before it has heard its towers sends its claim record again, in version 3. A tower that had version 2 answered `Denied`,
on which a payee closes its channel. The releases' fixtures do not reach this.

**Fix.** A stamped record for the same state and deadline, in the other version, counts as the same record. The tower keeps the one that it has.

**Test.** `a_claim_record_that_comes_again_in_a_newer_format_is_acknowledged`.

**Cost.** That one claim keeps the older record's limits.
