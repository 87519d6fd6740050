# A late splice and a second channel

Bug: relay-2 10, and the first part of K21

A splice that became final after its phone had opened another channel took that one's place in the index, so the relay forgot an open channel.
Only fundings that were no splice were checked for a second channel. Now a splice is too: its holds move to it, and it is closed.

Test: `a_late_splice_does_not_make_the_relay_forget_the_phones_open_channel`. It costs such a phone one close.
