# Stale offers and whole buckets

Bug: relay-1 12

A stranger alternated two stale versions of one bucket, and one frame of 256 kB made the relay queue 5.3 MB. The relay remembered only the last
look, by the version that the phone named, and counted looks but not records.

A session is now shown each bucket once for each of its true versions, and at most 65,536 records, which is all that a wallet keeps.
That is still about 7 MB for a stranger that names many full buckets. A lower bound would stop an honest outbox from ever being offered.

Test: `one_frame_of_stale_offers_does_not_make_the_relay_queue_megabytes`.
