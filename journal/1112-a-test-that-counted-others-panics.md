# A test that counted other tests' panics

Found by a run of CI. `no_datagram_or_pipe_makes_a_listener_panic…` counted 2 panics, and no listener had made one.

**Cause.** Its hook is the whole process's, and two new expected failures ran beside it.

**Fix.** It passes over the threads of other tests. Its own thread, which runs the listener, and every unnamed or runtime thread still count. With a panic planted in one of its tasks, it fails.
