# Tests that the new flights passed by

Drafts, advances and offers in the hello broke about 20 scripted tests. None of those was the product's fault. Worse were those that
still passed, because they filtered for `Step`, `Release` or `Offer` and now saw nothing. A search for those three names found them.

| Blind | Now |
| --- | --- |
| The stalling relay, and the ambush at a claim lock | They act on drafts. A new trick takes the phone's signature and never gives its own. |
| Tests that dropped releases to keep a letter unclaimed | They also keep the phone's question for towers from the relay, which then asks for nothing in advance. |
| Tests that read or twisted offers | They see those in the hello too. |
| "Replay releases", in the simulator and the lab | A release is made for each letter that was claimed with none. |
| The fuzzer's puppets | They sign drafts, lock on an advance, withdraw a signed draft, refuse one that they signed, and promise false hashes. |
| The lab's phones never looked up a repeated letter | They keep the hashes that they have received. |

Three tests changed for other reasons:

- A hello is now a write, so a power cut can take a dial with it. The test of power cuts waits until the phone has a connection again.
- The signature on a settlement shares a frame with the reveal. A test that dropped that whole frame now drops only the upload.
- Paying takes six frames where it took more, and a claim is revealed after the fourth. The tests that cut at each frame count on that.
