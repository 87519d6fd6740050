# A refused temporary file was taken for damage

Bug: new; it made a test of [883](883-saves-without-descriptors.md) fail now and then

**How it showed.** `a_tower_that_is_out_of_descriptors_goes_on_acknowledging_past_a_save` failed in a full run on a busy machine: after its descriptors had
come back, the tower answered `Full`. Sixteen copies at once all passed. Of 120, 40 at a time, five failed.

**Wrong guesses.** A store that was slow to open, and a scrub that missed a compacted table. Printing each error of the gate showed the cause.

**Cause.** fjall puts a list of tables in force through a temporary file. If that cannot be made, `tempfile` wraps the error, and its code is gone. An error with no code
counted as damage. So a compaction that ran out of descriptors at that very call failed the store. A full or read-only disk at that call counted as damage too.

**Fix.** `Fault` reads the code from the text of such an error. The wrapper is private, and offers no other way.

**Test.** `a_refused_temporary_file_is_no_damage_and_keeps_its_code`, with the library's own error.
