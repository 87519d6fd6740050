# A leave that was called off left the channel closing

- **Found.** By the check of the promises, and repeated by an independent test. After a `leave` that was cut short, and a `deposit`, a whole balance was still `closing` 2,470 blocks later.
- **Cause.** `deposit` now calls an unsigned leave off. The relay had begun its friendly close, which the wallet no longer signed. Each waited for the other.
- **Fix.** The wallet then publishes its own state, and opens a new channel. Nothing goes to the address that was called off.
- **Test.** `a_phone_that_no_longer_wants_its_friendly_close_closes_alone`.
- **Cost.** That money waits out the penalty window.
