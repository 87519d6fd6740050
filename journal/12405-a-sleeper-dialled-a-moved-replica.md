# A sleeper went on dialling a replica's old address

An independent test moved a host's nodes and woke eight phones at a round trip of 2 s. Two to five ended their first sync unpaid after 20 s.

**Cause.** They had the new directory from a tower by then. But a phone never gave up a dial, so it waited for the old addresses until the transport timed out, and the command ended on that outage.

**Fix.** A dial that has had no answer is made again once the directory gives the relay an address that it does not try.

**Weighed.** Followers could answer an old directory with the new one, which would save the 8 s before a phone asks a tower. That needs followers to speak the phones' protocol, and the promise is kept without it.

**Test.** `a_phone_that_still_dials_dials_again_once_a_replica_has_moved`. **Cost.** Once for each move, a dial that was about to be answered can take a round trip longer.
