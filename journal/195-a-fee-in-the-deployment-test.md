# A fee in the deployment test

`a_deployed_relay_is_replaced_while_its_phones_pay` failed 3 of 8 runs at 997edde: twice a wallet was 700 to 850 short of
its history, and once a letter was not collected for 90 s. It then passed 12 of 12, and the cause was unknown.

## Wrong guesses

By reading, I suspected the move: a friendly close whose coins are seen late, so that an empty channel opens; or a funding
that is cancelled as stuck (114) and then deposited (700). Neither was it. The wallets that were short had not moved.

## The cause

Eight copies of the test side by side, at loads of 170 to 300, brought both failures back.

| code | window | runs | failed |
| --- | --- | --- | --- |
| 997edde | 20 | 10 | 6 |
| 8763bfd, with the stricter refusal | 20 | 12 | 2 |
| 415224a, with the same | 30 | 12 | 0, but at loads of about 40 to 150 |

The test asked for a penalty window of 20 blocks of 100 ms. Under 30 every claim's window is short, and a payee closes after
five blocks without a settlement. That is 500 ms, and a leader's restart under load takes longer. The wallet opened an empty
channel, as designed, swept its money and deposited it. So the fee was real, and the user did not cause it. `wallet events`
shows the 700; `wallet history` lists only payments.

The test's `finish_move` had hidden the clue. It took "0 can be spent" for a move, but a moving phone has no channel at all.
It now demands that refusal, and forced closes are counted before the balances.

I gave the test, and its twin for `up`, a window of 30. A longer patience in the wallet would weaken the defence against
hoarded claims, and at the default window and expiry the rule does not apply.

## The letter

That one was the product's. The state that the payee published had a claim lock that it had not opened, which stands
on chain until its timeout. The relay went on showing the letter in the next channel, and ignored its release. So no
sync could finish, for up to a day, and the wallet blamed a relay that was down or short of funds. Any close in mid-claim did
this, at any window.

The relay now shows no letter whose lock is in another channel, and shows it again if the chain frees it. The payment is still
refunded near its expiry. `an_unopened_claim_of_a_closed_channel_does_not_hold_up_the_next_channels_sync` fails without the fix.

## Two checks

The simulator took any fee of a transaction that spends only a phone's own coins as fair. It now allows 700 for a payout and
114 for anything else.

It also excuses a forfeit between two copies whether or not the relay was in reach. The docs now say so. A wallet publishes
without waiting for its relay to answer its `Closing`, so a narrower check would have promised more than the code does.
