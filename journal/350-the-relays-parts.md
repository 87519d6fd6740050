# Types for the relay's parts

## Problem

`Relay` had about 30 fields, and 30 files changed its records and their indexes by hand. A payment's status and its
peer's `held` total, for one, were kept in step in four places, and a fifth rebuilt them on loading. The commit gate (R7) was written
in the driver and in the simulator, and the fuzzer left it out.

## Options

| option | why not |
| --- | --- |
| Private fields and a getter for each | Hundreds of getters, and no invariant gained: reading never broke one |
| Parts that talk by messages | Nearly every handler reads three tables. It would be a rewrite, with new orders of events |
| **Records that all may read, and no `&mut` outside their table** | Chosen |

`Channels`, `Payments` and `Mailboxes` change a record only in named steps. The first two derive their indexes from the record
before and after each step, so loading and running share that code. `Sessions`, `Trunks`, `Liquidity` and `Loans` are private too.
A `Turn` opens only through the `Gate`. Prefixes are one enum, so the compiler refuses a repeat.

The simulator calls `Relay::check` at every 16th proposal. It reads past the cache, or it would change what is paged out, and so the run.

## The same runs

The traces of seeds 0–299 were the same, byte for byte. Of seeds 1,000–1,999, three differed. In each a splice became final while its old
channel was closing, and the old code wrote that record again unchanged. With that write put back, all three were the same. It stays out.

## Left

Handlers are still methods of `Relay`, on one thread, and a leader still loads every table before it serves. A session's own fields are open to them.
