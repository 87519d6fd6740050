# The wallet in parts

## Problem

`Wallet` had about 600 methods in 65 files. Any of them could edit any of the account's 36 fields,
and reach all that lasts for one coverage through `covered()`, which panicked offline.

As in [the relay](2400-the-relay-in-parts.md), the files called each other in cycles but the methods
did not. So a script could regroup the methods into layers, with no change of behaviour.

## Options

| option | verdict |
| --- | --- |
| Seven large parts, such as a payer and a tower client | Not built. Each would mix what is stored with what ends with the coverage, and a step that changes one timer would borrow all of it. They became folders. |
| Each feature keeps its state and its steps in one module | Not built. The link asks whether a backup is being fetched, and fetching one hangs the link up, so the modules would import each other. |
| A stored layout for each part | Not built. It would change the format and give users nothing. |
| The relay's parts, handlers and table | Chosen. Its macros and shape tests moved to the crate `borrows`, which both use. |

## The shape

- 30 parts own the state. A stored part is a `Stored<Record>`: all can read it, and `edit` is private to `parts`. `account.rs` lists the stored order once, for reading and for writing.
- The parts that last for one coverage are reset when it begins or ends, so `covered()` is gone.
- 46 handlers and 11 queries hold the steps that span parts. 32 handlers change 4 parts or fewer themselves. The widest two change 9: giving up a wallet's channels, and recalling a diary.
- Nine files have an `impl Wallet`. `Wallet::advance` groups its steps in nine stages.
- Every message to the relay used to pass the diary's courier, which holds back only two kinds. Those two now go through `acknowledge`, so the other steps do not borrow the diary.
- `timing.rs` has the waits. One `Backoff` replaces six doublings, and only `Effects` builds a dial.
- `records/evidence.rs` says what a close proves of a hold or a claim, in pure functions that are tested as tables.
- Three flags of a session became one stage.

## Costs, and what was left

- The crate grew from 23,822 lines to about 27,600: imports, the parts' methods, the table and the tests.
- `Session`, `Towers` and `DiaryCalls` are bundles of smaller types. A handler that changes one member borrows the bundle.
- The root and `phone` hold all the parts, and change a few directly.
- Six steps still decide for themselves when to dial. One scheduler would reorder the dials, and needs its own measurements on slow links.
- The stored `Incoming`, `Outgoing` and `Home` keep their flags, as enums would change their layouts. A relay's verdicts are still judged in their handler, and a restored wallet still has its own branches in `evidence.rs`.
- No code for old programs was found. What names an old release serves its data, channels or labels.

## Digests

These are the same just before the split and just after it. Both were then rebased, so later
commits give other digests. On a slightly earlier parent, the same runs from the default seed also agreed.

| `tallyfern-sim` | digest | seeds that fail, in both |
| --- | --- | --- |
| `--seed 100 --count 100` | `601c9de8286b8011` | |
| `--seed 100 --count 30 --margins long` | `057ea31f985750ca` | |
| `--seed 100 --count 30 --cheat peer` | `22a087b2b748c08d` | |
| `--seed 100 --count 30 --cheat relay` | `9842629726bea46a` | |
| `--seed 100 --count 30 --cheat phone` | `ad0196d0c3e732a5` | 102 |
| `--seed 1000000000000 --count 10` | `c0064e20930240ff` | the 9th |

In seed 102 the relay loses money on a ledger that forgets. The seed on slow links misses promise 3.
Neither was traced here.
