# A torn block kept the chain from starting

Bug: storage 9

After a power cut, 8 of 15 tears of a block with transactions of 9 kB left a chain that did not start.

fjall drops a last write that lacks its end, but takes one that lacks a middle page for a checksum error.

On that error, if the journal has a blank sector before its end, the chain spoils the last write's final byte and opens again, so
that fjall drops it. If the error stays, the byte is put back. A changed byte is still refused, as that block was acknowledged.
Moving the chain to the replicas' store would be cleaner, but needs a new format, and puts zstd into all that links the chain's crate.

Test: `the_chain_starts_whichever_page_its_last_write_lacks`. No cost, and no change of format. The chain still lacks the
checks that replicas and towers make at a start.
