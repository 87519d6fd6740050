# A registrar tells its book from a backup

**Problem.** A registrar that was started from a backup named a number's old owner, and could lift a suspension. Only a sentence in the manual stood against that.

| option | finding |
| --- | --- |
| The relays as witnesses | They have a link only with passes on, hear of no number, and would need a new stored field. A look-up would also wait for them after each start |
| The birth of `numbers.db` | `cp backup.db numbers.db` and SQLite's `.restore` keep the file, and so its birth |
| A mark in a folder elsewhere, as wallets have | The commands and the server may run as different users, and a backup of the machine has both folders |
| A count in a second file | `cp -a backup/. registrar` writes over that too |
| A count in a file's *name*, whose birth the book records (chosen) | Writing over the folder leaves the latest name there. A copy of the folder has another birth |

Each change renames the mark and syncs the folder before it is answered, which is one fsync more for each call or batch. Relays' claims count as changes: a book that has a wallet at its earlier relay would send a suspension there.

**Going on.** An operator repeats its changes over HTTP, which takes a registrar that runs. So `recover` gives it a new key: it then runs, and nobody believes it until the key is listed.
That is the way out after a lost disk too, and it makes the relays name their wallets again. `--complete` keeps the key, for a move. It is refused if a mark shows that the book is behind.

**Not noticed:** an image of the whole disk, as with wallets' marks.
