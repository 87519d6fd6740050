# A restore with an old directory, and one that a crash lost

Two seeds of 151354d left payments `Saved` or `Pending` for good. Both had a second handset, but the causes differ.

## Seed 10003349: the wallet's fault

A relay was added. The second handset restored, moved there and paid four times. The first then restored its own file, whose
directory was older than that relay. It listed the relays to ask once, at the start. The first answer brought the new directory, but
the list stayed as it was. So it never found the channel at the added relay: four payments stayed open and 47,977 was missing.

Now a wallet that still has relays to ask also asks each one that a new directory adds. A relay sends its directory ahead of its
backup, so the list is not yet empty then. Nothing stored changes.

Not chosen, and not tried: asking every added relay for ever after a restore. It would show the wallet to relays that it never uses.
What remains: if every relay that answers has an old directory too, the added one is missed until the next restore.

## Seed 10093069: the simulated user's fault

The first handset was in a restore when the second began a later one. The user threw the second away and told the first to restore
again, but a crash came before that was stored. The simulator took the status `Restoring` as proof that the order had been stored,
though it came from the earlier restore. The wallet then rightly turned read-only and said to restore it, and nobody did.

The simulated user now repeats a restore that crashes while an earlier one is running. No check has changed, and the file must still
get everything back by itself, with no further restore from the words.
