# The code that only served old programs

Version 8 of the protocol refuses every earlier program at the handshake. So whatever asked what the other side could read was dead, and
the changes to the payment's path would have had to step around it.

## What went

- The checks of the bits `tickets`, `notes`, `waivers`, `witnesses` and `returns`. Only `wake` is still asked for.
  A network that never turned one on now has it. The bits stay in signed directories and stored hellos, and `deploy feature` still takes their names, so scripts run.
- The wrapping of messages between phones and relays, and between relays. That saves 3 bytes and one allocation each. Readers still skip a wrapped message of a later release.
- `deploy drain-payments`, which steered running servers of 0.6.2. The refusals stay, and name the program of 0.8.0. Opening a deployment writes nothing, so that program still reads the folder after a refusal.

## What stayed, against the plan

- `ToRelay::Repay`. `HandBack` could replace it, but with `Repay` the relay checks its own record of the refund, and takes the amount from there.
- `Bid::Repeated`. It came in for guests of 0.7.0, but it also ends a haggle with a peer that lies.

## Tests that went with it

| test | what guards its promise |
| --- | --- |
| `up_turns_on_every_feature_that_needs_no_setting_in_an_older_cluster_too` | Nothing reads those bits |
| `a_group_of_four_lets_no_colluder_steal_without_the_feature` | Its control, which is now the same case |
| `a_restore_by_an_app_that_cannot_read_the_channel_does_not_close_it` | Such an app is refused by its version |
| `a_drain_restarts_each_replica_...`, `a_draining_relay_gets_the_directory_...` | The command is gone. The drained archive is still upgraded by a test |
