# The estate

A handover that carried only the channel would lose the history, and with it the ids that make an order safe to repeat.

| the estate is | why not, or why |
| --- | --- |
| The old file itself | It has the old phone's key and mark, and replacing a file is a second step to be killed in. |
| Its rows, still sealed, put into the heir's file with the account | Both files are sealed under the same words. One transaction. Chosen. |

The directory travels outside the sealed account. The first plan had it inside, but the heir refuses an account whose relay it does
not know, and that relay may be newer than its directory.

The old phone's books write its money off when it turns read-only. The heir drops that line, so its history shows no handover.

**A wrong guess.** The kill test first demanded that a copy of the waiting file be read-only as soon as the true one had inherited. It failed on
its second run: killed between its file and its mark, the heir leaves both matching. Neither has sent anything, and the first to be
written turns the other into a copy. The test now opens the heir once more before it looks.
