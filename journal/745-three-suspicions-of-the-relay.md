# Three suspicions of relay-1, all true

| What happened | Fix | Test |
| --- | --- | --- |
| A long payment in a void draft waited for the next session | Its release is tried again once the draft is withdrawn | `a_released_letter_of_a_void_draft` |
| A session's cancellation reached the same state number in its next channel | A new channel forgets what was said of the last one's states | `a_cancellation_does_not_reach` |
| One peer could fill a mailbox, so that other relays' payments were refunded | Each relay can have 1,000 letters in a full one | `a_peer_that_fills_a_mailbox` |

**Cost.** A count for each payee and origin, and up to 1,000 more letters from each relay in a mailbox.
