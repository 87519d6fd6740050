# A phone could not greet the chain

**Found** by an independent test of wallets on slow links (test-record-4). At a round trip of 2.6 s, `deposit`, `restore` and a withdrawal from plain coins always failed.

**Cause.** The dial and the greeting take two round trips, and had 5 s together.

**Fix.** A phone's greeting rides with its request, which has 20 s. A phone therefore finds a hung chain later.

**Test.** `a_phone_is_answered_though_its_link_takes_over_5_s_to_begin`.
