# An older tower vouched for records that it could not read

Bug: new, in [700](700-claims-signed-whole.md) and [722](722-penalties-signed-whole.md). Found by reading.

A link refuses another version, but an envelope had none. A dishonest relay could speak version 6 to a phone and version 5 to towers that were not yet upgraded.
They stored the new records, answered `Good` and gave their shares. So it had the preimages, and nobody would claim or punish.

**Fix.** The key that wraps an envelope's key is derived from the wire version too. An older tower cannot open it, and answers `Denied`.

Binding the attestation was the first thought. The shares would still have opened the reveal.

**Test.** `a_tower_from_before_0_6_0_opens_no_envelope`, which derives the key as 0.5.0 does. No program of 0.5.0 was run.

**Cost.** None: no envelope is stored.
