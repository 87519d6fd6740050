# A relay's questions slowed the watch fourteenfold

Bug: towers 3

The driver made one step of the watch for each frame, however long the frame took. Now the watch may run for as long as the input did. Frames wait
in a line for each party, and the party that has used the least time goes next. A relay's frame of over 16 KiB is served in parts of 1 KiB.

All links share one channel, so the tower must read it dry to reach another relay's frame, and a bound must take the place of back-pressure. The first
design refused the frame that came when the room was full. A relay could then hold the room nearly full and have honest bursts cut off. So the longest line goes.

Tests: `one_relays_questions_do_not_hold_a_mass_of_closes_up_past_the_shortest_window`, which counts questions and not seconds;
`one_relays_question_does_not_wait_behind_anothers_frames`; those of `driver/lobby.rs`.
Cost: up to 64 MiB of waiting frames. A large frame is decoded twice. What a closed link left waiting is dropped. Decrypting is not metered.
