# An audit of the manual

A review of the README and `docs/` before 0.6.2, against the code's constants, `--help`, the tests' names, the journal and one rehearsal. No code changed.

**False, and corrected.**

| page | said | is |
| --- | --- | --- |
| Wallet | Only `pay --offline`, `rekey` and `heir` wait for another process | `inherit` does too |
| Wallet, apps | `leave` stands while any relay has not answered since a restore | Not for a retired or abandoned one |
| Wallet | A repeated `restore` closes nothing; `deposit` always looks 1,024 keys further | It takes a read-only file over; only if no relay has sent a channel |
| Apps | With nothing found, a word is probably wrong | It looks the same with a retired relay down |
| Operating | Every command refuses an old plan, and those that change files look only at their folder | An old folder passes until its `apply`, and several ask the nodes |
| Operating | `fetch` always compares settings, in a rehearsal too | Only with a newer plan, and not there |
| Running | Each side brings `trunk_balance` | That is the most |
| Protocol | Every loss falls on a relay, and silence closes nothing | See the known issues, and "Who closes" |
| README | Most rows with no test were found by reading | Most were seen in runs |

**Limits that had no row in the known issues,** though the promises, the threat model or the journal had them: a refund with no towers, a withheld verdict, waits in a close or an outage,
a sleeper that knows no running server, an empty chain under systemd, and a replayed hello of a server. About a dozen more joined the rows of their causes.

**Not checked.** Measured figures, the claims about Lightning, and the wire pages beyond what their own tests recompute.
