# A sentry missed the last revocations

Bug: towers 9

With one replica dead and the leader restarted, a state that had been revoked in the last half second went unpunished. Its secret
was in both running replicas' logs, and in neither's state.

A sentry now loads the state with the rest of its replica's log laid over it, and follows the chain from that state's block. Those
entries may never commit, but a sentry only broadcasts penalties, and a secret proves itself.

Test: `a_revocation_that_both_running_replicas_hold_is_used`. It costs a follower a read of its unapplied entries every five blocks.

A sentry is loaded again only when its block changes. So one that began in a stall of the chain lacks what the relay committed
later in that stall, if the quorum is then lost before the next block. That was seen in the code only.
