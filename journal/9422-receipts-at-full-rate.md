# Receipts at full rate

A relay kept 128 volumes of 262,144 receipts ([2663](2663-receipts-for-ninety-days.md)). At 120 payments a second that is three days, and not 90. A late claim gets its verdict from a receipt too.

| Option | Why, or why not |
| --- | --- |
| More volumes | A search reads each, and the leader's own logic searches for a late claim. That would be 3,600 reads. |
| An export | Nothing lists payments, on purpose, and the leader could not read it. |
| Larger volumes | Chosen. One holds a day at up to 194 a second, and all together 2^30 receipts. |

That bound is 91 days at 136 a second, all day long. The headline run has 75 a second at each relay.

A day's deletions now take up to 40 minutes, so they go 1,024 at a time and not 8,192, and the volume stores how far they have come. A new leader would otherwise read past millions of deleted keys in one turn.

The price is disk, and a longer copy to an empty replica: about 40 bytes a receipt by its key and value, so 43 GB at the bound. No store of that size has been run.
