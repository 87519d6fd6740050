# One frame stopped a tower for a whole window

Bug: towers 1

A relay closed a channel with itself in a commitment of 200 kB, filled its shelf, and sent one frame of 262,144 records. Each was refused as `Full`
and then tried against the commitment, which was read and hashed anew. No penalty was offered for 420 s.

Now an upload is tried once, with the published state's record. A commitment of over 2,048 bytes is kept as a bare spend, also one that an earlier
release stored. A relay cannot swell a true one: the phone's signature covers all but the two signatures. A frame is also served in parts (487).

Tests: `a_frame_of_refused_records_for_a_closed_channel_holds_up_no_penalty`, `the_largest_commitment_of_a_phone_is_kept_and_a_far_larger_one_is_not`.
Cost: a later format with larger commitments must raise the limit. The second test fails well before that.
