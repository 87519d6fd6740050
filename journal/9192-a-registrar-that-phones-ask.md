# A registrar that phones ask

**Problem.** Nobody could pay a phone number. A relay must not be able to put in another invoice, a number that changes hands must not pay its old owner, and nobody may download 40 million customers.

**The first design had relays serve signed records by bucket,** as they serve forwarding records. It was not built, for three reasons.
- A signature shows that a record was true once. A relay could serve the old owner's for as long as it is valid, and signing 40 million again each day only shortens that.
- A bucket is a part of the list, so all buckets are the list.
- Every replica would hold 40 million records, and gain nothing for payments.

**Chosen: phones ask the registrar itself.** The question rides in a Noise hello and the answer ends the handshake, so it takes one round trip and cannot be replayed. Relays and wakes are untouched.
- The registrar signs as it answers, so the book holds no signature, and a new key needs no rewriting.
- The handshake names the wallet, and an invoice names the same key. So a limit for each customer needs no account. Keys are free, so all strangers share one limit.
- The limit counts different numbers in a day. Counting questions would let an eavesdropper use it up with replays, and a repeated payroll too.
- The cost: the registrar sees who asks for whom, and it is one process with no replica.

**A listing travels in the request's text.** Every interface already takes a request, so apps, notes and the daemon's door needed no second kind of payee. One check, `check_listing`, stands before each new payment.

**Offline, nobody can know who has a number.** Falling back on the contact when the registrar is silent would pay an old owner behind a script's back. So that takes `--offline`, and says since when it is unchecked.
Holding the payment until a look-up succeeds was the other way. It would put the registrar into each such wake, and cannot work for notes.

**Contacts lie in the account,** so a handover and a backup have them, and each is an entry of the diary. Each has about 350 bytes, which every write of the account repeats: hence 200.

**libphonenumber stays off the phone.** The registrar takes a country's code, trunk prefix and lengths from it, and the directory carries those few bytes. A test reads every country's example against it.
It does not judge which ranges exist, as its tables lag behind new ones, and the operator has checked the number already.

**Measured,** once, with a debug build on a busy machine. The book was filled with 40 million rows by SQL, and had 11.5 GB. It answered a payroll of 8,000 random numbers with 0.8 s of CPU, and its process never had over 44 MB.
Registering 40 million through HTTP was not run. Of 62 ways to save a payroll with numbers, none was misread.
