# Flights of letters

A wake to about 65 payments had a p99 of 2,360 ms ([2680](2680-what-0.7.0-costs.md)), and 60 payments took 37 s at 8 kbit/s. The promise check also found 442 outcomes
that a busy payer heard late. A list of each frame's messages, on real sockets, showed one cause of the first two.

Letters came 20 and then 40 at a time, and a batch left with whatever had its lock. So 60 went as 20, 20, 7 and 13. Each batch costs a round trip, and about 2.3 kB of tower
records whatever its size. A payment itself costs about 330 bytes.

## What was built

- A greeting has a whole backlog of up to 110. A longer one gets 20, which measure the link. A link that was narrow last time gets at most 64.
- The welcome follows the 20th letter, so a narrow link sends releases while the rest come down.
- A batch waits for the releases of the letters that were shown with its own, for a round trip each. It has what the link carries in 4 s, and two batches are shown.
- The transport sends an unproved address three times its bytes, which is 18 letters. A phone with a channel may now overdraw that by 15 kB, and pays off at the same rate.
- 256 old deliveries follow the greeting in brief. They used to wait until no letter was left.

| option for the first answer | verdict |
| --- | --- |
| Pad the hello after a session with many letters | It was built, and is removed. It cannot help a first wake, and costs 14 kB for three replicas |
| A token for the last address | Not built. Phones change addresses between wakes |
| Vouch once for each letter | Not built. It needs a mark on each letter, and does not cover outcomes |
| An overdraft for each phone | Chosen. A new leader forgets it, so a phone gets one more window for each term |

## Results

One run each, on a machine with a load of 60 to 130. The first four rows ran on eight cores of their own, before the overdraft was cut, and their old figures are from other machines. The changes were not timed apart, except as the next section says.

| | before | after | target |
| --- | --- | --- | --- |
| 2680's script: wake to paid p50; p99, ms | 1,695; 2,363 | 1,368; 1,581 | p99 1,450 |
| The same: pay to saved p99, ms | 1,657 | 1,468 | |
| The same: phones' traffic, MB | 357 | 357 | |
| `scenario napping-till`: its backlog, p50; longest, ms | Not run. A like script had medians of 8 to 13 s on 0.6.2 | 2,877; 3,209 | 2,500 |
| 8 kbit/s, 0.1 s, 60 payments | 37 s | 31 s | 30 |
| 8 kbit/s, 2 s, 30 | 27 s | 25 s | 30 |
| 8 kbit/s, 3 s, 30 | 31 s | 29 s | 30 |
| 64 kbit/s, 1 s, 500 | 29 s | 25 s | 30 |
| 8 kbit/s, 150 outcomes beside an outbox of 30 | 69 to 81 s | 5 s | 30 |
| 8 kbit/s, 1 s, 350 outcomes | 36 s | 25 s | 30 |

The first script has links of frames, which cannot see an overdraft and assume it. On packets, 65 payments at 1 Mbit/s took about 1.5 s.
Nearly all its wakes now take four round trips. About one in six is 130 ms slower as a whole, which was not traced. The till's gain is mostly the transport's
rate control. Its first nap took 2.2 s. The later ones began with claims to resume, and left 2,000 letters in place of 1,500.

## What went wrong on the way

- The first overdraft allowed for a copy of the greeting. The transport also sent all of it by TCP, and again at its first timeout. At 8 kbit/s the doubles outlasted the wallet's patience,
  so it dialled again for ever: four phones that had been paid in 17 to 30 s were not paid in 45. The overdraft now covers one sending, a pipe gets one small packet if datagrams pass,
  and the wallet allows for doubles behind the whole first answer. The simulator has no packets, and showed none of this.
- With the old outcomes heard, 24 new ones were still late. Twelve offers left just ahead of an update's record, which was then overdue, and its direct copies jammed the link for 40 s.
  A third as many now go while an update is under way, and part `busy` of the promise check held in one run. An outbox of 60 at 8 kbit/s can still stall.
- A list of deliveries in one frame made 8 kbit/s look wide, as a first frame's bytes counted and its time did not. A flight that ended in a full frame counted the pause after it.

`a_wallet_that_got_many_letters_expects_a_long_greeting_for_two_sessions` went with the padding. `a_backlog_of_100_on_a_wide_link_takes_no_more_round_trips_than_one_payment` guards its purpose.

## Why phones' traffic has grown

It was not cut. A payment that is made and received alone has three uploads: two of 901 bytes, and one of 1,600 to 2,000 with its claim record. Records have been signed whole,
with their fee rungs, since 0.6.0, and the smallest claim record had 328 bytes before. That is probably most of the rise from 124 to 273 MB. Six pages of the diary, at 437 bytes with their answers,
are about the rest. This is reckoned from message sizes. Shorter hashes in letters, releases and verdicts would save 73 of a backlog's 330 bytes a payment, and 1% of a lone one's.
