# An operator's second look at backups, disks and advice

Real processes showed these faults in the rules of journals 8001 and 8002. The first was found by reading.

**A new office replaced the lost one's backup.** After a restore, any `token` or `serve` makes an office under the same words, and the nightly job took the old backup for its own.
Refusing only an empty office would not do, as the daemon fills a new one with events at once. So an office draws a lineage at its first backup, and replaces only a file with the same.
A copy made by `VACUUM INTO` before that has none, and is never replaced.

**`apply` refused a sound disk** that was a link to another folder in `data`, as it compared every entry there. It now compares only the disks of the host's nodes.
The list of a node's files held for every release's fixtures, and for damaged, salvaged and emptied disks.

**The advised `deploy start` did not work with two nodes down.** It named the first, and waited 120 s for a node that cannot be well without its mate. It also named a replica that
was running, and a relay where towers were down. It now names all that are down. Naming none would be simpler, but would also start what an operator has stopped on purpose in a sound family, and fail at any dead host.

**The advised `deploy fund` named the relay that had just been funded,** for two minutes, while its peer was the poor one. A relay that is no longer short now comes last.

**Two lost stores of the chain** came after "start the chain", which does nothing then. They now come first.

**Tests.** Once ended payments were counted across leaders, the trend's test no longer reached the branch in which a new leader counts from zero. A second test does.
