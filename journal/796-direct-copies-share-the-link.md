# Direct copies share the link

Bug: journal 681

**Cause.** Four connections each took the link for their own. The towers' were dialled as if it were fast, with padding and copies, and each sent again what only
waited behind the others. The relay's ping waited too, so the phone redialled, forgot that the link was narrow, and sent the record again.

**Fix.** The wallet remembers for the coverage that its link is narrow. It tells the transport that a dial is *shared*: such a connection counts as slow, sends no copy,
and allows four times as long for each byte. The ping allows for what has gone to towers. A narrow link is pinged after 2.5 s of silence, not 0.5. When a record goes directly is unchanged (R19).

**Test.** `records_that_go_directly_do_not_jam_a_narrow_link`. Its 20 payments take 28 s, where 0.4.0 took 40 s and 0.5.0 never ended.

**Cost.** On a narrow link a lost packet to a tower, and a silent relay, are noticed some seconds later.
