# Counted twice after a restore

Bug: the fix of wallet-2 6 (425)

With nobody cheating, a restored wallet that had 1,200,000 showed 1,400,000 until a verdict came. The payment was no longer held back from `spendable`, and
was still in `pending`.

The balance now has it in `pending` only while its money is kept apart. One rule decides both. The history still shows it as pending.

Test: `a_restored_payment_that_awaits_its_verdict_is_counted_once`.
