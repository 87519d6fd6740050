# A relay with no leader lost its trunk locks

K78 was a limit in the threat model, and a design review suggested the fix. A replica that stands sentry resolved every close, but broadcast only penalties.
So a trunk lock that its relay had paid for timed out on chain, and one that it had offered stood past the payer's refund.

The sentry now broadcasts every spend of a trunk commitment that is already published. Those are right however old its records are.

It still publishes no commitment of its own, as its copy may be revoked and a penalty takes the whole trunk. So a peer that publishes only at the lock's timeout still wins.

Tests: `takes_a_published_trunk_lock`, `takes_back_a_published_trunk_lock`, and the expected failure `published_only_at_its_timeout`.
