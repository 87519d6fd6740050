# A restored penalty counts a refund twice

An independent test of the towers restored a wallet between a penalty and the refund of its hold. The `penalized` line stayed too high, beside a negative `brought_forward` (T6). The books took the diary's line as final.

They now keep it open, take each refund off it, and tell the diary again under its first date.

**Test.** `a_refund_after_a_restore_comes_off_the_penalty`.
