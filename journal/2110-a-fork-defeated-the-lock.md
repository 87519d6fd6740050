# A fork defeated the lock and the mark

**How it showed.** A Python server opened its wallet and forked two workers. One paid twice. The other then called `pay`, which failed, but had stored
its old state under a valid mark. A later `close` with the relay silent published a revoked state, and lost all 98,298.

**Cause.** A child inherits `flock`. The wallet checked its mark only at opening, and then trusted its memory.

**Fix.** The file has a tally, which counts its writes. Each write reads it inside its own transaction, and is refused unless it is the one in
memory. A turn that writes nothing checks too, as it may still send. No write can go round this: rows are written only through `Writing`.

**Rejected.** Refusing every call from another process id. It stops a daemon that forks once and whose parent never writes again, and it guards against
only one way of sharing a file.

**A second loss of that kind.** SQLite's own locks are not inherited. A parent that closed the wallet took itself for the last user, and removed the
log that its child went on writing. A writer now lets go of the lock before it closes, and leaves the log if anybody still has that lock.

**Tests.** `bindings/tests/test_forks.py`, with real forks, and `a_phone_whose_file_another_has_written`. With the relay silent, the first case now keeps 96,596.

## Two more ways past the mark

- **Ctrl-C in Python.** UniFFI's callbacks catch only `Exception`, so an interrupted `Keystore.write` counted as done. The generated code now catches
  everything. A signal can still come before its `try`, so the wallet also reads each mark back. Test: `a_write_that_did_not_finish`.
- **No creation times.** Rust asks Linux for them only with glibc. The keystore now calls `statx` itself, though not on Android with a kernel below 5,
  where the call may kill the app. With no time it compares inode numbers, which a copy gets only by chance or once the original is deleted.
  The time of the last change of status would be exact, but `chown` and Android's relabelling change it, and would make true wallets copies.
  None of this has run on Android or with musl. Test: `with_no_creation_times`.
