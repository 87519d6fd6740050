# A diary at the towers

## The problem

Only its relay remembered a wallet. So a restore from the words lost finished payments and their ids, paid a repeated order again, and
believed a lying relay about what the lost phone had shown. With the relay dead it knew of no channel, and so of no exit. About a dozen known bugs had this cause.

## Options

| question | options | chosen |
| --- | --- | --- |
| What a page holds | A signed state, which a restore could publish. It is revoked before its envelope leaves, so that forfeits channels | Nothing publishable: terms, the exit, and enough of a state to know its commitment and split its vault |
| Whole or in parts | The account has 600 to 900 bytes, and 45 more for each hold | Entries by subject. A state lists its holds as runs of payment numbers, so 1,000 holds in a row take 5 bytes |
| How it travels | Inside the envelope, which saves about 110 bytes a page and is atomic with the reveal. But one answer would stand for two things, and one allowance pay for both, so a page could get a penalty record refused. It also needs an open channel | A message of its own, with its own allowance and quotas. A relay can then drop it alone, and it goes directly after that |
| Where | With each channel's records. Then a close buries them, or an old group never hears what may go | By the diary's own key, and it stays where it has spilled to |
| When pages go | A timer at the tower. A phone that is lost for longer would lose its exit | Only on the phone's word, after it has written again all that is open |
| A splice's exit | Sealing `Signed` behind the towers' shares, or one more round trip | The exit comes in `Accept`, so its page travels with `Commit`. The tests of a top-up's round trips pass unchanged |
| Reading | All towers send everything: three times the bytes | All are asked whether they have more, and one sends at a time |

## What failed

- Pages in every flight made backlogs late at 8 kbit/s: 40 payments at a round trip of 2 s took 34.5 s, against a limit of 30. With pages behind waiting letters it was 30.5 s.
  They now also wait for a claim's acknowledgement, and it passes. So on a slow link a lost phone's last payments are known only to its relay.
- A restore took pages in during a turn, after that turn's look at the history. A file then had a delivered payment twice.
- Each restore wrote its whole history again as news. A cheating relay's seeds showed it, as a payment received twice.
- A payee that was killed just after *received* came back with *elsewhere*: its relay had been told to forget the verdict before the page was stored. That word now waits for the page.
- `withdraw` exited before its last page, so its repeat after a restore invited a second one. Commands now wait for it, for up to 4 s.
- A channel that had been left stayed *stuck* at a dead relay, as the wallet waited for a backup to say whether the spend was a splice. A whole diary now answers that.
- Pages of wallets with no funded channel first had the daily limit of records that no relay vouches for. Every first opening writes such a page, so a run that opens 100,000 channels stopped at 99,832.
  They may now fill half of a relay's share, and the rest is kept for funded channels.

## Not done

*Delivered* is shown before its page is stored. To wait would add two round trips to it, and stop it while towers are out. What is left is narrow: the relay must
drop the page, and the phone be lost within the few seconds before it goes directly. It has an expected failure. For the same reason, and for slow links, claim receipts and their renewals stay.

Ids go with their history, 90 to 180 days after their payment. Pages of ids alone would keep them for 8 bytes each, but grow for ever.

## Cost

The estimate was 250 bytes for a payment in fives. It is 831, and 2,622 for a payment alone, which is 45% more than before. A page has 180 bytes of keys, signature and answers, and is padded to 256.
Pages of 128 bytes would tell towers which updates leave no holds. A payment alone takes six pages, two of them only because its outcome follows its update.

## Backups that resume

At 8 kbit/s a part of 8,000 bytes takes 9 s, and the wallet allowed 4. Every call was given up and began again. It now allows 4 kbit/s and stores what it has, and the relay goes on from there.
So no call needs to be waited out, and the turns for long backups are gone. Their test, `a_strangers_endless_backup_does_not_keep_every_sync_from_finishing`, went with them:
`a_trickled_backup_holds_up_no_later_sync` and `a_long_backup_comes_through_a_narrow_link_in_one_wake_or_in_many_short_ones` guard its two halves.

On real sockets at 8 kbit/s, with 150 open payments, a restore first gave up after 78 s, as the chain's calls timed out behind its other traffic. It now waits while a backup is coming,
and writes its open payments again only once its new channel can carry them. The link stays full for about 140 s, with some three times the bytes that the diary and the backup need. That is not traced.

## Tests that changed

Tests of a restore from a backup alone first erase the diary, as for a phone that was lost before it upgraded. `a_restored_payer_gives_no_token_for_what_the_lost_one_showed_as_delivered`
now expects the paid hold to be left to the relay. The test of a second restore with a stopgap had counted the first restore's event, so it looked before the second had begun.
