# One opening protocol, in which the guest signs last

## Problem

Channels first opened in three messages, and the relay signed last. A phone that was cut off after
its signature could not know whether the relay would broadcast, so it kept a list of candidate
channels. A splice cannot work that way: a relay that holds the only whole transaction can freeze the
phone's channel for as long as it likes. A splice also carries holds, so R9 adds split signatures.

## Options

1. Keep the three messages and add a second protocol for splices. Two copies of nearly one thing.
2. A second channel beside the first, as trunks have, and no splice. The phone would sign two updates
   a wake and keep two sets of tower records for good, and idle funds could not be taken back.
3. **Chosen.** Five messages for every funding. The phone ends up with the whole transaction, so the
   candidate list went away. Opening costs one more round trip, once.

The relay now holds the uncertainty. If its signatures are lost on the way, it cannot know that the
phone has not signed, so the old channel stays frozen and it invites the phone to another attempt,
which spends the same funding. Having the phone store its half-made draft would let one attempt
resume instead. That was rejected because a restored phone needs the second attempt anyway.

## Invitations

A phone that asked to splice at a moment of its choosing would race the relay's proposals, and a busy
merchant would always lose. So it only says that it wants one. The relay stops starting work, lets the
channel come to rest and invites it, and proposes nothing after that.

## After the splice

The phone stays on the old channel until its towers have the last penalty record, and then connects
again. That costs three round trips beside the two blocks that it waits anyway, and keeps the tower
code to one channel at a time.

## What went wrong

"A cut before the inputs are signed costs nothing" was false as first built, and a review found it
before any release. The guest signs the host's commitment in the third message. A host could break off
there, having named a revocation hash that it would never open. The retry had the same keys and coins,
so the same funding txid, and the first signature stayed good: the host could return to state 0 at any
time, unpunished. The funding now ends in a hash of everything that state 0 is made from.
