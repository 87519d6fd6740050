# A part that was kept with its padding

Bug: what [921](921-a-phone-reads-no-padding.md) missed

- A part keeps its last output's place, so a wallet filled it up with as many as 65,535 empty outputs. It stored those 590 kB for 100 blocks. After a reorg it sent them to the chain before each look, to be refused.
- A wallet looks at a recent spend again by its first input, which the relay chooses. With 500 false secrets there, a spend that had come in part then took up to 48 kB in place of 8.

**Fix.** Of a part only the inputs are kept, an asked one first, and it is never offered.

**Tests.** `a_padded_spend_is_not_stored_with_its_padding…`, `a_padded_spend_is_looked_at_again_by…`.

**Cost.** None in format.

**Left.** While a reorg has such a spend undone, the wallet asks about each input that it has kept, the first one too. A part is still filled up in memory for the length of a look.
