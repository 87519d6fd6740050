# Types for paying, receiving and closing

**Problem.** Any file of the wallet could borrow an open payment mutably, and six did. `Session` had 31 public fields. A channel's
phase was an enum that any file assigned. So nothing said which states were possible.

| Option | Why, or why not |
| --- | --- |
| Private fields in the records, with getters | Readers do no harm, and there are about a hundred |
| An enum with one variant for each possible state | It would change the stored format |
| **An owner that lends its records only to read, and changes them in named steps** | Same bytes. A step that changes a stage gives the event for it, so the two cannot part |

Handlers are still methods of `Wallet`, since most read the channel, the session and a payment together. The rest of `Account` is still open to all.

**Same runs.** The simulator's digest covered frames only. It now takes in each phone's writes and events too. It was `e3840cc4aeb332f9` over
600 seeds before and after paying and receiving, and `abfa9326a99d4615` over 1,200 seeds of a later base before and after closing and the session.
A step that finds nothing to change still marks its payment for writing, as it did. Dropping those writes would save a little, and change every run.

**Invariants that were wrong as first written.**

- *Each hold is that of an open payment* failed on 40 of 600 seeds. The simulator empties the store of a handset that has handed over. The
  invariant now leaves out a channel that is its heir's.
- *A close empties the outbox* failed on 3 of 1,200. The one that we traced was a copy of a file, just as it took in a backup. A restored
  channel's states need not be those that the file signed, and the chain decides its payments, so it is left out.

Both also leave out a channel that a reorg has undone. We assumed that, and did not try without.

**They can fail.** We broke five rules in one build: a close that keeps its outbox, a refund before its money is safe, a settled payment
that stays open, a lost timer for the link, and the fault below. Within 60 seeds an invariant named each.

**One fault,** found by asking what bounds the letters that await release: nothing did. While towers were out, a relay that showed and
withdrew one letter again and again grew the list, and then got a release for each time. A letter now takes its entry with it.
