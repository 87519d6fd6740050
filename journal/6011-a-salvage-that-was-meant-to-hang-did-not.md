# A salvage that was meant to hang did not

The full checks found it on a busy machine. `a_tower_that_has_yet_to_salvage_its_records` hangs every sync in the damaged store, but a salvage syncs there only if the store has a journal.
So the test passed only by reading the status before the salvage was over. With a pause of 3 s it failed.

**Fix.** The test gives the store a journal, and then passes with that pause too. The product was not at fault.
