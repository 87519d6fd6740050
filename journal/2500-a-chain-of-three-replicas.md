# A chain of three replicas

## Problem

The chain was one process with the only copy of its blocks. While it was dead for 40 s, nobody was paid for 40 s. Its store could
also drop its last blocks in silence, which no check of a single disk can rule out.

## Decisions

**The ledger is the replicated state.** The leader proposes each write, and waits for it. It reads its replica's applied state, under
the committed writes that this still lacks. The log could carry only blocks, with each replica building its own index. That sends fewer
bytes, but needs a second store, with its own refill and its own care for damage. It was not built.

**Each answer follows a confirmation of the lead.** A lease would save that round trip, but rests on clocks, and a paused process
is one of the faults. The replica merges a round's confirmations into one. Requests that had come before a confirmation began need
no other, or a phone's flight of 260 would wait 260 times. A page of blocks is confirmed after its wait at the tip.

**Followers pass connections on.** If only the leader answered, a client that is cut off from it alone would be out. A phone would have to
dial three, and one that has slept since the chain had one address could not close its channel. The directory's field is still one
string, now with commas, so old signatures hold.

**A late answer is not simply asked for again.** A broadcast in a mass breach is slow because the leader is busy. So the client asks only who
leads, and repeats the request if the term or the way has changed. The first attempt goes on beside it.

**A large block is written in pieces.** By calculation, 2.3 million faucet coins in one block pass the limit of 512 MiB for a batch. Grants are
stored, so every leader would resign in turn. The leader now stores the block's transactions and a mark, then the index in pieces of 4 MiB,
and the tip last. The first version left the stored transactions behind, which the test that kills the miner after each piece found.

**One becomes three by a pair.** Two empty replicas and one store wait for an operator. So the only replica's store is given the mark
that replica 2 is away, and replica 1 recovers from it alone. The chain stops for as long as that copy takes.

**What control stages is stored only by three.** An only replica still forgets it at a restart, so its config counts again.

## Measured

All on a machine with 32 cores and a load of 40 to 135, one run each. 2,000 phones paid 100 times a second at a round trip of 300 ms,
and the fault lasted 40 s. No payment was missed, and the audits were clean.

| the chain's leader is | longest time with nobody paid | slowest wake to paid |
| --- | --- | --- |
| Killed | 0.2 s | 1,590 ms |
| Paused | 0.2 s | 1,604 ms |
| Cut off from all servers | 0.2 s | 1,580 ms |
| Cut off from relays and towers only | 0.2 s | 1,603 ms |

Those payments were far from their cutoff, so a relay could go by a tip of the last 4 s.

The `load` example with 500,000 channels and 50,000 breaches, old and new side by side, on one replica:

| step | before, s | after, s |
| --- | --- | --- |
| Faucet | 3.3 | 5.0 |
| Confirm the fundings | 50.1 | 69.4 |
| Force the commitments, and mine them | 5.6 | 7.0 |
| 180 followers get that block | 11.1 | 6.5 |
| Three towers offer the penalties | 3.5 | 5.3 |
| Restart after a kill | 0.6 | 0.8 |

So a set-up may be 40% slower. Each write now goes to the log and then to the state, but the cause was not traced.
With 2 million channels the faucet took 23 s, the fundings 267 s and a restart 1.3 s, in at most 2.7 GB. The old store was not run at that size.

## Guards of `deploy`

- It starts no chain whose replicas all lack data, if a relay has some. That needs no running node.
- It stops no sound tower while a relay is between leaders, as only a leader knows which towers it reaches. A relay with no majority
  holds up no tower. `a_tower_that_a_relay_does_not_reach_is_no_slack` asserted that for a relay that had lost only its leader, which is
  the case now refused. It now fails two replicas.
- `fetch --key` signs a directory with the changes of two that have parted ways. Letting one give way was rejected, as phones may
  have moved by it. Two copies that have each added a group under one number still cannot be merged.

## Tests that went with the receipts

`an_earlier_journal_is_read_whole_or_refused`, `no_bytes_in_a_torn_write_pass_for_a_receipt`, `a_flipped_sequence_number_hides_no_write`,
`a_torn_write_hides_no_earlier_damage`, `the_chain_starts_whichever_page_its_last_write_lacks`, `a_zeroed_sector_does_not_silently_drop_the_last_block`,
and the expected failures `damage_that_takes_the_last_receipt_too_drops_no_write` and `a_lowered_number_does_not_hide_the_oldest_journals_first_write`.

The tests of `tallyfern-disk` now guard torn writes and damage. `no_block_is_lost_with_a_disk_that_is_empty_old_damaged_or_without_its_last_writes`
guards the rest, and `a_damaged_old_store_is_refused_and_left_as_it_is` the conversion. The conversion does not check the old journal's sequence
numbers, and refuses a last write that lacks a page in its middle. The release that wrote it mends that.
