# An independent review of the claim and signing fixes (400 to 416)

**Broke, and is fixed:** 620 to 625. **Tried and not fixed:** 626.

**Held, by reading:** a hash in two live states or two lines, the preimages of an undone claim, a repayment or hold after a splice, and inputs
that are handled just before the clock's slip is seen. No update of an honest relay was found that `may_sign` refuses, but for the 0.4.0 case of 403.

**What the refusals cost honest users.** Promise 3 had gained two exceptions for these. They are taken out, and are expected failures in `mid_claim`.

| Case | Outcome |
| --- | --- |
| 2,000 payments, 30 s before their cutoff, at a round trip of 1 s or less | All are paid |
| The same at 2 s | 1,727; all without the batch rule |
| 1,000 at 3 s | 755; all without the batch rule |
| An unopened lock of 200, or one with a much later payment, a minute before its cutoff | Declined, so its near payments are refunded |

A padded record on a narrow link (408) is now an expected failure too.

**Taking fixes out.** A test fails without each of: the answer's age, the bytes, the fee, the whole lock, one lock for a hash, the batch rule and the stall's gap.
None failed without the fade's floor, or the split rule at signing, so each has a new test. None fails without the line in `is_offered` or in `is_owed` either.

**Changed tests.**

| Test | Verdict |
| --- | --- |
| `…_claimed_with_three_blocks_left` | Sound. It asserted the fault, and now also demands the claim. |
| `…_400_holds_of_10` | Sound. The refusal is the fix, and the count is exact. |
| `…_the_last_page_of_letters`, 50 for 10 | Sound. It has as many letters. |
| `several_unopened_locks_…`, 65 blocks for 36 | Sound. No relay makes the old state now, and every assertion stands. Its penalty window of 24 hid the cases above. |
| `…_never_expires_…`, 31 days for 61 | Stricter. |

**The two `twenty_thousand` tests** failed before the stall began, and do so in 0.4.0 too: only about 5,000 payees had revealed after
1.5 s, as a relay paces its greetings. They now wait 6 s more, and also demand that nobody has closed by then.
With that, the 20,000 stalled claims in one block are all paid. The 20,000 payees that close at once have no result: that test stops before it counts,
at a second `close` that answers `NoChannel`. Probably the closes are now spread, and the first are final before their payees sleep. A run takes 20 minutes on a busy machine.
