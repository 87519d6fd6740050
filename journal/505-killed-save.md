# A kill in a save, and then a power cut

Bug: storage 8

In 11 of 1,200 starts with kills aimed at saves, the store did not open after a later power cut.

The kill left the rename of `current` unsynced. The next start trusted it and deleted the old list of tables, to which the power
cut then went back.

A start now syncs each keyspace's folder before fjall opens it. These checks used to be skipped if the lock was held, though fjall
waits for a lock and might then get it. They now wait for it too.

Test: `cases.py killed_save` of the power-cut rig. It costs three fsyncs a start.

Left open: if the fsync after that rename fails, fjall's worker tries the flush again and writes the list in force in place. A
power cut in those milliseconds leaves a damaged store. Flushing without telling the worker failed: the call that frees old
tables is private, and comes only with that message. The rig's worker now closes its store before it exits, as a node does.
