# A wallet outwaits its relay for a void channel's amends

**Problem.** In seed 10035286 five delivered payments ended as *elsewhere* at the payee, which was paid for all of them.
The payee had moved from a retired relay, so its channel rested on the close of its first one. A reorg of 35 blocks
replaced that first funding. The wallet knew the ancestor, and called the channel void at block 40. Its new relay did
not know the ancestor, so it had to see the funding left out of 100 blocks with room: block 146. The amends confirmed
at 147. The wallet waited just 100 blocks for them, and had given the claims up at 143. They were still pending
because no quorum of towers had been heard to guard them.

**Choice.** The wallet waits 130 blocks, the margin by which it already outwaits its relay over an undone funding.
The wait ends as soon as the amends are paid. If a relay never pays, that channel's close and refunds are shown
30 blocks later than before. No check and no stored format changed.

`a_payee_outwaits_a_relay_that_cannot_see_why_its_channel_is_void` fails with 100 blocks and passes with 130.

**Not built.** Counting only blocks with room, as the relay does, needs a stored count, and a wallet that sleeps does
not see those blocks. So if about 30 blocks of the wait are full, or the relay is down for longer, such a payment still
ends as *elsewhere*. The wallet still finds the money.
