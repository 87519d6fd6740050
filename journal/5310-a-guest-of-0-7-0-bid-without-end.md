# A guest of 0.7.0 bid without end

A run with one upgraded relay among those of 0.7.0 found it. A richer guest of 0.7.0 and its upgraded host exchanged bids many times a second, and large payments between them stuck.

**Cause.** The host named a smaller cap. That guest answers with its own again, and no refusal, which the host took for a new exchange.

**Fix.** The host takes such an answer as insisting. It grants the cap or gathers the money, and names no other.

**Test.** `a_guest_that_insists_with_no_refusal`.
