# An independent review of the fixes to towers and storage

Of 485 to 512.

## What broke
570 to 573. Three had been seen in the code and left; 570 needed less than was thought. Eight open faults now have tests that are marked as failing.

## What held
- Nothing honest is refused. The limits of 4 locks and 500 hashes have never changed. A channel's tag and its stamp key come from the same keys and funding, so a restore or a
  handover changes neither, and a splice changes both. A relay cannot swell a commitment that a phone has signed. This is by reading.
- `scenario breach` at full size, in a release build, before and after these fixes: 20,000 of 20,000 within 11 and 10 blocks, with clean audits, at loads of 31 and 74.
- The promise check's probes hold P24, on two seeds. The script that pins descriptors leaves relays and towers under 600.
- A network made by 0.4.0, with a held payment, starts and delivers it with one disk emptied in each relay and in the tower group. With two of a relay's emptied it waits, and goes on at `go-on`.
  Nodes of the two releases refuse each other's links, so no mixed group could be tried.
- With its fix taken out, each of these fails: `killed_save`, `failed_fsync`, the growing store, the two emptied replicas, the mass of closes.

## Tests that had been changed
| change | verdict |
| --- | --- |
| The rig's worker closed its store before it exited | Eased: it hid 570. It exits abruptly again. |
| 4,000 decoys for 20,000 | Smaller with no need. It is 20,000 again. Counting questions in place of seconds is sound: 1,600 came first, in 4 s. Without both the parts and the watch's share, 458,752 did, in 40 s. Without only the share it passes. |
| The stalls waited 120 s for 60 | It is 60 again. |
| Limits of 20 s in the tower's faults became the usual wait; 63 s for 70 | They only guard against hangs, and 63 is past the tower's minute. The salvage and fsync tests are stricter. |
| The growing store at 1/1,024 for 1/64 | It shows the same stall. It passes at 1/64 too, in 82 s. |
| Large commits go to any leader | Sound: these tests are about damage, and each new leader is checked. |
| 850 fillers for 498; the log's record is damaged wherever it is | As strict. |
| Two emptied stores wait; no excuse for late echoes; a lost journal is no damage | Stricter. |
| The pace allows a fifth | A change of the product, which a test rightly forced. It can put a raise off by two blocks, but not at a window's end. |
