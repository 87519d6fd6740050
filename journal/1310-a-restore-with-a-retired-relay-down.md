# A restore with a retired relay down

Found by the tester of the wallet's fixes (sixth 3), on real processes.

**How it showed.** A relay was retired during an outage, before it had closed its channels. `restore`, `sync` and `leave` exited with 0, with no
money and no word of it. With the words alone, `restore` told its user to check them, and removed the file.

**Cause.** A relay that has ended was taken for one that has nothing of the wallet's.

**Fix.** All three commands name such a relay. A `restore` that finds nothing exits with 1 and keeps the file. A wallet with no channel, past or present, and
no coin asks that relay for ever, where it gave up after 64 calls.

**Tests.** `a_restore_names_a_retired_relay_that_is_down`, `never_gives_up_on_a_retired_relay`.

**Rejected.** Failing, or letting the `leave` stand, until the relay answers. The directory cannot tell one that is down from one that was removed,
so on such a network no restored wallet could ever leave.

**Costs.** On a network with a removed relay, mistyped words that pass the checksum leave an empty wallet's file. A restored wallet that no relay has sent a channel
with money warns in each sync, until its 64 calls are used up. No format changes.

**Left.** The commands still exit with 0, and the `leave` must be repeated once the relay is back: `while_a_retired_relay_has_the_balance`.
A wallet that has found anything still stops asking, and naming the relay, after 64 calls. A restore into a new file asks again.
