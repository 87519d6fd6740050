# A list of tables that had changed was given a new checksum

Bug: new, in the review of [883](883-saves-without-descriptors.md)

`take_back` hashed whatever the earlier list's file held, and put that in force over a sound new list. If the file had changed, and the process
ended before its next list, the store was damaged, or passed for whole until fjall had deleted the tables that were left out.

The file must now name exactly the tables that fjall has in memory. If not, the gate shuts and the list in force stays.

Test: `a_list_of_tables_that_has_changed_is_not_taken_back`. Its first version passed without the fix, as the log still had the lost save.
No cost.
