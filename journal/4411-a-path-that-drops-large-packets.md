# A path that drops large packets

**Found** by an independent test of the servers (CORE-6). No letter reached a relay whose leader's path dropped packets over 1,400 bytes, though its followers' paths were sound.

**Cause.** Ways are compared by a handshake, which is small. So the direct way won each time, and hung again.

**Fix.** If a link falls silent twice within 20 s, those ways are shunned for a minute, unless no other answers. A larger handshake would have changed the protocol for both directions.

**Test.** `a_link_leaves_through_a_follower_if_its_own_path_drops_large_packets`.

**Cost.** While the fault lasts, the link tries the direct way each minute, and can stall for about 6 s.
