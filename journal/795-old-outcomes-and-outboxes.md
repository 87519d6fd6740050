# Old outcomes and a long outbox on a narrow link

Bug: outages 2

**How it showed.** At 8 kbit/s a phone with 350 old outcomes or 60 queued payments started its session over for ever, and was not paid.

**Cause.** The greeting had every outcome, an update had up to 500 changes in one frame, and the phone sent up to 500 offers at once. It took the silence
behind those bytes for a dead relay.

**Fix.**

- A greeting has 64 outcomes of holds that stand, or 16 if letters wait. Each further portion follows the update that resolves the last, and is sized by
  `ShowAtMost`. Refunds go first. An old copy of the wallet, a closing channel, a refund in doubt and whatever an open update resolves are told at once, as before.
- The offers that stand are as many as the link carries in 4 s: first by the dial's time, and 24 at least. A ping behind each full batch then times it. On a slow link they are a third of that beside letters.
- `LongFrame` announces a frame of over 2,500 bytes, as an update that stands from a wider link can still have 16 kB.
- A ping allows for what the phone has queued, though the relay has spoken since, and for the dial's own further hellos.

**Tests.** `old_outcomes_do_not_keep`, `a_full_outbox_does_not_keep`, and the two `on_a_narrow_link_a_payment_comes_before`.

**Cost.** Two new messages. Over 64 outcomes, or over about 50 offers at 300 ms, take an update or two more. A slow link notices a silent relay up to 5 s later.

On a slow link that is wide, an outbox of over 24, or over 8 beside letters, is saved a round trip or two later. Batches were first timed by their whole update, which
made 8 of some 200 slow seeds late. Seed 1000000900234 still is: its payer has a height only after 18 s, and then needs two batches.

**Left.** An update of 500 outcomes that a wider link has left unsigned must still cross in one wake: 34 kB, so 34 s at 8 kbit/s.

**What failed.** With portions alone the phone still hung up once: its answer to the greeting waited 4.6 s behind its own hellos.
The notice made the measure of a link exact, where a long frame had counted as instant. 500 payments at 64 kbit/s had fitted only by that error, and took 38 s. A link
that carries 200 letters in 4 s now asks for twice as many.
