# What four fixes left

Found by a review of the journal: four files ended with a fault that had no test. Each is real, and now has an expected failure. None is fixed, as no fix was plainly safe.

| from | what the test shows | why it stays | test |
| --- | --- | --- | --- |
| [1261](1261-a-hello-that-lost-its-age.md) | With every turn at 50 ms, 20 of 40 payees are greeted in 30 s. The test plays the driver's part, so a fix there must change it too. | Starting more is what closed channels in [1060](1060-closes-in-an-overload.md). | `whose_turns_are_all_slow` |
| [1291](1291-an-heir-with-a-slow-disk.md) | With fsyncs of 0.8 s under load, a damaged leader still leads after 30 s. | It tries every 5 s, and always the first sound follower. With 1291's wait of 5 s, one slow disk could stop all commits. | `a_damaged_leader_hands_over_though` |
| [1292](1292-a-failed-nodes-last-line.md) | A panic loses the queued lines, and a damaged replica its reason for starting again. | Waiting for the reader would keep a half-dead node's other threads serving. | `a_panic_keeps_the_lines`, `says_why_it_starts_again` |
| [1330](1330-a-slow-dial-taken-for-silence.md) | After a wake in vain, a slow dial for a payment near its cutoff has two calls beside it. | The phone cannot know of that payment, and short wakes need the early call ([1120](1120-a-sleeper-whose-relays-were-replaced.md)). | `goes_alone_after_a_wake_in_vain` |

1330's refunds at 8 kbit/s still have no test, as the simulator has no packets.
