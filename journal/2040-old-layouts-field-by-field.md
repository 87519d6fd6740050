# Reading 0.6.2's layouts field by field

**Problem.** Stored values are positional. Several changes of this release add fields to types that are stored inside each other: a `Channel` lies in the
wallet's account and in the relay's records. Earlier releases appended zeros to old bytes, which works only for the last field of the outermost type.

| Option | Verdict |
| --- | --- |
| Frozen copies of every stored type, with conversions | Not built. The account alone embeds over 30 types, and each change would also edit a conversion. |
| A wrapping deserializer that knows each old struct's fields | Not built. It must forward all of serde's interface, and five stored types are called `Standing`. |
| Numbered fields | The better end, and it changes the relay's bytes and CPU, which must be measured first. |
| Each field says that it is new or gone | Chosen: `wire/src/upgrade.rs`, about 100 lines. |

Serde passes no context to a field, so a thread-local flag says which layout is being read. It is set only inside one call, and reset on a panic too.
The cost is that a forgotten mark is found only by the fixtures, so 0.6.2 now has two.

The archive's version rose to 4, which closes `keeps_an_older_release_away`.

**Code for old programs.** A halted relay no longer sends its reports in frames of their own. `an_older_wallet_hears_its_outcomes_beside_a_report` lost the tap
that played a wallet of 0.4.0, and is now `a_wallet_hears_its_outcomes_beside_a_report`. Two more candidates stay:

- A relay that adds outcomes to a cancellation also serves today's wallet, whose guess may be lost.
- A store that skips a save before its first write keeps the version marker in the first batch that reaches its tables. Without that, a release from before 0.4.0 would not refuse it.

Release 0.6.2's own program was run on a network that this release had written to. It refused the wallet, the replica's store, the archive and the chain's store, and named both versions each time.
