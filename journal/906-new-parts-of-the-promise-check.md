# New parts of the promise check

| part | on 0.5.0 |
| --- | --- |
| `tower-disks` | Fails: a tower that starts while its fsyncs hang or fail punishes nothing |
| `first-start` | Fails: ten of 178 cuts leave a chain that does not start |
| `busy` | Fails: six wakes are not paid within 30 s |
| `undone-leave` | Fails: [907](907-a-leave-listed-thrice.md) |
| `stalls`, `poor-relay` | Their first drafts hold. An honest relay's process tells no lie, and 0.5.0 kept unused top-ups without stalling this run's payees |
| `old-channels`, `bad-fsyncs`, kills during the splices of `upgrade` | Not run |

The command line has no thief. So a restore has the relay publish its commitment, every disk is put back, the state is revoked, and the commitment is offered again. That works with any
release. The judges needed no change for the new formats.

**What failed.** At first no tower claimed for a sleeper in `stalls`, as a paused relay still reads the reveal when it resumes. It is now killed before that. In `poor-relay` no room was taken back while half
of the sleepers' sockets stayed open.

**Not done.** No relay signs anything false, and no breached state of 0.5.0 has a claim lock. Trunks of 0.5.0 are replaced under load, but not breached. P8's rule takes `poor-relay`'s four
take-backs for closes in mid-claim, as it knows only the payments' deadlines.
