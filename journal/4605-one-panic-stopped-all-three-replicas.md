# One panic could stop all three replicas

A review of the design found it by reading. No input is known that reaches a panic.

**Cause.** Any panic ended the process, and the replicas run the same logic. A phone repeats its input at each new leader.

**Fix.** The relay notes whose conversation it is working on. A panic there unwinds to the driver, which drops the relay with that turn's writes and outputs, gives up the term, and turns that key away for 60 s.
Going on with the same relay would be unsafe, as its state may be half changed. Turning single `expect`s into errors would cover only those, and no overflow or index.

**Left.** The other conversations end too, and begin again after the election. Each replica learns by itself, so one party can cause three elections a minute, and more with new keys.
A panic outside a conversation still aborts: over a block, a deadline, a failed read, or the signatures that a turn checks and makes together.

**Tests.** `only_the_party_whose_input_panicked` tests the new part alone. The whole was run once with a panic planted at one phone's frames, with three replicas and with one.
Each replica panicked once and went on, and five payments of another phone were all delivered. The slowest `pay` took 0.9 s.
