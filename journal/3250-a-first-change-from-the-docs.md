# A first change from the docs

A model that had not seen the code started at the README. The demo and the rehearsal worked as written. It then added
`wallet waiting`, which asks the relay how many payments wait, with two messages and a test on real processes. That command was not kept.

`CONTRIBUTING.md` had been written from `wake-token`, which never goes online. It lacked:

- `Command::budget`, `move_money` and `Online::until`, which a command needs to wait for an answer and to run beside `wallet serve`.
- The three places that list a new part, and that a request is noted in the `Session`, so that a new link asks again.
- The list at the end of `borrows/table.rs`. Without a line there, the root cannot call a new handler. This was the only compile error.
- A small test to start from. The one that it named rolls a feature out over a deployment.

## Moves

`Tower` had grown to 600 lines. Its links with other towers are now `Mates`, and those of relays and phones `Askers`, each with private fields.
The first 300 seeds gave one digest before and after. The command line's `options.rs` and `line.rs` each became two files.

Left as they are:

- The HTTP interface and the bindings repeat the wallet's enums. Each is a published interface, which must not change when the wallet's does.
- Comments outside `upgrade` and `legacy` still name old releases. They explain data or funded channels that this release must still handle.
