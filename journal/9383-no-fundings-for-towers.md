# Towers are sent no fundings

**Problem.** The chain's leader sent each of 2 million fundings to 100 followers, which is 80 GB in the full-size set-up ([8222](8222-what-the-set-up-waits-for.md)).

A tower acts only on a spend of a funding's leaf, and on a transaction that shows a secret. So it now asks for `LeanBlocks`, in which a transaction that only spends coins by their keys has no bytes.
It keeps its place, so a large block resumes at the same positions. The leader reads and encodes each page twice in place of once. Apps of 0.8.0 send neither request.

The simulator leaves the same transactions out, so every seed and flow tests that towers need none. A stranger's undone claim that loses to such a transaction is now offered until its 100 blocks are over, which harms nobody.

**Relays still get all.** They must notice a rival spend of any coin in a funding that they have signed, and a funding of their own that old disks have lost (R24). A filter would need each relay's coins at the chain, and be wrong just when its disks are old.

By count, 60 of 100 followers now get one byte for an opening, so the leader sends 32 GB. **The set-up has not been timed with it,** and the other two limits of 8222 stand, so 300 s will still be missed.
