# One client locked everyone out of the chain, or took its memory

Bug: transport 5

At 4,096 connections the newcomer was dropped, and unfinished requests of 8 MiB had no shared budget.

**Fix.** A newcomer ends the connection that has been silent longest. Requests and answers share 256 MiB, and whoever has held bytes
longest makes room. A request that is costly to check takes one of 32 places, and keeps it though its sender goes, so that such work cannot take every thread.

A leader that had never had the tip said `ok` at `/health`. It now names the cause.

**Tests.** `server::seats::tests`, `unfinished_requests_share_a_budget` and `a_leader_that_has_never_had_the_chains_tip_is_not_healthy`.

**Left.** A stranger who opens 4,096 connections a second can end followers', which then connect again.
