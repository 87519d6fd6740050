# Penalties without old states

**Problem.** A relay cannot keep every state, yet a claim lock's penalty leaf needs the hash of its
sibling leaves, which hold that state's payment hashes.

| Option | Cost |
| --- | --- |
| Keep the hash for every state with a claim lock | Storage grows with history. |
| Punish only the second stage | The victim waits on the cheater, and a breach takes more slots. |
| **Put the hash in an `OP_RETURN`** | 43 vB for each lock, only when published. |

The hint hashes leaves that contain payment hashes, so it shows nothing to anyone who does not already
know the lock. The rest comes from the commitment: the keys from its witness, the publisher from
whose balance is paid at once, and the kind of vault by trying both.

A tower's record then needs no sibling either. It carries 8 bytes from which the tower rebuilds the
second stage, so that it checks all signatures when it opens the record. Storing that stage's txid
and value would not do: a vault's signature would pass in its place, since the two can have the same
script. As any record that opens is whole, a tower can stop at the first.

| Three runs, loaded machine | Plain | One claim lock |
| --- | --- | --- |
| Record, bytes | 96 | 232 |
| Commitment; penalty, vB | 209; 194 | 295; 338 |
| Make a record, µs | 32, 37, 35 | 136, 151, 150 |
| Open one, µs | 38, 42, 43 | 140, 153, 155 |
| Plan a block, µs | 0.6, 0.7, 0.7 | 1.1, 1.2, 1.2 |
