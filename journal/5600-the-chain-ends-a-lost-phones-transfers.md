# The chain ends a lost phone's transfers

An independent check of clients' records found five ways in which a restored history or balance was false. Each stored something as a fact that was only unknown for the moment: a channel that nobody had asked the chain about, a withdrawal with no end, the gap in the books in mid-restore, or a replaced file's view.

**Design.** The diary says where the chain will have the answer. With each withdrawal it gets the *sources*: the channel's funding, or the plain coins. A restore asks about those. A final spend that pays the withdrawal makes it `withdrawn`. It is `cancelled` once every source is buried under a commitment, an exit, or a funding that the lost phone cannot splice. A file that is restored in place keeps its own sources, so it needs no page. The fee of a splice names the channel that it ended, and so has one line whoever tells of it.

**Rejected.** The withdrawal's channel could be worked out from the stages of the diary's channels. But a page can show a splice as funded before the line of its withdrawal has ended, and a paid withdrawal would then be cancelled. Writing a payout's txid would need a second wait for towers before the broadcast.

**Tests.** `flows/histories/twins/in_flight.rs` cuts the phone off after each frame of a withdrawal, a deposit and a close. It restores anew, in place, twice, and with a backup of the history.

**Cost.** Three new kinds of entry, in the second list of a page. A withdrawal writes about 40 bytes more for each source. Questions to the chain carry the sources until they are decided. A withdrawal that 0.7.0 had not drafted a splice for has no sources, and stays `elsewhere`.
