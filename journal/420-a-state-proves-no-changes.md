# A state does not prove the changes that led to it

Bug: wallet-1 4, wallet-2 4

A restored payer showed a paid hold as refunded, and gave its token. The relay took the payment back from the payee with it.

A backup may have a last update that the relay never heard the phone sign. The wallet took that state's commitment on chain as proof of the
update's list of returned holds. Other lists lead to the same state: a return with a repayment, or a return and a settlement swapped.

Now the phone must have published the state itself, and `Unheard::returned_since` goes by the two states alone. A hold counts as returned only if the phone
gained more than all the other holds and claims that ended could have paid it. The check is made on use, so it covers backups that 0.4.0 stored.

Refusing repayments was tried first, and the swap beat it. Refusing every mixed update would also have lost refunds that the amounts do prove.

Cost: an honest update that settled as much as it returned, was never heard, and was published by a phone that was then lost, ends as *elsewhere*.
The wallet has the same evidence there as in the theft.

Tests: `a_restored_payer_gives_no_token_for_a_hold_that_its_last_update_settled`, `…_for_a_settled_hold_that_is_swapped_with_a_returned_one`.
