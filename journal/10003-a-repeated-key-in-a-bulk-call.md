# A repeated key in a bulk call

**Found by** an independent test of outside components, as m1.

**How it showed.** An import named one number twice, for two wallets. It got 200, and the last had the number.

**Cause.** The body was read into a map, which keeps the last of two equal keys. Two spellings did the same with `replace`, and for passes.

**Fix.** Every member is kept, and keys are compared once they have been read. Entries for one key must be equal, or the call gets 409. Equal ones pass, as a customer with two numbers may well stand twice in a list of passes.

**Tests.** `a_key_that_stands_twice_must_say_the_same` and `a_bulk_call_that_says_two_things_of_one_number_stores_nothing`.
