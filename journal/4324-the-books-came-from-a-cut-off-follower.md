# The books came from a cut-off follower

- **Found.** By an independent test of the operator's tools (test-ops-4). `books` printed old figures, and exited with 0.
- **Cause.** It took whichever replica answered.
- **Fix.** It needs the leader or a majority, and books that reach the chain's height. Otherwise it exits with 2.
- **Test.** `one_follower_alone_does_not_speak_for_the_books`.
