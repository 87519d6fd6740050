# What the tests of the fixes left open

Each family of fixes had an independent test on real processes. This lists the finds that are not mended, with the causes as the testers read them, and the tests that they judged weaker. [10013](10013-a-restored-traders-pass.md) has those of passes.

## Credit between relays

| Find | New | Cause | Suggested rule |
| --- | --- | --- | --- |
| A payee's new channel takes other payments' cover, and 500,000 were refunded | No | `stake_coins.rs` opens a channel for any phone with a letter. The cover keeps 3,000 for it, and the opening takes 61,198 | Keep an opening's cost for each payee that may have no channel |
| After the upgrade, one sleeper's payment stopped a relay's new payments | Yes | `Placed` starts empty, so room that 0.9.0 counted on counts as lacking | Fill it at the upgrade |
| A lapsed purse of 800,000 kept 1,400,000 | Yes | `largest_purse` only rises | Take it from the purses that stand |
| Forty payments of 50 kept 140,000 | No | The fee is kept for each payment, up to the count of phones | Count payees |

With one of four relays down, 57 of 100 payments of 10,000 to it were saved, where 0.9.0 saves all. With eight relays and none down, 8 of 120 were rejected, against 7.
Six bounds in tests of poor relays fell, and two tests went. The tester listed each, and the changelog has the figures. Paying against a payee's room, and over `max_room`, no longer work. That takes something away, and is not settled.

## The brake

| Find | Cause | Suggested rule |
| --- | --- | --- |
| While the chain stalled for 2.7 s in every 6, payees that need a detour or TCP waited 44 s or went unpaid. 0.9.0 takes 9 s | `has_time` is false and every hello gets a receipt whenever the brake is on, though the line is empty | Do both only while a crowd is held back. After a receipt and no welcome, try TCP |
| With 10 to 210 ms of jitter to the chain, a hung leader was replaced in 3.6 to 3.9 s, against 0.7 | Two late reads 4 s apart count as a lasting jam | Stretch elections only if the chain is late without a break |

Both are new. The jam that they replaced was worse, so the brake stays. `sick_leaders.rs` allows 7.5 and 8 s where it allowed 3 and 5, and `unanswered.rs` 12 hellos for 6. With the door's tests went the only one, above the line's own, of a deadline that passes a crowd.

## An abandoned relay's waivers

A payee that had settled a payment with a relay that was then abandoned collected it again: 25,000 became 50,000, for about half of the payees whose wakes were cut. It came with [10702](10702-an-abandoned-relay-kept-its-locks.md). Her wallet declines a repeat only if it is `known_to_relay`, which a settled state does not set.
The change stays, as nobody loses more by it. On 0.9.0 she has the money once and the buyer is refunded, so the relay's loss is the same, and traders whose wakes were merely cut went unpaid. Declining would only bring that refund back. The right answer is that her new relay takes the preimage and credits her nothing.

## The diary

- A bulletin has no grant, so towers refuse it once their shared room is full, and an old image then forfeits its channel as on 0.9.0. It should be charged to its channel's grant.
- A second restore uses up the room that a full diary keeps for its way out. The test of refused pages now deletes grants by hand, and no longer covers a wallet that outgrows its grant.
- `Cover::regroupings` is set only by an update, so after any regrouping a new channel's close asks every group. It should be set at the opening.
- `withhold_grants` now leaves diaries' grants alone, so its six callers no longer cover a relay that withholds all grants.
- A full wallet asks only two groups for room, and `leave` is refused behind a withdrawal that waits for room.
- An app of 0.9.0 that restores a diary with pieces goes on from an earlier state, and its upgrade does not read the diary again.

## The registrar

An image from before the registrar was listed may confirm changes while it cannot reach the chain. And 64 callers that stall may keep `/health` waiting for 10 s. Neither was tried.
