# What the code assumes of its libraries

Each assumption was read against the source of the locked version. None was tested with a real power cut. Two did not hold.

## SQLite

| assumption | verdict | evidence |
| --- | --- | --- |
| Two connections may write to one WAL file | **Wrong in 3.50.2.** Now 3.55.0, and a test holds the version | SQLite's "WAL-reset bug" (sqlite.org/wal.html), up to 3.51.2: a commit that races another connection's checkpoint can be lost. `Store::acknowledge` writes beside the phone. A lost commit is a wallet in a revoked state. Not reproduced here |
| What a wallet reads on opening is on the disk | **Wrong.** The writer now checkpoints first, which syncs the log | A process killed between a commit's write and its sync leaves frames that recovery accepts. The wallet could then repeat a revocation with no new write (R7). The test shows only that the log is emptied |
| A commit is durable when it returns | Holds | `synchronous = FULL` syncs the log at each commit, and each connection sets it |
| No second descriptor drops SQLite's locks | Holds | The wallet's own lock is on another file |

## fjall 3.1.13

| assumption | verdict | evidence |
| --- | --- | --- |
| A batch with `SyncData` is durable, and unseen before that | Holds | `batch/mod.rs`: `commit` persists, and only then fills the memtable |
| A sync covers earlier unsynced batches | Holds | One journal, and `journal/writer.rs` syncs it before rotating, and then the folder |
| A failed sync is never retried as if it had worked | Holds | It poisons the database, and every later write fails |
| What is recovered is on the disk | Holds | `db.rs` syncs the active journal on recovery, so the replica needs no sync of its own |
| An empty batch syncs | It does not, and the replica does not rely on it | `commit` returns at once. Each of the replica's batches has its mark |
| A new data folder survives a power cut | Only as far as the file system goes | The folder is synced, and its parent is not. It matters for seconds after a node is first made |

## raft-rs 0.7.0

| assumption | verdict | evidence |
| --- | --- | --- |
| `must_sync` covers term, vote, entries and snapshots | Holds | `raw_node.rs`, `ready` |
| Only a leader's messages go before its write | Holds | `is_persisted_msg` is set for all other roles. The replica also sends heartbeat answers early, which name no entry |
| Committed entries can be applied from an asynchronous `Ready` | Holds | `next_entries_since` stops at the lesser of committed and persisted |
| A `Ready` with nothing to sync does not overtake one that has | Holds | It joins the last sync under way |
| The commit index need not be stored | Holds | It restarts at the applied index, which is written with the state |
| No read index is dropped | Holds | The library drops one silently until the leader has committed in its term, and `Leading` comes after that |
| A late answer confirms no later read | Holds | The mode is `Safe`, and a context is a sequence number, used once in a term |
| A snapshot is durable before it is acknowledged | Holds | Its `Ready` must sync, and the old copy is swept only afterwards |

## snow 0.10.3

| assumption | verdict | evidence |
| --- | --- | --- |
| No nonce repeats | Holds | The stateless transport leaves that to the caller. Each direction has one loop with one counter, and ends at its first failure |
| Every handshake has a fresh ephemeral key, though our resolver starts with the static one | Holds | `handshakestate.rs` generates one unless a test-only option is set |
| Messages fit 65,535 bytes | Holds | Payloads are cut to 65,519, and a record's length has 16 bits |
| A replay of the first message does no harm | Holds | IK cannot tell. A relay's or a replica's link counts from its first frame. A phone's hello displaces only an older attempt, and its answer is sealed to the real phone |

## bitcoinconsensus 0.106

| assumption | verdict | evidence |
| --- | --- | --- |
| The flags are all of today's consensus | Holds | P2SH, DERSIG, NULLDUMMY, CLTV, CSV, WITNESS and TAPROOT |
| Taproot sees every spent output, in order | Holds | `bitcoinconsensus.cpp` refuses that flag with none, or with a count that differs from the inputs' |
| It checks scripts only | Holds | Amounts, repeated inputs and lock times are in `ledger/rules.rs`. Nothing checks real nodes' rules on standardness |
