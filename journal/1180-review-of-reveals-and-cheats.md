# Review of the fixes against cheats

A review of 1000 to 1004 and 1080 to 1082, and of the tests of 858, 941, 960, 990 and 991. It found [1181](1181-a-letter-before-its-denial.md) and [1183](1183-lone-timeouts-overfill.md), and traced [1182](1182-a-payee-pays-for-padding.md).

**One check was too kind.** The judge allowed a split any fee beyond the reserve's share, as both sides had signed it. But what a cheat gets a phone to sign is what it is there to judge. It now allows
only the usual rate for the split's size. Test: `just_what_its_holds_put_into_their_split`.

**Undone, to see their tests fail:** 1000, 1003, 1081, 990 and 991. Each failed. The padded test of early pongs is robbed with its earlier lock too.
No test had that lock at its old height any more, so `a_padded_lock_that_is_made_late` has. It too is robbed with 1000 undone.

**Held, by reading.**

- No answer can come before its challenge, the wallet's clock does not go back, and a new connection counts as no faster than its dial.
  A link that slows within one connection is still judged by its quicker answers, as it was by its quickest pong.
- A probe shows no preimage. The real chain refuses it for a missing input before it looks at its amounts, and no earlier rule bears on it.
  A refusal as already spent means that the success has confirmed, and the lock then needs no child.
- A tower's pool has no coin twice, and is far below the chain's limit on a check's cost.
- `a_child_that_confirms_late` signs its own child, and now also demands that it confirms.
- If a relay sent a new channel's first proposal before it had stored the switch, the wiretap would hold that against the old channel: R7 if that had no such state, and else R10.
- 858 and 941 demand as much as before, and 960's judge allows less.
