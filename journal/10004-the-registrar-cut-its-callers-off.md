# The registrar cut its callers off

**Found by** an independent test of outside components, as m2. An import with 100 workers had most of its calls reset.

**Cause.** The HTTP server had 64 places, and gave a newcomer the oldest one, even in mid-call.

**Fix.** A caller that has asked is never dropped. While 64 are being answered, the others wait in the listener's queue. Callers that have not asked have 256 places of their own, so a worker between its connecting and its request is not taken for a silent socket.

**Test.** `more_callers_than_places_are_all_answered`. The test of silent sockets opens more of them, so that it still overflows their places.

An independent test of that still had 340 of 400 bulk calls cut off, as their wait for the book counted towards the 10 s of a connection. A call now waits 4 s for its turn, and then gets 503 having done no work.
