# Three tests of a tower's disk were flaky

Bug: towers, flaky tests

Two uploaded just under the 24 MiB that starts a save, and relied on the one save that a chore makes. The third expected its record in `1.wal`, which that save may have turned.
They now upload 42 MB, and damage the record in whichever files hold it. The tower was not at fault.
