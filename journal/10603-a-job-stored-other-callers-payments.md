# A job stored other callers' payments before their charges

**Found by** an independent test of the wallet's clients.

**How it showed.** Callers paid a phone number while the daemon was killed. A token spent up to 6% over its daily limit, and the extra payments had no key.

**Cause.** A round of jobs commits the office first and the wallet second. Four jobs made calls that store a turn, which stored and sent all that earlier jobs of the round had queued.

**Fix.** A round runs within `Phone::without_storing`, where no call takes a turn. A type with fewer calls would have needed a second copy of most of the phone's interface, and a new job could not misuse this one either.

**Test.** `no_call_stores_a_turn_while_its_caller_has_records_to_store_first`. **Cost.** None.
