# Held payments at a removed relay, after a restore

Found by the tester of the wallet's fixes (sixth 4), on real processes. 0.6.0 has it too.

**How it showed.** A phone was restored from its words after its relay had been removed. What was held for it was refunded, even after a `deposit`.

**Cause.** A restore signed forwarding records for silent relays, but not for those that had ended.

**Fix.** It signs them for those too, the highest numbers first. They come after all others, and leave two of the eight places free.

**Test.** `from_a_removed_relay_to_its_next_channel`.

**Cost.** Up to six more records for each restore. No format changes.

**Left.** Only a channel carries the records, and a wallet that no relay knows opens none before a `deposit`: `from_a_removed_relay_with_no_deposit`.
Opening one unasked was not tried. With over six relays that are gone or silent, the wallet's own may get no place.
