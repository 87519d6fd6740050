# Only the host proposes, and a proposal is binding

**Partly overturned** by [300](300-three-exchanges.md).

## Problem

A phone can lose coverage at any message. If both sides can start an update, two can collide. If an
update can be given up, a signed state is left behind that must later be revoked and covered by
towers like any other. Both multiply the states that resumption has to get right.

## Options

None of the rejected ones was built; they were traced on paper.

1. Two independent commitment streams, as Lightning has. Each lock then has up to ten states.
2. Turns that either side can ask for. It costs a round trip to get the turn, or has collisions.
3. **Chosen.** The relay proposes and the phone offers. The proposal is replicated before it is
   sent and is never withdrawn. A channel is one complete state and at most one pending one, and
   resuming is "send again every part that you may". The whole exchange is `channel.rs`.

The phone's offer would cost a round trip more than proposing itself, because of R9. It guesses the
update and sends its split signatures ahead. They commit it to nothing, so a wrong guess is free.

On a trunk the guest's wishes are binding instead: the host may have proposed one that the guest
has not seen yet. Two one-way trunks for each pair would avoid that, but flows would not net out and
there would be 1,560 trunks for 40 relays.

## What went wrong

A binding proposal makes every disagreement between honest sides permanent. The first run of 40,000
payments stuck one phone for good. Its hold had lapsed before it was saved; while the update that
returned the hold was under way, the payment looked new and was offered again, and the phone then
refused the relay's proposal at every wake. The wallet now never offers a payment that has an
outcome or is in a live state. The simulator treats any refusal between honest parties as a failure.

## Cost

A phone that vanishes between its release and its signature pins a trunk lock until it returns, or
until the payee's deadline, when the relay must close. Withdrawing a proposal that the relay has not
signed yet looked safe and is not: the phone's signature may be on its way, and the relay would then
hold two commitments under one revocation secret, of which the towers cover one.
