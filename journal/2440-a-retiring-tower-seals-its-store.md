# A retiring tower seals its store

**Problem.** Journal 2280 found that a colluding tower can keep a claim record until its group's heirs have finished, and then get the key from a mate that is about to be switched off.
The cause is that an heir's "I have all" was not final: a retiring tower took no record from phones, and still took any from a mate.

| Option | Why not |
| --- | --- |
| A retiring tower refuses every new offer | An honest mate may have acknowledged a record beside the colluder, and needs this tower's share to claim |
| `apply` repeats the check | The gap shrinks and stays |
| The key goes out only once heirs have it | A copy carries the key, so the first heir to ask learns it first. One colluder in each of two groups is within the assumptions |
| A further step in the directory | Sound, and one more `apply` for every operator |

None of these was built.

**Chosen.** A retiring tower with no record that lacks a key tells its mates `NoMoreOffers`. Once all its mates have said so, it stores that it is *sealed*, and answers `Never` to any new record.
Only then does it end a listing to an heir. So a colluder either gives up its chance, or holds up the removal where the operator sees it.

A colluder could play dead, so that the operator uses `--force`. So a mate that has had no link for a third of the claim window counts as done, since the assumptions call such a tower faulty. A mate with a link is awaited
without limit, as it may still run on the older directory. The price is that a group whose tower was dead before it retired can be removed only ten minutes later.

**Tests.** `as_its_group_is_removed` waited for the colluder to get the key, and expected the payee to be paid. The colluder now gets none, so the test expects no preimage and a refund. Its control, in which heirs had time to copy
a late key, is now `heirs_copy_whatever_a_retiring_tower`. `an_heir_has_inherited_only_once` has a dead mate, and now lets the ten minutes pass.

The simulator now searches a tower's disk for the claim record at each `Taken`, and at each offer that carries its share.
