# TCP on a path with a small MTU

Bug: K25

**Cause.** A phone's segments needed an MTU of 1,232. Where larger packets vanish with no ICMP, TCP hangs.

**Fix.** Over IPv4 they have 536 bytes, which every path carries. K25's design redialled so after a stall, which would leave the chain and each pipe to find that out for itself.

**Test.** `a_phone_with_only_tcp_is_paid_on_a_path_with_a_small_mtu`.

**Cost.** Bulk by TCP has about 7% more bytes, and its slow start takes a round trip more.
