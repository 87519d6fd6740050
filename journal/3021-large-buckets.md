# A large bucket is searched at the relay

**Problem.** A payer is sent all the forwarding records of its payee's bucket, in each session. A drained relay of 400,000 phones leaves 390 in each: 40 kB, or 40 s at 8 kbit/s.
Every leader also kept all the records in memory.

| Option | Result |
| --- | --- |
| The directory gives a large relay more bits | Still 5 kB in each session. A bucket is named in stored addresses, promises and notes, so those would need converting |
| Each offer names more bits of its payee | The relay could tell who is paid |
| **The relay tries the bucket's records on the offer's spare key** | The payer gets one record of 100 bytes, or none. The wire does not change |

The relay learns nothing new, as it already did that for held payments. A bucket of up to 16 records is still sent whole, which saves a round trip if the payee has moved.
The payer is never given a large bucket's version, since it would then stand for records that the payer has not seen.
A search counts against the session's pace for lookups, so that a frame of offers cannot hold up a turn. The records and the log are now paged.
