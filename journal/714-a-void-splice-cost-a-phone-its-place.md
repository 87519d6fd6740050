# A void splice cost an old phone its place

Bug: new, in [815](815-the-loss-meter.md)

**How it showed.** Past the loss bound, a deep reorg undid an old phone's top-up for good. Its relay closed the channel before, and then refused it another for the day.

**Cause.** The meter counted two closes. The void one kept the phone's place, and the true one took it away again.

**Fix.** A void channel's end is not counted. It has cost no fee.

**Test.** `whose_splice_a_deep_reorg_makes_void_gets_another_channel`. It costs nothing.

**Left, by reading.** A phone whose opening is made void counts as new for a day, as it would have with that channel.
