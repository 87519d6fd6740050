# A second restore counted a spent channel

An independent check of clients' records (t2-record-2) saw a wallet with 99,300 show 1,099,300 during its second restore. The diary still listed the first channel, whose close was watched for a penalty, and the wallet awaited it in full until it had read the chain. An old copy that was restored in place did the same.

Now a channel that a restore takes up counts only once the chain has been asked about it. So the balance can be too low for a round trip or two of a restore, and is never too high. The test is `a_second_restore_never_counts_a_channel_that_has_paid_out`.
