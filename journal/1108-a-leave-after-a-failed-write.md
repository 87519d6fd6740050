# A `leave` that was refused after a failed write was stored

Found by the tester of the clients, through the Python binding.

After a keystore's error, `leave` threw as every call should. The next opening's sync sent the whole balance away.

**Cause.** The leave's address has a transaction of its own, which did not ask whether a write had failed. Calling a leave off had the same fault.

**Fix.** It asks first. **Test.** `a_leave_that_is_refused_after_a_failed_write_is_not_stored`.
