# A signed splice was restored as a close

An independent check of clients' records (t2-record-4) lost a phone after it had signed a splice. The history had a close that never was, and a deposit's fee was brought forward. The books took any end of a restored channel for a close, and knew a fee only from the wallet's own event.

An end that pays nothing out now has no line. The diary says what a drafted splice takes in, and if the chain has its funding, the restore writes the fee. Comparing the two channels' balances would serve diaries of 0.7.0 too, but a missing page would then invent a fee. The test is `a_deposit_is_restored_with_the_fee_of_its_splice_and_no_close`.
