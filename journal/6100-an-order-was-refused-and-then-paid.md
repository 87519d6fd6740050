# An order was refused, and then paid

- **Found by** an independent check of a record of clients' requests (final2, record 136513678).
- **It showed** as a `pay` that exited with 1 on a keystore's write error. The next sync paid it.
- **Cause.** A turn writes the file, and then the mark. A file matches its last mark too, so the order stood. A disk that failed in a later turn of the same command gave the same bare error.
- **Fix.** `Phone::store_order` succeeds once the file has the order, and the next call reports the keystore. `pay` and `refund` then report the payment as it stands, and the other commands say that their order is stored. A sale in notes must not show its code before its mark is stored, so its error says that the sale is stored. So does a failed `fsync`, after which nobody can know, and the daemon's `storage`.
- **Not chosen.** Writing the mark first lets the previous file match after a send. Dropping the order at the next opening would reject the repeat of a command that was only killed.
- **Tests.** `marks::failures` in `commands`.
