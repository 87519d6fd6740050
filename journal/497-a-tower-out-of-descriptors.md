# A tower took a want of descriptors for a full disk, and then exited

Bug: transport 1

A stats file that could not be opened meant a full disk, and a table that the scrub could not open was fatal. Now the chores skip a turn unless 8 descriptors are free, since a save that finds none fails
the store. Only damage ends a shift from there, and the scrub tries the same table again.

Test: `a_tower_that_is_out_of_descriptors_goes_on_acknowledging`. It lowers the limit of the running process: with a crowd of silent sockets it passed without the fix too.
Left: a save that uploads force at such a moment still gives `Full` for a minute.
