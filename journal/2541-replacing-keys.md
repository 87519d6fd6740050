# Replacing keys

**Problem.** Configs held their seeds, and no key could be replaced. Sleeping phones know only old keys, invoices name the authority, and
held payments and claim records are sealed to link keys.

**Three directories for one link key.** Servers restart in turn, so neighbouring directories must work together. With one step, the
rotated node has no link to any other until that has restarted too. Two steps work only if it restarts first, and a crash of another
node breaks that order. With announce, switch and drop, any order works.

**An old key only redirects.** Serving sleepers under it would have been simplest. But in Noise IK, whoever has the listener's key can
forge any dialler's first message, and a forged hello with a new generation closes a phone's channels. Refusing the old key would strand a
phone once every server that it knows is rotated. So the listener itself answers with the directory, and the relay never sees the hello.

**A tower vouches under one key.** A question does not say which key the phone knows, and naming it would cost bytes in every hello. While a tower and a phone
differ, the tower counts as down for that phone, so a group's towers are rotated one at a time. A stored claim record does not say which key it was gated
for either, so a tower offers its mates a share for each key that it has had.

**The authority** keeps its first key as the network's name, and each key signs the next. A phone ranks directories by the number of
successors before the serial, or a thief could use the serials up. It refuses a chain that leaves the one it knows. A thief
who reaches a sleeping phone first can still give it a chain of their own. Committing to the next key in advance would stop that, but existing networks made no such commitment.

**Run once on real processes,** in a debug build on a busy machine. 0.6.2 made a rehearsal with a held payment, and this release upgraded it, which left no
seed in a config. Replacing the keys of both relays and all three towers took 123 s. Meanwhile one phone paid and another synced, 249 times: none failed, and
the slowest pair of commands took 2.9 s. A payee that had slept since 0.6.2 then collected in 0.4 s. No unit was run under a real systemd.

**Not replaced:** a relay's identity key. Its tickets last as long as their channels, and towers check them when they copy, so the old key would have to stay valid.
It goes with the channels' keys, when the relay is replaced.
