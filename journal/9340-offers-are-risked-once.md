# Offers are risked once

This overturns the eight offers of [9002](9002-a-long-hello-on-a-narrow-link.md), and the order of the pieces in [9041](9041-a-long-hello.md).

## Why *saved* was slow

One run of the shape `calm` of `tools/measure/calm_waits.py`, on 6daee090. Of 3,873 payments, 571 took over a second.

| cause | payments | now |
| --- | --- | --- |
| One payment of the outbox has too short a life for a guess of the height, so none went in the hello | 275 | The others go without it |
| An outbox of more than eight | 102 | 16 go, and the rest follow a round trip later |
| A tap during the dial, or in the wake's first two seconds | 182 | The same |
| A later tap that met an update | 12 | The same |

The first cause was on nobody's list. Only 2% of the payments are short-lived, but each took its whole outbox along. None waited for room.

**What stands in the way of a p99 of one second.**

- A short-lived payment still takes three round trips, or four beside letters, and those are 1.5% of the generator's payments. Its expiry is sealed in its notice, and after a sleep only towers know the height to the block.
  To guess anyway, the phone would have to hold a binding proposal back until towers answer, and a wrong guess would cost the whole outbox a round trip. That was not built.
- A tap in mid-claim rides on a draft, which the relay signs last. So it takes a round trip more than a proposal, after up to one of waiting for it. Phones stay for 7 s in this shape and for 180 s in the headline, where such taps are 25 times rarer.

## A link that has become narrow

A phone that was last on a wide link wakes at 8 kbit/s, with one payment to collect. These are real packets, one run each, in seconds.

| queued | before, at 0.3 s; 3 s | pieces behind the hello | and nothing is sent again behind them |
| --- | --- | --- | --- |
| 0 | 9.5; 17.2 | 9.5; 17.2 | 9.1; 17.3 |
| 1 | 18.0; 28.0 | 14.8; 19.6 | 13.9; 20.3 |
| 2 | 25.6; **39.6** | 16.7; 24.0 | 16.3; 23.8 |
| 3 | **35.8; 37.7** | 15.4; 22.8 | 12.5; 20.4 |
| 8 | 19.5; 27.0 | 19.9; 26.6 | 13.7; 23.3 |
| 16 | 15.7; 21.8 | 27.2; **31.4** | 17.0; 24.9 |
| 100 | 13.6; 21.9 | **30.1; 31.5** | 16.6; 25.0 |

**Two or three offers broke the third promise.** They fitted the hello itself, and a dial sends that about 13 times in its first two seconds. So offers are now never part of the repeated message.
They ride in its padding's place, or in pieces behind it, and only with the first sendings.

With the pieces behind the hello, the relay can see that they are late, and greets without them. So the link's own width decides whether the outbox goes first.
That alone was worse for long outboxes: the greeting came early, and both ends then sent everything again into a queue of 8 s. Each end now allows for the dial's bytes before it repeats anything.
In the last column the phone also makes no offer beside its letters for a while. That put *saved* at over 30 s for three or four offers, so it was kept only for more than eight. The spare piece went for more than three pieces. Neither was timed again.

A long outbox still costs that one wake 1 to 3 s more than before. Only a phone that risks nothing could avoid that, as no link shows its width in less than a round trip.

Smaller offers were not built. Of 291 bytes, a spare key with no tag and a shorter refund hash would save 32, and both are in stored notices.

## 5,000 payments

A batch went in frames of 8 kB, and the relay proposed whatever had come. So the phone's guess, which is behind the batch, was wrong for every second update. A batch and its guess now share one frame.
In the shape `outbox-5000` the median fell from 6.5 to 3.7 s, and the last payment from 10.8 to 6.0 s. The later build was of the dev profile.

## Tests

`a_longer_outbox_risks_no_bytes_before_the_greeting` went with its rule. `a_dial_that_goes_unanswered_repeats_only_its_short_hello` now bounds the bytes that are risked, and `a_full_outbox_does_not_keep_a_phone_on_a_narrow_link_from_being_paid` is unchanged.
