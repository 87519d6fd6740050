# Room that a channel has earned, and attempts that found no towers

**Quotas.** A relay cannot read what it carries, and gave every funded channel 384 KiB for records and as much for pages. In the tests six strangers filled a quota of 1 MB, and four the diaries' 250 kB.

A share by size, in which a fuller quota admits only smaller writers, was rejected on paper: each stranger takes a fixed part of what is left, and honest diaries are the large ones.

The relay's allowance already had two parts: what states have earned, and credit. It now says which part paid, and towers keep the last eighth of the records' quotas and half of the diaries' for the first.
A funding earns 8 KiB, which is enough for the next splice's page. Direct uploads count as credit, so they cannot fill a quota in 256 days either. The first version refused a repeat of a stored record, which an existing test found.

What is left: strangers who pay each other, or open very many channels, earn room like anybody. And the page of a new channel has earned nothing, so junk that fills half the diaries' quota still stops openings
(`many_strangers_pages_stop_no_opening`). A reserve for openings would be filled by unfunded attempts, which are cheaper than channels. The pages of a channel that was never funded would have to expire.

`a_ticket_a_relay_and_the_disk_each_have_a_limit` sent one relay's tickets over another's link. It now uses each relay's own, with the same numbers.

**Attempts.** In seed 241001304 each wake sent a `Commit` whose page found no towers. The relay must keep every attempt that it has signed, so raising or ageing its limit of 32 would unbound its store.
The phone now holds its `Commit` until the page is stored, once eight channels' entries are waiting. A usual top-up takes no more round trips.
