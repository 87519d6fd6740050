# A padded spend blinded a phone on a slow link

Bug: chain 7

The client gave a whole exchange 20 s, however steadily it flowed. At 64 kbit/s a spend of 200 kB never arrived, nor the tip with it.

**Fix.** The 20 s start again with each 4 KiB of the answers.

**Test.** `a_padded_spend_does_not_blind_a_phone_on_a_slow_link`.

**Left.** The phone still reads the whole spend: 4 MB takes over 8 minutes on that link.
