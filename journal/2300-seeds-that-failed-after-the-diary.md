# Seeds that failed after the diary

About 3% of plain seeds failed just after the diary, the summons and two-tower claim records had landed. On 6c7c0b1d none of the twelve seeds that had been
reported still failed, nor any of the seeds 0 to 999. That proves little for a rare cause, as every change moves a seed's run. One of 3,000 from 230000000 failed, and none of 600 `relay` seeds.

Four of the five reported seeds with a wrong history had towers that were dead for long. So a temporary change gave each seed that fault, and one of a lost phone,
an old copy or a twin. Five of 2,000 such seeds failed, and one in a shorter run. Each cause was then scripted, and its test fails without its fix.

| What went wrong | Fix | Test |
| --- | --- | --- |
| The diary lacked the closing state, and a refund was heard before the backup. It ended as *elsewhere*, and the relay forgot it or the backup listed it again | An unproved refund waits for its relay's backup | `heard_before_the_backup` |
| That first fix left such a refund open for good, if the backup lacked it | Each turn ends those that no longer wait | `though_the_backup_lacks_it` |
| Pages that were read late moved a hold back to the channel before a splice. That close had ended, so the payment never did | Pages move no payment to an earlier channel, and a close that gains payments is followed again | `a_diary_that_comes_late` |
| A file that was restored in mid-close took the later copy's pages for proof that it was old. It turned read-only, and left a payout unswept | During a restore that proof only forbids publishing | `restored_in_mid_close` |
| A backup lists closed channels, so each restore booked their closes and penalties again. No check sees that, as *brought forward* takes it back | A channel that the diary has ended gets no second line | `listed_once_however_often` |

The last fix needs the diary first. If the close is followed earlier, the line still comes twice: `though_the_diary_comes_after_the_backup` is expected to fail.
After these fixes, none of 1,500 such seeds failed. The reported corrections of a whole balance never came back, in those or in plain seeds. Their cause was not found.

## Fresh seeds

On c0633b9c: 1 of 2,500 failed with long margins, 1 of 2,500 with short ones, and of 1,000 each, 1 with `--cheat relay`, 8 with `phone` and 2 with `peer`.
[The figures](../docs/figures.md#simulated-runs) list them.

- 241001304: a phone signs a splice only once towers have its page. With the towers down, each wake leaves a signed attempt, and the relay keeps 32 at most. It is open. The phone could
  refrain from `Commit` while it reaches no towers.
- 240001513: not traced beyond the close in mid-claim.
- 242000321 looked like a theft of 40,041. The move that turns a channel into one of an older kind had rewritten the phone's file while the relay's commitment waited for its block,
  so the phone did not know that commitment. The move now leaves such a channel alone. No check changed.
