# Waking phones

**Problem.** A phone whose system throttles background work loses sales after a day, and one that polls every 15 minutes uses 8 MB a
month. The new wire also needed one real optional feature, to test a rolling upgrade with.

**Who has the feature.** A relay has it if it has a gateway, and a wallet if its app has set a token. So one program gives
servers and phones with and without it, and no switch exists only for tests. That test cannot show a later release's
unknown messages, so a simulated flow appends one to every hello and frame.

**When to push.** The first design pushed if the payee had no session. But a session outlives its coverage by up to 90 s.
Pushing again when a session ends would loop for a phone that wakes and cannot collect. The rule now ignores sessions: push if a
letter still waits two seconds after it came. A letter within a minute of a push is put off, and not dropped.

**Nothing about pushes is replicated** but the tokens, which are paged like payments. A new leader pushes for every payee that has
mail, so a restart repeats some pushes, and loses none.

**Not built:** a reminder before a payment's cutoff, and HTTPS to the gateway.
