# 79 strangers' links shut the direct path

Bug: towers 7

Questions, which need no ticket, used up the 5,000 requests a second that all direct phones share, and the next phone's link was closed.
A link's first 8 requests still count, but no longer close it. A phone that is cut off later has 8 more on a new link.

Test: `strangers_questions_do_not_shut_out_a_phones_direct_upload`. Cost: the shared limit can be passed by 8 requests for each handshake. Direct phones together still get only one party's time (487).
