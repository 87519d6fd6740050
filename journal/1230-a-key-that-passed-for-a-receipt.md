# A stranger's key passed for a receipt

Found by the tester of the servers' fixes, on a real process. A regression of [1040](1040-a-receipt-for-each-block.md), in no release.

**Showed.** With coins at a key that spelled a receipt's text, 7 of 40 kills in a block's write stopped the chain for good.

**Cause.** Those 30 bytes near the journal's end were all that a start looked for.

**Fix.** A receipt's mark is 4,608 times the byte 7, and the text. Strangers' bytes lie only in keys, which are under 100 bytes, and in values, which fjall compresses from 4 KiB on.
So the run could only be the compressor's output. It is no literal, as the compressor probes every 512 bytes or less in the largest transaction, and two probes in a run match. Nor is it a series of matches,
as each would continue the last. A lost sector adds only zeros.
As no mark is false, the last one counts wherever it is. So a torn write no longer hides earlier damage.

A start now reads the framing and checksums itself, and no longer gives fjall a copy. That copy needed 64 MiB, which a nearly full disk lacks.

**Dropped on paper.** Checking the old padding: the compressor writes a length of 1 MB as 4 KiB of 0xff, and a transaction may have 4 MB. A secret in the receipt would need a file to keep it.

**Tests.** `no_bytes_in_a_torn_write_pass_for_a_receipt`, which also fails if fjall stops compressing, and `a_torn_write_hides_no_earlier_damage`.
`the_chain_starts_whichever_page_its_last_write_lacks` now changes its byte both with the receipt and without.

**Cost.** A receipt has 8.5 KiB, and had 4. We read fjall's journal format in one more place.
