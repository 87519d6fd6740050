# Ids that towers have lost

If all of a group's towers lose their latest pages, the diary that is left looks whole. A phone that was lost before it noticed was restored without those ids, and paid a repeated order again.

The ids cannot be brought back, but a relay's backup shows the loss: it has the last state that the phone signed. A hold needs two updates to come and go, and until it goes the backup has its id.
So a restore finds a gap if a backup is two or more states past the diary, or has a channel of 0.7.0 that the diary lacks. It says so, and refuses every order that it does not know until its user runs `allow-orders`.
It also notes that in its own pages, which would otherwise hide the gap from the next restore.

| other evidence | why not |
| --- | --- |
| The height since which a tower has records | An old disk claims the same height as a whole one |
| A fall in the phone's balance | Receipts hide payments |
| The last page that the relay has seen stored | It costs the relay a write for each wake, and rests on its word |

The rule also stops a wallet whose pages only lagged by two updates, as on a slow link. Such a wallet cannot know either. Nothing shows the gap if the relay is dead, lies, or no longer has the channel.
