# A hold that a close saves

Bug: K4

A channel closed on a state with a hold that the relay had not heard the phone sign. The relay ended the payment as never saved, and the hold
locked the money until its expiry and two penalty windows. All that time it showed as `queued`.

A hold in a final, live commitment is as irrevocable as one in a complete update, so the relay now saves the payment. One with old disks does not, as it cannot know
what it had decided.

Test: `a_hold_that_only_a_published_commitment_makes_irrevocable_is_saved_and_delivered`.
