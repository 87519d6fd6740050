# Two channels get one name in the diary

A review of failing simulator seeds found a refunded payment restored as `elsewhere` (S6). A restore that had reached neither diary nor relay had opened a stopgap with the lost channel's index. The next restore gave both the same line, so its volume mixed them up.

A possible channel that belongs to no known line now gets a line that no other channel has.

**Test.** `a_hold_is_refunded_though_a_stopgap_has_the_index_of_its_channel`.
