# The relays vouch for the registrar's book

**Found by** an independent test of restores, as l4 and l5. l5 was a listed limit (X48).

**How it showed.** A number changed hands, and then the registrar came back on an older book. Payers paid the old owner, and a suspension ended. That took either an image of the whole disk, or SQLite's `.restore` under the running process.

**Causes.** The only witness of the book's age was a file on the same disk. And a change was committed and counted before that file was checked, so a restored book counted its way up to it. Look-ups never checked.

**The rule.** Nobody is told what the book says until something that is not on its disk has vouched for it.

- Each change draws a nonce. The count, the nonce and a signature are a checkpoint. The book keeps its last 100,000, so it knows its own from those of a line that it has lost, however far it has counted since.
- Relays store the latest one by compare-and-swap, on a link of its own. The commands dial beside `registrar serve` with the same code, so they still work while that is stopped.
- A change is answered once most relays hold it. Each answer first asks half of them. Those two sets always meet.
- Every transaction checks the mark first, and every read checks it before it is told.

**Where this differs from the design.** That asked for a running hash, and for a majority that had confirmed "lately". A nonce needs no encoding of each change. A lease is not sound for a machine that is resumed with its memory, as its clock need not have moved, so each batch of look-ups asks anew. Readers need only half, so a network of two relays still looks numbers up with one down.

**Cost.** One round trip to the relays for each batch of look-ups, and two for a change. With more than half of the relays down, numbers stop.

**Relays that come and go.** The two sets meet only among the same relays. An independent test of the first version added a relay while the registrar was down, and that relay alone vouched for an old image. So the book records its witnesses. Half of their number, less those that have ended since, may be silent. The present relays are recorded once that is met and most of them hold the checkpoint. An image from before the first checkpoint has no record, and goes by the present relays.

**Tests.** `a_registrar_on_an_image_of_its_whole_disk_answers_nobody`, `a_backup_that_is_put_into_an_open_book_answers_nothing_and_never_catches_up`, and those of `witnesses/roll`.
