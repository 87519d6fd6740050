# What a relay kept when a lost splice won

Bug: new, beside [843](843-a-splice-that-had-lost.md). Fixed.

Each takes a deep reorg, and cost the relay.

- **Two open channels.** If the phone had not spliced again, the old channel stayed open beside the winner, on a funding that was spent. Only a channel that was still frozen was ended.
  The splice's spend now ends it as a close does, which also frees its claim locks.
- **A hold that the winner lacks** was moved there all the same, and delivered for nothing. It now ends as a hold that a commitment lacks.
- **A hold that had ended** came back in an open channel, with no record. The relay now closes such a winner, as an honest phone does anyway.
- **Two void splices.** They were ended oldest first, so the holds went back one step, into a void channel. A delivered hold was never taken, and any other was refunded early. The newest now goes first.

Tests: `rival_splices`. The second and third need a payer that does not splice again, for which an image of the phone stands.

Cost: none in format. As in any void splice, the relay loses what the phone had spent since.
