# Towers count a channel's records

**Problem.** After all three towers of a group had lost records, only empty disks were reported, and only to the operator (journal 2046). The old states stayed unguarded for as long as their channel lasted.

**Chosen.** An attestation has the number of the channel's penalty records at that tower, under its MAC. That is one or two bytes. The phone stores how many each group has acknowledged, which answers 2046's objection that
records lie in several groups. It compares with the count from when it sent the request, so an answer that is overtaken raises no alarm. If no tower of a quorum has enough, it tells its user and asks for a splice.
One liar cannot bring that about. A liar beside a tower that is refilling can, and so can two towers that lag: that costs the relay one splice.

A question names no stamp key, and adding one would cost 32 bytes in every wake. So the tower searches the tag's first four shelves for the uploader. That read was not timed.

For the operator, a count of all a tower's records fails: a refilled tower has fewer, so replacing three in turn looks like a loss. The leader instead keeps the last channel that each group answered for,
and asks all its towers about it whenever one has a new link.

**Left.** A phone that sleeps is unguarded until it wakes, and a relay that means to cheat can refuse the splice. The leader misses a loss if it has itself changed meanwhile, or if that one channel had no record in the lost time.
Records from before 0.7.0, and those that heirs have taken over, are not counted.

`a_witness_with_an_empty_disk_does_not_vouch` stopped failing, because its phone now begins with a splice and the visit ended before the false refund. It now stays for 30 s, and fails as before.
Neither it nor its twin has a fix: to the relay, a witness that has lost or missed the same writes looks exactly like one that is up to date, and waiting for every witness would let one dead tower stop it.
