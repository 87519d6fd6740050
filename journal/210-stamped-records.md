# Stamped records

Towers believed their mates. A simulator test had one tower write a junk penalty record on its own disk: its mates copied it,
deleted the claim record of that state, and a payment shown as received was taken back. In another, a relay took a tag's eight
uploader places in two groups, and so chose where the phone's records went.

| option | cost | why not, or why |
| --- | --- | --- |
| Sign each record | 64 bytes on 110 stored | A year's disk grows by half. |
| Keep every mate's copy apart | Three times the disk after a refill | Kept only for [old records](211-unstamped-records.md). |
| Sign a running hash, keep one stamp in 64 | 2 bytes a record | Chosen. |

**No second signature.** The plan had the stamp key sign the uploader key once, in the ticket. But tickets are stored in wallets and
relays, and old channels would have had none. Each stamp now covers the ticket's tag, uploader and relay, and a tower checks a shelf's
first one. Relays did not change. The stamp key rides in each envelope for it: 113 more bytes, where 80 were planned.

The relay is in the stamp because whoever makes a shelf decides whose quota it counts against.

**A verified copy still deletes nothing,** though a stamped penalty record would be as good a reason as an upload. The claim record
stops counting, so that mates' summaries match, and goes when the phone repeats the upload or the channel is buried.

**What the first version got wrong.** Towers check only the first of a phone's own stamps, as a check would cost more than all the
rest of an upload. So a phone could give one tower a record that no mate would ever take. Each later upload then had the mate fetch
the whole shelf again: 3.9 MB for a shelf of 0.1 MB in 40 uploads. A shelf now gets three tries an hour.

| measured, on a busy machine | before | after |
| --- | --- | --- |
| A tower's CPU for 5 million uploads | 68 s | 101 s |
| Uploads a second, with three threads sealing, and now signing | 146,000 | 98,000 |
| Disk for a record | 146 to 201 bytes | 151 to 182 |

The disk figure swings with compaction by far more than the 2 bytes that stamps add by count.

With lying towers in the simulator, 6 of about 1,000 seeds failed at once. Each had a tower that planted junk, and a wallet that
still asked towers for its latest state. That question has gone.
