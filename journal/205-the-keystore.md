# The keystore

Only the file that matches its mark may sign. The mark changes with every write of the account, so its store is in each turn's path.

| a write, median of 300 on a busy machine | time | torn |
| --- | --- | --- |
| A new file, renamed, and the folder synced | 0.77 ms | Safe |
| Two pages with checksums, overwritten in turn, one `fdatasync` | 0.16 ms | Leaves the mark before, which the file still matches. Chosen. |

A read syncs too. A killed process can leave a mark that reads back and is not on the disk, and two turns later a power cut would
make the true file a copy.

| a mark is named by | why not, or why |
| --- | --- |
| The file's path | A rename makes the wallet read-only. |
| The words | The old and the new wallet of a handover share one. So would two copies from 0.2.0, and the older could take it. |
| A random name in the file | Chosen. Copies share it, and its lock. |

A copy that is taken over gets a new name. With the old one it would turn the true file into a copy, and that file is the only one
that can close safely if the relay is gone.

**A separate folder is not enough.** People back up their whole home folder, and an old wallet with its old mark forfeits the channel.
So each mark records when its file was made, and one in a later file does not count. A wrong guess there costs a restore, and no money.
It misses disk images, a copy written over the existing file, and file systems with no creation times.

`events --ack` and `rekey` still write to a file that does not match. Neither touches the account, and an app that could not acknowledge
would get the same events for ever.
