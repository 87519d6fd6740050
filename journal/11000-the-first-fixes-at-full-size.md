# The first fixes at full size

**The question.** [The brake](10101-a-brake-in-place-of-the-door.md) ends the jam on a rig of six relays and three groups of towers, and [the credit between relays](10201-credit-between-relays.md) has run with eight relays at most.
With forty relays, a site lost and two slow hosts, does the network stand, does it reject honest payments, and where does the time go? One machine cannot say, as the storm needs about 50 cores of servers and 20 of phones.
It takes the machines of [9460](9460-where-the-time-goes-at-full-size.md), and the trigger of [10100](10100-the-jam-on-one-machine.md#staging-the-trigger-at-full-size).
