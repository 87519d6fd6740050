# Whoever knew a hash could take its place

K92 was a known issue, and a design review named the fix. A relay had one letter for each hash, and refused a peer's letter if one of its own phones had a hold with that hash.
So a payee's old relay could stop a payment from following her, and a buyer could stop an open note, or the ticket of a trader who had to move.

**Letters.** A hash alone now names none, and the compiler enforces that. A letter is found by its origin, its payee or its claim's channel, with the hash.
It is stored under its hash as before, unless that is taken. It then gets a key that only the relay can work out, and the table of *namesakes* lists both. So no stored letter or index moves in an upgrade.
The letters that 0.7.0 had set aside are posted when a leader loads.

**One payee.** She deals with the first letter that she has not declined. A buyer can also send a *twin*, with the true face and a release that fails, which she has no cause to decline.
Her release then goes to the origins of all twins, and the first lock wins. A wallet now also declines a false letter that came before she accepted the true payment, or that comes from a published lock.

**Trunks.** Keying a trunk's locks by direction would change every commitment. But an honest relay has a hash on one trunk at a time, so a second trunk does as well.
The host drops the guest's wish if both use one hash at once, the guest holds its payment again, and a relay whose only trunk has the clash opens another.

**Kept.** A relay still rejects a new hold whose hash it has in a letter or a reservation. That costs an honest payer nothing, and spares tickets and bound notes the second trunk.
A reservation keeps other letters only from a wallet of 0.7.0, which lacks the new check. Such a wallet's old relay can still block it by a false one.

**Full buckets.** A forwarding record that its bucket has no place for was dropped. It now still goes through the log, so held payments follow it (`though_strangers_have_moved_there_first`).
Later payments do not find it (`though_strangers_have_filled_her_bucket`). The cap bounds what a relay tries for each offer, and to lift it the payer would have to name its payee.

**K93 is not fixed.** Only the payer's relay can send the notice and the lock, and one that ignores a record could as well refuse every release.

Tests: `cheats::notes::namesakes`, `a_phone_cannot_stop_a_payment`, `by_reserving_its_hash`, `a_letter_that_0_7_0_has_set_aside`.
Two tests used a reused hash to have a notice refused, and now spoil the notice: `an_open_note_whose_notice_is_refused` and `is_made_to_refuse_gets_no_ticket`.
Cost: a byte in each letter's record. Once a relay has had namesakes, each letter takes one more read of the store, until a leader starts with none. No message changes.
