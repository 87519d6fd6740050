# A machine that is lost in mid-payroll

**Problem.** `pay-batch` was stopped at a random moment of 600 rows, its wallet was restored from the words, and the batch was repeated. Nobody was paid twice.
But in two of six losses, 28 and 417 rows ended as *elsewhere*, though the relay was honest. They were never paid, and `--resend` rightly leaves such rows alone.

The relay had drafted an update with those holds, and the lost phone had not signed it. So the backup had the payments, and the published state did not.
To the restored wallet that looked like a hold which had left the channel, perhaps as paid.

**Rule.** A label is sealed by the phone, and names the state in which its payment was offered. The next state is the first that can have the hold.
If the live commitment is no later than that and lacks the hold, the money never left the balance. The payment then ends as *rejected*, once the relay says that it never saved it.

| option | result |
| --- | --- |
| Only a commitment that is no later than the label's state | 1 of 14 losses still left 338 rows *elsewhere*. With payees awake, the relay's own update crosses the offer |
| One state more, if it lacks the hold | Chosen: all rows were paid once in 14 losses. A relay takes no offer later than that |
| Calling every payment *rejected* that only a backup knows | Not built. It rests on the relay's word alone, against R18 |

`at_whichever_step_of_its_offer` loses the phone at 39 moments of a stream of orders. Part `business` of `tools/promises` found the same on its second seed.
