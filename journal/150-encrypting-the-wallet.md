# Encrypting the wallet's file

**Problem.** The file held the words in plain text, and each channel's secrets beside them. Any copy of it was the money.

**What is sealed.** Every value, since payments hold secrets and memos too, and all values already passed through one
pair of functions. SQLCipher would also hide row counts, times and ids, but it replaces the SQLite build and needs a
second cryptographic library; it was not built. Nonces are random: a counter repeats as soon as a file is copied.

**Which key.** The first design had a random file key, wrapped under the app's key. Deriving the file key from the words
instead gives the same cheap change of key, and one thing more: the words open a file whose key is gone. Phones' keystores do
lose keys, and a restore would drop the history, the outbox and the ids that keep `pay` from paying twice.

**The command line's default.** A passphrase prompt would stop every script. A key beside the wallet would protect nothing.
A key in the user's config folder keeps scripts working, and protects a copied wallet or data folder, though not a copied
home folder. Its price is containers whose home does not last, hence the changelog's step and `rekey`. A key is made only to
encrypt: when one is missing, making another would hide the cause.

**Converting version 1.** Rewriting the rows is not enough: old values stay in free pages and in the log. A test stops after
the rewrite and finds them there. So the same transaction leaves a marker, and whoever opens a marked file vacuums it and
truncates the log. Writing a new file and renaming it was the other choice; it gives up the old blocks without overwriting
any, and the old log would have to go in the same instant. A row that fails its old checksum is sealed so that it never opens:
refusing the whole conversion would lock a user out over one line of history.

**Costs,** with 100,000 payments, in a release build at a load of about 30 on 32 cores, three runs each. The history was
one real payment, copied under new numbers and ids.

| | before | after |
| --- | --- | --- |
| The conversion | | 0.57 to 0.69 s, 53 MB of memory |
| File | 32.9 MB | 35.4 MB |
| Printing the whole history as JSON (not run alternately) | 0.79 to 0.84 s | 0.99 to 1.14 s |
| A command under a passphrase (one run) | | 0.2 s, 78 MB |

**Not done.** Keys are not wiped from memory. Nothing detects a file that was rolled back whole; the relay and the towers do.
