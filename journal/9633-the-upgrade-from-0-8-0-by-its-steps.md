# The upgrade from 0.8.0, by its steps

0.8.0 made three networks: a rehearsal on four hosts, three sites behind the stand-in for systemd with a group of three, and one under `up`.
Each had held payments, an outbox, accepted notes and a ticket, a close in its window, a batch, a token and a webhook. Each was upgraded by the changelog alone, and every payment arrived once.

The wallet and operator commands of 0.8.0's manual then ran on them, as far as growing, rotating and retiring. Of 0.8.0's 105 commands and their options, only `deploy drain-payments` is gone, and it has its row.
No key is gone from the OpenAPI document, or from the JSON of twelve reports that were compared with a network that stayed on 0.8.0. The lab's `remote` commands and a real Prometheus were not run.

**One step was missing.** A `wallet serve` of 0.8.0 stays offline after the upgrade, and the new program's commands go through it. `pay` then said that "this program" speaks version 7. The changelog now says to restart it.
