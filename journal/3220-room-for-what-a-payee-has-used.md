# Room ahead, for what a payee has used

The aim was that a top-up is rarely in a payee's way, on at most 1.5 times 0.6.2's capital, and that no slow seed has a held payment that misses its 30 s.

## Where top-ups are in the way

- **The headline has none.** Its generator gives every phone the busiest merchant's room, and fits each amount into what is left. That is read from the code, and was not run again.
- **Slow seeds.** On e390e444, 15 of the first 400 have such a miss. Each one's first miss was read, and all 15 have a top-up in the way. Their phones asked for a room of 0 or 20,000,
  and 14 have a round trip of 3 s, at which a top-up and its claim leave no round trip to spare. In four the wait spans two splices, and in four a claim came first.
- **`one-way-steady`.** Of the payments to phones other than tills, 7.3% waited in the first 90 s, 1.1% in the next, and 7.2% again in the last. Room ahead came out of the share that a relay lends to new phones.
  Once that was used up, each payee ran dry and waited for a splice, which then gave it twice what it had used anyway.

## Options

`tallyfern scenario one-way-steady --scale 0.5 --seed 41`, one run each. The three of this code ran side by side, on a machine with a load of 90 to 360. Seeds are `--seed 1000000000000 --count 400`. No lab run had a close or a miss.

| rule | waited over 1 s | wake to paid p99, ms | capital, millions | transactions for 1,000 payments | slow seeds with a held miss; such payments |
| --- | --- | --- | --- | --- | --- |
| 0.6.2 | 3.2% | 2,988 | 1,206 | 31.5 | |
| As before | 3.2% | 2,864 | 1,207 | 31.4 | 15; 314 |
| **Twice what it has used, whatever is lent** | 1.8% | 628 | 1,195 | 39.1 | 14; 313 |
| Each top-up also brings as much as the phone's balance, within the share | 5.1% | 3,492 | 1,279 | 35.5 | 12; 230 |
| Each brings all that the share allows | | | | | 12; 231 |

The fourth row's lab run had the third's rule too, and counted a balance up to 1,000,000. Its waits rose to 16% in the fourth minute, probably as the first payees took the whole share.
The last row bounds what larger top-ups can do for slow seeds. Neither was committed: each is one more `max` in `spare_room`.

**The third is chosen.** It gives the same room one payment sooner, so a stranger still ties up only twice what it has moved, and the loss meter and a shortage still stop it.
It costs a quarter more transactions, as a phone is spliced before its room is empty. Where funds are tight it gains nothing: `one-way` took 350 million and 173 transactions for 1,000 payments with it,
and 337 million and 156 without. Three other runs without it, one of them on 0.6.2, took 334 to 339 million and 165 to 173.

## What is still missed

- 1.8% wait, where the target is 0.5%. Two fifths of them are in the first 90 s, on the room that the phones opened with. Later about 1.2% do. That was not traced; amounts over 15 times the mean would explain half.
- 14 slow seeds miss. No rule for top-ups can help a first one, so only a larger opening would. The wallet already asks for 1,000,000, and gets as much as it brings.
  To give more than a phone asks for or brings would end the bound on what strangers tie up, so that was not built.
- In one of those seeds a splice waited 6 s for its page, which went to the towers directly. Once a wake's pages go directly they stay so until its channel changes, and each dials again.
