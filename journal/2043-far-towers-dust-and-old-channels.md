# Far towers, dust, and the end of old channels

**A tower that is far from the chain.** It punished nothing at a round trip of 5 s: its follower gave every page up, its client gave every greeting up, and it acted only on a fresh tip.

- The follower now awaits a page for 30 s, and for as long again with each 64 KiB. From 5 s on it tries other links beside it, with pauses that double, since on a narrow link each try takes from the first.
  That replaces dialling anew after each slow page, which cost a far tower two more round trips. `a_link_that_brought_a_slow_page_is_replaced` went with it, and `another_link_is_tried_while_a_slow_page_comes` guards the promise.
- A page that took 5 to 30 s gives `WasTip`. A tower acts on that, and acknowledges nothing.
- Its client sends the greeting with the request, and so has 20 s for two round trips.

Acting with no word of the tip at all was rejected. A tower that is catching up would judge a claim's time by an old height, and could show preimages too late.
Doubling the timeout after each loss was rejected too: it reports a lost chain several times before the first block.

The limits are now a round trip of 10 s and 18 kbit/s, by calculation. The tests show 5.1 s. `a_page_that_only_trickles` ran at 80 kbit/s, which is now served, and shows the limit at 8.

**Dust.** A splice that changed no room left the relay change of 130 or 14. That now joins its room. Giving it to the miners would take one line less, and cost the relay that much each time.
A sweep that goes wholly to fees pays an `OP_RETURN`. A sweep that pays 1 to 329 stays: this chain takes it, and it is a phone's money.

**Channels from before 0.6.0.** Their old signatures cannot be recalled. A relay now stores a height, 30 days after it first serves with such a channel, and closes those that are left from then on.
A height counted from each channel's own opening needs no record, but could close every one at the upgrade, before its phone had a chance to splice. One in the directory would need the operator's key.
