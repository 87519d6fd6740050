# A repayment that outlived its channel

Bug: wallet-1 3

A payee signed a repayment, and the channel closed before the relay's revocation came. The relay could take it again in the next
channel. With nobody cheating, its amount stayed unspendable there, and no sync ended.

**Cause.** Such a payment ended only with its update, and was due in any line.

**Fix.** `may_sign` takes a repayment only in the payment's own line. Each turn under coverage ends those whose channel has stopped.
The trial fix did that only as a close began, which missed a restore of the file, and files that were stuck already.

**Tests.** The two `a_repayment_that_a_close_has_made_…`, and `a_repayment_holds_nothing_back_after_its_file_is_restored`.

**Cost.** A stuck file is mended only when it next has coverage.
