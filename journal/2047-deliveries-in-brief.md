# Deliveries in brief

**Problem.** At 8 kbit/s a payer heard 328 of 500 outcomes in 30 s in the simulator, and 156 once it also wrote a diary. An outcome takes 35 bytes, its preimage comes again in the update,
and each portion of 40 waits for the update that resolves the last.

| Option | Verdict |
| --- | --- |
| Larger portions | By calculation 31 s for 500, and longer frames hold new payments up. |
| Short preimages in outcomes and in updates | The fewest bytes. But hearing would still wait for updates, which wait for what the phone sends. Not built. |
| Tell later deliveries ahead, by 8 bytes of each preimage | Chosen. All 500 are heard within 30 s. |

The payer knows each preimage, so 8 bytes are proof enough. The full outcomes still follow in portions, and the phone guesses only those for the next update.
The cost is about 11 more bytes for each outcome of such a backlog, and up to 3 s more for a payment that is offered just then. Real sockets were not measured.

`old_outcomes_and_each_wake_hears_some` now has 1,200 payments, as its first wake heard all of 400.
