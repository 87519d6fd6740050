# A `deploy` step that failed had been taken

Bug: commands 10

With a mistyped key in `settings.toml`, `add-relay` and `drain` exited with 1, but the plan had been saved before the settings were read.
Every node's config is now made once before anything is written.

Test: `a_step_that_fails_over_the_settings_has_changed_nothing`. A disk that fills between the plan and the hosts' files still leaves the
step taken, and the next `apply` finishes it.
