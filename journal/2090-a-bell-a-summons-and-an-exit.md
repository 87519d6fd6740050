# A bell, a summons and an exit

## The problem

A restored wallet never publishes a state, as it cannot know that the state is the last (200). So only its relay could close. A relay that
was gone kept the balance for good, and one that refused could ask a ransom. `close --unchecked` was the way out for a file, and forfeited
the channel if the file was old.

## The design

Each funding has a second output, the *bell*. The *summons* spends it. The *exit* spends the funding and the summons after a relative lock,
and pays everything to the phone. The relay signs both once. It answers a summons by publishing, which voids the exit. No update pays for this.

| question | tried or weighed | chosen |
| --- | --- | --- |
| Whose key has the bell? | The phone's alone, as first planned. Any stranger could then open an empty channel and keep about 440 of the relay's money. It would also need a new key in each `Contribution`, and a rule that no scan takes it for a coin | Both channel keys, behind a mark that tells it from a funding. The bell can only become the summons, whose output can only go into the exit. It costs two more signatures in `Accept`, 128 bytes |
| When does the relay sign? | In `Fund`. The phone would then wait a round trip for towers before `Signed`, or seal `Signed` behind their gate | In `Accept`. That is safe, as the funding cannot confirm before the relay has signed its inputs. The page then travels with `Commit` |
| How long is the wait? | 65,535 blocks | 36 penalty windows, up to 65,535. That is 64,800 blocks by default. It scales with a network's window, and a simulated world gets there in 864 blocks |
| What becomes of a bell at a splice? | Left on chain: 756 for each splice. One bell for a channel and all its splices: no bytes, but both sides must carry the first channel's keys, a relay needs an index of bells, and a bell that has rung arms the exit of a splice that confirms later | The splice spends it. A summons and a splice then exclude each other, and the relay finds a bell beside its funding |
| Who pays for those 145 virtual bytes? | The phone: 700 would become 1,000. Nobody: a splice had 1.3 to 1.7 times the usual rate, and `restored_splices` showed that a commitment then replaces it in the mempool | The relay pays 290 in a splice that it pays for anyway, so top-ups keep twice the usual rate. A deposit or withdrawal stays at 700, and has the lower rate. The relay's child counts it as paying the usual rate |
| When does a wallet ring? | After blocks with room, or a stored count | Ten blocks after the restore or the funding, once the restore has stopped waiting for relays. The generation has the restore's height, so nothing more is stored. A needless summons costs only the bell, which the close would strand anyway |

The accepted price was that a relay with no quorum for 36 hours loses its side. It is smaller. A halted relay publishes one window before the exit, as a
penalty takes no more than the exit would. The same holds for a lone replica's old copy, so the sentry publishes then too. Only a relay with no
running replica loses anything by a summons.

## What went wrong on the way

- An exit spends a funding, and is neither a commitment nor a splice. The look for lost records would have taken it for proof of old disks, and halted a sound relay.
- A funding's child spent output 1, which is now the bell.
- A restored wallet could ring the old bell while a deep reorg had the splice undone, and so make the splice void at the relay's cost. It now rings only while nothing is undone.
- The signing cheats' judge found 670 missing for each channel in 427 of 600 seeds. It now counts each bell as the relay's while the channel is open, and as a cost once it is left.

## `close --unchecked`

The plan was to delete it. But a channel of an earlier release has no exit until it is spliced, and a dead relay splices nothing. Its money would have
had no way out, where 0.6.2 had one. So the option is refused for a channel with an exit, and stays for the others.

A plain `close` now asks towers for later pages during its 3 s wait for a silent relay. An image of a whole phone finds a page of its own volume that it never wrote,
and turns read-only. If the towers are away too, or the relay answers and hides the later state, the image still forfeits.

## Runs

| run | result |
| --- | --- |
| Real processes, window of 1,800: the relay is stopped for good with a payment held, and the phone is restored from its words | It rings, takes the exit at block 64,800 after the summons, and has both payments with their ids. No commitment is published |
| The same with one replica of three left | The metric and `status` name the summons. The replica publishes at the last call, and the relay keeps its side |
| The phone and its relay are lost after each of the first 12 frames of a withdrawal | The words get the channel each time, spliced or not |

## Tests that went or changed

| test | why | what guards it now |
| --- | --- | --- |
| `the_words_alone_get` in `losses.rs` | It waited three windows | The test of that name in `summons.rs` |
| `with_its_relay_gone_a_restore_is_kept_and_a_copy_can_close_as_a_last_resort`, `the_repeat_of_an_unchecked_close_leaves_the_next_channel_open`, `an_unchecked_close_of_a_copy_revives_no_old_leave` | They closed a new channel unchecked | They check the refusal, or restore. The two tests of `--unchecked` in `releases.rs`, and three in the simulator on a file with no exit, keep the last resort |
| The fee in `a_splice_carries_the_holds` | A splice that the phone pays for has less than twice the usual rate | Twice for all but the bells, and over the usual rate in all. `a_splice_that_the_host_pays_for` keeps twice for the whole |
| `a_vault_that_a_backup_leaves_out_is_shown_as_stuck` | The words now sweep a vault without holds | The same, with a hold and a relay that then stops |
| `a_restore_names_a_retired_relay` | The diary names that relay's channel | Words with no diary get the warning, and the true words get the summons |
