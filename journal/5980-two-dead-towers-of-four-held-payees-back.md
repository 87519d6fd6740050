# Two dead towers of four held payees back

**Found by** an independent test of groups of four (c2-towers-2). It came with journal 5700.
With two towers of its first group dead, a payee at 8 kbit/s was not paid in 120 s, though its second group was whole.

**Cause.** The relay called a group down by the quorum of two, but a claim there needs three. The two live towers gave the height, so the claim went to them and timed out.
The wallet then went directly, with four copies for each group, and allowed only the time for three.

**Fix.** The relay turns a claim down at once if too few towers are linked for it. It turns a question down too, if the other group of the pair could take a claim.
Penalty records and pages still need two towers, and so does a height if neither group has three. A direct upload gets the time for one copy to each tower.

**Test.** `two_dead_towers_of_four_do_not_keep_a_payee_from_the_next_group`. No format changes.

**Left, by reading.** A wallet still calls a group silent only if fewer than two towers answer. If both groups of its pair have just two, it tries them at each wake.
Towers that hang with their links open still cost a timeout.
