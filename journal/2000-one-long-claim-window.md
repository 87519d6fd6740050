# One long claim window

## The problem

A claim lock's window was a quarter of the time left, and as little as 5 blocks. The cutoff was 30 blocks before the expiry.
So a payee near its cutoff had about ten seconds on chain, and a relay had two blocks for each of its own transactions. Several
known issues had that one cause: stalled claims that overfill their window, trunk locks that overfill their last blocks, two
blocks with no leader, and payees that were refused a lock because they could not have claimed it alone in time. Places
(journal 216) rationed short windows at the towers, and closed only the case of one relay.

## Options

| Design | Result |
| --- | --- |
| Keep the cutoff, and let locks time out after the expiry | A stranger pays its own second phone, signs the claim lock, waits for the refund and claims on chain. It needs no flood. A run with timeouts 900 blocks later gave *refunded: true, paid: true*. |
| The same, but the refund waits for the lock | The true expiry is later than the one shown, for every payee that loses coverage in mid-claim. That breaks promise 1. |
| More admission control at the towers | Journal 1084. It cannot bound several relays together. |
| An earlier cutoff, and one window of 900 blocks | Chosen. |

The chain cannot tell a relay that knows a preimage from one that does not, so the payee's whole window must lie between its reveal
and the expiry. A window of 900 blocks has 1.8 million slots, and a relay's 50,000 channels have at most 200,000 locks.

## Decisions

- **A directory that names no margins has the long ones.** The first idea was a new directory that an upgrade signs. A wallet with
  the older one would then have gone by the short margins until its relay chose to show it the new one. With the default, no
  program of this release can run on short margins unless the authority has signed them, and a wallet refuses a later directory
  that changes them. A directory has the lowest version that can express it, so old signatures hold.
- **Held payments get the new cutoff too.** To keep the old one for them would mean to keep claims with a window of 5, and with
  them all that this change deletes. So exactly those payments are refunded that cannot have a whole window.
- **A lock that an older release signed is still opened.** Its timeout is up to 215 blocks later than this release would sign.
  A wallet that judged it by the new margins would withhold its preimages on chain.
- **A trunk's kind carries its timeout,** as that is in its scripts. Older trunks are replaced like the kinds before them.
- **Users give the time to collect.** The default life is 44,400 blocks. The checks that a guessed height changes a life by at
  most 1% now count from the time to collect: 1% of a life of 1,215 blocks would have been 12 of the payee's 15.

## Costs

A payee must wake 40 minutes before the expiry, and not one. A lock whose payee vanishes near its cutoff stands for up to 40
minutes longer. Tests that follow a lock to its timeout mine 1,200 more blocks.
