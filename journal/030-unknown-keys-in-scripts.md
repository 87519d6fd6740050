# Unknown keys in scripts

**Problem.** The script format allows added keys, since other tools write scripts. But a mistyped
optional key (`silnet`, `relay` for `relays`) would run a different test from the one meant, and pass.

**Options.** None needed measuring.

| option | why not |
| --- | --- |
| Refuse every unknown key | Breaks the format's promise. |
| Ignore them | Typos pass silently. |
| Only warn | Nobody reads a warning above a run that exits 0. |
| Refuse any key close to a known one | `note` is one letter from `node`. At two edits, `client` is close to `silent`. |

**Chosen.** An error if the key is one edit (or only letter case) from an optional key that this op
takes and this line lacks. Otherwise one warning for each key. A mistyped required key is already an
error, as the right one is missing. `rtt` for `rtt_ms` only warns.

Values are parsed one key at a time, so that an error can name its key and the leftovers are known.
Checking 12.7 million lines (10 million payments) took 11.7 s and 225 MB, in one run on a loaded machine.
