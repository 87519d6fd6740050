# The relay in parts

## Problem

`Relay` had 35 fields and about 490 methods in 57 files. Any method could change any field, and 21
files reached into `Session`. To know what a change could break, one had to read the crate.

The files formed one cycle of calls, but a script showed that the methods did not: none can reach
itself. So the methods could be regrouped into layers with no change of behaviour.

## Options

| option | verdict |
| --- | --- |
| Parts return events, and the root passes them on | Not built. Steps such as `on_attempt_failed` followed by `on_own_lock_gone` read what the one before has written. A queue reorders them, and the digest could then no longer show that nothing had changed. |
| Free functions with one argument for each part | Not built. A proposal to a phone reaches 20 parts, and each helper on the way would repeat them. |
| Structs of references, each with `&mut` to all that its callees change | Counted, and too loose. The greeting changes only sessions, but would hold 13 parts as `&mut`. |
| The same, but a part that is only passed on is read-only (`Lent`) | Chosen. |

## The shape

- 24 parts own the state. Their fields are private. Records such as `Payment` and `Mail` can be read by all, and changed only by their table.
- 39 handlers and 6 read-only queries hold the steps that span parts. `borrows/table.rs` says what each changes, reads and calls. None changes more than 6 parts itself, and 32 change 4 or fewer.
- An entry can call only entries above it, because the call is a macro that the callee's entry defines.
- Outputs, timers, deadlines and broadcasts go into `Effects`, which becomes the turn.
- The root has 6 files. `Relay::poll` documents the order of a turn.
- `Stored` visits every table, for writing and for paging. A test fails if a `Prefix` is written by no table, or by two.
- `timing.rs` has 56 waits, and asserts their order at compile time.
- Five sets of flags became enums: a session's stage, a tower's link, a trunk's opening, catching up with the chain, and the wait for witnesses.
- `Purse` is `UtxoPool`, and a farewell is a mutual close. The second uses of `Turn`, `Standing`, `Loans`, `Receipts`, `Wait`, `Share` and `Stake` have their own names.

Tests read the source for cycles of imports, among the top modules and among the parts. One also
refuses `self.paying().payments`, which the compiler allows. 25 others test single parts and
handlers, with no simulator.

## Costs, and what was left

- The crate grew from 16,777 lines to 20,275: imports, accessors, the table and the tests.
- If a low handler needs another part, every handler above it must list that part too.
- The root has all the parts as `&mut`, and calls some directly.
- The stored `Payment`, `Mail` and `Close` keep their flags. Enums there need a second layout of the
  most often written records, and a rule for every combination that old data may hold.
  `Payments::check` and `Mailboxes::check` still guard the combinations in the simulator.
- No code for old programs was left to delete. What serves old data is in `upgrade/`. The markers `Dropped` and `upgrade::added` stay on the live records.

## Digests

The digest covers Raft's frames, and so the order of the tables in a batch. An earlier commit
(e65fd73b) sorts them by prefix, so that the split could group them freely. These are the same just
before the split and just after it. Both were then rebased, so later commits give other digests.

| `tallyfern-sim` | digest | seeds that fail, in both |
| --- | --- | --- |
| `--count 2000` | `272b773610e3f27b` | 550, 1578 |
| `--count 200` | `d8c24a56be8da88b` | |
| `--count 100 --margins long` | `654cd9cc8828c84a` | |
| `--count 60 --cheat peer` | `72fd9facdb32bdc4` | |
| `--count 60 --cheat relay` | `cbb68c8d79e4a47e` | |
| `--count 60 --cheat phone` | `6b9e7ce2670482d5` | 56 |
| `--count 20 --seed 1000000000000` | `3bacebe39073b9be` | the 9th and the 20th |

Seed 550 and the two on slow links miss promise 3. In seed 1578 a phone is not settled at the end.
In seed 56 the relay loses money on a ledger that forgets. All five failed before the sorting too,
and none was traced here.
