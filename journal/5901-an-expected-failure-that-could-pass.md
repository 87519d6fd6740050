# An expected failure could pass by luck

`a_slow_link_that_loses_packets_is_topped_up_and_paid_in_time` ran on real processes, where timing decides which packets are lost. If all ten payees were lucky, CI failed.

It now runs in the simulator, with the same ten payees, round trip and loss. A lost frame comes one round trip later, and the limit is 30 s in place of 35. With no loss all ten must be paid.
The simulator has frames and no packets, so the run on real processes stays, as an ignored test.
