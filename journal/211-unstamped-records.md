# Records from before stamps

A sleeping phone's old records can never be stamped, and must still punish after any tower has been replaced.

| option | why not, or why |
| --- | --- |
| Stop copying them | Replacing three towers in turn, as the manual says to, loses them all. |
| One shelf for each mate, not passed on | The same, one round later. |
| One shelf for each mate, passed on | A liar's junk comes back under an honest mate's name, and takes the true record's place. |
| Name a shelf by a hash of its contents | The upgrade would have to read the whole archive. |
| A shelf for each shelf of a mate's, and no record stored twice | Chosen. |

No two sources share a shelf, so nothing takes a place. A record that the tower already has, byte for byte, is skipped, which ends
loops and keeps a refill at one copy. Towers that agreed before the upgrade copy nothing.

What is left: junk that an honest mate passes on counts against that mate's quota and its 16 shelves for a tag. A mate lists its own
shelves first, so junk can crowd out only second-hand copies, which takes a liar and two replaced towers.

The same shelves take what salvage can read of a damaged run.
