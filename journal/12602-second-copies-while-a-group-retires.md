# Second copies while a group retires

**Found by** the design's own review ([5700](5700-a-colluder-and-a-dead-tower.md)), as X2.
A retiring tower waited for no witness, as its mates might have sealed their stores ([2440](2440-a-retiring-tower-seals-its-store.md)). So a colluder got the key from one tower, and the relay kept the batch if that tower stopped.

| Option | Result |
| --- | --- |
| Keep second copies, and seal in one step as before | [The model](12600-second-copies-model.rs) finds a theft. A witness takes its copy after it has said that it is done, so the third tower seals before the witness needs it |
| A height in the directory, treated as a close of every channel | Not modelled or built. Every retirement would take a whole window, and two towers that get the directory late would acknowledge records that no mate takes any more |
| Seal in three steps, and forget a record's holders at a close, as before | The model finds a theft. The first holder stops, the relay closes, and the witness offers the record bare to a tower that has taken its first step |
| **Seal in three steps, and remember the holders** | No theft in 3,070,485 states, with one tower that stops twice, a close at any time, and a removal by force |

**Chosen.** The steps are the deadlines that follow a close, with the towers' own word for a clock. A tower stops taking bare records, then shares, and then keys. It finishes a step when no record of its own lacks a key, and leaves it once all have finished.
A colluder can tell each mate something else, but each also waits for the honest ones. So none is two steps ahead of another, and what a tower passes on is always what the next step takes.
The step is on disk before a mate hears of it. The directory, the relays and the apps do not change.

Three smaller rules let a retirement end:

- No close may come, so two holders go on with no witness once each other mate has declined the record, or has had no link for a third of the window.
- A tower that returns after its mates have sealed drops a record that all have missed, but for one holder at most.
- A second copy may take the room that copies have beyond the quotas, as a group often retires because it is full.

**Upgrade.** The step is stored in place of the flag for the seal, whose two values keep their meaning. So a tower that 0.9.0 has sealed is at the last step, and says so. The two new words between towers go wrapped.
A tower of 0.9.0 never says them, so its mates wait until it is upgraded or gone.
On real processes, a group that 0.9.0 had retired and sealed was removed after the upgrade. A second group was then retired and removed in 4 s, and wallets of 0.9.0 paid afterwards.

**Cost.** Two more exchanges before a seal. With two of four towers down, a stalled claim is handed on only after a third of the window, which the seal waited for already.
If just two towers have a record and the others run but have no room even for copies, the retirement waits for room. It did so before for a record that one tower had.

**Left.** The model finds one theft with two faulty towers. The only holder is away for a third of the window, its mates seal, and it returns while another is down. After a close it is in time by the chain, so it takes the one `Missed` for a lie.
It would have to know that its mates had given it up, and a colluder can say so too. `no_colluder_steals_from_a_holder_that_returns_to_a_sealed_group_as_another_stops` is expected to fail.

The model has four towers and one record. It has no reorg, lost disk, quota or lost reply, and does not show that a retirement ends.

**Tests.** `a_group_of_four_lets_no_colluder_steal_while_it_retires` and `a_colluder_that_tells_only_some_mates_of_its_steps_takes_nothing` fail without the fix. In the tower's `rules/witnesses.rs`, `though_its_giver_stops` fails if a close makes a tower forget the holders, and three tests have retirements that must end.
