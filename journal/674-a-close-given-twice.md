# The repeat of a killed `close` leaves the next channel open

Bug: commands 8

**How it showed.** `close` was killed, syncs finished it and opened the next channel, and the repeat closed that too.

**Cause.** `close` kept no unreported order, as `pay` and `withdraw` do.

**Fix.** It keeps one that names the channel. While the last ended channel has such an order, `close` reports it, says so, and closes nothing. `--unchecked` always closes.

**Test.** `a_close_whose_success_was_never_reported_…` in `retries`, which now also closes the next channel afterwards.

**Cost.** A user who never repeated a failed `close` must give the next one twice, and is told so. A new kind of digest in the file's unreported orders.
