# Following the guides from a fresh clone, and a review of the layout

**Method.** The README, the operator's guides and the wallet maker's were followed before their source was read, with
the usual mistakes made on purpose. Deployment ran as a rehearsal, so ssh and systemd were not tried, nor were Prometheus
and the dashboard's page. `cargo install` took 4 minutes from the checkout at a load of 60 to 200, and works from a git URL too.

Every printed command that was tried worked. So did a hosts list with a BOM, CRLF and blank lines, an invoice in upper case with
spaces, a wrong passphrase, a wiped replica, an added relay, a moved tower, a drain and a retirement, and the Python and Kotlin payments.

## Stumbles

| what happened | now |
| --- | --- |
| `127.0.0.400` was taken for a DNS name, and signed into the directory, where a name is for life | Refused |
| `deploy init --towers 2` made a group in which no tower can be spared | Refused |
| `deploy start` after one host's maintenance said `Starting` of all 14 nodes, which looks like the restart that the guide forbids | It names only those that it starts |
| `deploy fund` refused `640,000,000`, as `status` prints it; `relays` and `wallet new` refused `relay-1` | One parser for amounts and one for names |
| `deploy`'s arguments had no help | They have |
| A wrong file as `--key` gave a TOML error, and a missing folder named `k.next` | Both name the mistake |
| `status` showed a slack of -2; with every relay down, `payment` said that the reference might be mistyped | Both say that nodes are down |
| A reference typed with spaces was an unexpected argument | It is read |
| So was an invoice with spaces and no quotes, or a memo | The error asks for quotes. Joining the words was rejected: in `…&memo=table for 5`, the last would become the amount |
| Five errors printed their cause twice | They keep it in the message and drop it as a source. The reverse would lose it in logs and in the bindings, which show only the message |
| `bindings/generate` was silent for two minutes after cargo's `Finished`, so the example was run too early | It says what it does, and when it is done |
| A second `Wallet` in one process was blamed on another process; a path as `directory` gave a bare TOML error | Both name the mistake |
| A recent Java printed four warnings | The command has the flag |
| The architecture page said that towers grow by more groups, which the guide forbids | Corrected |

Left: "too little money" prints amounts without commas, since the wallet library does not format for people.

## Layout

Eight source files had over 400 lines, the longest 472. Four had two jobs and were split, with code only moved: the relay's payments
(record and handlers), its trunks (state, and the rules for wishes), and both sides' closing (beginning a close, and following it on chain).
The relay's peers are now indexed by id, where a dozen places converted it by hand.

| looked at | kept, because |
| --- | --- |
| The wallet's `towers.rs` and `paying.rs`, the relay's `trunk_life.rs` and `claims.rs` | Each is one state machine, of 401 to 459 lines |
| 78 pairs of places with six alike lines | 71 are alike only in shape. Most others are types that the bindings and the JSON output mirror on purpose, so that an inner change cannot alter a public format unseen |
| Two in-process worlds, in the simulator and the fuzzer | The fuzzer's (672 lines) starts from a copy of stored channels, with no Raft. The simulator would need snapshots of a whole world to replace it |
| `relays` and `deploy drain`, `retire` and `remove` | They share their checks, and differ in who restarts the nodes |

No public function, type or constant has a name that occurs only once, and no function has 100 lines.
