# An unsigned withdrawal was restored as spent

An independent check of clients' records (t2-record-3) lost a phone between a withdrawal's page and its splice. The history kept `elsewhere` and an equal `brought_forward`, as only a splice that the diary had could be proved void. [The withdrawal's sources](5600-the-chain-ends-a-lost-phones-transfers.md) now prove it cancelled. The test is `a_withdrawal_from_a_channel_is_restored_as_withdrawn_or_cancelled`.
