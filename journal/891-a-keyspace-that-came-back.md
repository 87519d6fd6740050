# Two power cuts in a first start left a damaged store

Bug: new, from `torture.py store --lives 1500`

The first cut left a keyspace that had no name yet. The next start deleted it, and the second cut brought back its `current` without its list.
That was taken for damage. Nothing had been acknowledged.

A missing list in a keyspace with no tables is now left to fjall, which deletes the keyspace if it has no name, and refuses if it has.

Test: `a_keyspace_whose_deletion_was_cut_short_is_no_damage`, with that refusal as its control. No cost.
