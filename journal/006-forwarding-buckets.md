# Finding a payee that has moved, without naming it

## Problem

A printed invoice names a relay. After a breach the phone is elsewhere, and the old relay cannot be
trusted to say where. The payer's relay must not learn who the payee is, and a lookup must not cost
every payment a round trip. All figures here are by count, not measured.

## Options

1. The old relay bounces the payment with the record. It fails exactly when that relay is dead or
   dishonest, and costs the payer a wake.
2. Lookup by a 16-bit prefix of the payee's key. That is 30 of 2 million phones, but the payer's relay
   also knows which of 40 relays the invoice names, which leaves one.
3. **Chosen.** A bucket is the invoice's relay and 10 bits: about 50 phones. After a breach of 20,000
   channels it holds about 20 records, 2 KB.

Each offer names the version of the bucket that the phone knows, and an empty bucket's is 0. So a
payment costs nothing extra unless its bucket has records. Queued payments' buckets ride on the hello.
Only a payment made while awake, into a bucket with records, waits one more round trip.
