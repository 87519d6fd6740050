# The chain did not start after a kill in its first start

Bug: storage 9's rest. Fixed.

fjall makes its journal first, and refuses to make it twice. Replicas and towers already cleared such leftovers, and checked their lists of tables, before opening. The chain opened fjall
by itself, and had neither. It now calls the same code, and syncs its folder's name. Test: `the_chain_starts_after_a_kill_in_its_first_start`.

Left: the chain still takes a zeroed sector in its last block for a torn write. The two cannot be told apart without a second write for each block.
