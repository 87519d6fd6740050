# The chain dropped blocks whose sector was zeroed

Bug: what [512](512-torn-block.md) left of storage 9, from the list of known bugs. Fixed.

**Showed.** With a zeroed sector in its last block, the chain started a block short. It was worse than listed: fjall takes any entry that it cannot
read for the journal's end. With the first sector zeroed, the chain started with no block at all.

**Cause.** Nothing on the disk said that a write had been synced.

**Fix.** After each write's fsync, and at each start, the chain syncs a *receipt*: it deletes a key of 4 KiB that no record has, so the receipt's end shares
no sector with the block. Before a start, fjall reads a copy of each journal in an empty store. If it keeps less than what lies before a closing receipt, or less than
all of an earlier journal, the chain refuses to start, and changes nothing.

**Dropped on paper.** A file with the last height is simpler, but is a new stored format. Reading the journal in place cuts it off before the loss is known.
A receipt with no fsync can be torn together with the next block.

**Tests.** `a_zeroed_sector_does_not_silently` now zeroes each sector and each page in turn; `an_earlier_journal_is_read_whole_or_refused`.
`the_chain_starts_whichever_page_its_last_write_lacks` now takes the receipt away first, as a power cut in the block's write leaves none.

**Cost.** A second fsync and 4 KiB for each write. A start reads its journals twice, and needs room for a copy of one, about 64 MiB. No change of format.

**Left.** Damage that takes the last receipt too, or that comes together with a power cut in a write, still looks like a tear. So does any in a folder that no start of this release has opened.
